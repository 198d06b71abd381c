"""Two members on Linux routers, with kernel clients. Tests choose the probes of b's edge links.

east --+
       b -- a -- victim
west --+
"""

import contextlib
import random
import signal
import socket
import struct
import threading
import time

from support.enforcement import ROUTER_MAC, build_routable_frame, list_leases
from support.lab import BIN_DIRECTORY, wait_until
from support.packets import build_pcap
from support.router_alliance import RouterAlliance

ASNS = {"a": 64512, "b": 64513}
VICTIM_ADDRESS = "198.18.0.2"
SERVICE_PORT = 443
CLIENT_INTERVAL_S = 0.02
MAX_TRAFFIC_DURATION_S = 120
TCP_SYN_OPTIONS = bytes.fromhex("020405b40402080a000000010000000001030307")


def build_flood_frames(vector, count, first_source):
    """Yields distinct NTP responses, or SYNs that look like those of a Linux client."""
    protocol, size = (17, 16) if vector == "udp" else (6, 20 + len(TCP_SYN_OPTIONS))
    headers = []
    for index in range(4096):
        source = f"100.{first_source + index % 16}.{index // 16}.{index % 251 + 1}"
        header = build_routable_frame(source, VICTIM_ADDRESS, protocol, bytes(size))[:-size]
        headers.append((header, int.from_bytes(header[-8:]) + protocol + size))
    for index in range(count):
        header, pseudo_header_sum = random.choice(headers)
        if vector == "udp":
            yield header + struct.pack("!4HQ", 123, 9, size, 0, index)
            continue
        port, sequence = random.randrange(32768, 61000), random.getrandbits(32)
        start = struct.pack("!HHIIBBH", port, SERVICE_PORT, sequence, 0, size << 2, 2, 64240)
        checksum = -(pseudo_header_sum + int.from_bytes(start + TCP_SYN_OPTIONS)) % 0xFFFF
        yield header + start + struct.pack("!HH", checksum, 0) + TCP_SYN_OPTIONS


class ProbeNetwork(RouterAlliance):
    def __init__(self, create_namespace, directory):
        super().__init__(create_namespace, directory, ASNS, [*ASNS, "east", "west", "victim"])
        self.is_stopped = threading.Event()
        self.threads = []
        self.outcomes = {"east": [], "west": []}
        for subnet, (router, interface, host, host_interface) in enumerate(
            [
                ("a", "victim", "victim", "uplink"),
                ("a", "to-b", "b", "to-a"),
                ("b", "east", "east", "uplink"),
                ("b", "west", "west", "uplink"),
            ]
        ):
            self.nodes[router].add_veth(interface, self.nodes[host], host_interface)
            self.nodes[router].run(f"ip link set dev {interface} address {ROUTER_MAC}")
            self.nodes[router].run(f"ip address add 198.18.{subnet}.1/24 dev {interface}")
            self.nodes[host].run(f"ip address add 198.18.{subnet}.2/24 dev {host_interface}")
            self.nodes[host].run(f"ethtool -K {host_interface} tx off")
            route = "198.18.0.0/24" if host == "b" else "default"
            self.nodes[host].run(f"ip route add {route} via 198.18.{subnet}.1")
        self.nodes["a"].run("ip route add 198.18.2.0/23 via 198.18.1.2")
        self.nodes["a"].run("ip route add blackhole 100.64.0.0/10")
        self.initialize_members(create_namespace(), "198.18.0.0/24")
        self.add_link("a", "victim", "customer")
        self.add_link("a", "to-b", f"member --peer-asn {ASNS['b']}")
        self.add_link("b", "to-a", f"member --peer-asn {ASNS['a']}")

    def add_link(self, member, interface, kind):
        self.run_command(
            f"member add-link {interface} -d {member} --kind {kind} --interface {interface}"
        )

    def start_alliance(self, learning_duration_s=8):
        """Returns once the probes have learned the clients."""
        self.start_daemons()
        with self.nodes["victim"].enter():
            server = socket.create_server((VICTIM_ADDRESS, SERVICE_PORT), backlog=4096)
        self.start_thread(self.accept_connections, server)
        for name in self.outcomes:
            self.start_thread(self.make_connections, name)
        time.sleep(learning_duration_s)

    def start_thread(self, function, *arguments):
        self.threads.append(threading.Thread(target=function, args=arguments))
        self.threads[-1].start()

    def stop_threads(self):
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()

    def accept_connections(self, server):
        server.settimeout(0.2)
        with server:
            while not self.is_stopped.is_set():
                with contextlib.suppress(TimeoutError):
                    server.accept()[0].close()

    def make_connections(self, name):
        deadline = time.monotonic() + MAX_TRAFFIC_DURATION_S
        with self.nodes[name].enter():
            while not self.is_stopped.wait(CLIENT_INTERVAL_S) and time.monotonic() < deadline:
                with socket.socket() as client:
                    client.settimeout(3)
                    error = client.connect_ex((VICTIM_ADDRESS, SERVICE_PORT))
                    self.outcomes[name].append(error == 0)

    def write_flood(self, name, vector, pps, duration_s):
        """Returns a function that starts the flood from host `name`."""
        capture = self.directory / f"{name}.pcap"
        frames = build_flood_frames(vector, pps * duration_s, 64 if name == "east" else 96)
        capture.write_bytes(build_pcap(frames))
        options = f"--intf1=uplink --timer=nano --pps={pps} --pps-multi={max(pps // 1000, 1)}"
        command = ["tcpreplay", *options.split(), capture]
        return lambda: self.nodes[name].start(command, capture.with_suffix(".log"))

    def request(self, member, method, path, body=None):
        with self.nodes[member].enter():
            response = self.get_manager(member).request(method, path, body)
        assert response.status in (200, 201), response.text
        return response.body

    def submit_alert(self, vector):
        alert = {"destination": VICTIM_ADDRESS, "vector": vector}
        self.incident_id = self.request("a", "POST", "/v1/incidents", alert)["id"]

    def get_incident(self):
        return self.request("a", "GET", f"/v1/incidents/{self.incident_id}")

    def get_entries(self):
        return {entry["link"]: entry for entry in self.get_incident()["ingress"]}

    def get_links(self, member="b"):
        probes = self.request(member, "GET", "/v1/probes")["probes"]
        return {probe["link"]: probe for probe in probes}

    def list_active_leases(self):
        leases = []
        for member in ASNS:
            with self.nodes[member].enter():
                leases += list_leases(self.get_manager(member), state="active")
        return leases

    def list_limited_links(self):
        return sorted(lease["link"] for lease in self.list_active_leases())

    def wait_for_limits(self, *links, timeout_s=30):
        wait_until(lambda: self.list_limited_links() == sorted(links), timeout_s, f"limits {links}")

    def find_daemon(self, config_name):
        """`config_name` is such as "b/manager"."""
        config = self.directory / f"{config_name}.toml"
        return next(daemon for daemon in reversed(self.daemons) if daemon.args[-1] == config)

    def kill_daemon(self, config_name):
        self.find_daemon(config_name).kill()
        self.find_daemon(config_name).wait()

    def start_daemon(self, config_name, bin_directory=BIN_DIRECTORY):
        member, stem = config_name.split("/")
        config = self.directory / f"{config_name}.toml"
        command = [bin_directory / "bifrost", stem.split("-")[0], "--config", config]
        self.daemons.append(self.nodes[member].start(command, config.with_suffix(".log")))

    def reload_daemon(self, config_name):
        """Returns once the daemon has logged that the reload has succeeded."""
        log_file = self.directory / f"{config_name}.log"
        count = log_file.read_text().count("reloaded [")
        self.find_daemon(config_name).send_signal(signal.SIGHUP)
        wait_until(lambda: log_file.read_text().count("reloaded [") > count, 10, "the reload")
