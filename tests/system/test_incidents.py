"""Which links an incident names and limits, on running daemons."""

import pytest

from support.lab import wait_until
from support.packets import build_pcap, build_syn_frame
from support.scenarios import (
    VICTIM,
    VICTIM_ASN,
    find_link_end,
    make_alert,
    make_chain,
    make_flood,
    make_path,
)

pytestmark = pytest.mark.each_policy

ALERT = {"destination": VICTIM, "vector": "tcp_syn"}


def make_legitimate_flow(entries, pps):
    return make_flood(entries, id=f"legitimate-{entries}", attack=False, pps=pps, start_s=0)


def list_limited_links(lab):
    return {event["link"] for event in lab.read_history("rule", action="install")}


def list_named_links(lab, field="ingress"):
    events = lab.read_history("incident")
    return {entry["link"] for event in events for entry in event["body"][field]}


def test_limit_outlasts_flood_without_gap_and_spares_other_links(run_lab):
    """Network b is pure transit, and d sends only legitimate packets."""
    flood = make_flood("c", pps=5000, stop_s=135)
    flows = [flood, make_legitimate_flow("d", 400), make_legitimate_flow("c", 50)]
    alert = make_alert(samples={"per_s": 500})
    lab = run_lab(make_chain(4, duration_s=212, flows=flows, alerts=[alert]))

    assert list_named_links(lab) == list_limited_links(lab) == {"c-edge"}
    install, removal = (rule for rule in lab.read_history("rule") if rule["action"] != "renew")
    assert (install["action"], removal["action"]) == ("install", "remove")
    assert removal["t_s"] > flood["stop_s"] + 50
    assert lab.read_report()["incidents"][0]["flood_removed_fraction"] > 0.98


def test_moved_flood_is_followed_without_new_alert(start_lab):
    flows = [
        make_flood("b", stop_s=12),
        make_flood("c", id="moved", start_s=12),
        make_legitimate_flow("d", 200),
    ]
    lab = start_lab(make_chain(4, flows=flows, alerts=[make_alert()]))
    assert lab.wait_for_event("rule", link="c-edge")["t_s"] < 12 + 30
    assert list_limited_links(lab) == {"b-edge", "c-edge"}


def test_entry_behind_unprobed_member_is_found(start_lab):
    scenario = make_chain(3, flows=[make_flood("c")], alerts=[make_alert()])
    for link in ("a-b", "b-c", "b-edge"):
        find_link_end(scenario, VICTIM_ASN + 1, link)["probe"] = False
    lab = start_lab(scenario)
    lab.sleep_until(lab.wait_for_event("rule")["t_s"] + 8)
    assert list_named_links(lab) == list_limited_links(lab) == {"c-edge"}


@pytest.mark.sanitizer
def test_entry_behind_non_member_is_found(start_lab):
    path = {"links": ["c-edge", "c-exit", *make_path("b")["links"]]}
    scenario = make_chain(3, flows=[make_flood(paths=[path])], alerts=[make_alert()])
    scenario["links"].append({"id": "c-exit", "kind": "external", "ends": [{"asn": 64514}]})
    lab = start_lab({**scenario, "round_trip_ms": 100})
    lab.sleep_until(lab.wait_for_event("rule")["t_s"] + 8)
    assert list_named_links(lab) == {"c-edge"}
    assert list_named_links(lab, "reentries") == {"b-edge"}
    # Each ingress decides for its own link, so the reentry is limited too.
    assert list_limited_links(lab) == {"b-edge", "c-edge"}
    (incident,) = lab.get_manager(VICTIM_ASN).get("/v1/incidents")["incidents"]
    placements = {limit["link"]: limit["placement"] for limit in incident["limits"]}
    assert placements == {"b-edge": "reentry", "c-edge": "ingress"}


def test_flood_of_identical_packets_is_limited(start_lab):
    flows = [make_flood("bc", distinct_packet_count=1), make_legitimate_flow("d", 100)]
    lab = start_lab(make_chain(4, flows=flows, alerts=[make_alert()]))
    wait_until(lambda: list_limited_links(lab) == {"b-edge", "c-edge"})


def test_late_alert_names_entries_from_uploaded_samples(start_lab):
    flows = [make_flood("b", stop_s=6), make_legitimate_flow("c", 100)]
    alert = make_alert(at_s=25, samples={"start_s": 2, "stop_s": 6})
    lab = start_lab(make_chain(3, flows=flows, alerts=[alert]))
    assert wait_until(lambda: list_named_links(lab)) == {"b-edge"}


def test_repeated_sample_places_nothing(start_lab):
    lab = start_lab(make_chain())
    manager = lab.get_manager(VICTIM_ASN)
    probe = lab.get_probe(VICTIM_ASN + 1, "b-edge")
    path = "/v1/incidents/" + manager.request("POST", "/v1/incidents", ALERT).body["id"]

    def submit_frames(frames):
        probe.feed(build_pcap(frames))
        assert manager.request("POST", path + "/samples", build_pcap(frames)).status < 300

    submit_frames([build_syn_frame(0)] * 10_000)
    wait_until(lambda: manager.get(path)["used_sample_count"] >= 64)
    incident = manager.get(path)
    assert incident["ingress"] == incident["limits"] == lab.read_history("rule") == []

    submit_frames([build_syn_frame(sequence) for sequence in range(10_000)])
    assert wait_until(lambda: manager.get(path)["ingress"])[0]["link"] == "b-edge"


def test_alert_for_foreign_prefix_is_refused(start_lab):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN + 1)
    assert manager.request("POST", "/v1/incidents", ALERT).status == 403
    assert manager.get("/v1/incidents")["incidents"] == []


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_replica_takes_over_without_gap(start_lab, action):
    lab = start_lab(make_chain(3, flows=[make_flood("b"), make_legitimate_flow("c", 200)]))
    driver, standby = (lab.get_manager(VICTIM_ASN, index) for index in range(2))
    lab.sleep_until(3)
    path = "/v1/incidents/" + driver.request("POST", "/v1/incidents", ALERT).body["id"]
    install = lab.wait_for_event("rule")
    getattr(driver, action)()
    lab.sleep_until(install["t_s"] + install["ttl_s"] + 5)

    assert {rule["action"] for rule in lab.read_history("rule")} == {"install", "renew"}
    assert list_limited_links(lab) == {"b-edge"}
    incident = standby.get(path)
    assert [entry["link"] for entry in incident["ingress"]] == ["b-edge"]
    assert [limit["state"] for limit in incident["limits"]] == ["active"]

    assert standby.request("DELETE", path).status == 200
    removal = lab.wait_for_event("rule", action="remove")
    driver.resume() if action == "pause" else driver.restart()
    wait_until(lambda: driver.get(path)["state"] == "closed")
    lab.sleep_until(lab.get_time_s() + 3)
    assert lab.read_history("rule")[-1] == removal


def test_burst_of_host_alerts_fits_rule_capacity(start_lab):
    unrelated_victim = "198.18.64.1/32"
    flows = [
        make_flood("bc", destination="198.18.0.0/22", pps=20_000),
        make_flood("b", id="unrelated", destination=unrelated_victim),
    ]
    hosts = [unrelated_victim, *(f"198.18.{host // 256}.{host % 256}" for host in range(1, 1001))]
    alerts = [
        make_alert(id=f"host-{index}", at_s=3 + index / 1000, destination=host)
        for index, host in enumerate(hosts)
    ]
    scenario = make_chain(3, flows=flows, alerts=alerts)
    scenario["networks"][0]["prefixes"] = ["198.18.0.0/16"]
    for network in scenario["networks"]:
        network["max_rules"] = 10
    lab = start_lab(scenario)
    wait_until(lambda: len(lab.read_history("alert")) == len(alerts))
    assert {event["status"] for event in lab.read_history("alert")} == {200, 201}

    def list_limits():
        return sorted(
            (incident["destination"], limit["link"], limit["state"])
            for incident in lab.get_manager(VICTIM_ASN, 1).get("/v1/incidents")["incidents"]
            for limit in incident["limits"]
        )

    expected = [("198.18.0.0/22", "b-edge"), ("198.18.0.0/22", "c-edge"), (hosts[0], "b-edge")]
    wait_until(lambda: list_limits() == [(*limit, "active") for limit in expected])
