"""Probes with many links, a LAG on two probes, and reloads. See support/probe_network.py."""

import contextlib
import json
import os
import re
import shutil
import socket
import sqlite3
import sys
import time
from pathlib import Path

import pytest

from support import mirror
from support.lab import wait_until
from support.packets import build_pcap, build_syn_frame
from support.probe_network import MAX_TRAFFIC_DURATION_S, ProbeNetwork
from support.scenarios import generate_scenario

FLOOD_PPS = 2000
VLANS = {"east": 1, "west": 2}
OUT_VLAN_OFFSET = 1000
PROBE_TEMPLATE = """
asn = 64513
name = "{name}"
listen = "127.0.0.1:{port}"
data_directory = "data/{name}"
tls = {{ca_file = "ca.crt", certificate_file = "probe/{name}.pem", key_file = "probe/{name}.pem"}}

[[inputs]]
type = "af_packet"
interface = "{name}"
direction = "link"
split = "vlan"
max_mirror_delay_ms = 200
"""


class TrunkNetwork(ProbeNetwork):
    """Member b mirrors its edge links as VLANs of one trunk per probe."""

    def add_probes(self, *names):
        self.probe_names = names
        self.base_configs = {
            role: (self.directory / f"b/{role}.toml").read_text()
            for role in ("manager", "enforcer")
        }
        for name in names:
            self.run_command(f"certificate issue probe {name} -d b")
            self.nodes["b"].add_veth(f"to-{name}", self.nodes["b"], name)
            self.nodes["b"].run(f"sysctl net.ipv6.conf.to-{name}.disable_ipv6=1")
        trunks = ",".join(f"to-{name}" for name in names)
        sessions = [f"{link}:{id}:{id + OUT_VLAN_OFFSET}:{trunks}" for link, id in VLANS.items()]
        command = [sys.executable, "-P", mirror.__file__, str(MAX_TRAFFIC_DURATION_S), *sessions]
        self.nodes["b"].start(command, self.directory / "mirror.log")

    def write_links(self, vlans):
        """Writes b's configuration files for the links in `vlans`."""
        configs = dict(self.base_configs)
        for port, name in enumerate(self.probe_names, 7600):
            configs[f"probe-{name}"] = PROBE_TEMPLATE.format(name=name, port=port) + "".join(
                f'[[links]]\nid = "{link}"\nin_vlans = {id}\nout_vlans = {id + OUT_VLAN_OFFSET}\n'
                for link, id in vlans.items()
            )
            configs["manager"] += f'[[probes]]\nname = "{name}"\naddress = "127.0.0.1:{port}"\n'
        for link in vlans:
            configs["manager"] += f'[[links]]\nid = "{link}"\nkind = "customer"\n'
            configs["manager"] += f"probes = {json.dumps(self.probe_names)}\n"
            if link in VLANS:
                configs["enforcer"] += f'[[dataplane.links]]\nid = "{link}"\ninterface = "{link}"\n'
        for stem, text in configs.items():
            (self.directory / f"b/{stem}.toml").write_text(text)

    def reload_links(self, vlans):
        self.write_links(vlans)
        self.write_verdict_policy(self.directory / "b/manager.toml")
        for stem in (*(f"probe-{name}" for name in self.probe_names), "enforcer", "manager"):
            self.reload_daemon(f"b/{stem}")

    def mirror_packets(self, vlans, probe_name):
        """Sends one new packet in each VLAN, and returns them as a pcap file."""
        first = int.from_bytes(os.urandom(3)) << 8
        frames = [build_syn_frame(first + index, "198.18.0.9") for index in range(len(vlans))]
        with self.nodes["b"].enter(), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as trunk:
            for vlan, frame in zip(vlans, frames):
                tag = b"\x81\x00" + vlan.to_bytes(2)
                trunk.sendto(frame[:12] + tag + frame[12:], (f"to-{probe_name}", 0))
        return build_pcap(frames)

    def trace_packets(self, capture):
        return self.request("a", "POST", "/v1/traces", capture)

    def start_floods(self, vector, *names):
        for start_flood in [self.write_flood(name, vector, FLOOD_PPS, 40) for name in names]:
            start_flood()
        time.sleep(2)
        self.submit_alert(vector)


@pytest.fixture
def network(create_namespace, tmp_path):
    network = TrunkNetwork(create_namespace, tmp_path)
    yield network
    network.stop_threads()


def list_matched_links(trace):
    return [{match["link"] for match in packet["matches"]} for packet in trace["packets"]]


def list_gap_links(trace):
    return {gap["link"] for member in trace["unreached"] for gap in member["gaps"]}


def list_synced_snapshot_links(data_directory):
    """Returns the links that have ceilings in rates.sqlite without its unsynced WAL."""
    copy = shutil.copy(data_directory / "rates.sqlite", data_directory.parent / "rates-copy.sqlite")
    query = "SELECT link FROM snapshots WHERE name LIKE '%.ceilings'"
    with contextlib.closing(sqlite3.connect(copy)) as database:
        with contextlib.suppress(sqlite3.DatabaseError):  # The copy may overlap a checkpoint.
            return {link for (link,) in database.execute(query)}
    return set()


@pytest.mark.each_policy
def test_probe_with_512_links_limits_a_flood_and_keeps_its_buckets_over_a_crash(network):
    vlans = VLANS | {f"idle-{id}": id for id in range(3, 513)}
    network.add_probes("pop")
    network.write_links(vlans)
    network.start_alliance()
    assert len(list(Path(f"/proc/{network.find_daemon('b/probe-pop').pid}/task").iterdir())) == 4
    capture = network.mirror_packets([*vlans.values(), 999], "pop")
    sent_unix_s = time.time()
    network.start_floods("tcp_syn", "east")
    network.wait_for_limits("east")
    assert network.get_entries().keys() == {"east"}
    *matches, unmapped_matches = list_matched_links(network.trace_packets(capture))
    assert all(link in links for link, links in zip(vlans, matches)) and not unmapped_matches
    assert sum(map(len, matches)) < len(vlans) + 100  # Each of the 512 filters can match falsely.
    assert "VLAN 999" in json.dumps(network.get_links())

    def is_sealed():
        links = network.get_links().values()
        return all(link["sealed_through_unix_s"] > sent_unix_s for link in links)

    wait_until(is_sealed, 10)
    network.kill_daemon("b/probe-pop")
    wait_until(lambda: not network.get_links()["east"]["connected"])
    network.start_daemon("b/probe-pop")
    wait_until(lambda: all(link["recording"] for link in network.get_links().values()), 20)
    matches = list_matched_links(network.trace_packets(capture))
    assert all(link in links for link, links in zip(vlans, matches))
    assert network.list_limited_links() == ["east"]
    assert all(network.outcomes["west"])


@pytest.mark.each_policy
def test_lag_has_one_entry_and_one_rule_and_survives_a_failed_probe(network):
    network.add_probes("first", "second")
    network.write_links(VLANS)
    network.start_alliance()
    capture = network.mirror_packets([1, 999], "second")
    trace = network.trace_packets(capture)
    assert list_matched_links(trace) == [{"east"}, set()] and trace["complete"]
    network.start_floods("tcp_syn", "east")
    network.wait_for_limits("east")
    time.sleep(2)
    [entry] = network.get_entries().values()
    assert entry["offered_pps"] == pytest.approx(FLOOD_PPS, rel=0.15)

    network.kill_daemon("b/probe-first")
    wait_until(lambda: network.get_links()["east"]["disconnected_probes"] == ["first"])
    trace = network.trace_packets(capture)
    assert list_matched_links(trace) == [{"east"}, set()] and list_gap_links(trace) == set(VLANS)
    network.write_flood("west", "tcp_syn", FLOOD_PPS, 20)()
    network.wait_for_limits("east", "west")
    time.sleep(6)  # Longer than a fallback's delay.
    assert network.list_limited_links() == ["east", "west"]
    assert network.get_entries()["west"]["offered_pps"] == pytest.approx(FLOOD_PPS, rel=0.25)


def test_probe_restarts_without_its_interface_and_opens_it_when_it_returns(network):
    def is_new_packet_seen():
        capture = network.mirror_packets([1], "pop")
        return list_matched_links(network.trace_packets(capture)) == [{"east"}]

    network.add_probes("pop")
    network.write_links(VLANS)
    network.start_alliance(learning_duration_s=0)
    wait_until(is_new_packet_seen, 30, "a recorded packet")
    wait_until(lambda: list(network.directory.glob("b/data/pop/segments/*")), 30, "a segment")
    network.kill_daemon("b/probe-pop")
    wait_until(lambda: not network.get_links()["east"]["connected"])
    network.nodes["b"].run("ip link delete dev pop")
    network.start_daemon("b/probe-pop")
    wait_until(lambda: network.get_links()["east"]["connected"], 20, "the restarted probe")
    assert "pop is absent" in (network.directory / "b/probe-pop.log").read_text()
    network.nodes["b"].add_veth("to-pop", network.nodes["b"], "pop")
    wait_until(is_new_packet_seen, 30, "a packet on the new interface")


@pytest.mark.each_policy
def test_reload_during_a_flood_adds_and_removes_links_without_touching_the_others(network):
    network.add_probes("pop")
    network.write_links({"east": 1, "old": 3})
    network.start_alliance()
    network.start_floods("udp", "east", "west")
    network.wait_for_limits("east")
    # A round with samples from before the limit renews the rule, which the monitor would report.
    round_count = network.get_incident()["round_count"]
    wait_until(lambda: network.get_incident()["round_count"] >= round_count + 2, 20, "two rounds")
    [east_chain] = re.findall(r"chain (rule_\w+)", network.nodes["b"].run("nft list ruleset"))
    monitor_log = network.directory / "nft-monitor.log"
    monitor = network.nodes["b"].start(["stdbuf", "-oL", "nft", "monitor", "rules"], monitor_log)

    captures = [network.mirror_packets([1, 999], "pop")]
    network.reload_links(VLANS)
    captures.append(network.mirror_packets([1, 999], "pop"))
    network.wait_for_limits("east", "west")
    assert network.get_links().keys() == {"to-a", *VLANS}
    for capture in captures:
        trace = network.trace_packets(capture)
        assert list_matched_links(trace) == [{"east"}, set()] and list_gap_links(trace) <= {"west"}
    monitor.kill()
    assert "add rule" in monitor_log.read_text()
    assert f"delete rule inet bifrost {east_chain}" not in monitor_log.read_text()

    network.reload_links({"west": 2})
    network.wait_for_limits("west", timeout_s=5)
    wait_until(lambda: '"east"' not in network.nodes["b"].run("nft list ruleset"), 10)
    assert "restart" not in json.dumps(network.request("b", "GET", "/v1/status"))
    assert all(network.outcomes["east"] + network.outcomes["west"])
    wait_until(lambda: "east" in list_synced_snapshot_links(network.directory / "b/data/pop"), 10)


def test_lab_hosts_the_links_of_a_network_in_one_process_except_a_faults_target(run_lab):
    scenario = generate_scenario(networks=3, probes=18, entries=3, flood_pps=2000, duration_s=24)
    link = scenario["links"][-1]
    target = f"probe:{link['id']}@{link['ends'][0]['asn']}"
    scenario["faults"] = [{"action": "kill", "target": target, "at_s": 20, "until_s": 21}]
    lab = run_lab({**scenario, "shared_probes": True})

    (incident,) = lab.read_report()["incidents"]
    assert incident["flood_removed_fraction"] > 0.95
    networks = json.loads((lab.directory / "cluster.json").read_text())["networks"]
    probes = [probe for network in networks for probe in network["probes"]]
    assert len({probe["target"] for probe in probes}) == 18
    assert len({probe["pid"] for probe in probes}) == len(networks) + 1
