"""Reflection attacks on real daemons: the forged requests are traced and limited at their entry."""

from collections.abc import Callable
from typing import Any

import pytest

from support.browser import Console
from support.enforcement import list_leases, wait_for_leases
from support.lab import Lab, wait_until
from support.openapi import CheckedClient
from support.operator import add_scoped_token, run_cli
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

LabFactory = Callable[[dict[str, Any]], Lab]


def list_source_rules(lab: Lab, action: str = "install") -> list[dict[str, Any]]:
    rules = lab.read_history("rule", action=action)
    return [rule for rule in rules if rule["destination"].endswith("/0")]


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


@pytest.mark.parametrize("risk", ["shared_link", "unprobed_exit", "multihomed", "coverage_gap"])
def test_rule_that_could_drop_real_queries_needs_approval(start_lab: LabFactory, risk: str) -> None:
    scenario = make_reflection("dns")
    if risk == "shared_link":
        # The queries leave the alliance at a, and return on the spoofer's link.
        path = ["a-victim", "a-transit", *SPOOFER_PATH]
        scenario["flows"][1] = make_queries("dns", paths=[{"links": path}])
        transit = {"id": "a-transit", "kind": "external", "ends": [{"asn": VICTIM_ASN}]}
        scenario["links"].append(transit)
    elif risk == "unprobed_exit":
        find_link_end(scenario, VICTIM_ASN, QUERY_PATH[1])["probe"] = False
    elif risk == "multihomed":
        scenario["networks"][2]["prefixes"] = scenario["networks"][0]["prefixes"]
        scenario["networks"][3]["policy"] = {"shared_prefix_mode": "automatic"}
    else:
        scenario["faults"] = [{"action": "kill", "target": f"probe:a-b@{VICTIM_ASN}", "at_s": 1}]
    lab = start_lab(scenario)
    victim = lab.get_manager(VICTIM_ASN)

    _, entry = wait_for_request_entry(victim, link="d-edge", risk=risk, state="proposed")
    assert list_source_rules(lab) == []

    run_cli(victim, *entry["command"].split()[1:])
    (lease,) = wait_for_leases(lab.get_manager(SPOOFER_ASN), state="active")
    assert (lease["forged_source"], lease["destination_port"]) == (VICTIM, 53)
    spoofing_links = lab.get_manager(SPOOFER_ASN).get("/v1/spoofing")["links"]
    assert len(spoofing_links) == (risk == "shared_link")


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
        console.sign_in(ingress)
        console.click_label("Leases")
        console.wait_for_text("main", "proven spoofing")
        assert console.list_script_errors() == []
    finally:
        console.driver.quit()

    victim.request("DELETE", f"/v1/incidents/{incident['id']}")
    wait_until(lambda: list_source_rules(lab, "remove"), 10, "the removal of the rule")
    (link,) = run_cli(ingress, "spoofing", "list", "--json")["links"]
    assert (link["link"], link["sources"], link["ports"]) == ("d-edge", [VICTIM_IPV6], [389])
    assert "d-edge" in run_cli(ingress, "spoofing", "list")
    assert lab.get_manager(SPOOFER_ASN - 1).get("/v1/spoofing")["links"] == []
