"""Prefixes that a member publishes, with StayRTR as the RPKI cache and FRR as the BMP router."""

import itertools
import operator
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest

from support.enforcement import INGRESS_ASN
from support.lab import REPOSITORY, run_program, wait_until
from support.loopback_alliance import (
    FIRST_ASN,
    RpkiCache,
    list_changes,
    list_protected,
    wait_for_protected,
)
from support.operator import append_settings, run_cli, wait_for_limits
from support.packets import build_pcap, build_syn_frame
from support.scenarios import VICTIM_ASN, make_chain, make_flood

PREFIX = "198.19.7.0/24"
CUSTOMER_ASN = 65001
BMP_SETTINGS = '[bmp]\nlisten = "{}:11019"\nrouters = ["127.0.0.1"]\n'
ROUTER_CONFIG = """
log stdout
router bgp 64512
 bgp router-id 192.0.2.1
 no bgp ebgp-requires-policy
 neighbor 127.0.0.9 remote-as 65001
 neighbor 127.0.0.9 passive
 address-family ipv4 unicast
  neighbor 127.0.0.9 soft-reconfiguration inbound
  neighbor 127.0.0.9 prefix-list customer in
 address-family ipv6 unicast
  neighbor 127.0.0.9 activate
 exit-address-family
 bmp targets bifrost
  bmp monitor ipv4 unicast pre-policy
  bmp monitor ipv4 unicast post-policy
  bmp monitor ipv6 unicast post-policy
  bmp connect 127.0.0.1 port 11019 min-retry 200 max-retry 500
  bmp connect 127.0.0.2 port 11019 min-retry 200 max-retry 500
 exit
ip prefix-list customer deny 198.19.66.0/24
ip prefix-list customer permit any
"""
CUSTOMER_CONFIG = """
log stderr all;
router id 192.0.2.9;
protocol device {}
protocol static customer1 { ipv4; route 198.19.1.0/24 blackhole; route 198.19.66.0/24 blackhole; }
protocol static customer2 { ipv4; route 198.19.2.0/24 blackhole; }
protocol static customer6 { ipv6; route 2001:db8:c::/48 blackhole; }
protocol static transit { ipv4; route 198.19.3.0/24 blackhole { bgp_path.prepend(65002); }; }
protocol bgp provider {
    local 127.0.0.9 port 1179 as 65001;
    neighbor 127.0.0.1 port 1179 as 64512;
    multihop;
    strict bind;
    connect delay time 1;
    connect retry time 1;
    ipv4 { import none; export all; add paths tx; next hop address 192.0.2.9; };
    ipv6 { import none; export all; next hop address 2001:db8::9; };
}
"""


def list_lease_states(manager):
    return [lease["state"] for lease in manager.get("/v1/leases")["leases"]]


def test_flood_is_limited_only_while_the_host_validates_the_prefix(
    isolated_namespace, start_lab, tmp_path
):
    """The transit member has no cache, so it passes on what it refuses itself."""
    roas = [("198.19.0.0/16", VICTIM_ASN, 24), ("192.0.2.0/24", 1, 24)]
    victim_cache = RpkiCache(isolated_namespace, tmp_path, roas)
    host_cache = RpkiCache(isolated_namespace, tmp_path, roas[1:], port=3324)
    scenario = make_chain(3, flows=[make_flood("c", destination="198.19.7.1/32", source_port=77)])
    for network in scenario["networks"]:
        network["manager_count"] = 1
    lab = start_lab(scenario)
    victim, host = lab.get_manager(VICTIM_ASN), lab.get_manager(INGRESS_ASN + 1)
    append_settings(victim, victim_cache.settings)
    append_settings(host, host_cache.settings)
    alert = {"destination": "198.19.7.1", "vector": "tcp_syn"}
    assert victim.request("POST", "/v1/incidents", alert).status == 403

    wait_until(lambda: victim.get("/v1/prefixes")["rpki"]["roa_count"] == 2)
    assert re.search(rf"{PREFIX} +yes +roa +api", run_cli(victim, "prefix", "add", PREFIX))
    path = "/v1/incidents/" + victim.request("POST", "/v1/incidents", alert).body["id"]
    refusals = {(INGRESS_ASN, "refused"), (INGRESS_ASN + 1, "refused")}
    get_key = operator.itemgetter("asn", "reason")
    wait_until(lambda: set(map(get_key, victim.get(path)["unreached"])) == refusals)
    assert re.search(
        rf"{PREFIX} +no +NOT VALID", run_cli(host, "prefix", "list", "--asn", VICTIM_ASN)
    )
    assert list_lease_states(host) == []
    transit_warnings = lab.get_manager(INGRESS_ASN).get("/v1/status")["warnings"]
    assert any(f"--state invalid --asn AS{VICTIM_ASN}" in text for text in transit_warnings)
    assert "no [rpki] cache" not in str(host.get("/v1/status")["warnings"])

    host_cache.set_roas(roas)
    wait_for_limits(victim, {"c-edge": "active"})
    host_cache.stop()
    wait_until(lambda: list(lab.directory.glob(f"state/*{INGRESS_ASN + 1}/*/**/publications.*")))
    host.restart()
    host.wait_until_ready()
    assert list_protected(host) == {PREFIX} and list_lease_states(host) == ["active"]
    wait_until(lambda: "is unreachable" in str(host.get("/v1/status")["warnings"]))
    assert lab.read_history("rule", action="remove") == []

    host_cache.set_roas(roas[1:])
    host_cache.start()
    lab.wait_for_event("rule", action="remove", link="c-edge")
    assert list_protected(host) == set()
    host_cache.set_roas(roas)
    wait_until(lambda: list_lease_states(host) == ["active"])
    run_cli(victim, "prefix", "withdraw", PREFIX)
    wait_until(lambda: list_lease_states(host) == [])
    expected_changes = [("prefixes", None, PREFIX), ("prefixes", PREFIX, None)]
    assert list_changes(victim, "prefixes_changed") == expected_changes


@pytest.mark.sanitizer
def test_list_survives_failed_replicas_and_caches(alliance, tmp_path):
    first = alliance.add_member(2, f"--grant 10.0.0.0/8 --customer-asn {CUSTOMER_ASN}")
    host = alliance.add_member().managers[0]
    roas = [(PREFIX, CUSTOMER_ASN, 24), ("2001:db8:c::/48", FIRST_ASN, 48), ("192.0.2.0/24", 9, 24)]
    caches = [RpkiCache(alliance.namespace, tmp_path, roas, port) for port in (3323, 3324)]
    addresses = [cache.address for cache in caches]
    alliance.members[1].append_settings(f"[rpki]\ncaches = {addresses}\nexpire_s = 8\n")
    alliance.start()
    alliance.wait_until_ready()
    list_file = tmp_path / "prefixes.txt"
    text = f"\ufeff# Customers\r\n{PREFIX}\r\n 2001:DB8:C::/48 # b\r10.0.0.1\n192.0.2.0/24"
    list_file.write_text(text)
    run_cli(first.managers[0], "prefix", "set", list_file)
    roa_prefixes = {PREFIX, "2001:db8:c::/48"}
    wait_for_protected([host], {*roa_prefixes, "10.0.0.1/32"})
    for text, expected_error in (("\n10.0.0.1/8", "prefixes.txt:2: "), ("", "--allow-empty")):
        list_file.write_text(text)
        arguments = ("prefix", "set", list_file, "--config", first.managers[0].config_file)
        assert expected_error in run_program("bifrost", *arguments).stderr
    for body in ({}, {"add": "10.0.0.1"}, {"add": [1]}, {"add": [PREFIX], "withdraw": [PREFIX]}):
        assert first.managers[0].request("PATCH", "/v1/prefixes", body).status == 400
    assert first.managers[0].request("PUT", "/v1/prefixes", {}).status == 400

    first.managers[0].kill()
    shutil.rmtree(first.managers[0].data_directory)
    caches[0].stop()
    caches[1].set_roas(roas[1:])
    run_cli(first.managers[1], "prefix", "add", "10.0.2.0/24")
    first.managers[0].restart()
    first.managers[0].wait_until_ready()
    run_cli(first.managers[0], "prefix", "withdraw", "10.0.0.1")
    wait_for_protected(first.managers, {"10.0.2.0/24"})
    wait_for_protected([host], {"10.0.2.0/24", "2001:db8:c::/48"})

    caches[1].stop()
    wait_for_protected([host], {"10.0.2.0/24"})
    assert "RPKI data has expired" in str(host.get("/v1/status")["warnings"])
    caches[0].start()
    wait_for_protected([host], {*roa_prefixes, "10.0.2.0/24"})
    host.process.send_signal(signal.SIGTERM)
    assert host.process.wait(60) == 0
    assert "RTR Socket" not in host.read_log()


def test_read_at_the_other_replica_has_every_confirmed_change(alliance):
    first, second = alliance.add_member(2, "--grant 10.0.0.0/8").managers
    alliance.start()
    wait_until(lambda: all(each.get("/v1/status")["has_quorum"] for each in (first, second)))
    for index in range(3):
        prefix = f"10.0.{index}.0/24"
        second.pause()
        assert first.request("PATCH", "/v1/prefixes", {"add": [prefix]}).status == 200
        # The request then waits in the socket beside the change.
        threading.Timer(0.1, second.resume).start()
        assert prefix in [entry["prefix"] for entry in second.get("/v1/prefixes")["prefixes"]]


def test_withdrawal_reports_its_effect_on_each_prefix(alliance):
    manager = alliance.add_member(options="--grant 10.0.0.0/8").managers[0]
    alliance.start()
    alliance.wait_until_ready()
    run_cli(manager, "prefix", "add", "10.0.1.0/24,10.0.1.128/25,10.0.2.0/24")
    unchanged = "was not published by `add` or `set`, so nothing changed."
    covered = "It stays protected by a prefix that contains it; see `bifrost prefix list`."
    for prefix, expected_text in [
        ("10.0.3.0/24", unchanged),
        ("10.0.1.0/25", f"{unchanged} {covered}"),
        ("10.0.1.128/25", f"is withdrawn. {covered}"),
        ("10.0.2.0/24", "is withdrawn."),
    ]:
        output = " ".join(run_cli(manager, "prefix", "withdraw", prefix).split())
        assert output.endswith(f"{prefix} {expected_text}")
    assert list_protected(manager) == {"10.0.1.0/24"}


def test_audit_log_selects_prefix_changes_by_destination(alliance):
    manager = alliance.add_member(options="--grant 10.0.0.0/8").managers[0]
    alliance.start()
    alliance.wait_until_ready()

    def list_first_changes(destination):
        records = manager.get(f"/v1/audit?destination={destination}")["records"]
        return [record["changes"][0]["new_value"] for record in records]

    for command in ("add 10.0.1.0/24", "add 10.0.2.0/24", "withdraw 10.0.1.0/24"):
        run_cli(manager, "prefix", *command.split())
    wait_until(lambda: list_first_changes("10.0.1.7") == [None, "10.0.1.0/24"])
    assert list_first_changes("10.1.255.1") == []
    # The record names only the first 200 of these.
    run_cli(manager, "prefix", "add", *(f"10.1.{index}.0/24" for index in range(256)))
    wait_until(lambda: list_first_changes("10.1.255.1") == ["10.1.0.0/24"])


@pytest.mark.parametrize("other_count", [0, 40_000])
def test_own_probe_detects_a_flood_on_a_published_prefix(alliance, other_count):
    member = alliance.add_member(options="--grant 10.0.0.0/8,198.19.0.0/16")
    probe = member.add_probed_link("customer")
    with probe.config_file.open("a") as config:
        config.write("[detector]\nthreshold_pps = 200\nmin_increase_factor = 0\n")
    alliance.start()
    alliance.wait_until_ready()
    manager = member.managers[0]
    prefixes = [PREFIX, *(f"10.{index >> 8}.{index & 255}.0/25" for index in range(other_count))]
    assert manager.request("PUT", "/v1/prefixes", {"prefixes": prefixes}).status == 200
    sequences = itertools.count()
    with socket.create_connection(probe.feed_out) as feed:
        feed.sendall(build_pcap([]))

        def send_flood():
            frames = [build_syn_frame(next(sequences), "198.19.7.1") for _ in range(500)]
            feed.sendall(build_pcap(frames)[len(build_pcap([])):])
            return manager.get("/v1/incidents")["incidents"]

        assert wait_until(send_flood)[0]["destination"] == "198.19.7.1/32"


def test_router_publishes_its_customers_routes_by_bmp(alliance, tmp_path):
    options = f"--grant 198.19.0.0/16,2001:db8::/32 --customer-asn {CUSTOMER_ASN}"
    first = alliance.add_member(2, options)
    host = alliance.add_member().managers[0]
    for replica, manager in enumerate(first.managers):
        text = manager.config_file.read_text()
        manager.config_file.write_text(text + BMP_SETTINGS.format(f"127.0.0.{replica + 1}"))
    alliance.start()
    (tmp_path / "bgpd.conf").write_text(ROUTER_CONFIG)
    (tmp_path / "bird.conf").write_text(CUSTOMER_CONFIG)
    command = "/usr/lib/frr/bgpd -M bmp --no_zebra --skip_runas -l 127.0.0.1 -p 1179 -P 0".split()
    command += ["-f", tmp_path / "bgpd.conf", "-i", tmp_path / "bgpd.pid", "--vty_socket", tmp_path]
    router = alliance.namespace.start(command, tmp_path / "bgpd.log")
    socket_options = ["-s", tmp_path / "bird.ctl"]
    command = ["bird", "-f", "-c", tmp_path / "bird.conf", *socket_options]
    alliance.namespace.start(command, tmp_path / "bird.log")

    def control_customer(command):
        alliance.namespace.run(["birdc", *socket_options, command])

    prefixes = {"198.19.1.0/24", "198.19.2.0/24", "2001:db8:c::/48"}
    wait_for_protected(alliance.list_managers(), prefixes)
    assert re.search("BMP 127.0.0.1: +connected", run_cli(first.managers[0], "prefix", "list"))
    first.managers[0].kill()
    control_customer("disable customer2")
    wait_for_protected([host], prefixes - {"198.19.2.0/24"})

    # The withdrawal that both replicas miss applies after the router's next table.
    first.managers[1].kill()
    control_customer("disable customer1")
    control_customer("enable customer2")
    first.managers[0].restart()
    wait_for_protected([host], prefixes - {"198.19.1.0/24"})
    control_customer("disable provider")
    wait_for_protected([host], set())
    control_customer("enable provider")
    wait_for_protected([host], prefixes - {"198.19.1.0/24"})

    router.kill()
    wait_until(lambda: "has no BMP session" in str(first.managers[0].get("/v1/status")["warnings"]))
    time.sleep(1.5)
    assert list_protected(host) == prefixes - {"198.19.1.0/24"}
    text = first.managers[0].config_file.read_text()
    first.managers[0].config_file.write_text(text.partition("[bmp]")[0])
    first.managers[0].restart()
    wait_for_protected([host], set())


def test_captured_bmp_stream_gives_the_prefixes_that_tshark_finds(alliance):
    default_directory = REPOSITORY.parent / "shared/captures"
    directory = Path(os.environ.get("BIFROST_CAPTURE_DIRECTORY", default_directory)) / "flows"
    files = [directory / f"bmp-{name}.pcap" for name in ("init", "peers-up", "reach")]
    if not all(file.exists() for file in files):
        pytest.skip("the captures are not part of the repository")

    def dissect(file, *options):
        command = ["tshark", "-r", file, "-d", "tcp.port==1-65535,bmp", *options]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    stream = "".join(dissect(file, "-T", "fields", "-e", "tcp.payload") for file in files)
    origins, expected = set(), set()
    for message in dissect(files[-1], "-V").split("BGP Monitoring Protocol, ")[1:]:
        if re.search(r"SAFI\): (?!Unicast)", message):
            continue
        origins.update(re.findall(r"AS4: (\d+)", message))
        expected.update(re.findall(r"^ +([\da-f.:]+/\d+)\b", message, re.MULTILINE))
    assert len(expected) > 4
    member = alliance.add_member(options="--grant 0.0.0.0/0,::/0")
    filters = f"pre_policy = true\norigin_asns = [{FIRST_ASN}, {', '.join(origins)}]\n"
    member.append_settings(BMP_SETTINGS.format("127.0.0.1") + filters)
    alliance.start()
    alliance.wait_until_ready()
    with socket.create_connection(("127.0.0.1", 11019), source_address=("127.0.0.7", 0)) as other:
        assert other.recv(1) == b""
    with socket.create_connection(("127.0.0.1", 11019)) as connection:
        connection.sendall(bytes.fromhex(stream))
        wait_for_protected(member.managers, expected)
    assert "malformed" not in member.managers[0].read_log()


def test_audit_records_of_prefix_changes_outlast_the_only_managers_disk(alliance):
    manager = alliance.add_member(1, "--grant 10.0.0.0/8").managers[0]
    alliance.start()
    wait_until(lambda: manager.get("/v1/status")["has_quorum"])
    run_cli(manager, "prefix", "add", "10.0.1.0/24")
    run_cli(manager, "prefix", "withdraw", "10.0.1.0/24")
    expected = [("prefixes", None, "10.0.1.0/24"), ("prefixes", "10.0.1.0/24", None)]
    wait_until(lambda: list_changes(manager, "prefixes_changed") == expected)
    manager.kill()
    shutil.rmtree(manager.data_directory)
    manager.restart()
    wait_until(lambda: list_changes(manager, "prefixes_changed") == expected, 40)


def add_sensitive_probe(member):
    probe = member.add_probed_link("customer")
    with probe.config_file.open("a") as config:
        config.write("[detector]\nthreshold_pps = 200\nmin_increase_factor = 0\n")
    return probe


def send_flood_until(probe, condition):
    """Feeds about 2,000 SYNs per second toward 10.0.1.1, for at most 40 s."""
    sequences, file_header = itertools.count(), build_pcap([])
    with socket.create_connection(probe.feed_out) as feed:
        feed.sendall(file_header)

        def send_batch_and_check():
            frames = [build_syn_frame(next(sequences), "10.0.1.1") for _ in range(200)]
            feed.sendall(build_pcap(frames).removeprefix(file_header))
            return condition()

        wait_until(send_batch_and_check, 40)


def test_probe_watches_a_prefix_that_only_one_replica_validates(alliance):
    member = alliance.add_member(2)
    probe = add_sensitive_probe(member)
    caches = []
    for port, manager in enumerate(member.managers, 3323):
        roas = [("10.0.1.0/24", FIRST_ASN, 24)]
        caches.append(RpkiCache(alliance.namespace, alliance.directory, roas, port))
        with manager.config_file.open("a") as config:
            config.write("\n" + caches[-1].settings)
    first, second = member.managers
    alliance.start()
    alliance.wait_until_ready()
    run_cli(first, "prefix", "add", "10.0.1.0/24")
    wait_for_protected(member.managers, {"10.0.1.0/24"})
    caches[1].set_roas([("10.0.2.0/24", FIRST_ASN, 24)])
    wait_for_protected([second], set())
    send_flood_until(probe, lambda: first.get("/v1/incidents")["incidents"])


def test_probe_watches_a_prefix_while_the_only_manager_catches_up(alliance):
    member = alliance.add_member(1, "--grant 10.0.0.0/8")
    manager, enforcer = member.nodes
    probe = add_sensitive_probe(member)
    alliance.start()
    alliance.wait_until_ready()
    run_cli(manager, "prefix", "add", "10.0.1.0/24")
    enforcer.kill()
    manager.kill(signal.SIGTERM)
    shutil.rmtree(manager.data_directory)
    manager.restart()
    wait_until(lambda: manager.get("/v1/probes")["probes"][0]["connected"])
    # The manager cannot learn the prefix, so it refuses the detector's alert.
    send_flood_until(probe, lambda: "the flood alert of link customer" in manager.read_log())
