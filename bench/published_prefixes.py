#!/usr/bin/python3
"""Measures the publication of many prefixes on real daemons, in a network namespace. Needs root.

The first member of a chain publishes the prefixes. Every member validates each against its own ROA
from StayRTR. The first and the last member have a probe. Prints one JSON object.
"""

import argparse
import ipaddress
import json
import os
import random
import socket
import struct
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/system"))

# The tests' helpers have no annotations.
from support import lab, loopback_alliance, namespaces  # type: ignore[import]  # noqa: E402

PUBLISHER_ASN = loopback_alliance.FIRST_ASN
CHANGE_COUNT = 5
IDLE_DURATION_S = 10
BMP_PEER_HEADER = struct.pack("!BB40x", 0, 0x40)


def generate_prefixes(count: int) -> list[str]:
    """Returns scattered /24s and, for a fifth of `count`, /48s. They are only data."""
    generator = random.Random(1)
    ipv4 = generator.sample(range(1 << 16, 198 << 16), count - count // 5)
    ipv6 = generator.sample(range(0x2A0 << 36, 0x2A1 << 36), count // 5)
    return [f"{ipaddress.IPv4Address(value << 8)}/24" for value in ipv4] + [
        f"{ipaddress.IPv6Address(value << 80)}/48" for value in ipv6
    ]


def encode_announcement(prefix: str) -> bytes:
    """Returns a Route Monitoring message with an empty AS path."""
    network = ipaddress.ip_network(prefix)
    nlri = bytes([network.prefixlen]) + network.network_address.packed[: network.prefixlen // 8]
    value = struct.pack("!HBBB", 1 if network.version == 4 else 2, 1, 0, 0) + nlri
    attribute = struct.pack("!BBB", 0x80, 14, len(value)) + value
    update = b"\xff" * 16 + struct.pack("!HBHH", 23 + len(attribute), 2, 0, len(attribute))
    body = BMP_PEER_HEADER + update + attribute
    return struct.pack("!BIB", 3, 6 + len(body), 0) + body


def read_metric(manager: Any, name: str) -> float:
    lines = manager.request("GET", "/metrics").text.splitlines()
    return sum(float(line.split()[1]) for line in lines if line.startswith(f"bifrost_{name} "))


def read_cpu_s(node: Any) -> float:
    fields = Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_memory_mib(node: Any) -> int:
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(status.partition("VmRSS:")[2].split()[0]) // 1024


def measure_change(
    nodes: dict[str, Any], action: Callable[[], None], expected_count: int
) -> dict[str, Any]:
    """Runs `action`, and waits until the host protects `expected_count` published prefixes."""
    initial_cpu_s = {name: read_cpu_s(node) for name, node in nodes.items()}
    initial_bytes = read_metric(nodes["publisher"], "publication_sent_bytes_total")
    start = time.monotonic()
    action()
    while read_metric(nodes["host"], "published_prefixes") != expected_count:
        assert time.monotonic() < start + 120, f"the host lacks {expected_count} prefixes"
        time.sleep(0.05)
    duration_s = time.monotonic() - start
    time.sleep(2)
    return {
        "duration_s": round(duration_s, 2),
        "bytes_per_neighbor": read_metric(nodes["publisher"], "publication_sent_bytes_total")
        - initial_bytes,
        "cpu_s": {
            name: round(read_cpu_s(node) - initial_cpu_s[name], 2) for name, node in nodes.items()
        },
    }


def run_benchmark(alliance: Any, options: argparse.Namespace) -> dict[str, Any]:
    prefixes = generate_prefixes(options.prefixes + CHANGE_COUNT)
    roas = [(prefix, PUBLISHER_ASN, int(prefix.partition("/")[2])) for prefix in prefixes]
    cache = loopback_alliance.RpkiCache(
        alliance.namespace, alliance.directory, roas, refresh_s=3600
    )
    members = [alliance.add_member() for _ in range(options.members)]
    publisher, host = members[0].managers[0], members[-1].managers[0]
    nodes = {"publisher": publisher, "publisher_probe": members[0].add_probed_link("customer")}
    nodes.update(host=host, host_probe=members[-1].add_probed_link("customer"))
    members[0].append_settings('[bmp]\nlisten = "127.0.0.1:11019"\nrouters = ["127.0.0.1"]\n')
    for member in members:
        member.append_settings(cache.settings)
    alliance.start()
    alliance.wait_until_ready()
    for manager in alliance.list_managers():
        lab.wait_until(lambda: read_metric(manager, "rpki_roas") == len(roas), 300)
    time.sleep(2)
    result: dict[str, Any] = {"prefix_count": options.prefixes, "source": options.source}
    result["memory_before_mib"] = {name: read_memory_mib(node) for name, node in nodes.items()}
    router = socket.create_connection(("127.0.0.1", 11019))

    def prepare_action(method: str, field: str, selection: list[str]) -> Callable[[], None]:
        if options.source == "bmp":
            stream = b"".join(map(encode_announcement, selection))
            return lambda: router.sendall(stream)
        body = json.dumps({field: selection})

        def send_request() -> None:
            response = publisher.request(method, "/v1/prefixes", body)
            assert response.status == 200, response.text

        return send_request

    action = prepare_action("PUT", "prefixes", prefixes[CHANGE_COUNT:])
    result["full_list"] = measure_change(nodes, action, options.prefixes)
    result["single_changes"] = [
        measure_change(nodes, prepare_action("PATCH", "add", [prefix]), options.prefixes + count)
        for count, prefix in enumerate(prefixes[:CHANGE_COUNT], 1)
    ]
    result["memory_after_mib"] = {name: read_memory_mib(node) for name, node in nodes.items()}
    result["idle"] = measure_change(nodes, lambda: time.sleep(IDLE_DURATION_S - 2), len(prefixes))
    result["disconnection_count"] = sum(
        node.read_log().count("disconnected from") for node in nodes.values()
    )
    cache.stop()
    start = time.monotonic()
    host.restart()
    assert lab.wait_until(lambda: read_metric(host, "published_prefixes")) == len(prefixes)
    result["restart_without_cache_s"] = round(time.monotonic() - start, 2)
    entries = host.get(f"/v1/prefixes?asn={PUBLISHER_ASN}&limit=100000")["prefixes"]
    published = {entry["prefix"] for entry in entries if entry["sources"] != ["roster"]}
    assert published <= set(prefixes) and all(entry["protected"] for entry in entries)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prefixes", type=int, default=1_000_000)
    parser.add_argument("--members", type=int, default=3)
    parser.add_argument("--source", choices=("api", "bmp"), default="api")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, namespaces.Namespace().enter() as namespace:
        alliance = loopback_alliance.LoopbackAlliance(namespace, Path(directory))
        try:
            print(json.dumps(run_benchmark(alliance, options)))
        finally:
            alliance.stop()
            namespace.close()


if __name__ == "__main__":
    main()
