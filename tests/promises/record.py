#!/usr/bin/env python3
"""Records one history of an alliance under load. Needs root, nftables and a C++ compiler.

The daemons run in private namespaces whose only interface is loopback, and end with this program.
"""

import argparse
import os
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import clients
import workloads
from clients import Client, Finished
from cluster import DISK_LOSSES, FAULTS, Cluster, Node, run_command
from history import History, Json, start_thread
from routers import parse_range
from topology import MANAGER_COUNTS, VICTIM_ASN, make_scenario
from traffic import PCAP_HEADER, build_packet, encode_records

WARM_UP_S = 20


class Run:
    def __init__(self, options: argparse.Namespace, history: History, directory: Path) -> None:
        self.options, self.history = options, history
        self.is_upgrade = options.previous_bin is not None
        scenario = make_scenario(self.is_upgrade, options.shared_probes)
        lab = (options.previous_bin or options.bin_directory).resolve() / "bifrost-lab"
        self.cluster = Cluster(history, directory, lab, scenario)
        self.random = random.Random(options.seed)
        self.finished = threading.Event()
        self.threads: list[threading.Thread] = []
        self.lock = threading.Lock()
        self.disk_loss_times = dict.fromkeys(MANAGER_COUNTS, 0.0)

    def create_client(self) -> Client:
        return Client(self.cluster, self.finished, self.random.random())

    def start_client(self, client: Client, function: Callable[..., None], *values: object) -> None:
        def run_client() -> None:
            try:
                function(client, *values)
            except Finished:
                client.end_expectations()

        self.threads.append(start_thread(run_client))

    def run_workload(self, client: Client, cycles: Iterator[None]) -> None:
        while client.is_new and VICTIM_ASN not in self.cluster.upgraded_asns:
            client.sleep(1)
        for _ in cycles:
            pass

    def inject_faults(self, client: Client) -> None:
        """A member loses at most one disk at a time, so that every confirmed change must last."""
        while True:
            client.sleep(client.random.uniform(1, 8))
            role = client.random.choice(["manager"] * 5 + ["probe", "enforcer"])
            asn = client.random.choice([VICTIM_ASN] * 3 + list(MANAGER_COUNTS))
            node = client.random.choice(self.cluster.list_nodes(asn, role))
            fault, duration_s = client.random.choice(FAULTS), client.random.choice([0.1, 2, 6, 15])
            with self.lock:
                if node.lock.locked():
                    continue
                if fault in DISK_LOSSES:
                    is_recent = time.monotonic() < self.disk_loss_times[asn] + 45
                    if is_recent or (role, asn) == ("probe", VICTIM_ASN):
                        continue
                    self.disk_loss_times[asn] = time.monotonic()
            with node.lock:
                self.cluster.inject_fault(node, fault, duration_s)
                time.sleep(0.5)

    def restart_node(self, node: Node) -> None:
        with node.lock:
            self.cluster.inject_fault(node, "stop", 0.1)
        time.sleep(1 if node.role == "probe" else 4)

    def upgrade_members(self, client: Client) -> None:
        """Upgrades one node at a time, and then restarts the managers with the new settings."""
        client.sleep(25)
        program = self.options.bin_directory.resolve() / "bifrost"
        asns = client.random.sample(list(MANAGER_COUNTS)[1:], len(MANAGER_COUNTS) - 1)
        asns.insert(client.random.randrange(3), VICTIM_ASN)
        for asn in asns:
            for role in "probe", "enforcer", "manager":
                for node in self.cluster.list_nodes(asn, role):
                    node.entry["command"][0] = str(program)
                    self.restart_node(node)
            self.cluster.enable_features(asn)
            for node in self.cluster.list_nodes(asn):
                self.restart_node(node)
            self.cluster.record_upgrade(asn)

    def overload_and_stop_victim(self, client: Client) -> None:
        """Sends a query storm, freezes the victim's managers, and cuts their inbound packets."""
        address = parse_range("198.18.0.200")[0]
        packets = [build_packet(source, address, (9, 9)) for source in range(1 << 24, 16797216)]
        managers = self.cluster.list_nodes(VICTIM_ASN)
        client.sleep(90)
        capture = PCAP_HEADER + encode_records(packets, time.time())

        def send_traces(manager: Node) -> None:
            for _ in range(4):
                manager.send_request("storm", "POST", "/v1/traces", capture)

        with self.cluster.record_fault("storm", managers):
            for thread in [start_thread(send_traces, manager) for manager in managers * 32]:
                thread.join()
        client.sleep(WARM_UP_S + 150 - self.history.get_time())
        for thread in [start_thread(self.cluster.inject_fault, m, "pause", 125) for m in managers]:
            thread.join()
        client.sleep(35)
        others = [manager for manager in self.cluster.list_nodes() if manager not in managers]
        pairs = [(other, manager) for other in others for manager in managers]
        with self.cluster.record_fault("no_inbound", managers), self.cluster.drop_packets(pairs):
            time.sleep(80)

    def record_history(self) -> None:
        options, cluster = self.options, self.cluster
        for asn in [] if self.is_upgrade else MANAGER_COUNTS:
            cluster.enable_features(asn)
            cluster.record_upgrade(asn)
        if not self.is_upgrade:
            cluster.enable_scrubber()
        started_workloads = []
        for host, workload in (workloads.BASIC_WORKLOADS | workloads.NEW_WORKLOADS).items():
            if not self.is_upgrade or workload is not workloads.run_scrubber:
                client = self.create_client()
                client.host, client.is_new = host, host in workloads.NEW_WORKLOADS
                next(cycles := workload(client))
                started_workloads.append((client, cycles))
        for node in cluster.nodes:
            node.start_process()
        start_thread(cluster.traffic.generate_packets)
        time.sleep(WARM_UP_S)
        for node in cluster.nodes:
            assert node.process and node.process.poll() is None, f"{node.targets} did not start"
            node.back_up_disk()
        self.history.record("start")
        for client, cycles in started_workloads:
            self.start_client(client, self.run_workload, cycles)
        for manager in cluster.list_nodes():
            self.start_client(self.create_client(), clients.read_replica, manager)
        tasks = [clients.trace_packets] * 2 + [self.inject_faults] * options.injectors
        tasks += [self.upgrade_members] * self.is_upgrade
        for task in tasks + [self.overload_and_stop_victim] * options.outage:
            self.start_client(self.create_client(), task)
        time.sleep(options.duration_s)
        self.finished.set()
        for thread in self.threads:
            thread.join()
        time.sleep(15)
        for manager in cluster.list_nodes():
            self.record_final_state(manager)

    def record_final_state(self, manager: Node) -> None:
        records: list[Json] = []
        cursor: str | None = ""
        while cursor is not None:
            path = "/v1/audit?limit=1000" + (cursor and f"&before={cursor}")
            page = manager.send_request("audit", "GET", path)[1]
            records, cursor = records + page.get("records", []), page.get("next")
        manager.send_request("final", "GET", "/v1/status", audit=records)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin_directory", type=Path)
    parser.add_argument("output_directory", type=Path, help="gets history.jsonl and the logs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=300)
    parser.add_argument("--injectors", type=int, default=0, help="number of concurrent faults")
    parser.add_argument("--shared-probes", action="store_true", help="one probe per member")
    parser.add_argument("--outage", action="store_true", help="overload and freeze the victim")
    parser.add_argument("--previous-bin", type=Path, help="start with these programs, and upgrade")
    options = parser.parse_args()
    if os.getpid() != 1:
        namespaces = "--net --mount --pid --mount-proc --kill-child".split()
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, "-B", *sys.argv])
    signal.signal(signal.SIGALRM, lambda *_: sys.exit("the run exceeded --duration-s by 300 s"))
    signal.alarm(int(options.duration_s) + 300)
    sys.setswitchinterval(0.001)
    random.seed(options.seed)
    run_command("ip", "link", "set", "lo", "up")
    options.output_directory.mkdir(parents=True, exist_ok=True)
    history = History(options.output_directory / "history.jsonl")
    threading.excepthook = lambda failure: history.record("error", text=repr(failure.exc_value))
    with tempfile.TemporaryDirectory() as directory:
        run_command("mount", "-t", "tmpfs", "tmpfs", directory)
        try:
            run = Run(options, history, Path(directory))
            run.record_history()
            for node in run.cluster.nodes:
                node.stop_process()
            history.record("end")
        finally:
            for log_file in Path(directory).glob("lab/state/*/*/node.log"):
                name = "-".join(log_file.parts[-3:-1])
                shutil.copy(log_file, options.output_directory / f"{name}.log")
            run_command("umount", "--lazy", directory)


if __name__ == "__main__":
    main()
