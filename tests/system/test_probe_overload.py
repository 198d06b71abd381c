"""The main job while a capture thread gets too little CPU time for its af_packet input."""

import ctypes
import os
import statistics
import time
from pathlib import Path

import pytest

from support.lab import Node, wait_until
from support.namespaces import LIBC
from support.probe_network import ProbeNetwork

pytestmark = [pytest.mark.cpu_bound, pytest.mark.each_policy]

PTRACE_CONT, PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 7, 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000
EAST_PPS, WEST_PPS = 60_000, 20_000
EXPECTED_SHARE = pytest.approx(EAST_PPS / (EAST_PPS + WEST_PPS), abs=0.1)
METRICS_URL = "http://127.0.0.1:7599/metrics"


def throttle_capture_thread(network, config_name, pause_s):
    """Lets the thread run for about 0.1 ms after each pause, until the network stops."""
    tasks = Path(f"/proc/{network.find_daemon(config_name).pid}/task").iterdir()
    [thread_id] = [int(task.name) for task in tasks if (task / "comm").read_text() == "capture\n"]

    def send_request(request):
        assert LIBC.ptrace(request, thread_id, None, None) == 0, os.strerror(ctypes.get_errno())

    send_request(PTRACE_SEIZE)
    while True:
        send_request(PTRACE_INTERRUPT)
        os.waitpid(thread_id, WAIT_FOR_THREADS)
        if network.is_stopped.wait(pause_s):
            return send_request(PTRACE_DETACH)
        send_request(PTRACE_CONT)
        time.sleep(0.00005)


def read_metrics(network, member):
    with network.nodes[member].enter():
        return Node({"pid": None, "metrics_url": METRICS_URL}).read_metrics()


def start_overload(network, config_name, vector, pause_s, east_pps=EAST_PPS, west_pps=WEST_PPS):
    """Floods from both hosts, and returns after 2 s."""
    for link in ("east", "west"):
        network.add_link("b", link, "customer")
    config = network.directory / f"{config_name}.toml"
    config.write_text(f'metrics_listen = "127.0.0.1:7599"\n{config.read_text()}')
    floods = [
        network.write_flood(name, vector, pps, 15)
        for name, pps in (("east", east_pps), ("west", west_pps))
    ]
    network.start_alliance(learning_duration_s=11)
    network.start_thread(throttle_capture_thread, network, config_name, pause_s)
    for start_flood in floods:
        start_flood()
    time.sleep(2)


@pytest.fixture
def network(create_namespace, tmp_path):
    network = ProbeNetwork(create_namespace, tmp_path)
    yield network
    network.stop_threads()


def check_overloaded_incident(network, config_name, vector):
    """Checks the gap, the limits and the rate, and returns the larger entry's median share."""
    start_overload(network, config_name, vector, pause_s=0.06)
    member, link = config_name.split("/probe-")

    def is_overloaded():
        return read_metrics(network, member)["bifrost_probe_overload_drops_total"] > EAST_PPS / 10

    # The ring absorbs the first seconds, and a limit would end the flood before it overflows.
    wait_until(is_overloaded, 5, "the probe's drops")
    network.submit_alert(vector)
    wait_until(lambda: network.get_entries().keys() == {"east", "west"}, 10, "both entries")
    wait_until(lambda: set(network.list_limited_links()) == {"east", "west"}, 10, "both limits")

    def has_warning():
        warnings = network.get_links(member)[link]["warnings"]
        return any("faster than they are read" in warning for warning in warnings)

    # The warning arrives with the probe's next status, which it sends once a second.
    wait_until(has_warning, 2, "the warning")

    readings = []
    for _ in range(12):  # Longer than a fallback's delay.
        time.sleep(0.5)
        readings.append(network.get_entries()["east"])
    offered_pps = statistics.median(entry["offered_pps"] for entry in readings)
    assert offered_pps == pytest.approx(EAST_PPS, rel=0.3)
    assert set(network.list_limited_links()) == {"east", "west"}
    assert all(network.outcomes["east"][-50:])
    return statistics.median(entry["share"] for entry in readings)


def test_overloaded_probe_reports_its_gap_and_a_udp_floods_entries_are_limited(network):
    assert check_overloaded_incident(network, "a/probe-victim", "udp") == EXPECTED_SHARE


@pytest.mark.parametrize("config_name", ["b/probe-east", "a/probe-victim"])
def test_syn_flood_is_limited_behind_an_overloaded_probe(network, config_name):
    check_overloaded_incident(network, config_name, "tcp_syn")


@pytest.mark.xfail(reason="KnownIssue: the share is too low in some runs")
@pytest.mark.parametrize("config_name", ["b/probe-east", "a/probe-victim"])
def test_syn_floods_share_is_right_behind_an_overloaded_probe(network, config_name):
    assert check_overloaded_incident(network, config_name, "tcp_syn") == EXPECTED_SHARE
