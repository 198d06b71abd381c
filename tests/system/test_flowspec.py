"""The FlowSpec back end against BIRD 2 and FRR, in a network namespace that has only loopback."""

import time

import pytest

from support.bgp_routers import Bird, Frr
from support.enforcement import (
    INGRESS_ASN,
    VECTOR_LEASE_COUNT,
    kill_victim_probes,
    list_leases,
    make_vector_scenario,
    replace_data_plane,
    wait_for_leases,
)
from support.lab import wait_until
from support.scenarios import VICTIM_ASN, make_alert, make_chain, make_clients, make_flood

HOLD_TIME_S = 9
# Each vector's protocol for IPv4 and IPv6, and its other components as BIRD prints them.
VECTOR_COMPONENTS = {
    "tcp_syn": ((6, 6), "tcp flags 0x2/0x2 && 0x0/0x10"),
    "tcp_syn_ack": ((6, 6), "tcp flags 0x12/0x12"),
    "tcp_ack": ((6, 6), "tcp flags 0x10/0x10 && 0x0/0x6"),
    "tcp_rst": ((6, 6), "tcp flags 0x4/0x4 && 0x0/0x2"),
    "udp": ((17, 17),),
    "dns_response": ((17, 17), "sport 53"),
    "fragment": (None, "fragment is_fragment || first_fragment"),
    "icmp": ((1, 58),),
}
# Each of the four ICMP leases has a second route, for the path MTU errors of IPv4 or IPv6.
PATH_MTU_COMPONENTS = ({"icmp type 3", "icmp code 4"}, {"icmp type 2"})
VECTOR_ROUTE_COUNT = VECTOR_LEASE_COUNT + 4
# The lab's floods have these upper-layer lengths. A rule for SYNs also matches clients, so it
# assumes 40 bytes instead.
UPPER_LAYER_LENGTHS = {
    "tcp_syn": 40,
    "tcp_syn_ack": 24,
    "tcp_ack": 20,
    "tcp_rst": 20,
    "udp": 64,
    "dns_response": 512,
    "fragment": 512,
    "icmp": 64,
}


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
    size = header_size + UPPER_LAYER_LENGTHS[lease["vector"]]
    if "upper_layer_length" in lease:
        size = header_size + lease["upper_layer_length"]
        components.append(f"length {size}")
    action, units_per_packet = ("800c", 1) if rate_unit == "packets" else ("8006", size)
    return frozenset(components), (action, lease["rate_pps"] * units_per_packet)


def get_expected_flows(leases, rate_unit):
    flows = {}
    for lease in leases:
        components, action = get_expected_flow(lease, rate_unit)
        flows[components] = action
        if lease["vector"] == "icmp":
            flows[components | PATH_MTU_COMPONENTS[":" in lease["destination"]]] = action
    return flows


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

    wait_for_routes(VECTOR_ROUTE_COUNT)
    kill_victim_probes(lab)
    leases = wait_for_leases(manager, VECTOR_LEASE_COUNT, state="announced")

    def has_flows_of_leases():
        """A renewal may change a rate, so each attempt reads the leases again."""
        flows = get_expected_flows(list_leases(manager), rate_unit)
        return all(bird.list_flows() == flows for bird in routers)

    wait_until(has_flows_of_leases, timeout_s=10, description="routes equal to the leases")
    assert all(lease["other_affected_links"] == ["a-b"] for lease in leases)

    incident_id = leases[0]["incident_id"]
    remaining_leases = [lease for lease in leases if lease["incident_id"] != incident_id]
    remaining_count = len(get_expected_flows(remaining_leases, rate_unit))
    incident_path = f"/v1/incidents/{incident_id}"
    assert lab.get_manager(VICTIM_ASN).request("DELETE", incident_path).status == 200
    wait_for_routes(remaining_count)

    fault_time = time.monotonic()
    getattr(enforcer, fault)()
    wait_for_routes(0, timeout_s=HOLD_TIME_S + 20)
    recovery_time = time.monotonic()
    enforcer.restart() if fault == "kill" else enforcer.resume()
    wait_for_routes(remaining_count)
    print(f"gone in {recovery_time - fault_time:.2f} s,", end=" ")
    print(f"announced again in {time.monotonic() - recovery_time:.2f} s")


def test_sessions_work_with_common_router_settings(isolated_namespace, start_lab, tmp_path_factory):
    directory = tmp_path_factory.mktemp("bgp")
    (directory / "password").write_bytes(b"example\r\n")
    password = f', password_file = "{directory}/password"'
    cases = [
        (Frr, "neighbor 127.0.0.2 password example", password),
        (Frr, "neighbor 127.0.0.2 ttl-security hops 1", ", ttl_security = true"),
        (Frr, "bgp minimum-holdtime 20", ""),
        (Frr, "neighbor 127.0.0.2 extended-optional-parameters", ""),
        (Bird, 'password "example";', password),
        (Bird, "ttl security on;", ""),
        # The speaker must not get these two sessions.
        (Bird, "", ", ttl_security = true"),
        (Frr, "bgp minimum-holdtime 60", ""),
    ]
    routers, entries = [], []
    for port, (router_type, option, setting) in enumerate(cases, 1790):
        settings = {"port": port, "asn": 64600, "speaker_asn": INGRESS_ASN, "option": option}
        routers.append(router_type(isolated_namespace, directory / str(port), **settings))
        entries.append(
            f'{{address = "127.0.0.1:{port}", source_address = "127.0.0.2", asn = 64600{setting}}}'
        )
    lab = start_lab(make_chain(flows=[make_flood()], alerts=[make_alert()]))
    manager = lab.get_manager(INGRESS_ASN)
    settings = f'type = "flowspec"\nrouter_id = "192.0.2.2"\nrouters = [{", ".join(entries)}]'
    replace_data_plane(lab.get_enforcer(INGRESS_ASN), settings)

    for router, case in zip(routers[:-2], cases):
        wait_until(router.count_routes, description=f"a route at {case}")

    def get_warnings():
        return manager.get("/v1/status")["enforcers"][0]["warnings"]

    wait_until(lambda: len(get_warnings()) == 2)
    warnings = get_warnings()
    assert "127.0.0.1:1796" in warnings[0] and "unacceptable hold time" in warnings[1]
    assert [router.count_routes() for router in routers[-2:]] == [0, 0]


@pytest.mark.each_policy
def test_route_spares_the_port_of_the_victims_service(
    isolated_namespace, start_lab, tmp_path_factory
):
    directory = tmp_path_factory.mktemp("bird") / "router"
    bird = Bird(isolated_namespace, directory, port=179, asn=INGRESS_ASN, speaker_asn=INGRESS_ASN)
    flows = [
        make_clients(vector="udp", destination_port=51820, pps=300),
        make_flood(vector="udp", destination_ports={"min": 1, "max": 65535}, start_s=12),
    ]
    lab = start_lab(make_chain(flows=flows, alerts=[make_alert(vector="udp", at_s=14)]))
    settings = """type = "flowspec"
        router_id = "192.0.2.2"
        routers = [{address = "127.0.0.1", source_address = "127.0.0.2"}]"""
    replace_data_plane(lab.get_enforcer(INGRESS_ASN), settings)
    (lease,) = wait_for_leases(lab.get_manager(INGRESS_ASN), state="announced")
    assert lease["match"].endswith("destination port not 51820")
    (components,) = wait_until(bird.list_flows)
    assert "dport <= 51819,>= 51821" in components


def test_rule_that_spares_four_services_reaches_frr_and_bird(
    isolated_namespace, start_lab, tmp_path_factory
):
    directory = tmp_path_factory.mktemp("bgp")
    settings = {"asn": 64600, "speaker_asn": INGRESS_ASN, "option": ""}
    frr = Frr(isolated_namespace, directory / "frr", port=1790, **settings)
    bird = Bird(isolated_namespace, directory / "bird", port=1791, **settings)
    ports = (53, 443, 3478, 51820)
    flows = [
        make_clients(id=f"clients-{port}", vector="udp", destination_port=port, pps=100)
        for port in ports
    ]
    flows.append(make_flood(vector="udp", destination_ports={"min": 1, "max": 65535}, start_s=12))
    lab = start_lab(make_chain(flows=flows, alerts=[make_alert(vector="udp", at_s=14)]))
    entries = ", ".join(
        f'{{address = "127.0.0.1:{port}", source_address = "127.0.0.2", asn = 64600}}'
        for port in (1790, 1791)
    )
    replace_data_plane(
        lab.get_enforcer(INGRESS_ASN),
        f'type = "flowspec"\nrouter_id = "192.0.2.2"\nrouters = [{entries}]',
    )
    manager = lab.get_manager(INGRESS_ASN)
    (lease,) = wait_for_leases(manager, state="announced")
    assert all(str(port) in lease["match"] for port in ports)
    wait_until(lambda: frr.count_routes() == bird.count_routes() == 2, 20, "both routes")
    assert {part for flow in bird.list_flows() for part in flow if "dport" in part} == {
        "dport <= 52,54..442,444..3477",
        "dport 3479..51819,>= 51821",
    }
    assert manager.get("/v1/status")["enforcers"][0]["warnings"] == []
