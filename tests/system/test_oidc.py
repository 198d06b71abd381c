"""Sign-in with Glewlwyd, through the API and in headless Chromium."""

import os
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from support.browser import Console
from support.lab import Manager, run_program, wait_until
from support.oidc_provider import CLIENT_ID, CLIENT_SECRET, PASSWORD, OidcProvider
from support.openapi import CheckedClient, assert_error
from support.operator import append_settings, run_cli, wait_for_limits
from support.scenarios import VICTIM, VICTIM_ASN, make_chain, make_flood

GRANTS = """
[[api.oidc.grants]]
value = "noc"
role = "operator"

[[api.oidc.grants]]
value = "customers"
role = "operator"
prefixes_claim = "prefixes"
"""


@pytest.fixture
def provider(tmp_path: Path) -> Iterator[OidcProvider]:
    provider = OidcProvider(tmp_path / "provider")
    try:
        provider.add_user("alice", groups=["noc"])
        provider.add_user("carol", groups=["customers"], prefixes="198.18.0.0/25")
        provider.add_user("mallory", groups=["sales"])
        yield provider
    finally:
        provider.close()


def enable_sign_in(managers: list[Manager], provider: OidcProvider, is_confidential: bool) -> None:
    provider.add_client([f"{manager.api_url}/" for manager in managers], is_confidential)
    settings = f'[api.oidc]\nissuer = "{provider.issuer}"\nclient_id = "{CLIENT_ID}"\n'
    settings += 'audience = "openid"\nscope = "openid"\n'
    if is_confidential:
        (provider.directory / "secret").write_text(f"\ufeff{CLIENT_SECRET}\r\n")
        settings += f'client_secret_file = "{provider.directory}/secret"\n'
    for manager in managers:
        append_settings(manager, settings + GRANTS)
        wait_until(lambda: manager.get("/v1/sign-in")["oidc"]["authorization_url"])


def authorize(manager: Manager, provider: OidcProvider, name: str) -> dict[str, str]:
    url = manager.get("/v1/sign-in")["oidc"]["authorization_url"]
    return provider.authorize(name, url, f"{manager.api_url}/")


def sign_in(manager: Manager, provider: OidcProvider, name: str) -> str:
    body = authorize(manager, provider, name)
    return str(CheckedClient("").call(manager, "POST", "/v1/sign-in", body)["token"])


def get_session(manager: Manager, token: str) -> Any:
    return manager.request("GET", "/v1/session", token=token)


def test_claimed_prefix_and_provider_token_give_no_access_outside_their_time(start_lab, provider):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    enable_sign_in([manager], provider, is_confidential=True)

    def add_closed_incident():
        incident_id = manager.request("POST", "/v1/incidents", {"destination": VICTIM}).body["id"]
        assert manager.request("DELETE", f"/v1/incidents/{incident_id}").status == 200
        return incident_id

    def list_ids(token):
        body = manager.request("GET", "/v1/incidents", token=token).body
        return [incident["id"] for incident in body["incidents"]]

    add_closed_incident()  # Of the prefix's previous holder.
    assert list_ids(sign_in(manager, provider, "carol")) == []
    own_id = add_closed_incident()
    provider_token = provider.fetch_access_token("carol")
    assert list_ids(sign_in(manager, provider, "carol")) == list_ids(provider_token) == [own_id]
    run_cli(manager, "sign-out", "oidc:carol@example.net")
    assert get_session(manager, provider_token).status == 401
    wait_until(lambda: get_session(manager, provider.fetch_access_token("carol")).status == 200)


def test_sign_out_in_any_case_holds_at_a_replica_that_missed_it(start_lab, provider):
    lab = start_lab(make_chain())
    first, second = managers = [lab.get_manager(VICTIM_ASN, index) for index in range(2)]
    enable_sign_in(managers, provider, is_confidential=False)
    alice = sign_in(first, provider, "alice")
    wait_until(lambda: all(manager.get("/v1/status")["has_quorum"] for manager in managers))
    assert get_session(second, alice).status == 200
    second.kill()
    run_cli(first, "sign-out", "oidc:Alice@Example.NET")
    assert get_session(first, alice).status == 401

    others = first, lab.get_enforcer(VICTIM_ASN)
    for node in others:
        node.kill()
    second.restart()
    response = wait_until(lambda: get_session(second, alice))
    assert_error(response, 503, "unavailable", "whether the session has ended")
    alert, token = {"destination": VICTIM}, provider.fetch_access_token("carol")
    wait_until(lambda: second.request("POST", "/v1/incidents", alert, token).status < 300)
    for node in others:
        node.restart()
    assert wait_until(lambda: {get_session(second, alice).status} - {503}) == {401}


@pytest.mark.sanitizer
def test_tokens_work_at_each_replica_across_rotation_and_an_outage(
    start_lab: Any, provider: OidcProvider
) -> None:
    scenario = make_chain()
    scenario["networks"][0]["manager_count"] = 2
    lab = start_lab(scenario)
    first, second = managers = [lab.get_manager(VICTIM_ASN, index) for index in range(2)]
    enable_sign_in(managers, provider, is_confidential=True)

    alice, carol = (sign_in(first, provider, name) for name in ("alice", "carol"))
    run_cli(second, "alert", VICTIM, "--vector=udp", f"--token={alice}")
    (record,) = first.get("/v1/audit?action=incident_opened")["records"]
    assert record["actor"] == "oidc:alice@example.net"
    assert get_session(second, carol).body["prefixes"] == ["198.18.0.0/25"]
    assert second.request("GET", "/v1/audit", token=carol).status == 403
    assert get_session(lab.get_manager(VICTIM_ASN + 1), alice).status == 401
    response = first.request("POST", "/v1/sign-in", authorize(first, provider, "mallory"), "")
    assert_error(response, 403, "forbidden", "gives oidc:mallory@example.net a role")
    for field in "code", "code_verifier", "nonce":
        body = {**authorize(first, provider, "alice"), field: "A" * 43}
        assert first.request("POST", "/v1/sign-in", body, "").status == 400, field

    old_token = provider.fetch_access_token("carol")
    assert "198.18.0.0/25" in run_cli(second, "whoami", f"--token={old_token}")
    assert get_session(first, provider.fetch_access_token("mallory")).status == 403
    header, _, signature = old_token.split(".")
    claims = provider.fetch_access_token("alice").split(".")[1]
    assert_error(get_session(first, f"{header}.{claims}.{signature}"), 401, "unauthorized", "wrong")
    provider.replace_key("ecdsa")
    new_token = provider.fetch_access_token("alice")
    assert "oidc:alice" in run_cli(second, "whoami", f"--token={new_token}")
    wait_until(lambda: get_session(second, old_token).status == 401)
    assert get_session(second, sign_in(first, provider, "carol")).status == 200

    provider.stop()
    first.restart()
    wait_until(lambda: "OpenID provider" in str(first.get("/v1/status")["warnings"]))
    first.wait_until_ready()
    assert [get_session(first, token).status for token in (alice, new_token)] == [200, 503]
    assert get_session(second, new_token).status == 200
    run_cli(first, "sign-out", "oidc:carol@example.net", f"--token={alice}")
    wait_until(lambda: get_session(second, carol).status == 401)
    provider.start()
    wait_until(lambda: get_session(first, new_token).status == 200)
    assert get_session(second, sign_in(first, provider, "carol")).status == 200

    config_file = Path(second.config_file)
    config_file.write_text(config_file.read_text().replace('"noc"', '"other"'))
    assert run_program("bifrost", "config", "check", config_file).returncode == 0
    os.kill(second.pid, signal.SIGHUP)
    wait_until(lambda: get_session(second, alice).status == 403)
    wait_until(lambda: 'grants[1].value: "noc" -> "other"' in run_cli(first, "audit"))


def sign_in_with_browser(console: Console, name: str) -> None:
    console.click_label("Single sign-on")
    console.type_text("#username", name)
    console.type_text("#password", PASSWORD + "\n")
    console.click_element("button[title^=Continue]")
    console.wait_for_text("nav", f"oidc:{name}@example.net")


def test_operator_and_customer_use_the_console(
    start_lab: Any, provider: OidcProvider, console: Console
) -> None:
    lab = start_lab(make_chain(flows=[make_flood(pps=500)]))
    manager = lab.get_manager(VICTIM_ASN)
    enable_sign_in([manager], provider, is_confidential=False)
    for name in "alice", "carol":
        authorize(manager, provider, name)  # Stores the user's consent.
    other_alert = {"destination": "198.18.0.200", "vector": "udp"}
    other_id = manager.request("POST", "/v1/incidents", other_alert).body["id"]

    console.driver.get(f"{manager.api_url}/?code=stolen&state=guessed")
    console.wait_for_text(".problem", "this tab did not start that sign-in")
    sign_in_with_browser(console, "carol")
    console.wait_for_text("[aria-label=Open]", "No open incidents")
    assert console.read_texts("nav a") == ["Incidents"]
    for page in "audit", "leases", "health", f"incidents/{other_id}":
        console.driver.get(f"{manager.api_url}/#/{page}")
        console.wait_for_text("main", page.split("/")[-1] + ".")
        assert console.read_texts("h1") == ["Not found"]
    console.click_label("Incidents")
    console.click_label("Start incident")
    console.type_text("dialog [name=destination]", VICTIM)
    console.submit_dialog()
    incident_id = wait_for_limits(manager, {"b-edge": "active"})["id"]
    manager.request("POST", f"/v1/incidents/{incident_id}/notes", {"text": "Their bill is late."})
    console.click_label("Add note")
    console.type_text("[name=text]", "<img src=x onerror=alert(1)>\nOur shop is back.")
    console.submit_dialog()
    console.wait_for_text("[aria-label=Timeline]", "<img src=x onerror=alert(1)>\nOur shop")
    console.wait_for_text("[aria-label=Timeline]", "limit placed")
    console.wait_for_text("[aria-label=Volume]", "kB")
    assert "bill" not in console.read_texts("main")[0] and not console.read_texts("main img")
    assert not {"Override", "Change tolerated rate"} & set(console.read_texts("button"))
    console.save_screenshot("customer")
    token = console.driver.execute_script("return sessionStorage.getItem('bifrost-token')")
    console.click_label("Sign out")
    console.wait_for_text("form", "Single sign-on")
    assert get_session(manager, token).status == 401
    console.save_screenshot("sign-in")

    console.driver.delete_all_cookies()
    console.driver.get(f"{manager.api_url}/#/incidents/{incident_id}")
    sign_in_with_browser(console, "alice")
    console.wait_for_text("[aria-label=Timeline]", "Their bill is late.")
    console.click_label("Close and remove")
    console.submit_dialog()
    console.wait_for_text("[aria-label=Timeline]", "incident closedoidc:alice@example.net")
    assert "Our shop is back." in console.download_file("Markdown")
    assert get_session(manager, console.download_file("CLI token").strip()).status == 200
    console.save_screenshot("operator")
    console.click_label("Incidents")
    console.wait_for_text("[aria-label=Open]", "198.18.0.200")
    console.type_text("[name=destination]", "198.18.0.0/25")
    console.type_text("[name=since]", "yesterday\n")
    console.wait_for_text("[role=alert]", "expected a date")
    console.type_text("[name=since]", "1h\n")
    console.wait_for_text("[aria-label=Open]", "No open incidents")
    console.wait_for_text("[aria-label=Closed]", VICTIM)
    console.save_screenshot("list")
