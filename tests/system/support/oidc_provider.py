"""Runs Debian's Glewlwyd, an OpenID provider, on loopback."""

import base64
import hashlib
import json
import secrets
import shutil
import socket
import sqlite3
import subprocess
import urllib.parse
from pathlib import Path
from typing import Any

from support.lab import Response, send_request, wait_until

CLIENT_ID = "bifrost"
CLIENT_SECRET = "client-secret_0123.456~789"
PASSWORD = "password"  # Also that of the administrator in a new database.
SCHEMA_FILE = Path("/usr/share/dbconfig-common/data/glewlwyd/install/sqlite3")
FORM_HEADERS = {"Content-Type": "application/x-www-form-urlencoded"}
CONFIG_TEMPLATE = """
port={port}
bind_address="127.0.0.1"
external_url="http://127.0.0.1:{port}"
login_url="login.html"
api_prefix="api"
static_files_path="{directory}/webapp/"
log_mode="console"
log_level="DEBUG"
cookie_secure=0
hash_algorithm="SHA512"
user_module_path="/usr/lib/glewlwyd/user"
user_middleware_module_path="/usr/lib/glewlwyd/user_middleware"
client_module_path="/usr/lib/glewlwyd/client"
user_auth_scheme_module_path="/usr/lib/glewlwyd/scheme"
plugin_module_path="/usr/lib/glewlwyd/plugin"
database={{type="sqlite3"; path="{directory}/glewlwyd.db"}};
static_files_mime_types=(
  {{extension=".html"; mime_type="text/html"}},
  {{extension=".css"; mime_type="text/css"}},
  {{extension=".js"; mime_type="application/javascript"}},
  {{extension=".json"; mime_type="application/json"}})
"""


class OidcProvider:
    """A provider whose ID and access tokens have the claims email, groups and prefixes."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        # While this socket is bound, the kernel assigns the port to no other process. Glewlwyd can
        # still listen on it, also after stop() and start().
        self._port_reservation = socket.socket()
        self._port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._port_reservation.bind(("127.0.0.1", 0))
        port = self._port_reservation.getsockname()[1]
        self.url = f"http://127.0.0.1:{port}"
        self.issuer = f"{self.url}/api/oidc"
        self._create_files(port)
        self.start()
        self._admin_cookie = self.log_in("admin")
        self._call_admin_api("POST", "mod/plugin/", self._build_plugin("rsa"))
        scope = {"name": "openid", "password_required": True, "password_max_age": 0, "scheme": {}}
        self._call_admin_api("PUT", "scope/openid", scope)

    def start(self) -> None:
        with open(self.directory / "glewlwyd.log", "ab") as log:
            command = ["glewlwyd", f"--config-file={self.directory}/glewlwyd.conf"]
            self._process = subprocess.Popen(command, stdout=log, stderr=log)
        wait_until(lambda: send_request("GET", f"{self.url}/config").status == 200)

    def stop(self) -> None:
        self._process.kill()
        self._process.wait()

    def close(self) -> None:
        self.stop()
        self._port_reservation.close()

    def add_client(self, redirect_uris: list[str], is_confidential: bool) -> None:
        client = {
            "client_id": CLIENT_ID,
            "name": "Bifrost",
            "confidential": is_confidential,
            "redirect_uri": redirect_uris,
            "authorization_type": ["code", "password"],
            "token_endpoint_auth_method": ["client_secret_basic" if is_confidential else "none"],
            **({"password": CLIENT_SECRET} if is_confidential else {}),
        }
        self._call_admin_api("POST", "client/", client)

    def add_user(self, name: str, **claims: Any) -> None:
        user = {"username": name, "email": f"{name}@example.net", "password": PASSWORD}
        self._call_admin_api("POST", "user/", {**user, "scope": ["openid"], **claims})

    def replace_key(self, key_type: str) -> None:
        """Signs with a new "rsa" or "ecdsa" key, and no longer publishes the previous one."""
        self._call_admin_api("PUT", "mod/plugin/oidc", self._build_plugin(key_type))
        self._call_admin_api("PUT", "mod/plugin/oidc/reset")

    def log_in(self, name: str) -> dict[str, str]:
        """Returns the Cookie header of the user's session at the provider."""
        body = {"username": name, "password": PASSWORD}
        response = self._send_json("POST", "auth/", body, {})
        return {"Cookie": response.headers["Set-Cookie"].split(";")[0]}

    def authorize(self, name: str, authorization_url: str, redirect_uri: str) -> dict[str, str]:
        """Does what the console and the user do, and returns the body of POST /v1/sign-in."""
        cookie = self.log_in(name)
        self._send_json("PUT", f"auth/grant/{CLIENT_ID}", {"scope": "openid"}, cookie)
        verifier, nonce = secrets.token_urlsafe(32), secrets.token_urlsafe(32)
        digest = hashlib.sha256(verifier.encode()).digest()
        challenge = base64.urlsafe_b64encode(digest).rstrip(b"=").decode()
        query = {"redirect_uri": redirect_uri, "nonce": nonce, "code_challenge": challenge}
        url = f"{authorization_url}&{urllib.parse.urlencode(query)}&g_continue"
        location = send_request("GET", url, headers=cookie).headers["Location"]
        (code,) = urllib.parse.parse_qs(urllib.parse.urlsplit(location).query)["code"]
        return {
            "code": code, "code_verifier": verifier, "redirect_uri": redirect_uri, "nonce": nonce}

    def fetch_access_token(self, name: str) -> str:
        """Returns a JSON Web Token whose audience is "openid", the granted scope."""
        form = {"grant_type": "password", "scope": "openid", "username": name, "password": PASSWORD}
        body = urllib.parse.urlencode(form)
        response = send_request("POST", f"{self.issuer}/token", body, FORM_HEADERS)
        assert response.status == 200, response.text
        return str(response.body["access_token"])

    def _create_files(self, port: int) -> None:
        webapp = self.directory / "webapp"
        # In Debian's package, config.json is a link to the directory that holds the file.
        shutil.copytree(
            "/usr/share/glewlwyd/webapp", webapp, ignore=shutil.ignore_patterns("config.json")
        )
        shutil.copy("/usr/share/glewlwyd/templates/config.json", webapp)
        config = CONFIG_TEMPLATE.format(port=port, directory=self.directory)
        (self.directory / "glewlwyd.conf").write_text(config)
        formats = {
            name: {"multiple": name == "groups", "read": True, "write": True}
            for name in ("groups", "prefixes")
        }
        parameters = json.dumps({"use-glewlwyd-connection": True, "data-format": formats})
        database = sqlite3.connect(self.directory / "glewlwyd.db")
        database.executescript("PRAGMA synchronous = OFF;" + SCHEMA_FILE.read_text())
        database.execute("UPDATE g_user_module_instance SET gumi_parameters = ?", [parameters])
        database.commit()
        database.close()

    def _build_plugin(self, key_type: str) -> dict[str, Any]:
        options = ["RSA"] if key_type == "rsa" else ["EC", "-pkeyopt", "ec_paramgen_curve:P-256"]
        key = subprocess.check_output(["openssl", "genpkey", "-quiet", "-algorithm", *options])
        public_key = subprocess.check_output(["openssl", "pkey", "-pubout"], input=key)
        parameters = {
            "iss": self.issuer,
            "jwt-type": key_type,
            "jwt-key-size": "256",
            "key": key.decode(),
            "cert": public_key.decode(),
            "jwks-show": True,
            "access-token-duration": 3600,
            "refresh-token-duration": 3600,
            "code-duration": 600,
            "allow-non-oidc": True,
            "auth-type-code-enabled": True,
            "auth-type-password-enabled": True,
            "pkce-allowed": True,
            "pkce-required": True,
            "email-claim": "mandatory",
            "claims": [
                {"name": name, "user-property": name, "type": "string", "mandatory": True}
                for name in ("groups", "prefixes")
            ],
            "additional-parameters": [
                {"user-parameter": name, "token-parameter": name}
                for name in ("email", "groups", "prefixes")
            ],
        }
        return {"module": "oidc", "name": "oidc", "display_name": "OIDC", "parameters": parameters}

    def _call_admin_api(self, method: str, path: str, body: Any = None) -> None:
        self._send_json(method, path, body, self._admin_cookie)

    def _send_json(self, method: str, path: str, body: Any, cookie: dict[str, str]) -> Response:
        headers = {"Content-Type": "application/json", **cookie}
        response: Response = send_request(method, f"{self.url}/api/{path}", body, headers)
        assert response.status == 200, (path, response.text)
        return response
