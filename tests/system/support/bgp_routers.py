"""BIRD 2 and FRR as FlowSpec receivers on 127.0.0.1, for a speaker at 127.0.0.2."""

import re
import struct

from support.lab import wait_until

# BIRD offers both kinds of graceful restart, so the tests show that the speaker declines them.
BIRD_CONFIG = """
log stderr all;
router id 192.0.2.1;
flow4 table flows4;
flow6 table flows6;
protocol device {}
protocol bgp bifrost {
    local 127.0.0.1 port %(port)d as %(asn)d;
    neighbor 127.0.0.2 as %(speaker_asn)d;
    multihop 1;
    %(option)s
    passive;
    strict bind;
    graceful restart on;
    long lived graceful restart on;
    error wait time 1, 1;
    flow4 { table flows4; import all; export none; };
    flow6 { table flows6; import all; export none; };
}
"""
FRR_CONFIG = """
log stdout
router bgp %(asn)d
 bgp router-id 192.0.2.1
 no bgp ebgp-requires-policy
 no bgp default ipv4-unicast
 neighbor 127.0.0.2 remote-as %(speaker_asn)d
 neighbor 127.0.0.2 passive
 %(option)s
 address-family ipv4 flowspec
  neighbor 127.0.0.2 activate
"""


class Bird:
    def __init__(self, namespace, directory, option="", **settings):
        self.namespace = namespace
        self.control_socket = directory / "bird.ctl"
        directory.mkdir()
        (directory / "bird.conf").write_text(BIRD_CONFIG % {"option": option, **settings})
        command = ["bird", "-f", "-c", directory / "bird.conf", "-s", self.control_socket]
        namespace.start(command, directory / "bird.log")
        wait_until(lambda: "Started" in (directory / "bird.log").read_text())

    def list_flows(self):
        """Maps each route's set of components to its action's type and rate."""
        output = self.namespace.run(["birdc", "-s", self.control_socket, "show route all"])
        pattern = r"flow[46] \{ (.*?); \}.*?ext_community: \(generic, 0x(\w{4})0000, 0x(\w{8})\)"
        return {
            frozenset(components.split("; ")): (action, struct.unpack("!f", bytes.fromhex(rate))[0])
            for components, action, rate in re.findall(pattern, output, re.DOTALL)
        }

    def count_routes(self):
        output = self.namespace.run(["birdc", "-s", self.control_socket, "show route"])
        return len(re.findall(r"flow[46] \{", output))


class Frr:
    """Runs only bgpd, without zebra and without a terminal port."""

    def __init__(self, namespace, directory, port, **settings):
        self.namespace = namespace
        self.directory = directory
        directory.mkdir()
        (directory / "bgpd.conf").write_text(FRR_CONFIG % settings)
        command = f"/usr/lib/frr/bgpd --no_zebra --skip_runas -l 127.0.0.1 -p {port} -P 0".split()
        command += ["-f", directory / "bgpd.conf", "-i", directory / "bgpd.pid"]
        namespace.start([*command, "--vty_socket", directory], directory / "bgpd.log")
        wait_until((directory / "bgpd.vty").exists)

    def count_routes(self):
        command = ["vtysh", "--vty_socket", self.directory, "-d", "bgpd", "-c"]
        output = self.namespace.run([*command, "show bgp ipv4 flowspec detail"])
        return output.count("Destination Address")
