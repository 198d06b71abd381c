"""Steps that the tests of the API, CLI, console and alert sources share."""

import json
import os
import signal
from pathlib import Path

from support.lab import run_program, wait_until
from support.scenarios import VICTIM, VICTIM_ASN, make_alert, make_chain, make_clients, make_flood


def run_cli(manager, *arguments, **options):
    """Runs a bifrost command that must succeed against `manager`, and returns its output."""
    result = run_program("bifrost", *arguments, "--config", manager.config_file, **options)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout) if "--json" in arguments else result.stdout


def make_approval_scenario():
    """A flood enters at b, which limits automatically, and at c, which requires approval."""
    scenario = make_chain(3, flows=[make_flood("bc")])
    scenario["networks"][2]["policy"] = {"mode": "manual"}
    return scenario


def make_undecided_scenario():
    """Clients enter at b. A flood enters at c, and the probes do not see the answers to it.

    The probes that could know its ceiling start again from empty disks, after the alert.
    """
    flows = [make_clients("b"), make_flood("c", handshakes=False)]
    faults = [
        {"action": "wipe_disk", "target": f"probe:{probe}", "at_s": 0, "until_s": 3}
        for probe in ("a-victim@64512", "a-b@64512", "c-edge@64514")
    ]
    return make_chain(3, flows=flows, faults=faults, alerts=[make_alert(at_s=2.5)])


def make_small_flood_scenario():
    """Under the gate, a UDP flood with a signature adds a third to the victim's UDP clients."""
    flood = make_flood(vector="udp", pps=300, start_s=8, source_port=123)
    flows = [make_clients(vector="udp", pps=1000), flood]
    scenario = make_chain(flows=flows, alerts=[make_alert(vector="udp", at_s=10)])
    scenario["verdict_policy"] = "gated"  # The managers' files then have no such setting.
    return scenario


def wait_for_limits(manager, expected_states):
    """Returns the newest incident once its limits are `expected_states`, a dict by link."""

    def find_incident():
        for incident in manager.get("/v1/incidents")["incidents"][:1]:
            if {limit["link"]: limit["state"] for limit in incident["limits"]} == expected_states:
                return incident

    return wait_until(find_incident, description=f"limits {expected_states}")


def open_approval_incident(lab):
    """Sends the alert for make_approval_scenario() and returns the incident's identifier."""
    manager = lab.get_manager(VICTIM_ASN)
    lab.sleep_until(3)
    manager.request("POST", "/v1/incidents", {"destination": VICTIM, "vector": "tcp_syn"})
    return wait_for_limits(manager, {"b-edge": "active", "c-edge": "awaiting_approval"})["id"]


def append_settings(manager, settings):
    """Adds TOML tables to the manager's configuration and restarts it."""
    with Path(manager.config_file).open("a") as config:
        config.write("\n" + settings)
    manager.restart()
    manager.wait_until_ready()


def add_scoped_token(managers, name, prefixes, max_targets=16):
    """Adds an operator token to each of `managers`, reloads them, and returns the token."""
    token = f"{name}-0123456789abcdef"
    entry = f'name = "{name}", role = "operator", file = "{name}.token", '
    entry += f"prefixes = {json.dumps(prefixes)}, max_targets = {max_targets}"
    for manager in managers:
        config_file = Path(manager.config_file)
        config_file.with_name(f"{name}.token").write_text(token)
        text = config_file.read_text()
        config_file.write_text(text.replace("tokens = [", f"tokens = [{{{entry}}}, "))
        os.kill(manager.pid, signal.SIGHUP)
        wait_until(lambda: manager.request("GET", "/v1/session", token=token).status == 200)
    return token
