"""A member's policy and its operator's decisions, on running daemons."""

import json
import shutil
import time
from pathlib import Path

import pytest

from support.enforcement import INGRESS_ASN, list_leases, wait_for_leases
from support.lab import wait_until
from support.scenarios import VICTIM, VICTIM_ASN, make_alert, make_chain, make_flood


def make_policy_scenario(*policies, entries="b"):
    scenario = make_chain(1 + len(policies), flows=[make_flood(entries)], alerts=[make_alert()])
    for network, policy in zip(scenario["networks"][1:], policies):
        network["policy"] = policy
    return scenario


def wait_for_limit_states(lab, expected_states):
    """Returns the open incident, once it shows `expected_states`, which maps links to states."""
    victim = lab.get_manager(VICTIM_ASN)

    def find_incident():
        for summary in victim.get("/v1/incidents")["incidents"]:
            incident = victim.get(f"/v1/incidents/{summary['id']}")
            states = {limit["link"]: limit["state"] for limit in incident["limits"]}
            if incident["state"] == "open" and expected_states.items() <= states.items():
                return incident

    return wait_until(find_incident, description=f"limit states {expected_states}")


def test_limit_on_a_shared_prefix_waits_for_approval(start_lab):
    scenario = make_policy_scenario({"shared_prefix_mode": "manual"}, {}, entries="bc")
    scenario["networks"][2]["prefixes"].append("198.18.0.0/24")
    lab = start_lab(scenario)
    wait_for_limit_states(lab, {"b-edge": "awaiting_approval", "c-edge": "active"})
    ingress = lab.get_manager(INGRESS_ASN)
    assert any("198.18.0.0/24" in warning for warning in ingress.get("/v1/status")["warnings"])
    (lease,) = ingress.get("/v1/leases")["leases"]
    assert ingress.request("POST", f"/v1/leases/{lease['id']}/approval").status == 200
    wait_for_limit_states(lab, {"b-edge": "active", "c-edge": "active"})


def test_each_member_applies_its_own_policy(start_lab):
    scenario = make_policy_scenario(
        {"mode": "dry_run"},
        {"requesters": [{"asn": VICTIM_ASN, "mode": "manual"}]},
        {"protected_destinations": ["198.18.0.0/24"]},
        {"min_rate_pps": 50},
        entries="bcde",
    )
    lab = start_lab(scenario)
    states = ("dry_run", "awaiting_approval", "refused", "active")
    expected_states = {f"{name}-edge": state for name, state in zip("bcde", states)}
    incident = wait_for_limit_states(lab, expected_states)
    assert {entry["link"] for entry in incident["ingress"]} == set(expected_states)
    lab.sleep_until(lab.get_time_s() + 8)  # Past the grace period of a fallback.
    assert {(rule["link"], rule["rate_pps"]) for rule in lab.read_history("rule")} == {
        ("e-edge", 50)
    }


def test_approval_replaces_the_fallback(start_lab):
    lab = start_lab(make_policy_scenario({"allow_fallback": True}, {"mode": "manual"}, entries="c"))
    wait_for_leases(lab.get_manager(INGRESS_ASN), link="b-c", placement="fallback", state="active")
    manager = lab.get_manager(INGRESS_ASN + 1, 1)
    (lease,) = wait_for_leases(manager, state="awaiting_approval")
    assert lab.read_history("rule", link="c-edge") == []

    assert manager.request("POST", f"/v1/leases/{lease['id']}/approval").status == 200
    installation = lab.wait_for_event("rule", action="install", link="c-edge")
    assert lab.wait_for_event("rule", action="remove", link="b-c")["t_s"] >= installation["t_s"]


@pytest.mark.sanitizer
@pytest.mark.parametrize("path", ["/v1/leases/{id}", "/v1/leases"], ids=["one", "all"])
def test_revocation_outlasts_restarts_and_new_incidents(start_lab, path):
    lab = start_lab(make_policy_scenario({}))
    managers = [lab.get_manager(INGRESS_ASN, index) for index in range(2)]
    (lease,) = wait_for_leases(managers[0], state="active")
    assert managers[0].request("DELETE", path.format(**lease)).status == 200
    lab.wait_for_event("rule", action="remove")
    incident = wait_for_limit_states(lab, {"b-edge": "revoked"})

    for node in (*managers, lab.get_enforcer(INGRESS_ASN)):
        node.restart()
    lab.sleep_until(lab.get_time_s() + 25)  # Past a renewal.
    victim = lab.get_manager(VICTIM_ASN)
    assert victim.request("DELETE", f"/v1/incidents/{incident['id']}").status == 200
    alert = {"destination": VICTIM, "vector": "tcp_syn"}
    assert victim.request("POST", "/v1/incidents", alert).status == 201
    (successor,) = wait_for_leases(managers[1], state="awaiting_approval")
    assert len(lab.read_history("rule", action="install")) == 1

    assert managers[1].request("POST", f"/v1/leases/{successor['id']}/approval").status == 200
    wait_for_limit_states(lab, {"b-edge": "active"})
    assert lease["id"] in managers[1].request("GET", "/v1/audit").text
    assert list_leases(managers[0], id=lease["id"]) == []


def test_revocation_outlasts_empty_disks_while_its_last_holder_is_down(start_lab):
    lab = start_lab(make_policy_scenario({}))
    managers = [lab.get_manager(INGRESS_ASN, index) for index in range(2)]
    (lease,) = wait_for_leases(managers[0], state="active")
    assert managers[0].request("DELETE", f"/v1/leases/{lease['id']}").body["copy_count"] == 2
    enforcer = lab.get_enforcer(INGRESS_ASN)
    for node in (*managers, enforcer):
        node.kill()
    for node in (managers[0], enforcer):
        shutil.rmtree(node.data_directory)
        Path(node.data_directory).mkdir()
        node.restart()
    wait_for_limit_states(lab, {"b-edge": "awaiting_approval"})

    managers[1].restart()
    wait_for_limit_states(lab, {"b-edge": "revoked"})
    assert len(lab.read_history("rule", action="install")) == 1


def test_rule_returns_after_each_approval(start_lab):
    lab = start_lab(make_policy_scenario({}))
    managers = [lab.get_manager(INGRESS_ASN, index) for index in range(2)]
    for index, delay_s in enumerate((0, 0.1, 1, 3)):
        (lease,) = wait_for_leases(managers[index // 2], state="active")
        path = f"/v1/leases/{lease['id']}"
        revocation = managers[index // 2].request("DELETE", path)
        assert revocation.status == 200
        lab.sleep_until(lab.get_time_s() + delay_s)
        revocation_id = json.loads(revocation.text)["leases"][0]["revocation_id"]
        approval_path = f"{path}/approval?revocation_id={revocation_id}"
        assert managers[index % 2].request("POST", approval_path).status == 200
        wait_for_leases(managers[0], state="active")


def test_report_and_audit_cover_every_target_of_an_incident(start_lab):
    hosts = ["198.18.0.1", "198.18.0.2", "198.18.1.1"]
    lab = start_lab(make_chain(flows=[make_flood(id=host, destination=host) for host in hosts]))
    victim, ingress = lab.get_manager(VICTIM_ASN), lab.get_manager(VICTIM_ASN + 1)
    targets = ["198.18.0.0/24", "198.18.0.1/32", "198.18.0.2/32"]

    def find_leases():
        return {lease["destination"]: lease for lease in ingress.get("/v1/leases")["leases"]}

    lab.sleep_until(3)
    for destination in [*targets, "198.18.1.1/32"]:
        victim.request("POST", "/v1/incidents", {"destination": destination, "vector": "tcp_syn"})
        wait_until(lambda: destination in find_leases(), description=f"a lease for {destination}")
    leases = find_leases()

    def list_destinations(lease):
        report = ingress.get(f"/v1/leases/{lease['id']}/report?format=json")
        records = ingress.get(f"/v1/audit?incident={lease['incident_id']}")["records"]
        audited = [each for record in records for each in record["leases"]]
        parts = report["leases"], audited
        return [sorted({each["destination"] for each in part}) for part in parts]

    for destination in targets:
        wait_until(lambda: list_destinations(leases[destination]) == [targets] * 2)
    # The other replica may have written the audit record, which then arrives later.
    wait_until(lambda: all(list_destinations(leases["198.18.1.1/32"])))
    assert list_destinations(leases["198.18.1.1/32"]) == [["198.18.1.1/32"]] * 2


def test_each_replica_has_the_report_of_every_lease_that_it_lists(start_lab):
    hosts = [f"198.18.{index % 4}.{index + 1}" for index in range(12)]
    lab = start_lab(make_chain(flows=[make_flood(id=host, destination=host) for host in hosts]))
    victim = lab.get_manager(VICTIM_ASN)
    lab.sleep_until(3)
    for index, host in enumerate(hosts):
        replica = lab.get_manager(VICTIM_ASN + 1, index % 2)
        victim.request("POST", "/v1/incidents", {"destination": host, "vector": "tcp_syn"})
        # wait_until() pauses for as long as the audit record takes to arrive.
        deadline = time.monotonic() + 60
        leases = []
        while not leases:
            assert time.monotonic() < deadline, f"no lease for {host}"
            listed = replica.get("/v1/leases")["leases"]
            leases = [each for each in listed if each["destination"] == f"{host}/32"]
        report = replica.get(f"/v1/leases/{leases[0]['id']}/report?format=json")
        assert leases[0]["id"] in [each["id"] for each in report["leases"]]


def test_bit_rate_pin_after_a_lift_keeps_one_drop_total(start_lab):
    lab = start_lab(make_policy_scenario({"min_rate_pps": 1}))
    victim, ingress = lab.get_manager(VICTIM_ASN), lab.get_manager(INGRESS_ASN)
    path = f"/v1/incidents/{wait_for_limit_states(lab, {'b-edge': 'active'})['id']}"

    def read_drop_count():
        return sum(lease.get("dropped_packet_count", 0) for lease in list_leases(ingress))

    def set_override(**fields):
        body = {"asn": INGRESS_ASN, "link": "b-edge", **fields}
        return victim.request("POST", f"{path}/overrides", body).status

    earlier_count = wait_until(read_drop_count)
    assert set_override(mode="lifted") == 200
    lab.wait_for_event("rule", action="remove", link="b-edge")
    assert set_override(mode="pinned", rate_bps=0) == 400
    assert set_override(mode="pinned", rate_bps=100_000) == 200
    lab.wait_for_event("rule", action="install", link="b-edge", rate_bps=100_000)
    (lease,) = wait_for_leases(ingress, state="active", rate_bps=100_000)
    assert lease["dropped_packet_count"] >= earlier_count

    lab.get_enforcer(INGRESS_ASN).kill()
    lab.get_enforcer(INGRESS_ASN).restart()
    wait_until(lambda: read_drop_count() > lease["dropped_packet_count"])
    wait_for_leases(ingress, state="active", rate_bps=100_000)
    assert victim.request("DELETE", path).status == 200
    wait_until(
        lambda: (
            victim.get(path)["limits"][0]["dropped_packet_count"]
            == ingress.get(f"/v1/leases/{lease['id']}/report?format=json")["dropped_packet_count"]
        ),
        description="equal drop totals",
    )
