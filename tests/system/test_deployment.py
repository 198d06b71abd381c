"""Runs the commands of docs/deployment.md on three Linux routers, from the Debian package."""

import collections
import contextlib
import json
import re
import socket
import subprocess
import threading
import time

from support.hosts import Host
from support.lab import BIN_DIRECTORY, REPOSITORY, wait_until
from support.packets import build_syn_frame

MEMBERS = ("Alpha", "Beta", "Gamma")
VICTIM = "198.18.0.10"


def read_documented_scripts():
    """Maps each section's title to its (member, script) pairs, in order."""
    actors = {"Maintainer": ["Maintainer"], "Every member": MEMBERS}
    sections = {}
    for section in (REPOSITORY / "docs/deployment.md").read_text().split("\n## "):
        scripts = "".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL))
        sections[section.partition("\n")[0]] = [
            (name, script.replace(" && ", "\n"))
            for heading, script in re.findall(r"^# (.*)\n([^#]*)", scripts, re.MULTILINE)
            for name in actors.get(heading, [heading])
        ]
    return sections


SCRIPTS = read_documented_scripts()


def run_section(hosts, title):
    assert SCRIPTS[title]
    for name, script in SCRIPTS[title]:
        hosts["Alpha" if name == "Maintainer" else name].get_output(script)


def wait_for_roster(host, version):
    def list_versions():
        members = json.loads(host.get_output("bifrost roster status --json"))["members"]
        return [member["roster_version"] for member in members]

    wait_until(lambda: list_versions() == [version] * len(MEMBERS))


def connect_chain(namespaces):
    """Routes between the victim, the three members and the flood's source."""
    addresses = [VICTIM, "192.0.2.1", "192.0.2.2", "192.0.2.3", "203.0.113.1"]
    interfaces = [("eth1", "eth2"), ("eth1", "eth1"), ("eth2", "eth1"), ("eth2", "eth1")]
    for namespace, address in zip(namespaces, addresses):
        namespace.run(f"ip address add {address}/32 dev lo")
        namespace.run("sysctl net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0")
        namespace.run("sysctl net.ipv4.ip_forward=1")
    for index, (left_interface, right_interface) in enumerate(interfaces):
        left, right = namespaces[index], namespaces[index + 1]
        left.add_veth(left_interface, right, right_interface, keeps_offloads=True)
        for target_index, target in enumerate(addresses):
            namespace, gateway, interface = (
                (left, addresses[index + 1], left_interface)
                if target_index > index
                else (right, addresses[index], right_interface)
            )
            namespace.run(f"ip route add {target} via {gateway} dev {interface} onlink")


@contextlib.contextmanager
def send_flood(namespace):
    """Sends at most 5,000 SYNs a second, and 1,500,000 in all, with a source inside Alpha."""
    stop = threading.Event()
    source = socket.inet_aton("198.18.1.1")

    def send_packets():
        for sequence in range(1_500_000):
            if sequence % 50 == 0 and stop.wait(0.01):
                return
            packet = build_syn_frame(sequence, VICTIM)[14:]
            sender.sendto(packet[:12] + source + packet[16:], (VICTIM, 0))

    with namespace.enter():
        sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    thread = threading.Thread(target=send_packets)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
        sender.close()


def measure_delivered_fraction(source, victim):
    def read_counts():
        return [
            json.loads(namespace.run("ip -s -j link show eth1"))[0]["stats64"][counter]["packets"]
            for namespace, counter in ((source, "tx"), (victim, "rx"))
        ]

    initial_sent, initial_received = read_counts()
    time.sleep(1)
    sent, received = read_counts()
    return (received - initial_received) / (sent - initial_sent)


def list_problems(host):
    result = host.run("bifrost doctor --json")
    checks = json.loads(result.stdout)["checks"] if result.stdout else [{"result": result.stderr}]
    return [check for check in checks if check["result"] != "ok"]


def list_limits(host):
    leases = json.loads(host.get_output("bifrost lease list --json"))["leases"]
    return [(lease["link"], lease["state"]) for lease in leases]


def test_setup_takes_at_most_ten_commands_per_member():
    command_counts = collections.Counter()
    for title, scripts in SCRIPTS.items():
        for name, script in scripts if title[0].isdigit() else []:
            command_counts[name] += len(script.splitlines())
    assert all(0 < command_counts[name] <= 10 for name in MEMBERS)


def test_documented_alliance_limits_flood_and_rotates_keys(create_namespace, tmp_path):
    victim, *routers, source = namespaces = [create_namespace() for _ in range(5)]
    connect_chain(namespaces)
    hosts = {
        name: Host(router, tmp_path / name, tmp_path) for name, router in zip(MEMBERS, routers)
    }
    alpha, beta, gamma = hosts.values()
    cpack_config = BIN_DIRECTORY.parent / "CPackConfig.cmake"
    subprocess.run(["cpack", "--config", cpack_config, "-B", tmp_path], check=True)

    for title in ("1. Create the members", "2. Sign the roster", "3. Start the daemons"):
        run_section(hosts, title)
    for name, script in SCRIPTS["4. Check"]:
        assert "warning" not in hosts[name].get_output("bifrost config check")
        wait_until(lambda: hosts[name].run(script).returncode == 0)
    gamma.get_output("ethtool -K eth2 gro on tx on tso on")
    advice = wait_until(lambda: re.search("`(ethtool .*)`", gamma.run("bifrost doctor").stdout))
    assert "rx-gro off" in advice[1] and "tx-tcp-segmentation off" in advice[1]
    gamma.get_output(advice[1])
    wait_until(lambda: gamma.run("bifrost doctor").returncode == 0)
    find_secrets = "find /etc/bifrost -type f ! -perm -o=r -readable || true"
    readable_secrets = alpha.get_output(f"cd /; runuser -u bifrost-probe -- {find_secrets}")
    assert sorted(readable_secrets.split()) == [
        "/etc/bifrost/probe/beta.pem",
        "/etc/bifrost/probe/customers.pem",
    ]

    with send_flood(source):
        wait_until(lambda: measure_delivered_fraction(source, victim) > 0.9)
        wait_until(lambda: list_problems(alpha) == [])
        run_section(hosts, "5. Limit a flood")
        wait_until(lambda: list_limits(gamma) == [("upstream", "active")])
        wait_until(lambda: measure_delivered_fraction(source, victim) < 0.1)

        alpha.get_output("bifrost certificate renew; systemctl reload 'bifrost-*'")
        run_section(hosts, "Rotate the CA")
        wait_for_roster(alpha, 3)
        ((_, rotation),) = SCRIPTS["Rotate the node keys"]
        assert len(rotation.splitlines()) <= 3
        alpha.get_output(rotation.replace("rotate-node-keys", "rotate-node-keys --grace-s 4"))
        command = "bifrost audit --action keys_changed --json"
        wait_until(lambda: len(json.loads(gamma.get_output(command))["records"]) == 2)
        wait_for_roster(gamma, 3)
        run_section(hosts, "Add or remove a link")
        wait_until(lambda: list_problems(alpha) == [])
        assert list(map(list_limits, (alpha, beta, gamma))) == [[], [], [("upstream", "active")]]

    assert alpha.run("bifrost alert 198.18.12.1").returncode != 0
    run_section(hosts, "Change the roster")
    run_section(hosts, "Add a prefix")
    wait_until(lambda: alpha.run("bifrost alert 198.18.12.1").returncode == 0)
    for log in tmp_path.glob("*/bifrost-*.log"):
        assert "disconnected from" not in log.read_text()
        assert "merged by an offload" not in log.read_text()
