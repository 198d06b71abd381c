"""The manager's HTTP API, checked against its OpenAPI file."""

import concurrent.futures
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from support.lab import run_program, wait_until
from support.openapi import OPENAPI, OPENAPI_TEXT, OPERATIONS, CheckedClient, assert_error
from support.operator import make_approval_scenario, wait_for_limits
from support.packets import build_pcap, build_syn_frame
from support.scenarios import VICTIM, VICTIM_ASN, make_chain

ALERT = {"destination": VICTIM, "vector": "tcp_syn"}


def run_curl(manager, path, *arguments):
    header = f"Authorization: Bearer {Path(manager.token_file).read_text().strip()}"
    command = ["curl", "-sS", "--noproxy", "*", "-H", header, *arguments, manager.api_url + path]
    return json.loads(subprocess.check_output(command, timeout=60))


@pytest.fixture
def manager(start_lab):
    return start_lab(make_chain()).get_manager(VICTIM_ASN)


@pytest.mark.sanitizer
def test_every_operation_agrees_with_openapi_file(start_lab):
    lab = start_lab(make_approval_scenario())
    victim, ingress = lab.get_manager(VICTIM_ASN), lab.get_manager(VICTIM_ASN + 2)
    client = CheckedClient()
    lab.sleep_until(3)

    incident = client.call(victim, "POST", "/v1/incidents", ALERT, status=201)
    assert client.call(victim, "POST", "/v1/incidents", ALERT)["id"] == incident["id"]
    notification = {"alerts": [{"status": "firing", "labels": ALERT}]}
    merged = client.call(victim, "POST", "/v1/webhooks/alertmanager", notification)
    assert merged == {"incident_ids": [incident["id"]], "confirmed": True}
    wait_for_limits(victim, {"b-edge": "active", "c-edge": "awaiting_approval"})

    def call_incident(method, suffix="", **options):
        path = "/v1/incidents/{id}" + suffix
        return client.call(victim, method, path, id=incident["id"], **options)

    assert {entry["link"] for entry in call_incident("GET")["ingress"]} == {"b-edge", "c-edge"}
    assert call_incident("PATCH", body={"tolerated_pps": 500})["tolerated_pps"] == 500
    for report_format in ("markdown", "json", "dot"):
        assert "c-edge" in str(call_incident("GET", "/report", query=f"?format={report_format}"))
    note = call_incident("POST", "/notes", body={"text": "first"})
    assert call_incident("GET", "/notes")["notes"] == [note]
    assert "first" in str(call_incident("GET", "/timeline"))
    for export_format in ("markdown", "json", "csv"):
        assert "pps" in str(call_incident("GET", "/export", query=f"?format={export_format}"))
    client.call(victim, "POST", "/v1/sign-in", {}, status=404)
    client.call(victim, "DELETE", "/v1/sessions", query="?name=oidc:alice")
    capture = build_pcap([build_syn_frame(1), build_syn_frame(2, "198.18.4.1")])
    counts = call_incident("POST", "/samples", body=capture)
    assert counts == {"accepted_count": 1, "skipped_count": 1}
    trace = client.call(victim, "POST", "/v1/traces", capture)
    assert trace["skipped"] == [{"index": 1, "reason": "foreign_destination"}]
    client.call(victim, "POST", "/v1/traces/live", query=f"?destination={VICTIM}")
    client.call(victim, "POST", "/v1/source-traces", {"source": VICTIM, "destination_port": 53})

    choice = {"asn": VICTIM_ASN + 1, "link": "b-edge", "direction": "in", "mode": "pinned"}
    overrides = call_incident("POST", "/overrides", body=choice)["overrides"]
    assert overrides == [{**choice, "rate_pps": None}]
    error = call_incident("POST", "/overrides", body={**choice, "link": "a-b"}, status=400)
    assert "not a confirmed entry" in error["error"]["message"]

    (lease,) = wait_until(lambda: client.call(ingress, "GET", "/v1/leases")["leases"])
    client.call(ingress, "POST", "/v1/leases/{id}/approval", id=lease["id"])
    lab.wait_for_event("rule", action="install", link="c-edge")
    client.call(ingress, "DELETE", "/v1/leases/{id}", id=lease["id"])
    lab.wait_for_event("rule", action="remove", link="c-edge")
    client.call(ingress, "DELETE", "/v1/leases/{id}", id="absent", status=404)

    def call_lease(method, suffix, query, **options):
        path = "/v1/leases/{id}" + suffix
        return client.call(ingress, method, path, query=query, id=lease["id"], **options)

    call_lease("POST", "/approval", "?expected_state=awaiting_approval", status=409)
    assert call_lease("GET", "/report", "?format=json")["leases"][0]["state"] == "revoked"
    client.call(lab.get_manager(VICTIM_ASN + 1), "DELETE", "/v1/leases")
    lab.wait_for_event("rule", action="remove", link="b-edge")
    records = client.call(ingress, "GET", "/v1/audit")["records"]
    decisions = [record["action"] for record in records if record["actor"] == "lab"]
    assert decisions == ["lease_revoked", "lease_approved"]

    assert call_incident("DELETE")["state"] == "closed"
    assert client.call(victim, "GET", "/v1/audit")["records"][-1]["action"] == "incident_opened"
    lab.get_probe(VICTIM_ASN, "a-b").kill()
    wait_until(lambda: "last_seen_unix_s" in str(client.call(victim, "GET", "/v1/status")))
    prefixes = ["198.18.0.0/24", "198.19.0.0/24"]
    replaced = client.call(victim, "PUT", "/v1/prefixes", {"prefixes": prefixes})
    assert [entry["prefix"] for entry in replaced["prefixes"]] == prefixes[1:]
    changed = client.call(victim, "PATCH", "/v1/prefixes", {"withdraw": prefixes[1:]})
    assert (changed["valid_count"], changed["invalid_count"]) == (3, 0)
    # Each remaining operation must work without parameters.
    for method, path in OPERATIONS.keys() - client.called_operations:
        client.call(victim, method, path)
    assert victim.request("GET", "/openapi.yaml", token="").text == OPENAPI_TEXT


def test_every_operation_requires_its_documented_role(manager):
    read_only_token = Path(manager.read_only_token_file).read_text().strip()
    for (method, path), operation in OPERATIONS.items():
        statuses = [
            manager.request(method, path.format(id="absent"), token=token).status
            for token in ("", "wrong-token-0123456789", read_only_token)
        ]
        security = operation.get("security", OPENAPI["security"])
        if not security:
            assert statuses == [404 if method == "POST" else 200] * 3, path
        elif security == [{"token": ["operator"]}]:
            assert statuses == [401, 401, 403], path
        else:
            assert method == "GET" or path == "/v1/session", path
            assert statuses == [401, 401, 404 if "{id}" in path else 200], path


@pytest.mark.sanitizer
def test_bad_requests_get_clear_errors(manager):
    for path, body, cause in [
        ("/v1/incidents", '{"destination": ', "not valid JSON"),
        ("/v1/incidents", "[" * 500_000, "nested"),
        ("/v1/incidents", b'{"destination": "\xff"}', "not valid JSON"),
        ("/v1/incidents", {**ALERT, "rate": 5}, 'unknown field "rate"'),
        ("/v1/traces", "this is not a capture file", "pcap"),
        ("/v1/traces", build_pcap([])[:-5], "pcap"),
        ("/v1/traces?time=yesterday", build_pcap([]), "expected capture, any"),
        ("/v1/traces?tim=any", build_pcap([]), "unknown query parameter"),
    ]:
        assert_error(manager.request("POST", path, body), 400, "invalid_request", cause)
    foreign_alert = {"destination": "198.18.4.1"}
    assert_error(manager.request("POST", "/v1/incidents", foreign_alert), 403, "forbidden")
    assert_error(manager.request("GET", "/v1/absent"), 404, "not_found")
    assert_error(manager.request("DELETE", "/v1/leases/"), 404, "not_found")
    assert_error(manager.request("PUT", "/v1/incidents"), 405, "method_not_allowed", "POST")
    assert_error(manager.request("POST", "/v1/traces", bytes(65 << 20)), 413, "too_large")
    assert manager.get("/v1/incidents")["incidents"] == []


def test_plain_curl_works(manager, tmp_path):
    assert run_curl(manager, "/v1/incidents", "-d", json.dumps(ALERT))["state"] == "open"
    # Above 1 MiB, curl waits for "100 Continue".
    capture_file = tmp_path / "old.pcap"
    capture_file.write_bytes(build_pcap([build_syn_frame(1) + bytes(1400)] * 1000, unix_s=1e9))
    for headers in ([], ["-H", "Transfer-Encoding: chunked"]):
        trace = run_curl(manager, "/v1/traces", "--data-binary", f"@{capture_file}", *headers)
        assert len(trace["packets"]) == 1000
        assert "time=any" in trace["hint"]


def test_audit_filter_covers_merged_identifiers(manager):
    host, subnet = (
        manager.request("POST", "/v1/incidents", {**ALERT, "destination": destination}).body["id"]
        for destination in ("198.18.0.1", "198.18.0.0/24"))
    manager.request("PATCH", f"/v1/incidents/{host}", {"tolerated_pps": 500})
    records = manager.get(f"/v1/audit?incident={host}")["records"]
    assert "tolerated_rate_set" in [record["action"] for record in records]
    assert manager.get(f"/v1/audit?incident={subnet}")["records"] == records


def test_audit_filter_by_destination_includes_changes_and_closes(manager):
    for destination in ("198.18.0.1", "198.18.0.2"):
        alert = {**ALERT, "destination": destination}
        path = "/v1/incidents/" + manager.request("POST", "/v1/incidents", alert).body["id"]
        manager.request("PATCH", path, {"tolerated_pps": 500})
        manager.request("DELETE", path)
    records = manager.get("/v1/audit?destination=198.18.0.1")["records"]
    assert [record["action"] for record in records] == [
        "incident_closed", "tolerated_rate_set", "incident_opened"]


def test_audit_pages_cover_every_record_once(manager):
    for host in range(3):
        alert = {**ALERT, "destination": f"198.18.{host}.1"}
        response = manager.request("POST", "/v1/incidents", alert)
        manager.request("DELETE", response.headers["Location"])
    first_page = manager.get("/v1/audit?limit=4")
    last_page = manager.get(f"/v1/audit?limit=4&before={first_page['next']}")
    assert last_page["next"] is None
    assert first_page["records"] + last_page["records"] == manager.get("/v1/audit")["records"]
    records = manager.get(f"/v1/audit?incident={response.body['id']}")["records"]
    assert [record["action"] for record in records] == ["incident_closed", "incident_opened"]
    close, record = manager.get("/v1/audit?destination=198.18.1.0/24&actor=LAB")["records"]
    assert (close["action"], close["incident_id"]) == ("incident_closed", record["incident_id"])
    assert record["destination"] == "198.18.1.1/32"
    assert len(manager.get("/v1/audit?action=incident_closed")["records"]) == 3
    assert_error(manager.request("GET", "/v1/audit?action=close"), 400, "invalid_request", "one of")


def test_every_concurrent_upload_gets_result_or_busy(manager):
    capture = build_pcap(map(build_syn_frame, range(10_000)))
    with concurrent.futures.ThreadPoolExecutor(200) as pool:
        uploads = [pool.submit(manager.request, "POST", "/v1/traces", capture) for _ in range(200)]
        assert manager.request("POST", "/v1/incidents", ALERT).status == 201
    for response in (upload.result() for upload in uploads):
        if response.status != 200:
            assert_error(response, 503, "busy")
            assert response.headers["Retry-After"] == "1"


@pytest.mark.sanitizer
def test_token_rotates_without_restart(manager):
    old_token = Path(manager.read_only_token_file).read_text().strip()
    new_token = "rotated-token-0123456789"
    Path(manager.read_only_token_file).write_text(new_token + "\r\n")
    os.kill(manager.pid, signal.SIGHUP)
    wait_until(lambda: manager.request("GET", "/v1/status", token=new_token).status == 200)
    assert_error(manager.request("GET", "/v1/status", token=old_token), 401, "unauthorized")


def test_tls_listener_is_verified_by_clients(manager, tmp_path):
    certificate, key = tmp_path / "api.crt", tmp_path / "api.key"
    options = "req -x509 -newkey ed25519 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(["openssl", *options.split(), "-out", certificate, "-keyout", key], check=True)
    config = Path(manager.config_file)
    settings = f'[api]\ncertificate_file = "{certificate}"\nkey_file = "{key}"\n'
    config.write_text(config.read_text().replace("[api]\n", settings))
    manager.restart()
    manager.api_url = manager.api_url.replace("http:", "https:")

    def run_status(*arguments):
        return run_program("bifrost", "status", "--config", config, *arguments)

    wait_until(lambda: run_status("--ca-file", certificate).returncode == 0)
    assert run_curl(manager, "/v1/status", "--cacert", certificate)["asn"] == VICTIM_ASN
    assert "verify failed" in run_status("--api", manager.api_url).stderr
    other_name = manager.api_url.replace("127.0.0.1", "localhost")
    assert "verify failed" in run_status("--ca-file", certificate, "--api", other_name).stderr

    header = f"Authorization: Bearer {Path(manager.token_file).read_text().strip()}"
    Path(manager.token_file).write_text("token-of-a-failed-reload-0123456789")
    key.write_text("")
    os.kill(manager.pid, signal.SIGHUP)
    wait_until(lambda: "keeping the previous [api]" in manager.read_log())
    url = f"{manager.api_url}/v1/status"
    subprocess.run(["curl", "-sSf", "--cacert", certificate, "-H", header, url], check=True)


def test_local_command_accepts_certificate_for_host_name(manager, tmp_path):
    certificate, key = tmp_path / "api.crt", tmp_path / "api.key"
    options = "req -x509 -newkey ed25519 -nodes -subj /CN=a -addext subjectAltName=DNS:*.a.example"
    subprocess.run(["openssl", *options.split(), "-out", certificate, "-keyout", key], check=True)
    config = Path(manager.config_file)
    settings = f'[api]\ncertificate_file = "{certificate}"\nkey_file = "{key}"\n'
    config.write_text(config.read_text().replace("[api]\n", settings))
    manager.restart()
    arguments = ("status", "--config", config, "--ca-file", certificate)
    wait_until(lambda: run_program("bifrost", *arguments).returncode == 0)


def test_local_command_trusts_only_the_configured_certificate_of_a_private_ca(manager, tmp_path):
    def create_certificate(name, options=""):
        command = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN={name} -out {name}.crt"
        subprocess.run(f"{command} -keyout {name}.key {options}".split(), cwd=tmp_path, check=True)

    create_certificate("ca")
    options = "-CA ca.crt -CAkey ca.key -addext subjectAltName=DNS:api.example"
    options += " -addext basicConstraints=CA:FALSE"
    create_certificate("api", options)
    config = Path(manager.config_file)
    settings = f'certificate_file = "{tmp_path}/api.crt"\nkey_file = "{tmp_path}/api.key"\n'
    config.write_text(config.read_text().replace("[api]\n", f"[api]\n{settings}"))
    manager.restart()
    wait_until(lambda: run_program("bifrost", "status", "--config", config).returncode == 0)

    create_certificate("api", options)  # The manager still presents the previous one.
    assert "verify failed" in run_program("bifrost", "status", "--config", config).stderr
