"""The main job on Linux routers with live probes and nftables, in namespaces with no route out.

attacker -- c --+
                b -- a -- victim
client ---- d --+
"""

import ipaddress
import itertools
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.enforcement import (
    ROUTER_MAC,
    build_routable_frame,
    build_tcp_header,
    list_leases,
    wait_for_leases,
)
from support.lab import CRASH_PATTERN, wait_until
from support.packets import build_pcap
from support.router_alliance import RouterAlliance

pytestmark = pytest.mark.each_policy

ASNS = {"a": 64512, "b": 64513, "c": 64514, "d": 64515}
# Each link's upstream and downstream end. An interface is named after the far end.
LINKS = [("a", "victim"), ("b", "a"), ("c", "b"), ("d", "b"), ("attacker", "c"), ("client", "d")]
FLOOD_PPS = 4000
FLOOD_DURATION_S = 200


class Network(RouterAlliance):
    def __init__(self, create_namespace, directory, is_ipv6):
        super().__init__(create_namespace, directory, ASNS, sorted({*sum(LINKS, ())}))
        self.is_ipv6 = is_ipv6
        self.victim_address = self.get_address(0, 2).ip

    def get_address(self, link_index, host):
        pattern = "2001:db8:{}::{}/48" if self.is_ipv6 else "198.18.{}.{}/24"
        return ipaddress.ip_interface(pattern.format(link_index, host))

    def create_links(self):
        for index, (upstream, downstream) in enumerate(LINKS):
            near, far = self.nodes[upstream], self.nodes[downstream]
            near.add_veth(f"to-{downstream}", far, f"to-{upstream}")
            near.run(f"ip address add {self.get_address(index, 1)} dev to-{downstream}")
            far.run(f"ip address add {self.get_address(index, 2)} dev to-{upstream}")
            if index > 0:
                victim_prefix = self.get_address(0, 0).network
                near.run(f"ip route add {victim_prefix} via {self.get_address(index, 2).ip}")
            if upstream in ("a", "b", "d"):
                client_prefix = self.get_address(len(LINKS) - 1, 0).network
                far.run(f"ip route add {client_prefix} via {self.get_address(index, 1).ip}")
        self.nodes["c"].run(f"ip link set dev to-attacker address {ROUTER_MAC}")

    def create_members(self, switch):
        self.initialize_members(switch, self.get_address(0, 0).network)
        for name in ASNS:
            for (peer,) in (set(link) - {name} for link in LINKS if name in link):
                kind = f"member --peer-asn {ASNS[peer]}" if peer in ASNS else "customer"
                link = "-".join(sorted((name, peer)))
                self.run_command(
                    f"member add-link {link} -d {name} --kind {kind} --interface to-{peer}"
                )
        with open(self.directory / "a/probe-a-victim.toml", "a") as config:
            config.write(f"[detector]\nthreshold_pps = {FLOOD_PPS // 4}\n")

    def start_flood(self, flags=0x02, source_count=100):
        """Replays segments, by default SYNs, whose sources are in the victim's own prefix."""
        sources = [str(self.get_address(0, 100 + host).ip) for host in range(source_count)]
        segments = (build_tcp_header(flags, sequence=number) for number in range(20 * FLOOD_PPS))
        frames = (
            build_routable_frame(source, str(self.victim_address), 6, segment)
            for source, segment in zip(itertools.cycle(sources), segments)
        )
        capture = self.directory / "flood.pcap"
        capture.write_bytes(build_pcap(frames))
        options = f"--intf1=to-c --timer=nano --pps={FLOOD_PPS} --loop={FLOOD_DURATION_S // 20}"
        self.nodes["attacker"].start(["tcpreplay", *options.split(), capture], f"{capture}.log")

    def measure_victim_rate(self):
        def count_packets():
            output = self.nodes["victim"].run("ip -json -statistics link show dev to-a")
            return json.loads(output)[0]["stats64"]["rx"]["packets"]

        start_count, start_time = count_packets(), time.monotonic()
        time.sleep(1)
        return (count_packets() - start_count) / (time.monotonic() - start_time)

    def check_tcp_client(self):
        family = socket.AF_INET6 if self.is_ipv6 else socket.AF_INET
        address = (str(self.victim_address), 80)
        with self.nodes["victim"].enter(), socket.create_server(address, family=family) as server:
            for _ in range(50):
                with self.nodes["client"].enter(), socket.create_connection(address, 5) as client:
                    with server.accept()[0] as connection:
                        connection.sendall(b"response")
                    assert client.recv(100) == b"response"

    def run_download(self, duration_s):
        """Sends about 1,400 segments a second on a connection that the victim opens."""
        address = (str(self.get_address(len(LINKS) - 1, 1).ip), 443)
        with self.nodes["client"].enter():
            server = socket.create_server(address)
        with server, self.nodes["victim"].enter(), socket.create_connection(address, 5) as victim:
            with ThreadPoolExecutor() as executor, server.accept()[0] as sender:
                executor.submit(lambda: all(iter(lambda: victim.recv(1 << 20), b"")))
                sender.settimeout(5)
                deadline = time.monotonic() + duration_s
                while time.monotonic() < deadline:
                    sender.sendall(bytes(20_000))
                    time.sleep(0.01)


def test_download_is_spared_but_a_stream_without_replies_is_limited(create_namespace, tmp_path):
    network = Network(create_namespace, tmp_path, is_ipv6=False)
    network.create_links()
    network.create_members(create_namespace())
    network.start_daemons()
    network.check_tcp_client()
    time.sleep(8)  # The probes learn the traffic before the alert.
    with network.nodes["a"].enter():
        alert = {"destination": str(network.victim_address)}
        response = network.get_manager("a").request("POST", "/v1/incidents", alert)

    network.run_download(15)
    network.start_flood(flags=0x10, source_count=1)
    with network.nodes["c"].enter():
        (lease,) = wait_for_leases(network.get_manager("c"), state="active")
    assert (lease["link"], lease["vector"]) == ("attacker-c", "tcp_ack")
    with network.nodes["d"].enter():
        assert list_leases(network.get_manager("d")) == []
    with network.nodes["a"].enter():
        incident = network.get_manager("a").get(f"/v1/incidents/{response.body['id']}")
    assert "client-d" not in [entry["link"] for entry in incident["ingress"]]


@pytest.mark.parametrize("is_ipv6", [False, True], ids=["ipv4", "ipv6"])
def test_flood_is_detected_traced_and_limited_at_its_entry(create_namespace, tmp_path, is_ipv6):
    network = Network(create_namespace, tmp_path, is_ipv6)
    network.create_links()
    network.create_members(create_namespace())
    network.start_daemons()
    network.check_tcp_client()
    time.sleep(5)  # The detector needs rates from before the flood.

    network.start_flood()
    flood_time = time.monotonic()
    with network.nodes["c"].enter():
        (lease,) = wait_for_leases(network.get_manager("c"), state="active")
    print(f"limited {time.monotonic() - flood_time:.2f} s after the flood started")
    assert (lease["link"], lease["direction"], lease["vector"]) == ("attacker-c", "in", "tcp_syn")
    limited_pps = network.measure_victim_rate()
    assert 0 < limited_pps < 2 * lease["rate_pps"] < FLOOD_PPS / 10
    network.check_tcp_client()
    for name in "abd":
        with network.nodes[name].enter():
            assert list_leases(network.get_manager(name)) == []

    for daemon in network.daemons:
        assert daemon.poll() is None
        daemon.kill()
    kill_time = time.monotonic()
    assert network.measure_victim_rate() < FLOOD_PPS / 10
    wait_until(lambda: network.measure_victim_rate() > FLOOD_PPS / 4, 120, "the end of the limit")
    print(f"{limited_pps:.0f} pps until {time.monotonic() - kill_time:.0f} s after the kill")
    assert not [log for log in tmp_path.glob("*/*.log") if CRASH_PATTERN.search(log.read_text())]
