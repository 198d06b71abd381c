"""Route reflectors and their clients on loopback addresses, for a speaker at 127.0.0.2.

Every session offers graceful restart and long-lived graceful restart. BIRD enforces no FlowSpec, so
an agent turns each client's table into nftables rules on that client's interfaces.
"""

import re
import signal
import struct
import threading
import time

from support.lab import wait_until

SPEAKER_ADDRESS = "127.0.0.2"
CLIENT_HOLD_TIME_S = 3
REDIRECT_MARK = 7
BIRD_HEADER = """
log stderr all;
router id %(address)s;
flow4 table flows4;
flow6 table flows6;
protocol device {}
"""
BIRD_SESSION = """
protocol bgp {
    local %(address)s as %(asn)d;
    neighbor %(neighbor)s as %(asn)d;
    strict bind;
    graceful restart on;
    graceful restart time 3;
    long lived graceful restart on;
    connect delay time 1;
    connect retry time 1;
    error wait time 1, 1;
    %(options)s
    flow4 { table flows4; %(channel)s };
    flow6 { table flows6; %(channel)s };
}
"""
FRR_REFLECTOR = """
log stdout
router bgp %(asn)d
 bgp router-id %(address)s
 no bgp default ipv4-unicast
 bgp graceful-restart
 bgp graceful-restart restart-time 3
 bgp long-lived-graceful-restart stale-time 3600
 neighbor clients peer-group
 neighbor clients remote-as %(asn)d
 neighbor clients passive
%(neighbors)s
 address-family ipv4 flowspec
  neighbor clients activate
  neighbor clients route-reflector-client
 address-family ipv6 flowspec
  neighbor clients activate
  neighbor clients route-reflector-client
"""
NFTABLES_FIELDS = {
    "dst": "ip daddr",
    "src": "ip saddr",
    "proto": "ip protocol",
    "sport": "th sport",
    "dport": "th dport",
    "length": "ip length",
}


class Daemon:
    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def kill(self):
        self.process.kill()
        self.process.wait()


class BirdDaemon(Daemon):
    def __init__(self, namespace, directory, asn, address, sessions):
        """`sessions` has the neighbor, options and channel settings of each session."""
        self.namespace = namespace
        self.control_socket = directory / f"{address}.ctl"
        config = BIRD_HEADER % {"address": address}
        for session in sessions:
            config += BIRD_SESSION % {"address": address, "asn": asn, **session}
        config_file, log_file = directory / f"{address}.conf", directory / f"{address}.log"
        config_file.write_text(config)
        command = ["bird", "-f", "-c", config_file, "-s", self.control_socket]
        self.process = namespace.start(command, log_file)
        wait_until(lambda: "Started" in log_file.read_text(), 10)

    def run_command(self, command):
        return self.namespace.run(["birdc", "-s", self.control_socket, command])

    def list_routes(self):
        """Maps the components of each selected route to its attributes, as BIRD prints them."""
        pattern = r"^flow[46] \{ (.*?); \}(.*?)(?=^flow|\Z)"
        output = self.run_command("show route all primary")
        return dict(re.findall(pattern, output, re.DOTALL | re.MULTILINE))


def start_bird_reflector(namespace, directory, asn, address, client_addresses):
    sessions = [
        {
            "neighbor": neighbor,
            "options": "passive; rr client;",
            "channel": "import all; export all; add paths on;",
        }
        for neighbor in [SPEAKER_ADDRESS, *client_addresses]
    ]
    return BirdDaemon(namespace, directory, asn, address, sessions)


class FrrReflector(Daemon):
    """Runs only bgpd, without zebra and without a terminal port."""

    def __init__(self, namespace, directory, asn, address, client_addresses):
        neighbors = "\n".join(
            f" neighbor {neighbor} peer-group clients"
            for neighbor in [SPEAKER_ADDRESS, *client_addresses]
        )
        config = FRR_REFLECTOR % {"asn": asn, "address": address, "neighbors": neighbors}
        (directory / "bgpd.conf").write_text(config)
        command = f"/usr/lib/frr/bgpd --no_zebra --skip_runas -l {address} -P 0".split()
        command += ["-f", directory / "bgpd.conf", "-i", directory / "bgpd.pid"]
        self.process = namespace.start(
            [*command, "--vty_socket", directory], directory / "bgpd.log"
        )
        wait_until((directory / "bgpd.vty").exists, 10)


class Client(BirdDaemon):
    """A router that imports the routes for which the BIRD expression `condition` holds."""

    def __init__(self, namespace, directory, asn, address, reflector_addresses, condition):
        sessions = [
            {
                "neighbor": neighbor,
                "options": f"hold time {CLIENT_HOLD_TIME_S};",
                "channel": f"import where {condition}; export none; add paths rx;",
            }
            for neighbor in reflector_addresses
        ]
        super().__init__(namespace, directory, asn, address, sessions)
        self.session_count = len(sessions)

    def wait_for_sessions(self):
        wait_until(
            lambda: self.run_command("show protocols").count("Established") == self.session_count,
            20,
        )


def get_byte_rate(attributes):
    """Returns None for a route without a rate."""
    action = re.search(r"\(generic, 0x80060000, 0x(\w{8})\)", attributes)
    return action and struct.unpack("!f", bytes.fromhex(action[1]))[0]


def translate_route(components, attributes):
    """Returns the nftables rules of an IPv4 route that compares each field with one value."""
    fields = (component.split(" ") for component in components.split("; "))
    match = " ".join(f"{NFTABLES_FIELDS[name]} {value}" for name, value in fields)
    rules = []
    if byte_rate := get_byte_rate(attributes):
        rules.append(f"{match} limit rate over {round(byte_rate)} bytes/second drop")
    is_redirect = re.search(r"\((generic|unknown) 0x10c|\(generic, 0x(8008|10c)", attributes)
    return [*rules, f"{match} {f'meta mark set {REDIRECT_MARK}' if is_redirect else ''} accept"]


class Agent:
    """Enforces a client's routes on the packets that arrive on `interface`."""

    def __init__(self, client, interface):
        self.client = client
        self.interface = interface
        self.route_counts = [0]  # Each change of the number of routes.
        self.is_stopped = threading.Event()

    def run(self):
        previous_rules = []
        deadline = time.monotonic() + 300
        while not self.is_stopped.wait(0.1) and time.monotonic() < deadline:
            routes = self.client.list_routes()
            # For these filters, the order of RFC 8955 is that of the number of components.
            ordered = sorted(routes.items(), key=lambda route: -route[0].count(";"))
            rules = [rule for route in ordered for rule in translate_route(*route)]
            if rules != previous_rules:
                self.install_rules(rules)
                previous_rules = rules
            if len(routes) != self.route_counts[-1]:
                self.route_counts.append(len(routes))

    def install_rules(self, rules):
        table = f"table ip flowspec_{self.interface}"
        lines = [f"{table}\ndelete {table}\n{table} {{ chain routes {{"]
        lines += ["type filter hook prerouting priority 0", f"iifname != {self.interface} accept"]
        self.client.namespace.run("nft -f -", input="\n".join([*lines, *rules, "}\n}\n"]))
