"""Tokens that are scoped to prefixes, on real daemons."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest

from support.lab import BIN_DIRECTORY, Manager, run_program, send_request, wait_until
from support.openapi import OPENAPI, OPERATIONS, CheckedClient, assert_error
from support.operator import add_scoped_token, run_cli, wait_for_limits
from support.scenarios import VICTIM, VICTIM_ASN, make_chain, make_flood

RED_PREFIX = "198.18.0.0/25"
BLUE_PREFIX = "198.18.0.128/25"
BLUE_VICTIM = "198.18.0.129/32"
INCIDENT_READS = [
    ("", ""),
    ("/notes", ""),
    ("/timeline", ""),
    *(("/report", f"?format={name}") for name in ("markdown", "json", "dot")),
    *(("/export", f"?format={name}&notes=all") for name in ("markdown", "json", "csv")),
]


def submit_alert(manager: Manager, token: str | None, destination: str, **fields: Any) -> Any:
    alert = {"destination": destination, "vector": "tcp_syn", **fields}
    return manager.request("POST", "/v1/incidents", alert, token)


def read_everything(manager: Manager, token: str, incident_id: str) -> str:
    """Returns the bodies of all reads that a scoped token may make."""
    client = CheckedClient(token)
    bodies = [
        client.call(manager, "GET", "/v1/incidents/{id}" + suffix, query=query, id=incident_id)
        for suffix, query in INCIDENT_READS
    ]
    for path in "/v1/incidents", "/v1/session", "/v1/version":
        bodies.append(client.call(manager, "GET", path))
    scoped = {key for key, item in OPERATIONS.items() if key[0] == "GET" and "x-scoped" in item}
    assert client.called_operations == scoped
    return json.dumps(bodies)


def assert_hidden(manager: Manager, token: str, incident_id: str) -> None:
    """Each operation answers for the incident as it does for an unknown one."""
    for method, path in OPERATIONS:
        if not path.startswith("/v1/incidents/{id}"):
            continue
        hidden, unknown = (
            manager.request(method, path.format(id=name), {"text": "x"}, token)
            for name in (incident_id, "0" * 16)
        )
        assert hidden.status >= 403, path
        assert hidden.text.replace(incident_id, "0" * 16) == unknown.text


def test_prefix_that_moves_to_a_token_hides_its_previous_holders_incidents(start_lab):
    lab = start_lab(make_chain())
    first, second = managers = [lab.get_manager(VICTIM_ASN, index) for index in range(2)]
    wait_until(lambda: all(manager.get("/v1/status")["has_quorum"] for manager in managers))
    earlier_id = submit_alert(first, None, VICTIM).body["id"]
    assert first.request("DELETE", f"/v1/incidents/{earlier_id}").status == 200
    red = add_scoped_token(managers, "red", [RED_PREFIX])  # Without history_since.
    assert_hidden(first, red, earlier_id)
    own_id = submit_alert(first, None, VICTIM).body["id"]
    other_id = submit_alert(first, None, BLUE_VICTIM).body["id"]
    for incident_id in own_id, other_id:
        assert first.request("DELETE", f"/v1/incidents/{incident_id}").status == 200
    config_file = Path(second.config_file)
    prefixes = f'"{RED_PREFIX}", "{BLUE_PREFIX}"'
    config_file.write_text(config_file.read_text().replace(f'"{RED_PREFIX}"', prefixes))
    second.kill()
    shutil.rmtree(second.data_directory)
    second.restart()
    second.wait_until_ready()

    def list_ids():
        body = second.request("GET", "/v1/incidents", token=red).body
        return [incident["id"] for incident in body.get("incidents", [])]

    assert wait_until(list_ids) == [own_id]
    assert_hidden(second, red, other_id)


def test_failed_reload_applies_no_token(start_lab):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    config_file = Path(manager.config_file)
    config_file.with_name("new.token").write_text("new-0123456789abcdef")
    entry = '{name = "new", role = "operator", file = "new.token"}'
    link = '{id = "sampled", kind = "external", exporter = "127.0.0.2", ifindex = 1}'
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as collector:
        collector.bind(("127.0.0.1", 0))
        text = config_file.read_text().replace("tokens = [", f"tokens = [{entry}, ")
        text = text.replace("links = [", f"links = [{link}, ", 1)
        config_file.write_text(f'flows.listen = ["127.0.0.1:{collector.getsockname()[1]}"]\n{text}')
        os.kill(manager.pid, signal.SIGHUP)
        wait_until(lambda: "in use" in str(manager.get("/v1/status")["warnings"]), 10)
    assert manager.request("GET", "/v1/session", token="new-0123456789abcdef").status == 401


@pytest.mark.sanitizer
def test_customer_sees_only_its_own_incidents_also_within_a_wider_one(start_lab: Any) -> None:
    flows = [make_flood("b", pps=500), make_flood("c", id="blue", destination=BLUE_VICTIM, pps=500)]
    scenario = make_chain(3, flows=flows)
    scenario["networks"][0]["manager_count"] = 2
    lab = start_lab(scenario)
    first, second = managers = [lab.get_manager(VICTIM_ASN, index) for index in range(2)]
    red = add_scoped_token(managers, "red", [RED_PREFIX])
    blue = add_scoped_token(managers, "blue", [BLUE_PREFIX])
    for (method, path), operation in OPERATIONS.items():
        if operation.get("security", OPENAPI["security"]) and "x-scoped" not in operation:
            response = first.request(method, path.format(id="absent"), token=red)
            assert_error(response, 403, "forbidden", "scoped to prefixes")

    lab.sleep_until(3)
    red_id = submit_alert(first, red, VICTIM).body["id"]
    blue_id = submit_alert(first, blue, BLUE_VICTIM).body["id"]
    for destination in BLUE_VICTIM, "198.18.0.0/24", "198.18.4.1":
        assert_error(submit_alert(first, red, destination), 403, "forbidden", "outside")
    notes_path = f"/v1/incidents/{red_id}/notes"
    first.request("POST", notes_path, {"text": "internal remark"})
    first.request("POST", notes_path, {"text": "public remark", "public": True})
    assert first.request("POST", notes_path, {"text": "own remark"}, red).body["public"]
    first.request("POST", f"/v1/incidents/{blue_id}/notes", {"text": "blue remark"}, blue)
    secrets = [blue_id, "198.18.0.129", "c-edge", "blue", "internal remark"]

    def get_incident(manager: Manager) -> Any:
        time.sleep(0.1)  # Stays within the scope's request rate.
        return manager.request("GET", f"/v1/incidents/{red_id}", token=red).body

    def assert_isolation(manager: Manager, *hidden_ids: str) -> None:
        text = read_everything(manager, red, red_id)
        assert all(part in text for part in ("b-edge", "limit_placed", "public remark", "own rem"))
        assert [secret for secret in [*secrets, *hidden_ids] if secret in text] == []
        for hidden_id in hidden_ids:
            assert_hidden(manager, red, hidden_id)

    wait_until(lambda: len(lab.read_history("rule", action="install")) == 2)
    wait_until(lambda: "limit_placed" in first.request("GET", notes_path[:-5] + "timeline").text)
    assert_isolation(first, blue_id)

    wide_id = submit_alert(first, None, "198.18.0.0/24").body["id"]
    first.request("POST", f"/v1/incidents/{wide_id}/notes", {"text": "wide remark", "public": True})
    secrets += ["198.18.0.0/24", "wide remark"]
    for entry in {"asn": 64513, "link": "b-edge"}, {"asn": 64514, "link": "c-edge"}:
        path = f"/v1/incidents/{wide_id}/overrides"
        assert first.request("POST", path, {**entry, "mode": "pinned"}).status == 200
    wait_until(lambda: len(get_incident(first)["shared_limits"]) == 2)
    # The prefix's rule on c-edge applies to this customer's traffic too.
    assert {limit["link"] for limit in get_incident(first)["shared_limits"]} == {"b-edge", "c-edge"}
    secrets.remove("c-edge")
    assert [entry["link"] for entry in get_incident(first)["ingress"]] == ["b-edge"]
    repeated = submit_alert(second, red, VICTIM)
    assert (repeated.body["id"], repeated.body["shared"]) == (red_id, True)
    assert wide_id not in repeated.text
    response = first.request("DELETE", f"/v1/incidents/{red_id}", token=red)
    assert_error(response, 403, "forbidden", "part of a wider incident")
    assert_isolation(first, wide_id)

    wait_until(lambda: get_incident(second)["volumes"])  # They need two of the driver's reports.
    wait_until(lambda: 0 < get_incident(second)["delivered_pps"] < 100)
    first.kill()
    assert second.request("DELETE", f"/v1/incidents/{wide_id}").status == 200
    assert get_incident(second)["state"] == "closed"
    assert_isolation(second, wide_id)

    # A list's cached element follows the final drop counts, which arrive after the close.
    def is_list_current() -> bool:
        (summary,) = second.get("/v1/incidents")["incidents"]
        return bool(summary["limits"] == second.get(f"/v1/incidents/{wide_id}")["limits"])

    for _ in range(4):
        wait_until(is_list_current)
        time.sleep(0.5)
    closed = get_incident(second)
    assert closed["delivered_pps"] < 350  # The part's first snapshot has the flood's 500 pps.
    assert 0 < closed["volumes"]["offered_packets"] < 600 * lab.get_time_s()


def test_customer_cannot_exhaust_the_member_or_override_its_operator(start_lab: Any) -> None:
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    red = add_scoped_token([manager], "red", ["198.18.0.0/28"], max_targets=9)
    blue = add_scoped_token([manager], "blue", ["198.18.0.16/28"])
    assert_error(submit_alert(manager, red, VICTIM, tolerated_pps=1), 403, "forbidden", "tolerated")
    path = "/v1/incidents/" + submit_alert(manager, red, VICTIM, observed_pps=1e9).body["id"]
    assert manager.get(path)["observed_pps"] is None
    assert_error(manager.request("DELETE", path + "?silence_s=9", token=red), 403, "forbidden")
    manager.request("PATCH", path, {"tolerated_pps": 5})
    assert_error(manager.request("DELETE", path, token=red), 403, "forbidden", "set a rate")
    manager.request("PATCH", path, {"tolerated_pps": "automatic"})
    assert manager.request("DELETE", path, token=red).body["closed_by"] == "red"
    path = "/v1/incidents/" + submit_alert(manager, None, VICTIM).body["id"]
    assert_error(manager.request("DELETE", path, token=red), 403, "forbidden", "has alerted it")
    manager.request("DELETE", path)

    def submit_notification(token: str, hosts: range) -> Any:
        labels = [{"destination": f"198.18.0.{host}", "vector": "udp"} for host in hosts]
        alerts = [{"status": "firing", "labels": {**each, "tolerated_pps": "1"}} for each in labels]
        return manager.request("POST", "/v1/webhooks/alertmanager", {"alerts": alerts}, token)

    assert_error(submit_notification(red, range(16)), 403, "forbidden", "9 open targets")
    response = submit_alert(manager, red, VICTIM, vector="udp", destination_port=53)
    assert_error(response, 403, "forbidden", "9 open targets")
    assert submit_alert(manager, red, VICTIM, vector="udp").status == 200
    # Together, the two customers' hosts become one aggregate.
    assert len(submit_notification(blue, range(16, 25)).body["incident_ids"]) == 9
    (aggregate,) = manager.get("/v1/incidents?state=open")["incidents"]
    assert aggregate["destination"] == "198.18.0.0/27"
    assert manager.get("/v1/incidents/" + aggregate["id"])["tolerated_automatic"]
    parts = run_cli(manager, "incident", "list", "--state=open", f"--token={red}", "--json")
    destinations = {part["destination"] for part in parts["incidents"] if part["shared"]}
    assert destinations == {f"198.18.0.{host}/32" for host in range(9)}
    assert_hidden(manager, red, aggregate["id"])

    # Each If-Match may be 4 s ahead of the previous change, but not of the clock.
    statuses = []
    for offset_s in 3, 6:
        entity_tag = f"{int((time.time() + offset_s) * 1e6)}-1"
        headers = {"Authorization": f"Bearer {red}", "If-Match": entity_tag}
        url = f"{manager.api_url}{path}/notes"
        statuses.append(send_request("POST", url, {"text": entity_tag}, headers).status)
    assert statuses == [200, 400]
    assert manager.request("POST", "/v1/incidents", " " * 70_000, red).status == 413
    wait_until(
        lambda: 503 in [manager.request("GET", "/v1/session", token=red).status for _ in range(99)]
    )
    assert submit_alert(manager, red, VICTIM, vector="udp").status == 200
    assert manager.request("GET", "/v1/session", token=blue).status == 200


def test_customers_close_does_not_silence_the_detector(start_lab: Any) -> None:
    scenario = make_chain(flows=[make_flood(start_s=6)])
    scenario["networks"][0]["detector"] = {"threshold_pps": 500}
    manager = start_lab(scenario).get_manager(VICTIM_ASN)
    red = add_scoped_token([manager], "red", [RED_PREFIX])
    alert = {"destination": VICTIM}
    path = "/v1/incidents/" + manager.request("POST", "/v1/incidents", alert, red).body["id"]
    wait_for_limits(manager, {"b-edge": "active"})
    assert manager.request("DELETE", path, token=red).status == 200
    (incident,) = wait_until(lambda: manager.get("/v1/incidents?state=open")["incidents"])
    assert incident["opened_by"].startswith("detector")


def test_added_token_works_after_a_reload_and_hides_earlier_incidents(
    isolated_namespace: Any, tmp_path: Path
) -> None:
    def run_command(command: str, expected_status: int = 0) -> str:
        environment = {**os.environ, "BIFROST_CONFIG": "member/manager.toml"}
        result = run_program("bifrost", *command.split(), cwd=tmp_path, env=environment)
        assert result.returncode == expected_status, result.stderr
        return str(result.stdout + result.stderr)

    for command in (
        "member init -d member --asn 64512 --name A --contact a@a.example --prefix 198.18.0.0/22 "
        "--manager 127.0.0.1:7400",
        "alliance keygen signer.key",
        "alliance create signer.pub",
        "roster add member/member.toml",
        "roster sign --key signer.key",
        "roster install roster.toml --trust alliance.toml -d member",
    ):
        run_command(command)
    config_file = tmp_path / "member/manager.toml"
    config_file.write_text(config_file.read_text().replace("/var/lib", str(tmp_path)))
    arguments = [BIN_DIRECTORY / "bifrost", "manager", "--config", config_file]
    with subprocess.Popen(arguments) as manager:
        try:
            wait_until(lambda: send_request("GET", "http://127.0.0.1:7480/healthz").status == 200)
            earlier_id = json.loads(run_command(f"alert {VICTIM} --vector udp --json"))["id"]
            run_command(f"incident close {earlier_id}")
            open_id = json.loads(run_command("alert 198.18.0.2 --vector udp --json"))["id"]
            run_command(f"incident note {open_id} --public earlier-holder")
            time.sleep(1)  # history_since has whole seconds.
            run_command("token add red -d member", expected_status=2)
            run_command(f"token add red -d member --prefix {RED_PREFIX},2001:db8::/48")
            assert "red" in run_command("token add red -d member --unscoped", expected_status=1)
            manager.send_signal(signal.SIGHUP)
            wait_until(lambda: "api.tokens[red].prefixes" in run_command("audit"))
            option = "--token-file member/manager/red.token"
            assert f"{RED_PREFIX}, 2001:db8::/48" in run_command(f"whoami {option}")
            incidents = json.loads(run_command(f"incident list --json {option}"))["incidents"]
            assert [incident["id"] for incident in incidents] == [open_id]
            run_command(f"incident note {open_id} --public later-holder")
            export = run_command(f"incident export {open_id} {option}")
            assert "later-holder" in export and "earlier-holder" not in export
            assert "HTTP 404" in run_command(f"incident export {earlier_id} {option}", 1)
            assert "is open" in run_command(f"alert {VICTIM} --vector udp {option}")
            assert "all" in run_command("whoami")
        finally:
            manager.kill()


def test_entity_tag_is_accepted_while_the_versions_are_ahead_of_the_clock(start_lab: Any) -> None:
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    red = add_scoped_token([manager], "red", [RED_PREFIX])

    def send_alert(token: str, destination: str, entity_tag: str) -> Any:
        headers = {"Authorization": f"Bearer {token}", "If-Match": entity_tag}
        alert = {"destination": destination, "vector": "tcp_syn"}
        return send_request("POST", f"{manager.api_url}/v1/incidents", alert, headers)

    # These move the versions as far as a clock that was 15 s ahead.
    operator_token = Path(manager.token_file).read_text().strip()
    for _ in range(5):
        time_us = int(manager.get("/v1/version")["etag"].strip('"').partition("-")[0])
        assert send_alert(operator_token, BLUE_VICTIM, f"{time_us + 3_000_000}-1").status < 300
    assert send_alert(red, "198.18.0.1", manager.get("/v1/version")["etag"]).status < 300
