"""Helpers for tests of leases and data plane back ends."""

import ipaddress
import json
import random
import socket
import struct
from pathlib import Path

from support.lab import wait_until
from support.scenarios import VICTIM_ASN, make_alert, make_chain, make_flood

INGRESS_ASN = VICTIM_ASN + 1
ROUTER_MAC = "02:00:00:00:00:01"
SO_RCVBUFFORCE = 33
VECTORS = "tcp_syn tcp_syn_ack tcp_ack tcp_rst udp dns_response fragment icmp any".split()
# In each address family, the flood of `any` mixes the other vectors and gets a lease for each.
VECTOR_LEASE_COUNT = 2 * 2 * (len(VECTORS) - 1)


def list_leases(manager, **fields):
    leases = manager.get("/v1/leases")["leases"]
    return [lease for lease in leases if fields.items() <= lease.items()]


def wait_for_leases(manager, count=1, **fields):
    """Returns the manager's leases with the given fields, once there are exactly `count`."""
    leases = []

    def has_expected_count():
        leases[:] = list_leases(manager, **fields)
        return len(leases) == count

    wait_until(has_expected_count, description=f"{count} leases with {fields}")
    return leases


def make_vector_scenario():
    """Returns a flood and an alert for each vector and address family, each with its own host."""
    flows, alerts = [], []
    for index, vector in enumerate(VECTORS):
        for destination in (f"198.19.{index}.1/32", f"2001:db8:10{index}::1/128"):
            fields = {"id": f"flood-{len(flows)}", "destination": destination, "vector": vector}
            flows.append(make_flood(pps=300, **fields))
            alerts.append(make_alert(tolerated_pps=1, **fields))
    scenario = make_chain(flows=flows, alerts=alerts)
    scenario["networks"][0]["prefixes"] = [flow["destination"] for flow in flows]
    scenario["networks"][1]["policy"] = {"min_rate_pps": 2}
    return scenario


def replace_data_plane(enforcer, settings):
    """Restarts a lab's enforcer with `settings` as the body of its [dataplane] table."""
    config_file = Path(enforcer.command[-1])
    common_settings, _ = config_file.read_text().split("[dataplane]")
    config_file.write_text(f"{common_settings}[dataplane]\n{settings}\n")
    enforcer.restart()


def kill_victim_probes(lab):
    """Keeps the rules narrowed. A replaced data plane does not drop the lab's floods, and a victim
    that sees a flood pass its limit widens the rule."""
    for link in ("a-victim", "a-b"):
        lab.get_probe(VICTIM_ASN, link).kill()


def build_tcp_header(flags=0x02, port=80, sequence=0):
    return struct.pack("!HHIIBBHHH", 40000, port, sequence, 0, 5 << 4, flags, 65535, 0, 0)


def build_routable_frame(source, destination, protocol, payload, fragment_offset=None, options=b""):
    """Returns a frame to ROUTER_MAC that passes the kernel's checks. `options` is for IPv4."""
    addresses = ipaddress.ip_address(source).packed + ipaddress.ip_address(destination).packed
    ethernet = bytes.fromhex(ROUTER_MAC.replace(":", "") + "020000000002")
    if ":" in destination:
        if fragment_offset is not None:
            payload = struct.pack("!BxHI", protocol, fragment_offset << 3 | 1, 1) + payload
            protocol = 44
        header = struct.pack("!HIHBB", 0x86DD, 6 << 28, len(payload), protocol, 64)
        return ethernet + header + addresses + payload
    size = 20 + len(options)
    flags = 0 if fragment_offset is None else 0x2000 | fragment_offset
    start = struct.pack("!BxHHHBB", 0x40 | size // 4, size + len(payload), 1, flags, 64, protocol)
    checksum = -int.from_bytes(start + addresses + options) % 0xFFFF
    return ethernet + b"\x08\x00" + start + checksum.to_bytes(2) + addresses + options + payload


def add_edge_interface(namespace):
    namespace.add_veth("edge", namespace, "edge-peer")
    namespace.run(f"ip link set dev edge address {ROUTER_MAC} arp off")


def count_passed_packets(lease):
    """Sends 1,000 packets of the flood, and returns how many reach the network stack."""
    port = lease.get("destination_port", 80)
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as endpoint:
        endpoint.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
        endpoint.bind(("edge", 0x0800))
        for _ in range(1000):
            header = build_tcp_header(port=port, sequence=random.getrandbits(32))
            segment = header.ljust(lease.get("upper_layer_length", 20), b"\0")
            frame = build_routable_frame("192.0.2.1", "198.18.0.1", 6, segment)
            endpoint.sendto(frame, ("edge-peer", 0))
        endpoint.settimeout(0.2)
        for count in range(1001):
            try:
                endpoint.recv(1)
            except TimeoutError:
                return count


def count_drops(namespace):
    """Returns the sum of the nftables counters."""
    entries = json.loads(namespace.run("nft -j list counters"))["nftables"]
    return sum(entry["counter"]["packets"] for entry in entries if "counter" in entry)
