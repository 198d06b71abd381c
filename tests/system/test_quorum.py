"""Majority confirmation and versions, on a member's real daemons."""

import shutil
from pathlib import Path

from support.enforcement import INGRESS_ASN, list_leases, wait_for_leases
from support.lab import send_request, wait_until
from support.scenarios import VICTIM, VICTIM_ASN, make_alert, make_chain, make_flood


def start_limited_flood(start_lab, manager_count=2):
    scenario = make_chain(flows=[make_flood()], alerts=[make_alert()])
    scenario["networks"][1]["manager_count"] = manager_count
    lab = start_lab(scenario)
    managers = [lab.get_manager(INGRESS_ASN, index) for index in range(manager_count)]
    for manager in managers:
        (lease,) = wait_for_leases(manager, state="active")
    return lab, managers, f"/v1/leases/{lease['id']}"


def send_versioned_request(manager, method, path, entity_tag):
    token = Path(manager.token_file).read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "If-Match": entity_tag}
    return send_request(method, manager.api_url + path, headers=headers)


def test_revocation_without_a_majority_applies_and_is_unconfirmed(start_lab):
    lab, (first, second), path = start_limited_flood(start_lab)
    second.kill()
    first.restart()
    wait_until(lambda: list_leases(first, state="active"))
    assert not first.get("/v1/status")["has_quorum"]
    response = first.request("DELETE", path)
    assert (response.status, response.body["error"]["code"]) == (503, "unconfirmed")
    assert "is in force" in response.body["error"]["message"]
    lab.wait_for_event("rule", action="remove")

    second.restart()
    wait_until(lambda: first.get("/v1/status")["has_quorum"])
    second.kill()
    assert first.request("DELETE", path).status == 200


def test_delayed_revocation_at_an_isolated_replica_undoes_no_approval(start_lab):
    lab, (first, second), path = start_limited_flood(start_lab)
    enforcer = lab.get_enforcer(INGRESS_ASN)
    entity_tag = first.request("GET", "/v1/leases").headers["ETag"]
    first.kill()
    assert send_versioned_request(second, "DELETE", path, entity_tag).status == 200
    assert second.request("POST", path + "/approval").status == 200
    wait_for_leases(second, state="active")
    assert send_versioned_request(second, "DELETE", path, entity_tag).status == 409

    second.pause()
    enforcer.pause()
    first.restart()
    wait_until(lambda: first.get("/v1/status")["history"] == "possibly_stale")
    assert send_versioned_request(first, "DELETE", path, entity_tag).status == 503
    second.resume()
    enforcer.resume()
    for manager in (first, second):
        manager.wait_until_ready()
        wait_for_leases(manager, state="active")
    assert len(lab.read_history("rule", action="remove")) == 1


def test_only_manager_recovers_a_revocation_from_the_registers_of_its_enforcer(start_lab):
    lab, (manager,), path = start_limited_flood(start_lab, manager_count=1)
    enforcer = lab.get_enforcer(INGRESS_ASN)
    assert manager.request("DELETE", path).status == 200
    manager.kill()
    enforcer.kill()
    shutil.rmtree(manager.data_directory)
    Path(enforcer.data_directory, "decisions").unlink()
    manager.restart()
    enforcer.restart()
    manager.wait_until_ready()
    (record,) = wait_until(lambda: manager.get("/v1/audit?action=lease_revoked")["records"])
    assert path.endswith(record["leases"][0]["id"])
    assert list_leases(manager) == []


def test_enforcer_replaces_a_corrupt_register_file(start_lab):
    lab, (first, second), path = start_limited_flood(start_lab)
    enforcer = lab.get_enforcer(INGRESS_ASN)
    enforcer.kill()
    for name in ("registers.sqlite", "registers.sqlite-wal"):
        Path(enforcer.data_directory, name).write_text("corrupt " * 1000)
    enforcer.restart()
    second.wait_until_ready()
    first.wait_until_ready()
    assert enforcer.read_metrics()["bifrost_register_read_errors_total"] == 1
    second.kill()
    assert first.request("DELETE", path).status == 200


def test_only_manager_restores_the_audit_records_of_confirmed_changes(start_lab):
    scenario = make_chain(flows=[make_flood()])
    scenario["networks"][0]["manager_count"] = 1
    lab = start_lab(scenario)
    manager = lab.get_manager(VICTIM_ASN)
    alert = {"destination": VICTIM, "vector": "tcp_syn"}
    path = "/v1/incidents/" + manager.request("POST", "/v1/incidents", alert).body["id"]
    wait_until(lambda: manager.get(path)["ingress"])
    lift = {"asn": INGRESS_ASN, "link": "b-edge", "mode": "lifted"}
    assert manager.request("PATCH", path, {"tolerated_pps": 700}).status == 200
    assert manager.request("POST", path + "/overrides", lift).status == 200
    assert manager.request("DELETE", path).status == 200

    def read_changes():
        fields = ("action", "actor", "incident_id", "destination", "tolerated_pps", "override")
        records = manager.get("/v1/audit")["records"]
        changes = [record for record in records if record["actor"] != "bifrost"]
        return sorted(str([record.get(field) for field in fields]) for record in changes)

    expected_changes = read_changes()
    assert len(expected_changes) == 4
    manager.kill()
    shutil.rmtree(manager.data_directory)
    manager.restart()
    manager.wait_until_ready()
    wait_until(lambda: read_changes() == expected_changes, timeout_s=20)
