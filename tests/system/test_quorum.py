"""Majority confirmation, versions and rolling upgrades, on a member's real daemons."""

import os
import shutil
import time
from pathlib import Path

import pytest
from support.enforcement import INGRESS_ASN, list_leases, wait_for_leases
from support.lab import BIN_DIRECTORY, Lab, run_program, send_request, wait_until
from support.scenarios import VICTIM, VICTIM_ASN, make_alert, make_chain, make_flood

PREVIOUS_BIN_DIRECTORY = os.environ.get("BIFROST_PREVIOUS_BIN_DIRECTORY")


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
    Path(enforcer.data_directory, "registers.sqlite").write_text("corrupt " * 1000)
    enforcer.restart()
    second.wait_until_ready()
    first.wait_until_ready()
    assert enforcer.read_metrics()["bifrost_register_read_errors_total"] == 1
    second.kill()
    assert first.request("DELETE", path).status == 200


class PreviousReleaseLab(Lab):
    def _run_command(self, command, *arguments):
        program = Path(PREVIOUS_BIN_DIRECTORY).resolve() / "bifrost-lab"
        return run_program(program, command, *arguments, "--directory", self.directory)


@pytest.fixture
def previous_release_lab(tmp_path):
    if not PREVIOUS_BIN_DIRECTORY:
        pytest.skip("BIFROST_PREVIOUS_BIN_DIRECTORY does not name the previous release's programs")
    hosts = [VICTIM] + [f"198.18.0.{index}/32" for index in range(2, 9)]
    flows = [make_flood(id=host, destination=host, pps=500) for host in hosts]
    alerts = [make_alert(id=host, destination=host, tolerated_pps=20) for host in hosts]
    lab = PreviousReleaseLab(tmp_path / "lab", make_chain(flows=flows, alerts=alerts)).start()
    yield lab
    lab.stop()
    assert lab.list_crash_reports() == []


@pytest.mark.parametrize("order", ["enforcer_first", "managers_first"])
def test_members_upgrade_one_node_at_a_time_during_a_flood(previous_release_lab, order):
    lab = previous_release_lab
    victims = [lab.get_manager(VICTIM_ASN, index) for index in range(2)]
    ingress = [lab.get_manager(INGRESS_ASN, index) for index in range(2)]
    leases = wait_for_leases(ingress[0], 8, state="active")
    incidents = victims[0].get("/v1/incidents")["incidents"]
    revoked_ids = set()
    start_s = lab.get_time_s()

    def revoke_lease(manager):
        revoked_ids.add(lease_id := leases.pop()["id"])
        assert manager.request("DELETE", f"/v1/leases/{lease_id}").status == 200

    def upgrade_node(node):
        node.command = [
            str(BIN_DIRECTORY / "bifrost") if Path(word).name == "bifrost" else word
            for word in node.command
        ]
        node.restart()
        time.sleep(1)
        assert os.path.samefile(f"/proc/{node.pid}/exe", BIN_DIRECTORY / "bifrost")
        for manager in (*victims, *ingress):
            manager.wait_until_ready()

    def list_nodes(asn, managers):
        nodes = [lab.get_enforcer(asn), *managers]
        return nodes if order == "enforcer_first" else nodes[::-1]

    revoke_lease(ingress[0])
    upgrade_node(lab.get_probe(INGRESS_ASN, "b-edge"))
    for node in list_nodes(INGRESS_ASN, ingress):
        upgrade_node(node)
        for manager in ingress:
            revoke_lease(manager)
    path = f"/v1/incidents/{leases[0]['incident_id']}"
    for step, node in enumerate(list_nodes(VICTIM_ASN, victims)):
        upgrade_node(node)
        for index, manager in enumerate(victims):
            rate = 30 + 10 * step + index
            assert manager.request("PATCH", path, {"tolerated_pps": rate}).status == 200
            wait_until(lambda: victims[1 - index].get(path)["tolerated_pps"] == rate)
    upgrade_node(lab.get_probe(VICTIM_ASN, "a-victim"))
    lab.sleep_until(lab.get_time_s() + 65)  # Past the expiry of a lease that is not renewed.

    for manager in ingress:
        assert [lease["id"] for lease in list_leases(manager, state="active")] == [leases[0]["id"]]
        ended = manager.get("/v1/leases?state=ended")["leases"]
        assert revoked_ids <= {lease["id"] for lease in ended if lease["state"] == "revoked"}
    for manager in victims:
        for incident in incidents:
            assert manager.get(f"/v1/incidents/{incident['id']}")["state"] == "open"
    changes = [event for event in lab.read_history("rule", link="b-edge") if event["t_s"] > start_s]
    assert sum(event["action"] in ("remove", "expire") for event in changes) == len(revoked_ids)
    assert [event for event in changes if event["action"] == "install"] == []
