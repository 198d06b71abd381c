"""Rolling upgrades from the previous release. scripts/test-upgrade builds it and runs these."""

import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.enforcement import INGRESS_ASN, list_leases, wait_for_leases
from support.lab import BIN_DIRECTORY, Lab, Node, run_program, wait_until
from support.operator import append_settings, wait_for_limits
from support.reflections import SPOOFER_ASN, make_reflection, wait_for_request_entry
from support.scenarios import VICTIM, VICTIM_ASN, make_alert, make_chain, make_flood

PREVIOUS_BIN = os.environ.get("BIFROST_PREVIOUS_BIN")
# Longer than a takeover and a renewal.
STAGE_DURATION_S = 25

pytestmark = pytest.mark.skipif(not PREVIOUS_BIN, reason="needs scripts/test-upgrade")


class PreviousReleaseLab(Lab):
    """That release's own lab writes a configuration that its daemons accept."""

    def _run_command(self, command, *arguments):
        program = Path(PREVIOUS_BIN).resolve() / "bifrost-lab"
        return run_program(program, command, *arguments, "--directory", self.directory)


@pytest.fixture
def start_previous_release(tmp_path):
    labs = []

    def start(scenario):
        labs.append(PreviousReleaseLab(tmp_path / "lab", scenario))
        return labs[0].start()

    yield start
    for lab in labs:
        lab.stop()
        assert lab.list_crash_reports() == []


def upgrade_node(node):
    program = BIN_DIRECTORY / "bifrost"
    node.command = [str(program) if Path(word).name == "bifrost" else word for word in node.command]
    node.restart()
    wait_until(lambda: os.path.samefile(f"/proc/{node.pid}/exe", program))


def send_change(manager, method, path, body=None):
    response = manager.request(method, path, body)
    assert response.status in (200, 201), response.text
    return response.body


@pytest.mark.parametrize("driver_index", [0, 1])
def test_victim_upgrades_during_a_flood_without_a_gap(start_previous_release, driver_index):
    lab = start_previous_release(make_chain(3, flows=[make_flood("bc")]))
    managers = [lab.get_manager(VICTIM_ASN, index) for index in (0, 1)]
    driver = managers[driver_index]
    lab.sleep_until(3)
    alert = {"destination": VICTIM, "vector": "tcp_syn"}
    path = "/v1/incidents/" + send_change(driver, "POST", "/v1/incidents", alert)["id"]
    wait_for_limits(driver, {"b-edge": "active", "c-edge": "active"})
    pin = {"asn": VICTIM_ASN + 1, "link": "b-edge", "mode": "pinned", "rate_pps": 300}
    send_change(driver, "POST", path + "/overrides", pin)

    upgrade_node(managers[0])
    managers[0].wait_until_ready()
    closed_paths = []
    for rate_pps, (opener, closer) in zip((200, 400), (managers, managers[::-1])):
        send_change(opener, "PATCH", path, {"tolerated_pps": rate_pps})
        assert closer.get(path)["tolerated_pps"] == rate_pps
        for _ in range(2):
            other = send_change(opener, "POST", "/v1/incidents", {"destination": "198.18.1.1"})
        closed_paths.append("/v1/incidents/" + other["id"])
        send_change(closer, "DELETE", closed_paths[-1])
    time.sleep(STAGE_DURATION_S)
    upgrade_node(managers[1])
    time.sleep(STAGE_DURATION_S)
    upgrade_node(lab.get_enforcer(VICTIM_ASN))
    time.sleep(STAGE_DURATION_S)

    rules = lab.read_history("rule")
    assert {rule["action"] for rule in rules} == {"install", "renew"}
    assert sum(rule["action"] == "install" for rule in rules) == 2
    for manager in managers:
        (incident,) = manager.get("/v1/incidents?state=open")["incidents"]
        assert path.endswith(incident["id"]) and incident["tolerated_pps"] == 400
        assert [choice["rate_pps"] for choice in incident["overrides"]] == [300]
        assert [manager.get(other)["state"] for other in closed_paths] == ["closed", "closed"]
    assert send_change(managers[1], "DELETE", path)["confirmed"]
    wait_until(lambda: len(lab.read_history("rule", action="remove")) == 2)


@pytest.mark.parametrize("order", ["enforcer_first", "managers_first"])
def test_members_upgrade_one_node_at_a_time_during_a_flood(start_previous_release, order):
    hosts = [VICTIM] + [f"198.18.0.{index}/32" for index in range(2, 9)]
    flows = [make_flood(id=host, destination=host, pps=500) for host in hosts]
    alerts = [make_alert(id=host, destination=host, tolerated_pps=20) for host in hosts]
    lab = start_previous_release(make_chain(flows=flows, alerts=alerts))
    victims = [lab.get_manager(VICTIM_ASN, index) for index in range(2)]
    ingress = [lab.get_manager(INGRESS_ASN, index) for index in range(2)]
    leases = wait_for_leases(ingress[0], 8, state="active")
    incidents = victims[0].get("/v1/incidents")["incidents"]
    revoked_ids = set()
    start_s = lab.get_time_s()

    def revoke_lease(manager):
        revoked_ids.add(lease_id := leases.pop()["id"])
        assert manager.request("DELETE", f"/v1/leases/{lease_id}").status == 200

    def upgrade_and_wait(node):
        upgrade_node(node)
        time.sleep(1)
        for manager in (*victims, *ingress):
            manager.wait_until_ready()

    def list_nodes(asn, managers):
        nodes = [lab.get_enforcer(asn), *managers]
        return nodes if order == "enforcer_first" else nodes[::-1]

    revoke_lease(ingress[0])
    upgrade_and_wait(lab.get_probe(INGRESS_ASN, "b-edge"))
    for node in list_nodes(INGRESS_ASN, ingress):
        upgrade_and_wait(node)
        for manager in ingress:
            revoke_lease(manager)
    path = f"/v1/incidents/{leases[0]['incident_id']}"
    for step, node in enumerate(list_nodes(VICTIM_ASN, victims)):
        upgrade_and_wait(node)
        for index, manager in enumerate(victims):
            rate = 30 + 10 * step + index
            assert manager.request("PATCH", path, {"tolerated_pps": rate}).status == 200
            wait_until(lambda: victims[1 - index].get(path)["tolerated_pps"] == rate)
    upgrade_and_wait(lab.get_probe(VICTIM_ASN, "a-victim"))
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


def downgrade_node(node: Node) -> None:
    program = Path(PREVIOUS_BIN).resolve() / "bifrost"
    node.command = [str(program) if Path(word).name == "bifrost" else word for word in node.command]
    node.kill()
    shutil.rmtree(node.data_directory)
    node.restart()
    wait_until(lambda: os.path.samefile(f"/proc/{node.pid}/exe", program))


@pytest.mark.parametrize("role", ["manager", "probe", "enforcer"])
def test_previous_release_installs_no_rule_for_a_reflections_requests(
    start_lab: Callable[[dict], Lab], role: str
) -> None:
    lab = start_lab(make_reflection(alerts=[], verdict_policy="gated"))
    victim = lab.get_manager(VICTIM_ASN)
    nodes = {
        "manager": [lab.get_manager(SPOOFER_ASN, index) for index in (0, 1)],
        "probe": [lab.get_probe(SPOOFER_ASN, "d-edge")],
        "enforcer": [lab.get_enforcer(SPOOFER_ASN)],
    }
    for node in nodes[role]:
        downgrade_node(node)
    lab.get_manager(SPOOFER_ASN).wait_until_ready()
    lab.sleep_until(6)

    send_change(victim, "POST", "/v1/incidents", {"destination": VICTIM, "vector": "udp"})

    wait_for_limits(victim, {"b-edge": "active"})
    wait_for_request_entry(victim, state="unlimited")
    time.sleep(3)
    incident, entry = wait_for_request_entry(victim, state="unlimited")
    assert {rule["link"] for rule in lab.read_history("rule")} == {"b-edge"}
    if role == "enforcer":
        assert (entry["link"], entry["limit"]["state"]) == ("d-edge", "refused")
    else:
        assert entry["boundary_asn"] == SPOOFER_ASN
        (member,) = incident["reflections"][0]["unreached"]
        assert member["asn"] == SPOOFER_ASN


def test_notes_and_policy_records_pass_through_a_replica_of_the_previous_release(
    start_previous_release,
):
    lab = start_previous_release(make_chain(flows=[make_flood()], alerts=[make_alert()]))
    new, old = (lab.get_manager(VICTIM_ASN, index) for index in (0, 1))
    path = "/v1/incidents/" + wait_for_limits(old, {"b-edge": "active"})["id"]
    upgrade_node(new)
    new.wait_until_ready()
    append_settings(new, '[[prefixes]]\nprefix = "198.18.1.0/24"\ncapacity_pps = 1000\n')
    send_change(new, "POST", path + "/notes", {"text": "during the upgrade"})
    assert old.get("/v1/audit")["records"] and old.get(path)["state"] == "open"
    send_change(old, "DELETE", path)

    for node in new, lab.get_enforcer(VICTIM_ASN):
        node.kill()
        shutil.rmtree(node.data_directory)
    upgrade_node(old)
    events = wait_until(lambda: old.request("GET", path + "/timeline").body.get("events"))
    names = [event["event"] for event in events if "actor" in event]
    assert names == ["incident_opened", "note", "incident_closed"]
    assert len(old.get("/v1/audit?action=policy_changed")["records"]) == 1
