"""The FlowSpec back end against BIRD 2, in a network namespace that has only loopback."""

import re
import struct
import time

import pytest

from support.enforcement import (
    INGRESS_ASN,
    kill_victim_probes,
    make_vector_scenario,
    replace_data_plane,
    wait_for_leases,
)
from support.lab import wait_until
from support.scenarios import VICTIM_ASN

HOLD_TIME_S = 9
# BIRD offers both kinds of graceful restart, so the tests show that the speaker declines them.
BIRD_CONFIG = """
log stderr all;
router id 192.0.2.1;
flow4 table flows4;
flow6 table flows6;
protocol device {}
protocol bgp bifrost {
    local 127.0.0.1 port %(port)d as %(asn)d;
    neighbor 127.0.0.2 as %(speaker_asn)d;
    multihop;
    passive;
    strict bind;
    graceful restart on;
    long lived graceful restart on;
    error wait time 1, 1;
    flow4 { table flows4; import all; export none; };
    flow6 { table flows6; import all; export none; };
}
"""
# Each vector's protocol for IPv4 and IPv6, and its other components as BIRD prints them.
VECTOR_COMPONENTS = {
    "tcp_syn": ((6, 6), "tcp flags 0x2/0x2 && 0x0/0x10"),
    "tcp_syn_ack": ((6, 6), "tcp flags 0x12/0x12"),
    "tcp_ack": ((6, 6), "tcp flags 0x10/0x10 && 0x0/0x6"),
    "tcp_rst": ((6, 6), "tcp flags 0x4/0x4 && 0x0/0x2"),
    "udp": ((17, 17),),
    "dns_response": ((17, 17), "sport 53"),
    "fragment": (None, "fragment !0x0/0x6"),
    "icmp": ((1, 58),),
    "any": (None,),
}


class Bird:
    def __init__(self, namespace, directory, **settings):
        self.namespace = namespace
        self.control_socket = directory / "bird.ctl"
        directory.mkdir()
        (directory / "bird.conf").write_text(BIRD_CONFIG % settings)
        command = ["bird", "-f", "-c", directory / "bird.conf", "-s", self.control_socket]
        namespace.start(command, directory / "bird.log")
        wait_until(lambda: "Started" in (directory / "bird.log").read_text())

    def list_flows(self):
        """Maps each route's set of components to its action's type and rate."""
        output = self.namespace.run(["birdc", "-s", self.control_socket, "show route all"])
        pattern = r"flow[46] \{ (.*?); \}.*?ext_community: \(generic, 0x(\w{4})0000, 0x(\w{8})\)"
        return {
            frozenset(components.split("; ")): (action, struct.unpack("!f", bytes.fromhex(rate))[0])
            for components, action, rate in re.findall(pattern, output, re.DOTALL)
        }

    def count_routes(self):
        output = self.namespace.run(["birdc", "-s", self.control_socket, "show route"])
        return len(re.findall(r"flow[46] \{", output))


def get_expected_flow(lease, rate_unit):
    is_ipv6 = ":" in lease["destination"]
    protocols, *components = VECTOR_COMPONENTS[lease["vector"]]
    components.append(f"dst {lease['destination']}")
    if protocols:
        components.append(f"{'next header' if is_ipv6 else 'proto'} {protocols[is_ipv6]}")
    for field, name in (("source_port", "sport"), ("destination_port", "dport")):
        if field in lease:
            components.append(f"{name} {lease[field]}")
    header_size = (48 if lease["vector"] == "fragment" else 40) if is_ipv6 else 20
    size = header_size + 40 if lease["vector"] in ("tcp_syn", "tcp_syn_ack", "tcp_rst") else 1500
    if "upper_layer_length" in lease:
        size = header_size + lease["upper_layer_length"]
        components.append(f"length {size}")
    action, units_per_packet = ("800c", 1) if rate_unit == "packets" else ("8006", size)
    return frozenset(components), (action, lease["rate_pps"] * units_per_packet)


@pytest.mark.parametrize("fault, rate_unit", [("kill", "bytes"), ("pause", "packets")])
def test_routers_hold_rules_only_while_the_enforcer_runs(
    isolated_namespace, start_lab, tmp_path_factory, fault, rate_unit
):
    speaker_asn = 4200000000
    directory = tmp_path_factory.mktemp("bird")  # Short enough for a socket's path.
    routers = [
        Bird(isolated_namespace, directory / name, port=port, asn=asn, speaker_asn=speaker_asn)
        for name, port, asn in (("internal", 179, speaker_asn), ("external", 180, INGRESS_ASN))
    ]
    lab = start_lab(make_vector_scenario())
    enforcer, manager = lab.get_enforcer(INGRESS_ASN), lab.get_manager(INGRESS_ASN)
    settings = f"""
        type = "flowspec"
        local_asn = {speaker_asn}
        router_id = "192.0.2.2"
        rate_unit = "{rate_unit}"
        routers = [{{address = "127.0.0.1", source_address = "127.0.0.2", asn = {speaker_asn}}},
                   {{address = "127.0.0.1:180", source_address = "127.0.0.2"}}]"""
    replace_data_plane(enforcer, settings)

    def wait_for_routes(count, timeout_s=60):
        wait_until(lambda: all(bird.count_routes() == count for bird in routers), timeout_s)

    wait_for_routes(18)
    kill_victim_probes(lab)
    leases = wait_for_leases(manager, 18, state="announced")
    for bird in routers:
        assert bird.list_flows() == dict(get_expected_flow(lease, rate_unit) for lease in leases)
    assert all(lease["other_affected_links"] == ["a-b"] for lease in leases)

    incident_path = f"/v1/incidents/{leases[0]['incident_id']}"
    assert lab.get_manager(VICTIM_ASN).request("DELETE", incident_path).status == 200
    wait_for_routes(17)

    fault_time = time.monotonic()
    getattr(enforcer, fault)()
    wait_for_routes(0, timeout_s=HOLD_TIME_S + 20)
    recovery_time = time.monotonic()
    enforcer.restart() if fault == "kill" else enforcer.resume()
    wait_for_routes(17)
    print(f"gone in {recovery_time - fault_time:.2f} s,", end=" ")
    print(f"announced again in {time.monotonic() - recovery_time:.2f} s")
