"""The nftables back end against the kernel, in a network namespace with no route out."""

import collections
import contextlib
import itertools
import json
import socket
import time
import tomllib
from pathlib import Path

import pytest

from support.enforcement import (
    INGRESS_ASN,
    ROUTER_MAC,
    VECTOR_LEASE_COUNT,
    build_routable_frame,
    build_tcp_header,
    count_drops,
    kill_victim_probes,
    list_leases,
    make_vector_scenario,
    replace_data_plane,
    wait_for_leases,
)
from support.lab import wait_until
from support.scenarios import VICTIM_ASN, find_link_end, make_alert, make_chain, make_flood

SETTINGS = """type = "nftables"
links = [{id = "b-edge", interface = "edge"}, {id = "a-b", interface = "other"}]"""
SYN, RST, ACK = 0x02, 0x04, 0x10


def list_objects(namespace, object_type):
    entries = json.loads(namespace.run("nft -j list ruleset"))["nftables"]
    return [entry[object_type] for entry in entries if object_type in entry]


def list_packets(lease):
    """Yields a frame for each kind of packet, and whether the lease's filter matches it."""
    destination = lease["destination"].split("/")[0]
    is_ipv6 = ":" in destination
    length = lease.get("upper_layer_length", 24)
    kinds = [
        ({"tcp_syn"}, 6, build_tcp_header(SYN)),
        ({"tcp_syn"}, 6, build_tcp_header(SYN, port=81)),
        ({"tcp_syn_ack"}, 6, build_tcp_header(SYN | ACK)),
        ({"tcp_ack"}, 6, build_tcp_header(ACK)),
        ({"tcp_rst"}, 6, build_tcp_header(RST | ACK)),
        ({"udp"}, 17, bytes([9, 9, 0, 80])),
        ({"udp", "dns_response"}, 17, bytes([0, 53, 0, 80])),
        ({"icmp"}, 58 if is_ipv6 else 1, bytes(4)),
    ]
    variants = [(None, length, b""), (None, length, b"\1" * 4), (None, length + 8, b"")]
    variants += [(None, length + 8, b"\1" * 4), (0, length, b""), (1, length, b"")]
    for (vectors, protocol, header), (offset, size, options) in itertools.product(kinds, variants):
        fields = {"upper_layer_length": size}
        if offset:
            vectors = vectors & {"udp", "icmp"}
        else:
            fields["source_port"] = int.from_bytes(header[:2])
            fields["destination_port"] = int.from_bytes(header[2:4])
        vectors = vectors if offset is None else vectors | {"fragment"}
        conditions = {"source_port", "destination_port", "upper_layer_length"} & set(lease)
        meets_conditions = all(fields.get(key) == lease[key] for key in conditions)
        source = "2001:db8:ffff::1" if is_ipv6 else "192.0.2.1"
        payload = header.ljust(size, b"\0")[:size]
        frame = build_routable_frame(source, destination, protocol, payload, offset, options)
        yield frame, lease["vector"] in vectors and meets_conditions


def is_limited(namespace, interface, frame):
    previous_count = count_drops(namespace)
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
        for _ in range(100):
            sender.sendto(frame, (interface, 0))
    return count_drops(namespace) > previous_count


@pytest.fixture
def namespace(isolated_namespace):
    for interface in ("edge", "other"):
        isolated_namespace.add_veth(interface, isolated_namespace, f"{interface}-peer")
        isolated_namespace.run(f"ip link set dev {interface} address {ROUTER_MAC} arp off")
    return isolated_namespace


def test_each_vector_limits_exactly_its_packets(namespace, start_lab):
    lab = start_lab(make_vector_scenario())
    manager = lab.get_manager(INGRESS_ASN)
    replace_data_plane(lab.get_enforcer(INGRESS_ASN), SETTINGS)
    wait_until(lambda: len(list_objects(namespace, "counter")) == VECTOR_LEASE_COUNT)
    kill_victim_probes(lab)

    leases = wait_for_leases(manager, VECTOR_LEASE_COUNT, state="active")
    for destination in {lease["destination"] for lease in leases}:
        host_leases = [lease for lease in leases if lease["destination"] == destination]
        packets = collections.defaultdict(bool)
        for frame, is_match in itertools.chain(*map(list_packets, host_leases)):
            packets[frame] |= is_match
        for frame, is_match in packets.items():
            assert is_limited(namespace, "edge-peer", frame) == is_match, (host_leases, frame.hex())
        assert not is_limited(namespace, "other-peer", next(filter(packets.get, packets)))
    wait_until(
        lambda: sum(lease.get("dropped_packet_count", 0) for lease in list_leases(manager))
        == count_drops(namespace),
        description="drop counts equal to the kernel's",
    )


def test_length_condition_spares_other_packets_with_extension_headers(namespace, start_lab):
    destination = "2001:db8::1"
    flood = make_flood(destination=destination, vector="udp")
    alert = {"destination": destination, "vector": "udp", "upper_layer_length": 64}
    lab = start_lab(make_chain(flows=[flood]))
    replace_data_plane(lab.get_enforcer(INGRESS_ASN), SETTINGS)
    lab.sleep_until(3)
    assert lab.get_manager(VICTIM_ASN).request("POST", "/v1/incidents", alert).status == 201
    wait_for_leases(lab.get_manager(INGRESS_ASN), state="active", upper_layer_length=64)
    payload = bytes([17, 0, 1, 4, 0, 0, 0, 0]) + bytes([9, 9, 0, 80]).ljust(200, b"\0")
    frame = build_routable_frame("2001:db8:ffff::1", destination, 60, payload)
    assert not is_limited(namespace, "edge-peer", frame)


def test_restart_and_flush_keep_the_rules_and_closing_deletes_them(namespace, start_lab):
    namespace.run("nft add table inet filter ; add chain inet filter rule_1")
    foreign_table = namespace.run("nft list table inet filter")
    lab = start_lab(make_vector_scenario())
    enforcer, manager = lab.get_enforcer(INGRESS_ASN), lab.get_manager(INGRESS_ASN)
    replace_data_plane(enforcer, SETTINGS)
    wait_until(lambda: len(list_objects(namespace, "counter")) == VECTOR_LEASE_COUNT)
    kill_victim_probes(lab)
    leases = wait_for_leases(manager, VECTOR_LEASE_COUNT, state="active")
    counters = list_objects(namespace, "counter")

    enforcer.restart()
    wait_until(lambda: enforcer.read_log().count("restored lease") == VECTOR_LEASE_COUNT)
    assert list_objects(namespace, "counter") == counters

    namespace.run("nft delete table inet bifrost")
    wait_until(lambda: len(list_objects(namespace, "counter")) == VECTOR_LEASE_COUNT)

    for incident_id in {lease["incident_id"] for lease in leases}:
        path = f"/v1/incidents/{incident_id}"
        assert lab.get_manager(VICTIM_ASN).request("DELETE", path).status == 200
    wait_until(lambda: not list_objects(namespace, "set") + list_objects(namespace, "rule"), 30)
    assert namespace.run("nft list table inet filter") == foreign_table


def test_changed_data_plane_deletes_the_previous_tables(namespace, start_lab):
    enforcer = start_lab(make_chain()).get_enforcer(INGRESS_ASN)
    for table in ("bifrost_old", "bifrost_new"):
        replace_data_plane(enforcer, f'{SETTINGS}\ntable = "{table}"')
        wait_until(lambda: table in namespace.run("nft list tables"))
    # The previous table limits until the requesters have ordered their rules again.
    assert "bifrost_old" in namespace.run("nft list tables")
    wait_until(lambda: "bifrost_old" not in namespace.run("nft list tables"), 10)


def test_changed_data_plane_removes_the_socket_routers_rules(namespace, start_lab):
    lab = start_lab(make_chain(flows=[make_flood()], alerts=[make_alert()]))
    wait_for_leases(lab.get_manager(INGRESS_ASN), state="active")
    replace_data_plane(lab.get_enforcer(INGRESS_ASN), SETTINGS)
    wait_until(lambda: lab.read_history("rule")[-1]["action"] == "remove", 10)
    assert list_objects(namespace, "counter")


@pytest.mark.parametrize("is_same_router", [False, True])
def test_changed_address_removes_only_another_routers_rules(namespace, start_lab, is_same_router):
    lab = start_lab(make_chain(flows=[make_flood()], alerts=[make_alert()]))
    enforcer = lab.get_enforcer(INGRESS_ASN)
    wait_for_leases(lab.get_manager(INGRESS_ASN), state="active")
    config = tomllib.loads(Path(enforcer.command[-1]).read_text())
    host, port = config["dataplane"]["address"].split(":")
    address = f"[::ffff:{host}]:{port}" if is_same_router else "127.0.0.1:1"
    replace_data_plane(enforcer, f'type = "socket"\naddress = "{address}"\nallow_plaintext = true')
    if is_same_router:
        wait_until(lambda: "leads to the current router" in enforcer.read_log(), 10)
        time.sleep(3)
        assert lab.read_history("rule", action="remove") == []
    else:
        wait_until(lambda: lab.read_history("rule")[-1]["action"] == "remove", 10)


def test_outbound_limit_applies_to_the_output_interface(namespace, start_lab):
    scenario = make_chain(flows=[make_flood(vector="any")], alerts=[make_alert(vector="any")])
    find_link_end(scenario, INGRESS_ASN, "b-edge")["probe"] = False
    lab = start_lab(scenario)
    replace_data_plane(lab.get_enforcer(INGRESS_ASN), SETTINGS)
    wait_until(lambda: list_objects(namespace, "counter"))
    for interface, is_drop_expected in (("edge", False), ("other", True)):
        namespace.run(f"ip route replace 198.18.0.1 dev {interface}")
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            for _ in range(100):
                with contextlib.suppress(PermissionError):  # The result of a drop.
                    sender.sendto(b"", ("198.18.0.1", 9))
        assert (count_drops(namespace) > 0) == is_drop_expected


def test_lease_is_pending_while_its_interface_is_a_bridge_port(namespace, start_lab):
    namespace.run("ip link add name switch type bridge")
    namespace.run("ip link set dev edge master switch")
    lab = start_lab(make_chain(flows=[make_flood()], alerts=[make_alert()]))
    manager = lab.get_manager(INGRESS_ASN)
    replace_data_plane(lab.get_enforcer(INGRESS_ASN), SETTINGS)
    wait_until(lambda: "edge is a bridge port" in str(list_leases(manager, state="pending")))
    namespace.run("ip link set dev edge nomaster")
    wait_for_leases(manager, state="active")


def test_dry_run_counts_in_the_kernel_and_drops_nothing(namespace, start_lab):
    scenario = make_chain(flows=[make_flood()], alerts=[make_alert(tolerated_pps=20)])
    scenario["networks"][1]["policy"] = {"mode": "dry_run"}
    lab = start_lab(scenario)
    replace_data_plane(lab.get_enforcer(INGRESS_ASN), SETTINGS)
    wait_until(lambda: list_objects(namespace, "counter"))
    (lease,) = wait_for_leases(lab.get_manager(INGRESS_ASN), would_drop_packet_count=0)
    frame = build_routable_frame("192.0.2.1", "198.18.0.1", 6, build_tcp_header(SYN))
    assert is_limited(namespace, "edge-peer", frame)
    assert '"drop"' not in namespace.run("nft -j list table inet bifrost")

    def read_victims_count():
        incident = lab.get_manager(VICTIM_ASN).get(f"/v1/incidents/{lease['incident_id']}")
        return sum(limit.get("would_drop_packet_count", 0) for limit in incident["limits"])

    wait_until(lambda: read_victims_count() == count_drops(namespace))
