"""An IXP with two members and two non-members, on Linux routers in namespaces with no route out.

customer -- b --+
non-member -----ix -- a -- victim
other-peer -----+     |
                      scrubber
"""

import random
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.enforcement import (
    ROUTER_MAC,
    SO_RCVBUFFORCE,
    build_routable_frame,
    list_leases,
    wait_for_leases,
)
from support.packets import build_pcap
from support.router_alliance import RouterAlliance

ASNS = {"a": 64512, "b": 64513}
CUSTOMER_ASN = 65001
VICTIM_ADDRESS = "198.18.0.2"
FLOOD_PPS = 3000
FLOOD_DURATION_S = 60
CLIENT_PPS = 100
PEER_MACS = {
    "b": "02:00:00:00:01:02",
    "non-member": "02:00:00:00:01:03",
    "other-peer": "02:00:00:00:01:04",
}


class IxpNetwork(RouterAlliance):
    def __init__(self, create_namespace, directory):
        names = ["a", "b", "ix", "customer", "non-member", "other-peer", "scrubber", "victim"]
        super().__init__(create_namespace, directory, ASNS, names)
        self.executor = ThreadPoolExecutor()
        self.flood_packet_count = 0  # At the server.
        self.is_stopped = threading.Event()
        self.nodes["ix"].run("ip link add name fabric up type bridge")
        for host, name in enumerate(["a", *PEER_MACS], 1):
            self.nodes["ix"].add_veth(f"to-{name}", self.nodes[name], "ix")
            self.nodes["ix"].run(f"ip link set dev to-{name} master fabric")
            self.nodes[name].run(f"ip address add 198.18.1.{host}/24 dev ix")
            self.nodes[name].run(f"ip link set dev ix address {PEER_MACS.get(name, ROUTER_MAC)}")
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
            ("other-peer", "198.18.0.0/24 via 198.18.1.1"),
            ("a", "198.18.2.0/24 via 198.18.1.2"),
            ("a", "blackhole 100.64.0.0/10"),
        ]:
            self.nodes[name].run(f"ip route add {route}")
        self.nodes["b"].run(f"ip link set dev customer address {ROUTER_MAC}")
        self.initialize_members(create_namespace(), "198.18.0.0/24")
        self.add_link("a", "victim", "customer")
        self.add_link("b", "customer", f"customer --peer-asn {CUSTOMER_ASN}")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.is_stopped.set()
        self.executor.shutdown()

    def connect_nodes(self, router, host, interface, subnet):
        self.nodes[router].add_veth(interface, self.nodes[host], interface)
        self.nodes[router].run(f"ip address add 198.18.{subnet}.1/24 dev {interface}")
        self.nodes[host].run(f"ip address add 198.18.{subnet}.2/24 dev {interface}")

    def add_link(self, member, interface, kind):
        self.run_command(
            f"member add-link {interface} -d {member} --kind {kind} --interface {interface}"
        )

    def add_ports(self, kind="ixp"):
        self.add_link("a", "ix", f"{kind} --peer-asn {ASNS['b']}")
        self.add_link("b", "ix", f"{kind} --peer-asn {ASNS['a']}")

    def start_alliance(self, clients=("customer", "non-member")):
        """Returns once the probes have learned the `clients`."""
        self.start_daemons()
        server = self.open_socket("victim")
        server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
        server.bind((VICTIM_ADDRESS, 443))
        self.executor.submit(self.echo_requests, server)
        for name in clients:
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
                    request, client = server.recvfrom(2000)
                    if request.endswith(bytes(50)):  # Only a flood has this payload.
                        self.flood_packet_count += 1
                    else:
                        server.sendto(request, client)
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

    def replay_flood(self, name, packets):
        """Sends the (source, UDP datagram) pairs from `name` repeatedly. Returns the process."""
        mac = bytes.fromhex(PEER_MACS.get(name, "020000000002").replace(":", ""))
        frames = [build_routable_frame(source, VICTIM_ADDRESS, 17, udp) for source, udp in packets]
        capture = self.directory / f"flood-{name}.pcap"
        capture.write_bytes(build_pcap(frame[:6] + mac + frame[12:] for frame in frames))
        interface = "customer" if name == "customer" else "ix"
        loop_count = FLOOD_DURATION_S * FLOOD_PPS // len(frames)
        options = f"--intf1={interface} --timer=nano --pps={FLOOD_PPS} --loop={loop_count}"
        return self.nodes[name].start(["tcpreplay", *options.split(), capture], f"{capture}.log")

    def start_flood(self, name):
        """Sends NTP responses from `name`, and alerts."""
        packets = (
            (f"100.64.{index % 251}.{index % 241 + 1}", struct.pack("!4HQ", 123, 9, 16, 0, index))
            for index in range(FLOOD_DURATION_S * FLOOD_PPS // 4)
        )
        self.replay_flood(name, packets)
        time.sleep(3)
        self.send_alert()

    def send_alert(self):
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


def list_ends(entries):
    return {(entry["asn"], entry["link"]) for entry in entries}
