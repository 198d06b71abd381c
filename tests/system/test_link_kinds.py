"""IXP ports and scrubbers, on Linux routers in namespaces with no route out, and in the lab."""

import json
import random
import signal
import struct
import time

import pytest

from support.enforcement import list_leases, wait_for_leases
from support.ixp_network import (
    ASNS,
    CUSTOMER_ASN,
    FLOOD_PPS,
    PEER_MACS,
    VICTIM_ADDRESS,
    IxpNetwork,
    list_ends,
)
from support.lab import wait_until
from support.scenarios import make_alert, make_chain, make_flood

pytestmark = pytest.mark.each_policy


@pytest.fixture
def network(create_namespace, tmp_path):
    with IxpNetwork(create_namespace, tmp_path) as network:
        yield network


def list_peers(incident):
    return {(link["asn"], link["link"], link.get("peer_asn")) for link in incident["path"]}


def test_scrubbers_return_link_is_no_entry(network):
    for interface in ("dirty", "clean"):
        network.add_link("a", interface, "scrubber")
    network.add_ports()
    network.start_alliance()
    network.divert_to_scrubber()
    network.start_flood("customer")
    incident = network.expect_only_entry("b", "customer")
    assert list_ends(incident["minor"]) == {(ASNS["a"], "ix")}
    assert network.measure_failed_fraction("non-member") < 0.01


def test_members_flood_is_followed_across_an_ixp(network):
    network.add_ports()
    network.start_alliance()
    with network.nodes["a"].enter():
        network.run_command(f"doctor --config a/manager.toml --destination {VICTIM_ADDRESS}")
    network.start_flood("customer")
    incident = network.expect_only_entry("b", "customer")
    assert incident["ingress"][0]["peers"] == [{"asn": CUSTOMER_ASN, "share": 1}]
    assert incident["limits"][0]["peers"] == [{"asn": CUSTOMER_ASN}]
    peers = list_peers(incident)
    assert {(ASNS["a"], "ix", ASNS["b"]), (ASNS["b"], "ix", ASNS["a"])} <= peers
    assert network.measure_failed_fraction("non-member") < 0.01


@pytest.mark.parametrize("port_kind", ["ixp", "member"])
def test_non_members_flood_enters_at_the_shared_port(network, port_kind):
    network.add_ports(port_kind)
    network.start_alliance()
    network.start_flood("non-member")
    peers = list_peers(network.expect_only_entry("a", "ix"))
    assert (ASNS["a"], "ix", None) in peers
    with network.nodes["a"].enter():
        text = network.run_command(f"incident show --config a/manager.toml {network.incident_id}")
    assert "enters on" in text and f"AS{ASNS['b']} b, via" not in text
    assert network.measure_failed_fraction("customer") < 0.01


def write_ixf_export(network, asns_by_peer):
    members = [
        {"asnum": asn, "name": name, "connection_list": [{"vlan_list": [vlan]}]}
        for name, asn in asns_by_peer.items()
        for vlan in [{"ipv4": {"mac_addresses": [PEER_MACS[name]]}}]
    ]
    (network.directory / "a/ixf.json").write_text(json.dumps({"member_list": members}))


def replace_setting(config_file, old_text, new_text):
    assert old_text in config_file.read_text()
    config_file.write_text(config_file.read_text().replace(old_text, new_text))


def find_daemon(network, config_name):
    config_file = network.directory / "a" / config_name
    return next(daemon for daemon in reversed(network.daemons) if daemon.args[-1] == config_file)


def restart_daemon(network, config_name):
    daemon = find_daemon(network, config_name)
    daemon.kill()
    daemon.wait()
    log_file = daemon.args[-1].with_suffix(".log")
    network.daemons.append(network.nodes["a"].start(daemon.args[2:], log_file))


def start_copying_flood(network, name):
    """Only their payloads tell its packets from those of the customer's clients."""
    packets = (
        ("198.18.2.2", struct.pack("!4HQ92x", port, 443, 108, 0, random.getrandbits(64)))
        for port in random.choices(range(32768, 61000), k=20_000)
    )
    return network.replay_flood(name, packets)


def wait_for_limited_peers(network, expected_peers):
    def has_expected_peers():
        with network.nodes["a"].enter():
            leases = list_leases(network.get_manager("a"), state="active")
        return [lease.get("peers") for lease in leases] == [expected_peers]

    wait_until(has_expected_peers, 15, f"a limit on {expected_peers}")


@pytest.mark.parametrize("back_end", ["nftables", "xdp"])
def test_limit_follows_the_flooding_peer_and_spares_the_others(network, back_end, request):
    network.add_ports()
    write_ixf_export(network, {"b": ASNS["b"], "non-member": 65010})
    directory = network.directory / "a"
    replace_setting(directory / "manager.toml", '"ixp"', '"ixp"\nixf_file = "ixf.json"')
    if back_end == "xdp":
        settings = f'type = "xdp"\npin_directory = "{request.getfixturevalue("pin_directory")}"'
        replace_setting(directory / "enforcer.toml", 'type = "nftables"', settings)
    network.start_alliance(clients=["customer", "non-member", "other-peer"])
    innocent_loss = network.executor.submit(network.measure_failed_fraction, "customer", 20)

    flood = start_copying_flood(network, "non-member")
    time.sleep(1)
    network.send_alert()
    first_peer = {"asn": 65010, "description": "non-member"}
    wait_for_limited_peers(network, [first_peer])
    wait_until(lambda: network.get_incident()["ingress"])
    assert network.get_incident()["ingress"][0]["peers"] == [{**first_peer, "share": 1}]

    for config_name in ("probe-ix.toml", "enforcer.toml"):
        restart_daemon(network, config_name)
    time.sleep(3)
    wait_for_limited_peers(network, [first_peer])

    flood.kill()
    start_copying_flood(network, "other-peer")
    wait_for_limited_peers(network, [{"mac": PEER_MACS["other-peer"]}])
    write_ixf_export(network, {"other-peer": 65020})
    find_daemon(network, "manager.toml").send_signal(signal.SIGHUP)
    start_time, start_count = time.monotonic(), network.flood_packet_count
    assert network.measure_failed_fraction("non-member") < 0.01
    passed_pps = (network.flood_packet_count - start_count) / (time.monotonic() - start_time)
    (limit,) = network.get_incident()["limits"]
    assert 0 < passed_pps < limit["rate_pps"] < FLOOD_PPS / 2
    wait_for_limited_peers(network, [{"asn": 65020, "description": "other-peer"}])
    wait_until(lambda: network.get_incident()["ingress"][0]["peers"][0].get("asn") == 65020, 10)
    assert innocent_loss.result() < 0.01

    with network.nodes["a"].enter():
        (lease,) = list_leases(network.get_manager("a"))
        text = network.run_command(f"incident show --config a/manager.toml {network.incident_id}")
        report = network.run_command(f"lease report --config a/manager.toml {lease['id']}")
    assert "AS65010 non-member (earlier)" in text and "AS65020 other-peer at ix" in text
    assert "Warning: the limit" not in text
    assert "AS65020 other-peer" in report and "AS65010 non-member" in report


def make_ixp_scenario(**fields):
    """Networks a, b and c have ports at one IXP. Member c's clients cross it too."""
    scenario = make_chain(3, alerts=[make_alert()], **fields)
    scenario["links"] = [link for link in scenario["links"] if link["kind"] != "member"]
    for name, network in zip("abc", scenario["networks"]):
        port = {"id": f"{name}-ix", "kind": "ixp", "ends": [{"asn": network["asn"]}]}
        scenario["links"].append(port)
    scenario["flows"] = [
        make_flood(paths=[{"links": ["b-edge", "b-ix", "a-ix", "a-victim"]}]),
        *(
            make_flood(id=f"clients-{links[0]}", attack=False, pps=100, start_s=0, paths=[path])
            for links in (["c-edge", "c-ix", "a-ix"], ["a-ix"])
            for path in [{"links": [*links, "a-victim"]}]
        ),
    ]
    return scenario


@pytest.mark.parametrize("target", ["probe:b-ix@64513", "probe:a-ix@64512", "manager:64514"])
def test_failed_node_gets_no_ixp_port_limited(run_lab, target):
    fault = {"at_s": 1, "action": "kill", "target": target}
    lab = run_lab(make_ixp_scenario(duration_s=15, faults=[fault]))
    assert {event["link"] for event in lab.read_history("rule", action="install")} == {"b-edge"}


def test_port_is_limited_only_while_the_sending_member_is_down(start_lab):
    fault = {"at_s": 1, "until_s": 8, "action": "kill", "target": "manager:64513"}
    lab = start_lab(make_ixp_scenario(faults=[fault]))
    assert lab.wait_for_event("rule", link="a-ix")["t_s"] < 8
    limit_s = lab.wait_for_event("rule", link="b-edge")["t_s"]
    assert lab.wait_for_event("rule", link="a-ix", action="remove")["t_s"] < limit_s + 20
    lab.sleep_until(lab.get_time_s() + 5)
    assert len(lab.read_history("rule", link="a-ix", action="install")) == 1


@pytest.mark.parametrize("rule_features", ["all", "flowspec"])
def test_two_non_members_flood_beside_a_member(start_lab, rule_features):
    scenario = make_ixp_scenario()
    scenario["networks"][0]["rule_features"] = rule_features
    scenario["flows"][0]["paths"] += [
        {"links": ["a-ix", "a-victim"], "peer_asn": asn, "share": share}
        for asn, share in ((0x10001, 3), (0x10002, 1))
    ]
    lab = start_lab(scenario)
    victim = lab.get_manager(ASNS["a"])
    wait_for_leases(lab.get_manager(ASNS["b"]), link="b-edge", state="active")
    macs = ["02:01:00:01:00:01", "02:01:00:01:00:02"]

    def has_expected_scope():
        (lease,) = wait_for_leases(victim, link="a-ix", state="active")
        if rule_features == "all":
            return lease.get("peers") == [{"mac": mac} for mac in macs]
        return lease["covers_whole_port"] and "peers" not in lease

    def has_expected_shares():
        entries = victim.get("/v1/incidents")["incidents"][0]["ingress"]
        peers = [peer for entry in entries for peer in entry.get("peers", []) if peer["share"] > 0]
        return {peer["mac"]: peer["share"] for peer in peers} == pytest.approx(
            dict(zip(macs, (0.75, 0.25))), abs=0.05
        )

    wait_until(has_expected_scope, 15)
    wait_until(has_expected_shares, 15)
