"""IXP ports and scrubbers, on Linux routers in namespaces with no route out, and in the lab.

customer -- b --+
                ix -- a -- victim
non-member -----+     |
                      scrubber
"""

import random
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.enforcement import ROUTER_MAC, build_routable_frame, list_leases, wait_for_leases
from support.packets import build_pcap
from support.router_alliance import RouterAlliance
from support.scenarios import make_alert, make_chain, make_flood

ASNS = {"a": 64512, "b": 64513}
VICTIM_ADDRESS = "198.18.0.2"
FLOOD_PPS = 3000
FLOOD_DURATION_S = 60
CLIENT_PPS = 100


class Network(RouterAlliance):
    def __init__(self, create_namespace, directory):
        names = ["a", "b", "ix", "customer", "non-member", "scrubber", "victim"]
        super().__init__(create_namespace, directory, ASNS, names)
        self.executor = ThreadPoolExecutor()
        self.is_stopped = threading.Event()
        self.nodes["ix"].run("ip link add name fabric up type bridge")
        for host, name in enumerate(["a", "b", "non-member"], 1):
            self.nodes["ix"].add_veth(f"to-{name}", self.nodes[name], "ix")
            self.nodes["ix"].run(f"ip link set dev to-{name} master fabric")
            self.nodes[name].run(f"ip address add 198.18.1.{host}/24 dev ix")
        self.connect_nodes("a", "victim", "victim", 0)
        self.connect_nodes("b", "customer", "customer", 2)
        self.connect_nodes("a", "scrubber", "clean", 3)
        self.connect_nodes("a", "scrubber", "dirty", 4)
        for name, route in [
            ("victim", "default via 198.18.0.1"),
            ("customer", "default via 198.18.2.1"),
            ("scrubber", "default via 198.18.3.1"),
            ("b", "198.18.0.0/24 via 198.18.1.1"),
            ("non-member", "198.18.0.0/24 via 198.18.1.1"),
            ("a", "198.18.2.0/24 via 198.18.1.2"),
            ("a", "blackhole 100.64.0.0/10"),
        ]:
            self.nodes[name].run(f"ip route add {route}")
        self.nodes["a"].run(f"ip link set dev ix address {ROUTER_MAC}")
        self.nodes["b"].run(f"ip link set dev customer address {ROUTER_MAC}")
        self.initialize_members(create_namespace(), "198.18.0.0/24")
        self.add_link("a", "victim", "customer")
        self.add_link("b", "customer", "customer")

    def connect_nodes(self, router, host, interface, subnet):
        self.nodes[router].add_veth(interface, self.nodes[host], interface)
        self.nodes[router].run(f"ip address add 198.18.{subnet}.1/24 dev {interface}")
        self.nodes[host].run(f"ip address add 198.18.{subnet}.2/24 dev {interface}")

    def add_link(self, member, interface, kind):
        self.run_command(
            f"member add-link {interface} -d {member} --kind {kind} --interface {interface}"
        )

    def start_alliance(self, port_kind="ixp"):
        """Returns once the probes have learned the clients of the customer and the non-member."""
        self.add_link("a", "ix", f"{port_kind} --peer-asn {ASNS['b']}")
        self.add_link("b", "ix", f"{port_kind} --peer-asn {ASNS['a']}")
        self.start_daemons()
        server = self.open_socket("victim")
        server.bind((VICTIM_ADDRESS, 443))
        self.executor.submit(self.echo_requests, server)
        for name in ("customer", "non-member"):
            self.executor.submit(self.measure_failed_fraction, name, 120)
        time.sleep(12)

    def open_socket(self, name):
        with self.nodes[name].enter():
            result = socket.socket(type=socket.SOCK_DGRAM)
        result.settimeout(1)
        return result

    def echo_requests(self, server):
        with server:
            while not self.is_stopped.is_set():
                try:
                    server.sendto(*server.recvfrom(2000))
                except TimeoutError:
                    pass

    def measure_failed_fraction(self, name, duration_s=3):
        """Each request comes from a new port."""
        failed_count = 0
        for _ in range(duration_s * CLIENT_PPS):
            if self.is_stopped.wait(1 / CLIENT_PPS):
                break
            with self.open_socket(name) as client:
                client.sendto(random.randbytes(100), (VICTIM_ADDRESS, 443))
                try:
                    client.recv(2000)
                except TimeoutError:
                    failed_count += 1
        return failed_count / (duration_s * CLIENT_PPS)

    def divert_to_scrubber(self):
        """The scrubber drops the whole flood, which comes from 100.64.0.0/10."""
        self.nodes["scrubber"].run(
            "nft add table ip scrub ; add chain ip scrub forward"
            " { type filter hook forward priority 0 ; } ;"
            " add rule ip scrub forward ip saddr 100.64.0.0/10 drop"
        )
        self.nodes["a"].run(f"ip route add {VICTIM_ADDRESS} via 198.18.4.2 table 7")
        self.nodes["a"].run("ip rule add iif ix table 7")

    def start_flood(self, name):
        """Sends NTP responses from `name`, and alerts."""
        frames = (
            build_routable_frame(
                f"100.64.{index % 251}.{index % 241 + 1}",
                VICTIM_ADDRESS,
                17,
                struct.pack("!4HQ", 123, 9, 16, 0, index),
            )
            for index in range(FLOOD_DURATION_S * FLOOD_PPS // 4)
        )
        capture = self.directory / "flood.pcap"
        capture.write_bytes(build_pcap(frames))
        interface = "customer" if name == "customer" else "ix"
        options = f"--intf1={interface} --timer=nano --pps={FLOOD_PPS} --loop=4"
        self.nodes[name].start(["tcpreplay", *options.split(), capture], f"{capture}.log")
        time.sleep(3)
        with self.nodes["a"].enter():
            alert = {"destination": VICTIM_ADDRESS, "vector": "udp"}
            response = self.get_manager("a").request("POST", "/v1/incidents", alert)
        self.incident_id = response.body["id"]

    def get_incident(self):
        with self.nodes["a"].enter():
            return self.get_manager("a").get(f"/v1/incidents/{self.incident_id}")

    def expect_only_entry(self, member, link):
        """Checks that `link` is the only one that is named or limited, and returns the incident."""
        with self.nodes[member].enter():
            wait_for_leases(self.get_manager(member), link=link, state="active")
        time.sleep(8)  # Longer than a fallback's delay.
        incident = self.get_incident()
        assert list_ends(incident["ingress"]) == {(ASNS[member], link)}
        assert incident["reentries"] == incident["boundaries"] == incident["undecided"] == []
        for name in ASNS:
            with self.nodes[name].enter():
                links = [lease["link"] for lease in list_leases(self.get_manager(name))]
            assert links == ([link] if name == member else [])
        return incident


@pytest.fixture
def network(create_namespace, tmp_path):
    network = Network(create_namespace, tmp_path)
    yield network
    network.is_stopped.set()
    network.executor.shutdown()


def list_ends(entries):
    return {(entry["asn"], entry["link"]) for entry in entries}


def list_peers(incident):
    return {(link["asn"], link["link"], link.get("peer_asn")) for link in incident["path"]}


def test_scrubbers_return_link_is_no_entry(network):
    for interface in ("dirty", "clean"):
        network.add_link("a", interface, "scrubber")
    network.start_alliance()
    network.divert_to_scrubber()
    network.start_flood("customer")
    incident = network.expect_only_entry("b", "customer")
    assert list_ends(incident["minor"]) == {(ASNS["a"], "ix")}
    assert network.measure_failed_fraction("non-member") < 0.01


def test_members_flood_is_followed_across_an_ixp(network):
    network.start_alliance()
    with network.nodes["a"].enter():
        network.run_command(f"doctor --config a/manager.toml --destination {VICTIM_ADDRESS}")
    network.start_flood("customer")
    peers = list_peers(network.expect_only_entry("b", "customer"))
    assert {(ASNS["a"], "ix", ASNS["b"]), (ASNS["b"], "ix", ASNS["a"])} <= peers
    assert network.measure_failed_fraction("non-member") < 0.01


@pytest.mark.parametrize("port_kind", ["ixp", "member"])
def test_non_members_flood_enters_at_the_shared_port(network, port_kind):
    network.start_alliance(port_kind)
    network.start_flood("non-member")
    peers = list_peers(network.expect_only_entry("a", "ix"))
    assert (ASNS["a"], "ix", None) in peers
    with network.nodes["a"].enter():
        text = network.run_command(f"incident show --config a/manager.toml {network.incident_id}")
    assert "enters on" in text and f"AS{ASNS['b']} b, via" not in text
    assert network.measure_failed_fraction("customer") < 0.01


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
