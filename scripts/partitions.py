#!/usr/bin/env -S unshare --net --pid --kill-child --mount-proc /usr/bin/python3
"""Plays 40 networks on four hosts with three real partitions, and checks the history.

Each host is a network namespace without a route out, so this needs root. Unlike the lab's
`partition` fault, a real partition also holds the traffic between routers.
"""

import argparse
import json
import os
import secrets
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

HOSTS = [f"192.0.2.{index}" for index in range(1, 5)]
DEFAULT_BIN_DIRECTORY = Path(__file__).resolve().parents[1] / "build/release/bin"
LAB = Path(os.environ.get("BIFROST_BIN_DIRECTORY", DEFAULT_BIN_DIRECTORY), "bifrost-lab")
SCENARIO_OPTIONS = ("--networks 40 --probes 600 --incidents 10 --traces 12 "
                    "--query-packets-per-s 10000 --duration-s 100").split()
EVENT_TIMEOUT_S = 120


class Partition(NamedTuple):
    hosts: list[str]
    start_s: float
    duration_s: float
    drops_input: bool = True


def run_command(*arguments: object) -> str:
    return subprocess.check_output([str(argument) for argument in arguments], text=True)


def run_on_host(host: str, *arguments: object) -> str:
    return run_command("nsenter", f"--net=/run/netns/{host}", *arguments)


def create_hosts() -> None:
    run_command("mount", "--mkdir", "-t", "tmpfs", "tmpfs", "/run/netns")
    run_command(*"ip link add switch up type bridge".split())
    for index, host in enumerate(HOSTS):
        for command in (f"netns add {host}",
                        f"link add port{index} up master switch type veth peer eth0 netns {host}",
                        f"-n {host} address add {host}/24 dev eth0",
                        f"-n {host} link set eth0 up", f"-n {host} link set lo up"):
            run_command("ip", *command.split())


def wait_for_event(history_path: Path, name: str) -> Any:
    deadline_s = time.monotonic() + EVENT_TIMEOUT_S
    while time.monotonic() < deadline_s:
        # The text after the last newline is an incomplete event.
        for event in map(json.loads, history_path.read_text().split("\n")[:-1]):
            if event["event"] == name:
                return event
        time.sleep(0.5)
    sys.exit(f"{history_path} has no '{name}' event after {EVENT_TIMEOUT_S} s")


def play_partition(partition: Partition, start_unix_s: float) -> dict[str, float]:
    """Returns the measured times, as the fields of a `host_fault` event."""
    time.sleep(max(0, start_unix_s + partition.start_s - time.time()))
    other_hosts = ", ".join(host for host in HOSTS if host not in partition.hosts)
    hooks = [("output", "daddr")] + [("input", "saddr")] * partition.drops_input
    chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; "
                     f"ip {field} {{ {other_hosts} }} drop; }};" for hook, field in hooks)
    unix_s = time.time()
    for host in partition.hosts:
        run_on_host(host, "nft", f"table ip partition {{ {chains} }}")
    time.sleep(partition.duration_s)
    for host in partition.hosts:
        run_on_host(host, "nft", "delete table ip partition")
    return {"unix_s": unix_s, "t_s": unix_s - start_unix_s, "until_s": time.time() - start_unix_s}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--first-partition-s", type=float, default=5.5,
                        help="default: 5.5, just after the floods begin")
    options = parser.parse_args()
    directory = options.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    scenario_path, hosts_path = directory / "scenario.json", directory / "hosts.json"
    scenario_path.write_text(
        run_command(LAB, "generate", *SCENARIO_OPTIONS, "--seed", options.seed))
    hosts_path.write_text(json.dumps({"hosts": HOSTS, "secret": secrets.token_hex()}))
    history_paths = [directory / host / "history.jsonl" for host in HOSTS]

    def start_host(host: str) -> list[int]:
        run_on_host(host, LAB, "up", scenario_path, "--directory", directory / host,
                    "--hosts", hosts_path, "--host", host)
        cluster = json.loads((directory / host / "cluster.json").read_text())
        return [network["asn"] for network in cluster["networks"]]

    create_hosts()
    with ThreadPoolExecutor(len(HOSTS)) as executor:
        asns = dict(zip(HOSTS, executor.map(start_host, HOSTS)))
    start_unix_s = wait_for_event(history_paths[0], "start")["unix_s"]
    faults_path = directory / "faults.jsonl"
    with faults_path.open("w") as faults:
        for partition in (Partition(HOSTS[:2], options.first_partition_s, 11),
                          Partition(HOSTS[1:2], 52.5, 10),
                          Partition(HOSTS[3:], 79.5, 8, drops_input=False)):
            times = play_partition(partition, start_unix_s)
            # An even split has no majority, so it is a fault of every network.
            for host in HOSTS if 2 * len(partition.hosts) == len(HOSTS) else partition.hosts:
                for asn in asns[host]:
                    event = {"event": "host_fault", "action": "partition", "asn": asn, **times}
                    print(json.dumps(event), file=faults)
    for path in history_paths:
        wait_for_event(path, "end")
    for host in HOSTS:
        run_on_host(host, LAB, "down", "--directory", directory / host)
    return subprocess.call([LAB, "check", scenario_path, *history_paths, faults_path])


if __name__ == "__main__":
    sys.exit(main())
