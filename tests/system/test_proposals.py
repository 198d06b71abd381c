"""The verdict policy and the modes of a prefix, on running daemons."""

import os
import shlex
import signal
from pathlib import Path

from support.lab import wait_until
from support.operator import append_settings, make_small_flood_scenario, run_cli, wait_for_limits
from support.scenarios import VICTIM, VICTIM_ASN, make_chain, make_flood


def wait_for_incident(manager, condition, description):
    def find_incident():
        return next(filter(condition, manager.get("/v1/incidents")["incidents"]), None)

    return wait_until(find_incident, description=description)


def test_proposed_command_orders_a_flood_within_its_budget(start_lab):
    lab = start_lab(make_small_flood_scenario())
    victim = lab.get_manager(VICTIM_ASN)
    incident = wait_for_incident(victim, lambda each: each["proposals"], "a proposal")
    assert [entry["reason"] for entry in incident["undecided"]] == ["within_budget"]
    victim.restart()
    victim.wait_until_ready()
    incident = wait_for_incident(victim, lambda each: each["proposals"], "a proposal")
    (proposal,) = incident["proposals"]
    assert proposal["command"] in run_cli(victim, "incident", "show", incident["id"])
    wait_until(lambda: victim.read_metrics()["bifrost_proposed_limits"] == 1)
    assert lab.read_history("rule") == []

    run_cli(victim, *shlex.split(proposal["command"])[1:])
    incident = wait_for_limits(victim, {"b-edge": "active"})
    assert incident["limits"][0]["match"] == proposal["match"]
    assert incident["proposals"] == []


def test_reload_to_the_strict_policy_limits_a_flood_within_its_budget(start_lab):
    lab = start_lab(make_small_flood_scenario())
    victim = lab.get_manager(VICTIM_ASN)
    incident = wait_for_incident(victim, lambda each: each["proposals"], "a proposal")
    assert incident["verdict_policy"] == "gated"
    config = Path(victim.config_file)
    config.write_text('verdict_policy = "Strict"\n' + config.read_text())
    os.kill(victim.pid, signal.SIGHUP)
    assert wait_for_limits(victim, {"b-edge": "active"})["verdict_policy"] == "strict"
    assert victim.read_metrics()["bifrost_config_restart_pending"] == 0


def test_observed_prefix_counts_drops_until_its_mode_changes(start_lab):
    lab = start_lab(make_chain(flows=[make_flood()]))
    victim = lab.get_manager(VICTIM_ASN)
    settings = f'[[prefixes]]\nprefix = "{VICTIM}"\nmode = "observe"\ncapacity_pps = 500'
    append_settings(victim, settings)
    lab.sleep_until(4)
    victim.request("POST", "/v1/incidents", {"destination": VICTIM, "vector": "tcp_syn"})
    wait_for_limits(victim, {"b-edge": "dry_run"})
    incident = wait_for_incident(
        victim, lambda each: each["limits"][0].get("would_drop_packet_count"), "counted drops"
    )
    assert incident["delivered_pps"] > 1500
    assert incident["overload"]["cause"] == "operator_choice"
    choice = {"asn": VICTIM_ASN + 1, "link": "b-edge", "mode": "ordered"}
    response = victim.request("POST", f"/v1/incidents/{incident['id']}/overrides", choice)
    assert response.status == 400 and "observe" in response.body["error"]["message"]

    config = Path(victim.config_file)
    config.write_text(config.read_text().replace('"observe"', '"automatic"'))
    os.kill(victim.pid, signal.SIGHUP)
    wait_for_limits(victim, {"b-edge": "active"})
    wait_for_incident(victim, lambda each: each["overload"] is None, "the end of the overload")
