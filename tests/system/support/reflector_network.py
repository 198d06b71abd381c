"""A member of IxpNetwork that enforces through a BIRD and an FRR route reflector.

Each BGP client stands for one of its routers, and enforces its routes on one interface.
"""

import socket
import struct
import time

from support.bgp_reflection import (
    CLIENT_HOLD_TIME_S,
    SPEAKER_ADDRESS,
    Agent,
    Client,
    FrrReflector,
    start_bird_reflector,
)
from support.enforcement import SO_RCVBUFFORCE, list_leases
from support.ixp_network import ASNS, IxpNetwork
from support.lab import BIN_DIRECTORY

REFLECTOR_ADDRESSES = ["127.0.0.10", "127.0.0.11"]
HOLD_TIME_S = 3
RESTART_TIME_S = 4
# For a test's own polling, and a router's reaction to an expired timer.
TOLERANCE_S = 2
SOL_PACKET, PACKET_STATISTICS = 263, 6


def read_packet_counts(receiver):
    """Returns the numbers of packets that were queued and dropped since the previous call."""
    statistics = receiver.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8)
    total_count, dropped_count = struct.unpack("II", statistics)
    return total_count - dropped_count, dropped_count


def format_settings(scopes, reflector_count=2, add_path=False):
    """`scopes` has the links of the routers with the route targets 64512:1, 64512:2 and so on."""
    text = f"""type = "flowspec"
        router_id = "192.0.2.200"
        hold_time_s = {HOLD_TIME_S}
        restart_time_s = {RESTART_TIME_S}
        communities = ["64512:100"]
        large_communities = ["64512:100:1"]
        """
    for address in REFLECTOR_ADDRESSES[:reflector_count]:
        text += f"""[[dataplane.routers]]
            address = "{address}"
            source_address = "{SPEAKER_ADDRESS}"
            reflector = true
            client_retention_s = {2 * CLIENT_HOLD_TIME_S}
            add_path = {str(add_path).lower()}
            """
    for number, links in enumerate(scopes, 1):
        text += f"""[[dataplane.scopes]]
            name = "router-{number}"
            links = {links}
            route_targets = ["64512:{number}"]
            """
    return text


def start_routers(namespace, directory, asn, client_count, reflector_count=2):
    """Returns the reflectors, BIRD and then FRR, and the clients."""
    addresses = [f"127.0.0.{21 + index}" for index in range(client_count)]
    reflector_addresses = REFLECTOR_ADDRESSES[:reflector_count]
    reflectors = [
        start(namespace, directory, asn, address, addresses)
        for start, address in zip((start_bird_reflector, FrrReflector), reflector_addresses)
    ]
    clients = [
        Client(
            namespace,
            directory,
            asn,
            address,
            reflector_addresses,
            f"(rt, 64512, {number}) ~ bgp_ext_community",
        )
        for number, address in enumerate(addresses, 1)
    ]
    return reflectors, clients


class ReflectorNetwork(IxpNetwork):
    """The member `name` enforces through reflectors, with one client for each of `interfaces`."""

    agents = {}
    agent_results = ()

    def __exit__(self, *exception):
        for agent in self.agents.values():
            agent.is_stopped.set()
        super().__exit__(*exception)
        for result in self.agent_results:
            result.result()

    def use_reflectors(self, name, interfaces, directory, settings=""):
        self.name = name
        self.config_file = self.directory / name / "enforcer.toml"
        common_settings, _ = self.config_file.read_text().split("[dataplane]")
        settings = format_settings([[interface] for interface in interfaces]) + settings
        self.config_file.write_text(f"{common_settings}[dataplane]\n{settings}\n")
        self.reflectors, clients = start_routers(
            self.nodes[name], directory, ASNS[name], len(interfaces)
        )
        self.agents = {
            interface: Agent(client, interface) for client, interface in zip(clients, interfaces)
        }
        self.agent_results = [self.executor.submit(agent.run) for agent in self.agents.values()]

    def get_enforcer(self):
        return [daemon for daemon in self.daemons if self.config_file in daemon.args][-1]

    def restart_enforcer(self):
        self.get_enforcer().kill()
        self.get_enforcer().wait()
        command = [BIN_DIRECTORY / "bifrost", "enforcer", "--config", self.config_file]
        self.daemons.append(
            self.nodes[self.name].start(command, self.config_file.with_suffix(".log"))
        )

    def send_request(self, name, method, path):
        with self.nodes[name].enter():
            return self.get_manager(name).request(method, path)

    def list_leases(self, name, **fields):
        with self.nodes[name].enter():
            return list_leases(self.get_manager(name), **fields)

    def measure_flood_pps(self, name, duration_s=2):
        """Returns the rate of the flood's packets that the node `name` receives."""
        with self.nodes[name].enter():
            receiver = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
        with receiver:
            # The kernel queues the whole interval, so this thread's scheduling loses no packet.
            receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
            start_s, (skipped_count, _) = time.monotonic(), read_packet_counts(receiver)
            time.sleep(duration_s)
            end_s, (queued_count, dropped_count) = time.monotonic(), read_packet_counts(receiver)
            assert dropped_count == 0, f"the receive buffer dropped {dropped_count} packets"
            headers = [receiver.recv(24) for _ in range(skipped_count + queued_count)]
        flood_count = sum(header[12:14] == bytes([100, 64]) for header in headers[skipped_count:])
        return flood_count / (end_s - start_s)
