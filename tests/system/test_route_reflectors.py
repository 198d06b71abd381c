"""FlowSpec through route reflectors, in network namespaces with no route out."""

import signal
import time

import pytest

from support.bgp_reflection import CLIENT_HOLD_TIME_S, get_byte_rate
from support.enforcement import INGRESS_ASN, list_leases, replace_data_plane
from support.ixp_network import FLOOD_PPS
from support.lab import wait_until
from support.reflector_network import (
    HOLD_TIME_S,
    RESTART_TIME_S,
    TOLERANCE_S,
    ReflectorNetwork,
    format_settings,
    start_routers,
)
from support.scenarios import VICTIM_ASN, make_alert, make_chain, make_flood

pytestmark = pytest.mark.each_policy


@pytest.fixture
def network(create_namespace, tmp_path):
    with ReflectorNetwork(create_namespace, tmp_path) as network:
        network.add_ports()
        yield network


def test_only_the_entrys_router_limits_through_faults(network, tmp_path_factory):
    network.use_reflectors("b", ["customer", "ix"], tmp_path_factory.mktemp("bgp"))
    network.start_alliance()
    network.start_flood("customer")
    entry, other = network.agents["customer"], network.agents["ix"]
    wait_until(lambda: entry.route_counts == [0, 1], 10)
    (lease,) = network.list_leases("b")
    assert (lease["link"], lease["state"]) == ("customer", "announced")
    assert "other_affected_links" not in lease
    # The first reflector's copy suffices for the route.
    wait_until(
        lambda: entry.client.run_command("show route").count(" from 127.0.0.1") == 2, TOLERANCE_S
    )
    assert network.measure_flood_pps("victim") < 0.05 * FLOOD_PPS

    network.reflectors[1].kill()
    network.restart_enforcer()
    failed_fraction = network.executor.submit(network.measure_failed_fraction, "customer")
    assert network.measure_flood_pps("victim", RESTART_TIME_S + 1) < 0.05 * FLOOD_PPS
    assert failed_fraction.result() < 0.01
    assert (entry.route_counts, other.route_counts) == ([0, 1], [0])

    network.get_enforcer().send_signal(signal.SIGSTOP)
    wait_until(lambda: entry.route_counts[-1] == 0, HOLD_TIME_S + TOLERANCE_S)
    network.get_enforcer().send_signal(signal.SIGCONT)
    wait_until(lambda: entry.route_counts[-1] == 1, 10)


def make_two_entry_scenario():
    paths = [
        {"share": share, "links": [link, "a-b", "a-victim"]}
        for link, share in (("b-edge", 0.8), ("b-other", 0.2))
    ]
    scenario = make_chain(flows=[make_flood(paths=paths)], alerts=[make_alert(tolerated_pps=500)])
    scenario["links"].append({"id": "b-other", "kind": "external", "ends": [{"asn": INGRESS_ASN}]})
    return scenario


def start_reflected_lab(namespace, start_lab, directory, reflector_count=2, add_path=False):
    """The lab's router enforces none of the routes."""
    reflectors, clients = start_routers(namespace, directory, INGRESS_ASN, 2, reflector_count)
    lab = start_lab(make_two_entry_scenario())
    settings = format_settings([["b-edge", "a-b"], ["b-other"]], reflector_count, add_path)
    replace_data_plane(lab.get_enforcer(INGRESS_ASN), settings)
    for client in clients:
        client.wait_for_sessions()
        wait_until(client.list_routes)
    return lab, reflectors, clients


def test_clients_lose_routes_despite_graceful_restart(
    isolated_namespace, start_lab, tmp_path_factory
):
    lab, reflectors, clients = start_reflected_lab(
        isolated_namespace, start_lab, tmp_path_factory.mktemp("bgp")
    )
    enforcer = lab.get_enforcer(INGRESS_ASN)

    def apply_fault(name, actions, max_duration_s):
        wait_until(
            lambda: all(client.run_command("show route").count("127.0.0.11]") for client in clients)
        )
        start_time = time.monotonic()
        for action in actions:
            action()
        wait_until(
            lambda: not any(client.list_routes() for client in clients),
            max_duration_s + TOLERANCE_S,
            name,
        )
        print(f"{name}: routes gone in {time.monotonic() - start_time:.2f} s")

    apply_fault("killed enforcer", [enforcer.kill], RESTART_TIME_S)
    enforcer.restart()
    apply_fault("paused enforcer", [enforcer.pause], HOLD_TIME_S)
    enforcer.resume()
    actions = [reflectors[0].pause, reflectors[1].kill, enforcer.kill]
    apply_fault("paused and killed reflectors", actions, 2 * CLIENT_HOLD_TIME_S)


@pytest.mark.parametrize("add_path", [False, True])
def test_rates_merge_per_scope(isolated_namespace, start_lab, tmp_path_factory, add_path):
    lab, _, clients = start_reflected_lab(
        isolated_namespace, start_lab, tmp_path_factory.mktemp("bgp"), 1, add_path
    )
    manager = lab.get_manager(INGRESS_ASN)

    def has_expected_rates():
        leases = {lease["link"]: lease for lease in list_leases(manager, state="announced")}
        if len(leases) != 2:
            return False
        high, low = (60 * leases[link]["rate_pps"] for link in ("b-edge", "b-other"))
        rates = [
            get_byte_rate(route) for client in clients for route in client.list_routes().values()
        ]
        is_declared = "higher rate" in leases["b-other"].get("detail", "")
        return (
            high > 2 * low
            and rates == pytest.approx([high, low if add_path else high])
            and is_declared != add_path
            and leases
        )

    leases = wait_until(has_expected_rates, 20)
    assert leases["b-edge"]["other_affected_links"] == ["a-b"]
    assert "other_affected_links" not in leases["b-other"]
    (attributes,) = clients[0].list_routes().values()
    assert "(64512,100)" in attributes and "(64512, 100, 1)" in attributes

    assert manager.request("DELETE", f"/v1/leases/{leases['b-other']['id']}").status == 200
    wait_until(lambda: not clients[1].list_routes(), 10)
    assert {lease["link"] for lease in list_leases(manager)} == {"b-edge"}
    assert clients[0].list_routes()


def test_announced_rule_without_effect_is_reported(isolated_namespace, start_lab, tmp_path_factory):
    lab, _, _ = start_reflected_lab(
        isolated_namespace, start_lab, tmp_path_factory.mktemp("bgp"), 1
    )
    victim = lab.get_manager(VICTIM_ASN)

    def list_states():
        (incident,) = victim.get("/v1/incidents")["incidents"]
        return [entry["limit_state"] for entry in incident["ingress"]]

    wait_until(lambda: list_states() == ["ineffective"] * 2, 30)
    wait_until(lambda: victim.read_metrics()["bifrost_unlimited_entries"] == 2, 10)
