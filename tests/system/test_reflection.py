"""Reflection attacks on real daemons: the forged requests are traced and limited at their entry."""

import os
import shutil
import signal
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from support.browser import Console
from support.enforcement import build_routable_frame, list_leases, wait_for_leases
from support.lab import Lab, run_program, wait_until
from support.openapi import CheckedClient
from support.operator import add_scoped_token, run_cli
from support.packets import build_pcap
from support.reflections import (
    QUERY_PATH,
    SERVICES,
    SPOOFER_ASN,
    SPOOFER_PATH,
    VICTIM_IPV6,
    make_queries,
    make_reflection,
    make_requests,
    wait_for_request_entry,
)
from support.scenarios import VICTIM, VICTIM_ASN, find_link_end, make_alert

pytestmark = pytest.mark.each_policy

LabFactory = Callable[[dict[str, Any]], Lab]


def list_source_rules(lab: Lab, action: str = "install") -> list[dict[str, Any]]:
    rules = lab.read_history("rule", action=action)
    return [rule for rule in rules if rule["destination"].endswith("/0")]


def build_request_capture() -> bytes:
    """Returns 32 distinct NTP queries from the victim's address."""
    payload_size = SERVICES["ntp"][2][0]
    header = struct.pack("!HHHH", 40000, 123, 8 + payload_size, 0)
    source = VICTIM.partition("/")[0]
    return build_pcap(
        build_routable_frame(source, "198.19.0.1", 17, header + os.urandom(payload_size))
        for _ in range(32)
    )


def test_each_service_is_limited_at_its_spoofer_despite_faults(run_lab: LabFactory) -> None:
    """Six victims at once. Their queries leave on a second link, and the answers return on b."""
    flows, alerts = [], []
    for index, service in enumerate(SERVICES, 1):
        for victim in (f"198.18.0.{index}/32", f"2001:db8::{index}/128"):
            query_paths = [{"links": ["a-victim", "a-transit"]}]
            flows.append(make_requests(service, victim, id=victim, pps=1000))
            flows.append(make_queries(service, victim, id=f"{victim}-own", paths=query_paths))
            alerts.append(make_alert(id=victim, destination=victim, vector="any", at_s=5))
    faults = [
        {"action": "kill", "target": f"manager:{SPOOFER_ASN}/0", "at_s": 4},
        {"action": "kill", "target": f"probe:b-c@{VICTIM_ASN + 2}", "at_s": 4},
        {"action": "kill", "target": f"manager:{VICTIM_ASN}/0", "at_s": 9},
    ]
    scenario = make_reflection(flows=flows, alerts=alerts, faults=faults, duration_s=16)
    transit = {"id": "a-transit", "kind": "external", "ends": [{"asn": VICTIM_ASN}]}
    scenario["links"].append(transit)

    lab = run_lab(scenario)

    reflections = lab.read_report()["reflections"]
    assert len(reflections) == len(alerts)
    for reflection in reflections:
        assert reflection["ceased_reply_fraction"] >= 0.99
        assert reflection["queries"]["lost_count"] == 0
    assert [rule["link"] for rule in list_source_rules(lab)] == ["d-edge"] * len(alerts)
    assert list_source_rules(lab, "remove") == []


@pytest.mark.parametrize(
    "case", ["shared_link", "unprobed_exit", "multihomed", "anycast", "undeclared", "coverage_gap"]
)
def test_rule_that_could_drop_real_queries_needs_approval(start_lab: LabFactory, case: str) -> None:
    scenario = make_reflection("dns")
    risk = "multihomed" if case in ("anycast", "undeclared") else case
    if risk == "shared_link":
        # The queries leave the alliance at a, and return on the spoofer's link.
        path = ["a-victim", "a-transit", *SPOOFER_PATH]
        scenario["flows"][1] = make_queries("dns", paths=[{"links": path}])
        transit = {"id": "a-transit", "kind": "external", "ends": [{"asn": VICTIM_ASN}]}
        scenario["links"].append(transit)
    elif risk == "unprobed_exit":
        find_link_end(scenario, VICTIM_ASN, QUERY_PATH[1])["probe"] = False
    elif case == "anycast":
        scenario["networks"][0]["prefix_settings"] = [{"prefix": VICTIM, "multihomed": True}]
    elif case == "undeclared":
        # A second site sends queries of the forged length, so the lab leaves `multihomed` unset.
        site_fields = {"payload_sizes": None, "headers": {"payload_size": SERVICES["dns"][1]}}
        paths = [{"links": SPOOFER_PATH}]
        scenario["flows"].append(make_queries("dns", id="site", paths=paths, pps=10, **site_fields))
    elif risk == "multihomed":
        scenario["networks"][2]["prefixes"] = scenario["networks"][0]["prefixes"]
        scenario["networks"][3]["policy"] = {"shared_prefix_mode": "automatic"}
    else:
        scenario["faults"] = [{"action": "kill", "target": f"probe:a-b@{VICTIM_ASN}", "at_s": 1}]
    lab = start_lab(scenario)
    victim = lab.get_manager(VICTIM_ASN)

    incident, entry = wait_for_request_entry(victim, link="d-edge", risk=risk, state="proposed")
    assert list_source_rules(lab) == []

    run_cli(victim, *entry["command"].split()[1:])
    (lease,) = wait_for_leases(lab.get_manager(SPOOFER_ASN), state="active")
    assert (lease["forged_source"], lease["destination_port"]) == (VICTIM, 53)
    spoofing_links = lab.get_manager(SPOOFER_ASN).get("/v1/spoofing")["links"]
    assert len(spoofing_links) == (risk == "shared_link")

    run_cli(victim, "limit", "lift", incident["id"], SPOOFER_ASN, "d-edge")
    wait_until(lambda: list_source_rules(lab, "remove"), 10, "the removal of the rule")


def test_rule_follows_the_end_of_faults_and_ends_with_a_reroute(start_lab: LabFactory) -> None:
    """The spoofer is outside the alliance, and its requests have the length of the real queries."""
    scenario = make_reflection("ntp")
    scenario["flows"][0]["headers"] = {"payload_size": SERVICES["ntp"][2][0]}
    next(link for link in scenario["links"] if link["id"] == "d-edge")["kind"] = "external"
    scenario["links"].append({"id": "a-transit", "kind": "external", "ends": [{"asn": VICTIM_ASN}]})
    scenario["networks"][3]["policy"] = {"mode": "manual"}
    scenario["faults"] = [
        {"action": "pause", "target": f"manager:{SPOOFER_ASN}", "at_s": 4, "until_s": 7},
        {"action": "kill", "target": f"probe:d-edge@{SPOOFER_ASN}", "at_s": 4, "until_s": 8},
        {"action": "kill", "target": f"probe:a-b@{VICTIM_ASN}", "at_s": 4, "until_s": 9},
        {"action": "kill", "target": f"enforcer:{SPOOFER_ASN}", "at_s": 4, "until_s": 11},
    ]
    lab = start_lab(scenario)
    victim, ingress = lab.get_manager(VICTIM_ASN), lab.get_manager(SPOOFER_ASN)

    incident, entry = wait_for_request_entry(victim, link="d-edge", forgery_proven=True)
    assert entry["origin"] == "outside"
    assert "outside the alliance" in run_cli(victim, "incident", "show", incident["id"])
    (lease,) = wait_for_leases(ingress, state="awaiting_approval")
    assert list_source_rules(lab) == []
    run_cli(ingress, "lease", "approve", lease["id"])
    (rule,) = wait_until(lambda: list_source_rules(lab))
    assert rule["link"] == "d-edge" and rule["ttl_s"] <= 60

    def feed_rerouted_queries() -> list[dict[str, Any]]:
        capture = build_request_capture()
        lab.get_probe(VICTIM_ASN, "a-victim").feed(capture)
        lab.get_probe(VICTIM_ASN, "a-transit").feed(capture, "out")
        lab.get_probe(SPOOFER_ASN, "d-edge").feed(capture)
        return list_source_rules(lab, "remove")

    wait_until(feed_rerouted_queries, 30, "the removal of the rule")
    wait_for_request_entry(victim, link="d-edge", risk="shared_link", state="proposed")


def test_member_cannot_sample_or_limit_the_sources_of_another(start_lab: LabFactory) -> None:
    """The others install a roster that gives the victim's address to c. Member a ignores that."""
    lab = start_lab(make_reflection("ntp"))
    claimant, ingress = lab.get_manager(VICTIM_ASN), lab.get_manager(SPOOFER_ASN)
    state_directory = lab.directory / "state"
    roster_file = state_directory / "roster.toml"
    shutil.copy(roster_file, state_directory / "old-roster.toml")
    for manager in claimant, lab.get_manager(VICTIM_ASN, 1):
        config_file = Path(manager.config_file)
        config_file.write_text(config_file.read_text().replace("roster.toml", "old-roster.toml"))
        manager.restart()
        manager.wait_until_ready()
    wait_for_request_entry(claimant, state="limited")
    capture_file = lab.directory / "requests.pcap"
    capture_file.write_bytes(build_request_capture())
    lab.get_probe(SPOOFER_ASN, "d-edge").feed(capture_file.read_bytes())
    capture_command = ["trace", capture_file, "--source", VICTIM, "--config"]

    def trace_capture(manager: Any) -> str:
        return str(run_program("bifrost", *capture_command, manager.config_file).stdout)

    wait_until(lambda: "d-edge" in trace_capture(claimant))
    assert "d-edge" not in trace_capture(lab.get_manager(VICTIM_ASN + 1))

    text = roster_file.read_text().replace("version = 1", "version = 2", 1)
    roster_file.write_text(text.replace('"198.18.8.0/22"', '"198.18.8.0/22", "198.18.0.0/24"'))
    result = run_program("bifrost", "roster", "sign", "--key", "alliance.key", cwd=state_directory)
    assert result.returncode == 0, result.stderr
    other_asns = range(VICTIM_ASN + 1, SPOOFER_ASN + 1)
    others = [lab.get_manager(asn, index) for asn in other_asns for index in (0, 1)]
    for manager in others:
        os.kill(manager.pid, signal.SIGHUP)
    wait_until(lambda: all(each.get("/v1/status")["roster_version"] == 2 for each in others))

    wait_until(lambda: list_source_rules(lab, "remove"), 30, "the removal of the rule")
    assert claimant.get("/v1/status")["roster_version"] == 1
    trace = run_cli(claimant, "spoofing", "trace", VICTIM, 123, "--json")
    assert {row["asn"] for row in trace["entries"]} <= {VICTIM_ASN}
    assert [member["asn"] for member in trace["unreached"]] == list(other_asns)
    assert "d-edge" not in trace_capture(claimant)
    _, entry = wait_for_request_entry(claimant, link="d-edge", state="unlimited")
    assert entry["limit"]["state"] == "refused"
    assert f"the roster does not let AS{VICTIM_ASN} protect {VICTIM}" in str(entry["limit"])
    assert len(list_source_rules(lab)) == 1
    assert list_leases(ingress, state="active") == []


def test_reports_show_both_legs_and_the_close_ends_the_lease(start_lab: LabFactory) -> None:
    lab = start_lab(make_reflection("cldap", VICTIM_IPV6))
    victim, ingress = lab.get_manager(VICTIM_ASN), lab.get_manager(SPOOFER_ASN)
    incident, entry = wait_for_request_entry(victim, state="limited")
    assert (entry["link"], entry["origin"], entry["forgery_proven"]) == ("d-edge", "customer", True)

    report = run_cli(victim, "incident", "show", incident["id"])
    assert "b-edge" in report and "Requests to CLDAP reflectors on port 389" in report
    token = add_scoped_token([victim], "customer", [VICTIM_IPV6])
    export = run_cli(victim, "incident", "export", incident["id"], f"--token={token}", "--json")
    assert export["incident"]["reflections"][0]["entries"][0]["state"] == "limited"
    timeline_command = ["incident", "timeline", incident["id"], f"--token={token}"]
    wait_until(lambda: "link d-edge of AS" in run_cli(victim, *timeline_command))
    (lease,) = list_leases(ingress)
    abuse_report = run_cli(ingress, "lease", "report", lease["id"])
    assert f"from {VICTIM_IPV6} to CLDAP reflectors" in abuse_report and "BCP 38" in abuse_report
    trace = run_cli(victim, "spoofing", "trace", VICTIM_IPV6, 389, "--json")
    assert [row["link"] for row in trace["entries"] if row["unsent_count"]] == ["d-edge"]
    client = CheckedClient()
    trace_request = {"source": VICTIM_IPV6, "destination_port": 389}
    client.call(victim, "POST", "/v1/source-traces", trace_request)
    client.call(ingress, "POST", "/v1/source-traces", trace_request, status=403)
    client.call(victim, "GET", "/v1/incidents/{id}", id=incident["id"])
    client.call(ingress, "GET", "/v1/leases/{id}/report", query="?format=json", id=lease["id"])
    assert client.call(ingress, "GET", "/v1/spoofing")["links"][0]["active"]

    console = Console(lab.directory)
    try:
        console.sign_in(victim)
        console.driver.get(f"{victim.api_url}/#/incidents/{incident['id']}")
        console.wait_for_text("main", "d-edge")
        console.wait_for_text("main", "b-edge")
        console.wait_for_text("[aria-label=Limited]", "1 of them on forged requests")
        console.wait_for_text("[aria-label=Limits]", "d-edge")
        wait_until(lambda: list_leases(ingress)[0].get("dropped_packet_count"))
        for label, action, rule_count in ("Lift", "remove", 1), ("Reset", "install", 2):
            console.click_label(label)
            console.submit_dialog()
            wait_until(lambda: len(list_source_rules(lab, action)) == rule_count)
        console.click_label("Audit log")
        console.wait_for_text("[data-label=Detail]", "lifted for the requests")
        console.sign_in(ingress)
        console.click_label("Leases")
        console.wait_for_text("main", "proven spoofing")
        assert console.list_script_errors() == []
    finally:
        console.driver.quit()

    victim.request("DELETE", f"/v1/incidents/{incident['id']}")
    wait_until(lambda: len(list_source_rules(lab, "remove")) == 2, 10, "the removal of the rule")

    def has_final_drop_counts() -> bool:
        report = ingress.get(f"/v1/leases/{lease['id']}/report?format=json")
        closed = victim.get(f"/v1/incidents/{incident['id']}")
        reply_count = sum(limit.get("dropped_packet_count", 0) for limit in closed["limits"])
        return {
            ingress.get("/v1/spoofing")["links"][0]["dropped_packet_count"],
            closed["reflections"][0]["entries"][0]["limit"]["dropped_packet_count"],
            closed["volumes"]["dropped_packets"] - reply_count,
        } == {report["dropped_packet_count"]}

    wait_until(lambda: list_leases(ingress) == [] and has_final_drop_counts(), 10, "equal counts")
    (link,) = run_cli(ingress, "spoofing", "list", "--json")["links"]
    assert (link["link"], link["sources"], link["ports"]) == ("d-edge", [VICTIM_IPV6], [389])
    assert "d-edge" in run_cli(ingress, "spoofing", "list")
    assert lab.get_manager(SPOOFER_ASN - 1).get("/v1/spoofing")["links"] == []
