"""Redirects to a scrubber, on Linux routers in network namespaces with no route out."""

import time

import pytest

from support.bgp_reflection import REDIRECT_MARK
from support.browser import Console
from support.ixp_network import FLOOD_PPS
from support.lab import wait_until
from support.reflector_network import RESTART_TIME_S, TOLERANCE_S, ReflectorNetwork

pytestmark = pytest.mark.each_policy


@pytest.fixture
def network(create_namespace, tmp_path):
    with ReflectorNetwork(create_namespace, tmp_path) as network:
        network.add_ports()
        yield network


def start_scrubbing_alliance(network, directory, action, capacity_pps, is_enforced=True):
    """Member a redirects to its scrubber, and b hosts limits with nftables."""
    redirect = f'[[dataplane.redirects]]\nlink = "dirty"\n{action}'
    network.use_reflectors("a", ["ix", "victim"], directory, redirect)
    for interface in ("dirty", "clean"):
        network.add_link("a", interface, "scrubber")
    (config_file,) = (network.directory / "a").glob("manager*.toml")
    with open(config_file, "a") as config:
        config.write(
            f"""
            [[prefixes]]
            prefix = "198.18.0.0/24"
            scrubber = {{link = "dirty", capacity_pps = {capacity_pps}}}
            """
        )
    network.divert_to_scrubber()
    network.nodes["a"].run("ip rule delete iif ix table 7")
    if is_enforced:
        network.nodes["a"].run(f"ip rule add fwmark {REDIRECT_MARK} table 7")
    network.start_alliance()


def start_scrubbed_flood(network, *arguments, **options):
    start_scrubbing_alliance(network, *arguments, **options)
    network.start_flood("customer")
    wait_until(lambda: network.agents["ix"].route_counts[-1] == 1, 10)


def test_scrubber_takes_the_flood_and_limits_replace_it_in_a_fault(network, tmp_path_factory):
    start_scrubbed_flood(
        network, tmp_path_factory.mktemp("bgp"), 'route_target = "64512:666"', 2 * FLOOD_PPS
    )
    network.reflectors[0].kill()
    failed_fraction = network.executor.submit(network.measure_failed_fraction, "customer", 6)
    assert network.measure_flood_pps("scrubber") > 0.9 * FLOOD_PPS
    assert network.measure_flood_pps("victim", 5) == 0
    assert failed_fraction.result() < 0.01
    incident = network.get_incident()
    assert (incident["redirect"]["state"], incident["redirect"]["ineffective"]) == (
        "announced",
        False,
    )
    assert [entry["limit_state"] for entry in incident["ingress"]] == ["scrubbed"]
    assert incident["limits"] == network.send_request("b", "GET", "/v1/audit").body["records"] == []
    (lease,) = network.list_leases("a")
    assert (lease["placement"], lease["link"], lease["vector"]) == ("redirect", "dirty", "any")
    with network.nodes["a"].enter():
        for command in ("lease list", "audit", f"incident show {network.incident_id}"):
            assert "redirect" in network.run_command(f"{command} --config a/manager.toml").lower()

    network.get_enforcer().kill()
    wait_until(lambda: network.list_leases("b", link="customer", state="active"), 10)
    wait_until(lambda: network.agents["ix"].route_counts[-1] == 0, RESTART_TIME_S + TOLERANCE_S)
    assert network.measure_flood_pps("victim", 1) < 0.05 * FLOOD_PPS


def test_alliance_drops_only_what_exceeds_the_scrubber(network, tmp_path_factory):
    capacity_pps = 2 * FLOOD_PPS // 3
    start_scrubbed_flood(
        network, tmp_path_factory.mktemp("bgp"), 'next_hops = ["198.18.4.2"]', capacity_pps
    )
    failed_fraction = network.executor.submit(network.measure_failed_fraction, "customer", 7)
    time.sleep(6)
    assert 0.7 * capacity_pps < network.measure_flood_pps("scrubber") < capacity_pps
    assert network.measure_flood_pps("victim", 1) == 0
    assert failed_fraction.result() < 0.01
    assert [lease["link"] for lease in network.list_leases("b")] == ["customer"]

    assert network.send_request("a", "DELETE", f"/v1/incidents/{network.incident_id}").status == 200
    wait_until(lambda: network.agents["ix"].route_counts == [0, 1, 0], 5)


def test_flood_is_limited_if_routers_ignore_the_redirect(network, tmp_path_factory):
    start_scrubbed_flood(
        network, tmp_path_factory.mktemp("bgp"), 'route_target = "64512:666"', 2 * FLOOD_PPS, False
    )
    wait_until(lambda: network.list_leases("b", link="customer", state="active"), 10)
    assert network.measure_flood_pps("victim", 5) < 0.05 * FLOOD_PPS
    assert network.get_incident()["redirect"]["ineffective"]


def test_operator_orders_a_redirect_without_a_flood(network, tmp_path_factory):
    start_scrubbing_alliance(
        network, tmp_path_factory.mktemp("bgp"), 'route_target = "64512:666"', FLOOD_PPS
    )
    network.send_alert()
    path = f"/v1/incidents/{network.incident_id}/overrides"
    choice = {"asn": network.asns["a"], "link": "dirty", "direction": "out", "mode": "pinned"}
    with network.nodes["a"].enter():
        manager = network.get_manager("a")
        assert manager.request("POST", path, choice | {"link": "clean"}).status == 400
        assert manager.request("POST", path, choice).status == 200
    wait_until(lambda: network.agents["ix"].route_counts[-1] == 1, 10)


def test_console_shows_and_revokes_a_redirect(network, tmp_path_factory):
    start_scrubbed_flood(
        network, tmp_path_factory.mktemp("bgp"), 'route_target = "64512:666"', 2 * FLOOD_PPS
    )
    path = f"/v1/incidents/{network.incident_id}"
    choice = {"asn": network.asns["a"], "link": "dirty", "direction": "out", "mode": "pinned"}
    banner = "[data-key=redirect]"
    entries = "[aria-label=Entries] td, .source"
    with network.nodes["a"].enter():
        manager = network.get_manager("a")
        assert manager.request("POST", f"{path}/overrides", choice).status == 200
        console = Console(network.directory)
        try:
            console.sign_in(manager)
            console.driver.get(f"{manager.api_url}/#/incidents/{network.incident_id}")
            console.wait_for_text("[aria-label=Entries] .badge.good", "scrubbed")
            assert "dirty" not in str(console.read_texts(entries))
            for text in ("is announced", f"capacity of {2 * FLOOD_PPS // 1000}", "pinned"):
                console.wait_for_text(f"{banner}.good", text)
            console.wait_for_text(".tile.good", "redirected to the scrubber")

            console.click_element(f"{banner} .destructive")
            (dialog,) = console.read_texts("dialog")
            assert "Revoke this redirect?" in dialog and "limit" not in dialog.lower()
            console.submit_dialog()
            wait_until(lambda: network.agents["ix"].route_counts[-1] == 0, 10)
            console.wait_for_text(f"{banner}.warning", "is revoked")

            manager.request("DELETE", path)
            console.wait_for_text(".badge", "closed")
            assert "dirty" not in str(console.read_texts(entries))
            console.click_label("Leases")
            console.wait_for_text("td", "none needed")
            assert console.list_script_errors() == []
        finally:
            console.driver.quit()
