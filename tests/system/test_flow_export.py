"""Links that pmacct samples, on Linux routers in namespaces with no route out.

upstream --+
           b -- a -- victim
peer ------+

In a network of one member, `upstream` and `peer` connect to a.
"""

import random
import signal
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.bgp_routers import Bird
from support.enforcement import ROUTER_MAC, build_routable_frame, list_leases, wait_for_leases
from support.lab import BIN_DIRECTORY, wait_until
from support.packets import build_pcap
from support.router_alliance import RouterAlliance

VICTIM_ADDRESS = "198.18.0.2"
FLOOD_PPS = 4000
FLOOD_DURATION_S = 40
CLIENT_PPS = 100
SAMPLING_RATE = 20
RATE_WINDOW_S = 3  # A rate of fewer seconds depends on when the exporter flushed its buffer.
UPSTREAM_ASN = 65010
REPLICA_PORTS = (6343, 6344)
IFINDEXES = {"upstream": 11, "peer": 12}
FLOWSPEC_SETTINGS = """[dataplane]
type = "flowspec"
local_asn = 64512
router_id = "192.0.2.2"
routers = [{address = "127.0.0.1", source_address = "127.0.0.2"}]
"""


class Network(RouterAlliance):
    """`edge` is the member with the sampled links."""

    def __init__(self, create_namespace, directory, asns):
        super().__init__(create_namespace, directory, asns, [*asns, "victim", *IFINDEXES])
        self.edge = list(asns)[-1]
        self.executor = ThreadPoolExecutor()
        self.is_stopped = threading.Event()
        self.exporters = {}
        self.connect_nodes("a", "victim", "victim", 0)
        for subnet, name in enumerate(IFINDEXES, 2):
            self.connect_nodes(self.edge, name, name, subnet)
            self.nodes[self.edge].run(f"ip link set dev {name} address {ROUTER_MAC}")
        self.nodes["a"].run("ip route add blackhole 100.64.0.0/10")
        if self.edge == "b":
            self.connect_nodes("a", "b", "core", 1)
            self.nodes["a"].run("ip route add 198.18.2.0/23 via 198.18.1.2")
        self.initialize_members(create_namespace(), "198.18.0.0/24")
        for name, ifindex in IFINDEXES.items():
            self.run_command(
                f"member add-link {name} -d {self.edge} --kind external --interface {name}"
                f" --exporter 127.0.0.1 --ifindex {ifindex}"
                + (f" --peer-asn {UPSTREAM_ASN}" if name == "upstream" else "")
            )

    def run_command(self, command):
        """Gives b a second manager replica."""
        if command.startswith("member init -d b"):
            command += " --manager 192.0.2.2:7409 --enforcer 127.0.0.1:7401"
        return super().run_command(command)

    def get_manager(self, name, index=0):
        manager = super().get_manager(name)
        manager.api_url = f"http://127.0.0.1:{7480 + index}"
        return manager

    def connect_nodes(self, router, host, interface, subnet):
        self.nodes[router].add_veth(interface, self.nodes[host], interface)
        self.nodes[router].run(f"ip address add 198.18.{subnet}.1/24 dev {interface}")
        self.nodes[host].run(f"ip address add 198.18.{subnet}.2/24 dev {interface}")
        self.nodes[host].run(f"ip route add 198.18.0.0/16 via 198.18.{subnet}.1")

    def edit_config(self, name, edit):
        path = self.directory / name
        path.write_text(edit(path.read_text()))

    def start_exporter(self, link, protocol, ports=(6343,), **overrides):
        """`protocol` is "sflow", or the version of NetFlow or IPFIX. `overrides` are pmacct's."""
        plugin = "sfprobe" if protocol == "sflow" else "nfprobe"
        settings = {
            "pcap_interface": link,
            "pcap_direction": "in",
            "promisc": "false",
            "sampling_rate": SAMPLING_RATE,
            "plugins": ",".join(f"{plugin}[p{port}]" for port in ports),
            **{f"{plugin}_direction[p{port}]": "in" for port in ports},
            **{f"{plugin}_ifindex[p{port}]": IFINDEXES[link] for port in ports},
            **{f"{plugin}_receiver[p{port}]": f"127.0.0.1:{port}" for port in ports},
        }
        if protocol == "sflow":
            settings |= {"sfprobe_agentip": "127.0.0.1", "sfprobe_agentsubid": IFINDEXES[link]}
        else:
            settings |= {
                "aggregate": "src_host,dst_host,src_port,dst_port,proto,tcpflags",
                "nfprobe_version": protocol,
                "nfprobe_engine": IFINDEXES[link],
                "nfprobe_source_ip": "127.0.0.1",
                "nfprobe_timeouts": "udp=1:tcp=1:general=1:maxlife=2:expint=1",
            }
        settings |= overrides
        config = self.directory / f"pmacct-{link}-{settings.get('sfprobe_agentsubid', 0)}.conf"
        config.write_text("".join(f"{key}: {value}\n" for key, value in settings.items()))
        # In a PID namespace of its own, its plugins end with it.
        command = ["unshare", "--pid", "--kill-child", "pmacctd", "-f", config]
        self.exporters[link] = self.nodes[self.edge].start(command, config.with_suffix(".log"))

    def start_section_exporter(self, link):
        """Sends IPFIX frame sections, which state neither an interface nor a sampling rate."""
        path = self.directory / f"softflowd-{link}"
        receivers = ",".join(f"127.0.0.1:{port}" for port in REPLICA_PORTS)
        options = f"-d -N -i {link} -n {receivers} -v psamp -s {SAMPLING_RATE} -C 128"
        command = ["softflowd", *options.split(), "-c", path, "-p", f"{path}.pid", "inbound"]
        self.exporters[link] = self.nodes[self.edge].start(command, f"{path}.log")

    def start_alliance(self, protocol, learning_s, **options):
        self.start_daemons()
        if protocol == "psamp":
            self.start_section_exporter("upstream")
        for link in IFINDEXES if protocol != "psamp" else ():
            self.start_exporter(link, protocol, **options)
        server = self.open_socket("victim")
        server.bind((VICTIM_ADDRESS, 443))
        self.executor.submit(self.echo_requests, server)
        for name in IFINDEXES:
            self.executor.submit(self.measure_failed_fraction, name, 300)
        time.sleep(learning_s)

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

    def measure_failed_fraction(self, name, duration_s=2):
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

    def start_flood(self, duration_s=FLOOD_DURATION_S):
        """Sends NTP responses from `upstream`."""
        frames = (
            build_routable_frame(
                f"100.64.{index % 251}.{index % 241 + 1}",
                VICTIM_ADDRESS,
                17,
                struct.pack("!4HQ", 123, 9, 16, 0, index),
            )
            for index in range(FLOOD_PPS * 10)
        )
        capture = self.directory / "flood.pcap"
        capture.write_bytes(build_pcap(frames))
        options = f"--intf1=upstream --timer=nano --pps={FLOOD_PPS} --loop={duration_s // 10}"
        command = ["tcpreplay", *options.split(), capture]
        return self.nodes["upstream"].start(command, f"{capture}.log")

    def run_cli(self, member, command):
        with self.nodes[member].enter():
            return self.run_command(f"{command} --config {member}/manager.toml")

    def wait_for_incident(self, condition):
        def find_incident():
            manager = self.get_manager("a")
            for summary in manager.get("/v1/incidents")["incidents"]:
                if condition(incident := manager.get(f"/v1/incidents/{summary['id']}")):
                    return incident

        with self.nodes["a"].enter():
            return wait_until(find_incident, 30)

    def wait_for_lease(self, state):
        with self.nodes[self.edge].enter():
            return wait_for_leases(self.get_manager(self.edge), state=state)[0]

    def list_leases(self, index):
        with self.nodes[self.edge].enter():
            return list_leases(self.get_manager(self.edge, index))

    def kill_manager(self, config_name):
        for daemon in self.daemons:
            if self.directory / config_name in daemon.args:
                daemon.kill()
                daemon.wait()

    def start_manager(self, config_name):
        config = self.directory / config_name
        command = [BIN_DIRECTORY / "bifrost", "manager", "--config", config]
        self.daemons.append(self.nodes[config.parent.name].start(command, f"{config}.log"))

    def measure_delivered_pps(self):
        def count_packets():
            line = self.nodes["victim"].run("grep victim: /proc/self/net/dev")
            return int(line.split()[2])

        count = count_packets()
        time.sleep(1)
        return count_packets() - count


@pytest.fixture
def create_network(create_namespace, tmp_path):
    networks = []

    def create(**asns):
        networks.append(Network(create_namespace, tmp_path, asns))
        threshold = "\n[detector]\nthreshold_pps = 2000\n"
        networks[-1].edit_config("a/manager.toml", lambda text: text + threshold)
        return networks[-1]

    yield create
    for network in networks:
        network.is_stopped.set()
        network.executor.shutdown()


def create_alliance(create_network):
    """The victim's link has a probe, and b has none."""
    network = create_network(a=64512, b=64513)
    network.run_command("member add-link victim -d a --kind customer --interface victim")
    for member, peer in (("a", "b"), ("b", "a")):
        options = f"--kind member --peer-asn {network.asns[peer]} --interface core --unprobed"
        network.run_command(f"member add-link core -d {member} {options}")
    flows = '\n[flows]\nlisten = "127.0.0.1:6344"\n'
    network.edit_config("b/manager-1.toml", lambda text: text.replace(":7480", ":7481") + flows)
    return network


def check_flood_entry(entry, grade):
    assert (entry["link"], entry["evidence_grade"]) == ("upstream", grade)
    assert entry["peers"][0]["asn"] == UPSTREAM_ASN
    assert entry["offered_pps"] == pytest.approx(FLOOD_PPS, rel=0.4)
    assert entry["offered_bps"] == pytest.approx(FLOOD_PPS * 38 * 8, rel=0.4)
    assert entry["share"] > 0.7


def wait_for_renewal(network, replica_index):
    """A renewal's lifetime starts at its nonce, so `expires_in_s` may stay below its old value."""

    def read_expiry_bounds():
        start_s = time.monotonic()
        remaining_s = network.list_leases(replica_index)[0]["expires_in_s"]
        return start_s + remaining_s, time.monotonic() + remaining_s

    def is_renewed():
        expiry_s, _ = read_expiry_bounds()
        return expiry_s > max(latest_expiry_s + 1, time.monotonic() + 50)

    _, latest_expiry_s = read_expiry_bounds()
    wait_until(is_renewed, 25, "a renewal")


def has_steady_entry(entries):
    return entries and entries[0]["offered_pps"] > 0.8 * FLOOD_PPS and entries[0]["share"] > 0.7


@pytest.mark.parametrize("protocol", ["sflow", 9, 10])
def test_member_without_probes_gets_a_suspect_and_orders_its_rule(
    create_network, tmp_path_factory, protocol
):
    network = create_network(a=64512)
    network.edit_config(
        "a/enforcer.toml", lambda text: text.split("[dataplane]")[0] + FLOWSPEC_SETTINGS
    )
    bird_directory = tmp_path_factory.mktemp("bgp") / "bird"
    bird = Bird(network.nodes["a"], bird_directory, port=179, asn=64512, speaker_asn=64512)
    network.start_alliance(protocol, learning_s=13)
    report = network.run_cli("a", "doctor")
    assert "warning" not in report and "all 2 links" in report, report
    network.start_flood()
    network.wait_for_incident(lambda each: each["undecided"])
    time.sleep(RATE_WINDOW_S)
    incident = network.wait_for_incident(
        lambda each: each["proposals"] and has_steady_entry(each["undecided"])
    )
    assert incident["opened_by"].startswith("detector")
    assert incident["ingress"] == incident["limits"] == []
    (suspect,) = incident["undecided"]
    check_flood_entry(suspect, "flow")
    assert suspect["reason"] == "suspect"
    (proposal,) = incident["proposals"]
    assert "flow" in network.run_cli("a", f"incident show {incident['id']}")

    network.run_cli("a", proposal["command"].removeprefix("bifrost "))
    assert network.wait_for_lease("announced")["link"] == "upstream"
    ((components, _),) = wait_until(bird.list_flows).items()
    assert {f"dst {VICTIM_ADDRESS}/32", "proto 17"} <= components
    assert len(components) > 2, "the rule must spare the clients"
    network.run_cli("a", f"incident close {incident['id']}")
    wait_until(lambda: bird.count_routes() == 0)


def test_confirmed_link_is_limited_after_approval_and_through_faults(create_network):
    network = create_alliance(create_network)
    network.start_alliance("sflow", learning_s=7, ports=REPLICA_PORTS)
    network.start_flood()
    time.sleep(1)
    network.run_cli("a", f"alert {VICTIM_ADDRESS} --vector udp")
    time.sleep(RATE_WINDOW_S - 1)
    incident = network.wait_for_incident(lambda each: has_steady_entry(each["ingress"]))
    (entry,) = incident["ingress"]
    check_flood_entry(entry, "sampled")
    assert entry["match_count"] >= 16 and entry["false_match_bound"] < 1e-20
    lease = network.wait_for_lease("awaiting_approval")
    assert network.measure_delivered_pps() > 0.8 * FLOOD_PPS

    network.run_cli("b", f"lease approve {lease['id']}")
    network.wait_for_lease("active")
    assert network.measure_delivered_pps() < 0.15 * FLOOD_PPS
    assert network.measure_failed_fraction("upstream") < 0.01

    network.nodes["b"].run(
        "nft add table ip loss ; add chain ip loss input { type filter hook input priority 0 ; } ;"
        " add rule ip loss input udp dport 6344 numgen inc mod 5 0 drop"
    )
    network.exporters["upstream"].send_signal(signal.SIGKILL)
    network.kill_manager("b/manager.toml")
    network.start_exporter("upstream", "sflow", REPLICA_PORTS)
    wait_for_renewal(network, 1)
    with network.nodes["b"].enter():
        assert "are lost" in str(network.get_manager("b", 1).get("/v1/status")["warnings"])

    network.start_manager("b/manager.toml")
    network.kill_manager("b/manager-1.toml")
    network.wait_for_incident(lambda each: has_steady_entry(each["ingress"]))
    assert network.wait_for_lease("active")["link"] == "upstream"
    assert network.measure_delivered_pps() < 0.15 * FLOOD_PPS


def test_ipfix_frame_sections_name_and_limit_an_entry_through_an_exporter_restart(create_network):
    network = create_alliance(create_network)
    settings = f"""
        [[flows.exporters]]
        address = "127.0.0.1"
        sampling_rate = {SAMPLING_RATE}
        default_ifindex = {IFINDEXES["upstream"]}
        """
    policy = '\n[policy]\nsampled_link_mode = "automatic"\n'
    for name in ("b/manager.toml", "b/manager-1.toml"):
        network.edit_config(name, lambda text: text.replace("\n[policy]\n", policy) + settings)
    network.start_alliance("psamp", learning_s=7)
    network.start_flood()
    time.sleep(1)
    network.run_cli("a", f"alert {VICTIM_ADDRESS} --vector udp")
    network.wait_for_lease("active")
    time.sleep(RATE_WINDOW_S)
    incident = network.wait_for_incident(lambda each: has_steady_entry(each["ingress"]))
    (entry,) = incident["ingress"]
    check_flood_entry(entry, "sampled")
    assert entry["match_count"] >= 16 and entry["false_match_bound"] < 1e-20
    assert network.measure_delivered_pps() < 0.15 * FLOOD_PPS
    assert network.measure_failed_fraction("upstream") < 0.01

    network.exporters["upstream"].kill()
    network.exporters["upstream"].wait()
    network.start_section_exporter("upstream")
    wait_for_renewal(network, 0)
    network.wait_for_incident(lambda each: has_steady_entry(each["ingress"]))
    assert network.measure_delivered_pps() < 0.15 * FLOOD_PPS
