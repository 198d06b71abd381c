"""A rolling upgrade. BIFROST_PREVIOUS_BIN is a directory with the previous release's programs."""

import os
import subprocess
import time

import pytest

from support.lab import BIN_DIRECTORY, wait_until
from support.operator import wait_for_limits
from support.scenarios import VICTIM, VICTIM_ASN, make_chain, make_flood

PREVIOUS_BIN = os.environ.get("BIFROST_PREVIOUS_BIN")
# Longer than a takeover and a renewal.
STAGE_DURATION_S = 25


def upgrade_node(node):
    node.command = [
        str(BIN_DIRECTORY / "bifrost") if word == f"{PREVIOUS_BIN}/bifrost" else word
        for word in node.command
    ]
    assert str(BIN_DIRECTORY / "bifrost") in node.command
    node.restart()


def send_change(manager, method, path, body=None):
    response = manager.request(method, path, body)
    assert response.status in (200, 201), response.text
    return response.body


@pytest.mark.skipif(not PREVIOUS_BIN, reason="BIFROST_PREVIOUS_BIN is not set")
@pytest.mark.parametrize("driver_index", [0, 1])
def test_victim_upgrades_during_a_flood_without_a_gap(create_lab, driver_index):
    lab = create_lab(make_chain(3, flows=[make_flood("bc")]))
    # Its own lab writes a configuration that the previous release accepts.
    command = [f"{PREVIOUS_BIN}/bifrost-lab", "up", lab.scenario_file, "--directory", lab.directory]
    subprocess.run([*command, "--owner-pid", str(os.getpid())], check=True, timeout=120)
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
