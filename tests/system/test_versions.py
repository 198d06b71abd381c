"""The order and the confirmation of changes, on running daemons."""

from pathlib import Path

from support.lab import run_program, send_request, wait_until
from support.operator import run_cli
from support.scenarios import VICTIM_ASN, make_chain

ALERT = {"destination": "198.18.0.1", "vector": "tcp_syn"}


def read_entity_tag(manager):
    return manager.request("GET", "/v1/incidents").headers["ETag"]


def send_change(manager, entity_tag, method, path, body=None):
    token = Path(manager.token_file).read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "If-Match": entity_tag}
    return send_request(method, manager.api_url + path, body, headers)


def test_late_copies_replace_no_later_change(start_lab):
    lab = start_lab(make_chain())
    first, second = lab.get_manager(VICTIM_ASN, 0), lab.get_manager(VICTIM_ASN, 1)
    alert = (read_entity_tag(first), "POST", "/v1/incidents", ALERT)
    incident = send_change(first, *alert).body
    assert incident["confirmed"]
    assert send_change(second, *alert).body["id"] == incident["id"]

    path = f"/v1/incidents/{incident['id']}"
    update = (read_entity_tag(first), "PATCH", path, {"tolerated_pps": 100})
    assert [send_change(manager, *update).status for manager in (first, second)] == [200, 200]
    run_cli(first, "incident", "update", incident["id"], "--tolerated-pps", 300)
    first.kill()
    assert send_change(second, *update).status == 409
    assert second.get(path)["tolerated_pps"] == 300
    run_cli(second, "incident", "update", incident["id"], "--automatic")
    assert second.get(path)["tolerated_automatic"]

    for entity_tag in ('"99999999999999999-1"', "yesterday"):
        assert send_change(second, entity_tag, "DELETE", path).status == 400
    assert second.request("DELETE", path + "?silence_s=-1").status == 400
    run_cli(second, "incident", "close", incident["id"], "--silence-s", 600)
    closed = second.get(path)
    assert round(closed["silenced_until_unix_s"] - closed["closed_unix_s"]) == 600
    assert send_change(second, *alert).status == 409


def test_changes_without_a_majority_apply_and_say_so(start_lab):
    lab = start_lab(make_chain())
    manager, enforcer = lab.get_manager(VICTIM_ASN, 0), lab.get_enforcer(VICTIM_ASN)
    lab.get_manager(VICTIM_ASN, 1).kill()
    enforcer.kill()
    assert "not confirmed" in run_cli(manager, "alert", ALERT["destination"], "--vector", "tcp_syn")
    (incident,) = manager.get("/v1/incidents")["incidents"]
    path = f"/v1/incidents/{incident['id']}"
    flags = ["--config", manager.config_file]
    result = run_program("bifrost", "incident", "close", incident["id"], *flags)
    assert result.returncode == 1 and "applied, but not confirmed" in result.stderr
    assert manager.get(path)["state"] == "closed"
    assert manager.request("DELETE", path).body["error"]["code"] == "unconfirmed"
    enforcer.restart()
    lab.get_manager(VICTIM_ASN, 1).restart()
    wait_until(lambda: manager.request("DELETE", path).status == 200)
