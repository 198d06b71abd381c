"""A reflection attack on Linux routers with nftables, in namespaces with no route out.

spoofer -- c -- b -- a -- victim
                |
           reflector
"""

import collections
import contextlib
import ipaddress
import itertools
import select
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.enforcement import ROUTER_MAC, build_routable_frame, wait_for_leases
from support.lab import CRASH_PATTERN
from support.namespaces import Namespace
from support.packets import build_pcap
from support.router_alliance import RouterAlliance

pytestmark = pytest.mark.each_policy

ASNS = {"a": 64512, "b": 64513, "c": 64514}
LINKS = [("a", "victim"), ("b", "reflector"), ("c", "spoofer"), ("a", "b"), ("b", "c")]
# The next hop toward the victim (link 0) and toward the reflectors (link 1).
ROUTES = [{"b": "a", "c": "b", "reflector": "b"}, {"a": "b", "c": "b", "victim": "a"}]
NTP_PORT = 123
REFLECTOR_COUNT = 16
FORGED_REQUEST = b"\x17\x00\x03\x2a" + bytes(4)
QUERY_SIZE = 48
REQUEST_PPS = 2000
REQUEST_DURATION_S = 40


class ReflectionNetwork(RouterAlliance):
    def __init__(
        self, create_namespace: Callable[[], Namespace], directory: Path, is_ipv6: bool
    ) -> None:
        super().__init__(create_namespace, directory, ASNS, sorted({*sum(LINKS, ())}))
        self.family = socket.AF_INET6 if is_ipv6 else socket.AF_INET
        self.victim = str(self.get_address(0, 2).ip)
        self.reflectors = [self.get_address(1, 10 + host) for host in range(REFLECTOR_COUNT)]
        self.request_counts: collections.Counter[int] = collections.Counter()  # By payload size.
        self.create_links()
        self.initialize_members(create_namespace(), self.get_address(0, 0).network)
        for link in LINKS:
            for name, peer in (link, link[::-1]):
                if name not in ASNS:
                    continue
                kind = f"member --peer-asn {ASNS[peer]}" if peer in ASNS else "customer"
                options = f"-d {name} --kind {kind} --interface to-{peer}"
                self.run_command(f"member add-link {'-'.join(link)} {options}")
        with open(directory / "a/probe-a-victim.toml", "a") as config:
            config.write(f'[detector]\nvectors = ["udp"]\nthreshold_pps = {REQUEST_PPS // 4}\n')
        with open(directory / "a/manager.toml", "a") as config:
            config.write(f'[[prefixes]]\nprefix = "{self.victim}"\nmultihomed = false\n')

    def get_address(
        self, link_index: int, host: int
    ) -> ipaddress.IPv4Interface | ipaddress.IPv6Interface:
        pattern = "2001:db8:{}::{}/48" if self.family == socket.AF_INET6 else "198.18.{}.{}/24"
        return ipaddress.ip_interface(pattern.format(link_index, host))

    def create_links(self) -> None:
        gateways = {}
        for index, (first, second) in enumerate(LINKS):
            self.nodes[first].add_veth(f"to-{second}", self.nodes[second], f"to-{first}")
            for host, (name, peer) in enumerate([(first, second), (second, first)], 1):
                address = self.get_address(index, host)
                self.nodes[name].run(f"ip address add {address} dev to-{peer}")
                gateways[peer, name] = address.ip
        for index, next_hops in enumerate(ROUTES):
            for name, peer in next_hops.items():
                prefix = self.get_address(index, 0).network
                self.nodes[name].run(f"ip route add {prefix} via {gateways[name, peer]}")
        for address in self.reflectors:
            self.nodes["reflector"].run(f"ip address add {address} dev to-b")
        self.nodes["c"].run(f"ip link set dev to-spoofer address {ROUTER_MAC}")

    def bind_socket(self, name: str, address: str, port: int) -> socket.socket:
        with self.nodes[name].enter():
            endpoint = socket.socket(self.family, socket.SOCK_DGRAM)
        endpoint.bind((address, port))
        return endpoint

    @contextlib.contextmanager
    def run_reflectors(self) -> Iterator[None]:
        """They echo a query, and answer any other request with 440 bytes."""
        addresses = [str(reflector.ip) for reflector in self.reflectors]
        servers = [self.bind_socket("reflector", address, NTP_PORT) for address in addresses]
        stop_event = threading.Event()

        def serve_requests() -> None:
            while not stop_event.is_set():
                for server in select.select(servers, [], [], 0.1)[0]:
                    request, sender = server.recvfrom(100)
                    self.request_counts[len(request)] += 1
                    server.sendto(request if len(request) == QUERY_SIZE else bytes(440), sender)

        thread = threading.Thread(target=serve_requests)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()
            for server in servers:
                server.close()

    def start_spoofer(self) -> None:
        """Replays requests from the victim's address for REQUEST_DURATION_S."""
        frames = []
        for port, reflector in zip(range(20_000, 40_000), itertools.cycle(self.reflectors)):
            # The reflectors' kernel must accept the checksum.
            length = 8 + len(FORGED_REQUEST)
            header = struct.pack("!HHH", port, NTP_PORT, length)
            addresses = ipaddress.ip_address(self.victim).packed + reflector.ip.packed
            total = int.from_bytes(addresses + header + FORGED_REQUEST) + length + 17
            datagram = header + (-total % 0xFFFF or 0xFFFF).to_bytes(2) + FORGED_REQUEST
            frames.append(build_routable_frame(self.victim, str(reflector.ip), 17, datagram))
        capture = self.directory / "requests.pcap"
        capture.write_bytes(build_pcap(frames))
        loop_count = REQUEST_DURATION_S * REQUEST_PPS // len(frames)
        options = f"--intf1=to-c --timer=nano --pps={REQUEST_PPS} --loop={loop_count}"
        self.nodes["spoofer"].start(["tcpreplay", *options.split(), capture], f"{capture}.log")

    def send_queries(self, duration_s: float) -> int:
        """Sends the victim's own queries, 100 a second, and returns their number."""
        query_count = round(100 * duration_s)
        with self.bind_socket("victim", self.victim, NTP_PORT) as client:
            for _ in range(query_count):
                query = time.monotonic_ns().to_bytes(8).ljust(QUERY_SIZE, b"\0")
                client.sendto(query, (str(self.reflectors[0].ip), NTP_PORT))
                time.sleep(0.01)
        return query_count


@pytest.mark.parametrize("is_ipv6", [False, True], ids=["ipv4", "ipv6"])
def test_forged_requests_are_dropped_at_the_spoofers_router(
    create_namespace: Callable[[], Namespace], tmp_path: Path, is_ipv6: bool
) -> None:
    network = ReflectionNetwork(create_namespace, tmp_path, is_ipv6)
    network.start_daemons()
    counts = network.request_counts
    with network.run_reflectors():
        query_count = network.send_queries(5)  # The detector needs rates from before the flood.
        network.start_spoofer()
        query_count += network.send_queries(4)
        with network.nodes["c"].enter():
            (lease,) = wait_for_leases(network.get_manager("c"), state="active")
        assert (lease["link"], lease["forgery_proven"]) == ("c-spoofer", True)
        time.sleep(0.5)  # The reflectors read their queues.
        unlimited_count, start_time = counts[len(FORGED_REQUEST)], time.monotonic()
        query_count += network.send_queries(4)
        passed_count = counts[len(FORGED_REQUEST)] - unlimited_count
        passed_pps = passed_count / (time.monotonic() - start_time)
        time.sleep(0.5)

    print(f"{unlimited_count} requests passed before the limit, and then {passed_pps:.0f} pps")
    assert unlimited_count > 100
    assert passed_pps < 2 * lease["rate_pps"] <= REQUEST_PPS / 10
    assert counts[QUERY_SIZE] > 0.99 * query_count
    assert not [log for log in tmp_path.glob("*/*.log") if CRASH_PATTERN.search(log.read_text())]
