"""The daemons and their faults. bifrost-lab only writes the certificates and configuration."""

import contextlib
import http.client
import json
import os
import random
import re
import secrets
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import topology
from history import History, Json
from routers import FlowSpecRouter, Router, start_rpki_cache
from topology import SPOOFER_ASN, VICTIM_ASN
from traffic import Mirror, Traffic

DISK_LOSSES = ("empty_disk", "old_disk")
RESTARTS = ("kill", "stop", "power_loss", *DISK_LOSSES)
CUTS = ("isolate", "cut_outbound", "cut_inbound")
DEGRADATIONS = ("slow", "full_disk", "loss")  # With these, a node counts as up.
FAULTS = (*RESTARTS, *CUTS, "pause", *DEGRADATIONS)


def parse_endpoint(text: str) -> tuple[str, int]:
    host, port = text.removeprefix("http://").rsplit(":", 1)
    return host, int(port)


def run_command(*words: object, **options: Any) -> None:
    subprocess.run([str(word) for word in words], check=True, text=True, **options)


class Node:
    def __init__(self, history: History, asn: int, entry: Json, group_id: int) -> None:
        self.history, self.asn, self.entry, self.group_id = history, asn, entry, group_id
        self.targets: list[str] = [entry["target"]]
        self.role = self.targets[0].partition(":")[0]
        self.config_file = Path(entry["config_file"])
        self.data_directory = Path(entry["data_directory"])
        self.synced_directory = self.data_directory.with_suffix(".synced")
        self.backup_directory = self.data_directory.with_suffix(".backup")
        self.process: subprocess.Popen[Any] | None = None
        self.lock = threading.Lock()  # Held during a fault.
        self.environment = {"SYNCED_DIRECTORY": str(self.synced_directory)}
        self.synced_directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", self.data_directory)
        os.truncate(entry["log_file"], 0)

    def edit_config(self, pattern: str, replacement: str) -> None:
        text, count = re.subn(pattern, replacement, self.config_file.read_text(), count=1)
        assert count, f"{self.config_file} does not match {pattern}"
        self.config_file.write_text(text)

    def append_config(self, settings: str) -> None:
        self.edit_config(r"\Z", "\n" + settings)

    def start_process(self) -> None:
        with open(self.entry["log_file"], "ab") as log:
            options: Json = {"stdout": log, "stderr": log, "env": self.environment}
            self.process = subprocess.Popen(self.entry["command"], group=self.group_id, **options)

    def send_signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    def stop_process(self, number: int = signal.SIGKILL) -> None:
        if self.process:
            self.history.record("stop", target=self.targets[0], prior_status=self.process.poll())
            self.process.send_signal(number)
            self.process.wait()
            self.process = None

    def back_up_disk(self) -> None:
        self.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        shutil.rmtree(self.backup_directory, ignore_errors=True)
        shutil.copytree(self.data_directory, self.backup_directory)
        self.send_signal(signal.SIGCONT)

    def damage_disk(self, fault: str) -> None:
        if fault in DISK_LOSSES:
            for path in self.data_directory.iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        if fault == "old_disk":
            shutil.copytree(self.backup_directory, self.data_directory, dirs_exist_ok=True)
        for path in filter(Path.is_file, self.data_directory.rglob("*")):
            synced_file = self.synced_directory / str(path.stat().st_ino)
            if fault == "old_disk":
                shutil.copyfile(path, synced_file)
            elif fault == "power_loss":
                path.write_bytes(synced_file.read_bytes() if synced_file.exists() else b"")

    @contextlib.contextmanager
    def fill_disk(self) -> Iterator[None]:
        filler, status = self.data_directory / "filler", os.statvfs(self.data_directory)
        with filler.open("ab", buffering=0) as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, (status.f_bavail - 64) * status.f_frsize)
            while True:
                file.write(bytes(4096))
        yield
        filler.unlink()

    def send_request(
        self,
        kind: str,
        method: str,
        path: str,
        body: Json | bytes | None = None,
        token: str = "api",
        etag: str | None = None,
        **tags: Any,
    ) -> tuple[int, Json]:
        """Records the request and its response. Status 0 means that there was none."""
        begin = self.history.get_time()
        secret = (self.config_file.parent.parent / f"{token}.token").read_text().strip()
        headers = {"Authorization": f"Bearer {secret}"} | ({"If-Match": etag} if etag else {})
        timeout_s = {"read": 3, "trace": 15, "storm": 60}.get(kind, 6)
        address = parse_endpoint(self.entry["api_url"])
        connection = http.client.HTTPConnection(*address, timeout=timeout_s)
        try:
            payload = json.dumps(body) if isinstance(body, dict) else body
            connection.request(method, path, payload, headers)
            response = connection.getresponse()
            status, text = response.status, response.read()
            text = b"" if kind == "storm" and status == 200 else text
            result = json.loads(text) if text[:1] == b"{" else {"text": text.decode()}
        except (OSError, http.client.HTTPException) as error:
            status, result = 0, {"failure": repr(error)}
        connection.close()
        tags |= {"target": self.targets[0], "asn": self.asn, "token": token, "begin": begin}
        tags |= {"request": body if isinstance(body, dict) else None, "response": result}
        self.history.record(kind, method=method, path=path, status=status, **tags)
        return status, result


class Cluster:
    """Needs a private network and mount namespace, whose end removes the mounts and filters."""

    def __init__(self, history: History, directory: Path, lab: Path, scenario: Json) -> None:
        self.history, self.directory = history, directory
        self.traffic = Traffic(history)
        self.nodes: list[Node] = []
        self.filter_rules: list[str] = []
        self.upgraded_asns: set[int] = set()
        self.lock = threading.Lock()
        (directory / "scenario.json").write_text(json.dumps(scenario))
        options: Json = {"cwd": directory, "stdout": subprocess.DEVNULL}
        try:
            run_command(lab, "up", "scenario.json", "--directory", "lab", **options)
            networks = json.loads((directory / "lab/cluster.json").read_text())["networks"]
        finally:
            run_command(lab, "down", "--directory", "lab", **options)
        for network in networks:
            for entry in network["managers"] + network["enforcers"] + network["probes"]:
                self.add_node(network["asn"], entry)
        shim = directory / "fault_shim.so"
        source = Path(__file__).with_name("fault_shim.cc")
        run_command("c++", "-std=c++20", "-shared", "-fPIC", "-o", shim, source)
        for node in self.nodes:
            skew_ms = random.randint(-1000, 1000)
            node.environment |= {"LD_PRELOAD": str(shim), "SKEW_MS": str(skew_ms)}
        for manager in self.list_nodes(VICTIM_ASN):
            manager.append_config(topology.EXEMPTION_SETTINGS[0])
        # A node's group identifier marks the connections that it opens, and its datagrams.
        marks = ", ".join(f"{node.group_id}: {node.group_id}" for node in self.nodes)
        script = f"""table ip faults {{
            chain input {{ type filter hook input priority 0; }}
            chain output {{ type filter hook output priority 0;
                ct state new ct mark set meta skgid map {{ {marks} }}
                meta l4proto udp meta mark set meta skgid map {{ {marks} }}
            }}\n}}\n"""
        run_command("nft", "-f", "-", input=script)

    def add_node(self, asn: int, entry: Json) -> None:
        for direction in ("in", "out") if "link" in entry else ():
            mirror = Mirror(parse_endpoint(entry[f"feed_{direction}"]))
            self.traffic.mirrors[asn, entry["link"], direction] = mirror
        for node in self.nodes:
            if node.entry["config_file"] == entry["config_file"]:
                node.targets.append(entry["target"])
                return
        self.nodes.append(node := Node(self.history, asn, entry, 40000 + len(self.nodes)))
        if node.role == "enforcer":
            address = re.findall(r'\naddress = "(.*)"', node.config_file.read_text())[0]
            self.traffic.routers[asn] = Router(self.history, asn, parse_endpoint(address))

    def list_nodes(self, asn: int | None = None, role: str = "manager") -> list[Node]:
        return [node for node in self.nodes if asn in (None, node.asn) and node.role == role]

    def enable_features(self, asn: int) -> None:
        """Adds the settings that 3ceab89 rejects to the member's managers."""
        cache_port = topology.RTR_PORT + asn % 100
        origin_asn = 1 if asn == SPOOFER_ASN else VICTIM_ASN
        start_rpki_cache(("127.0.0.1", cache_port), topology.PUBLISHED_PREFIX, origin_asn)
        for index, manager in enumerate(self.list_nodes(asn)):
            manager.append_config(f'[rpki]\ncaches = ["127.0.0.1:{cache_port}"]\n')
            if asn == topology.get_asn("ix14"):
                manager.edit_config(r'"ix14"\nkind = ".*"', '"ix14"\nkind = "ixp"')
            if asn == topology.SAMPLED_ASN:
                exporter = f'exporter = "127.0.0.1"\nifindexes = [{topology.SAMPLED_IFINDEX}]'
                manager.edit_config('id = "s15"', f'id = "s15"\n{exporter}')
                listen = f"127.0.0.1:{topology.SFLOW_PORT + index}"
                manager.append_config(f'[flows]\nlisten = ["{listen}"]\n')
                manager.append_config("[detector]\nenabled = false\n")
            if asn == VICTIM_ASN:
                manager.append_config(topology.VICTIM_SETTINGS)
                manager.append_config("".join(topology.EXEMPTION_SETTINGS[1:]))
                for name, prefix in topology.SCOPES.items():
                    token_file = manager.config_file.parent.parent / f"{name}.token"
                    token_file.write_text(secrets.token_hex(16))
                    fields = f'name = "{name}", role = "operator", file = "{token_file}"'
                    token = f'{{{fields}, prefixes = ["{prefix}"]}}'
                    manager.edit_config(r"tokens = \[", f"tokens = [{token}, ")

    def record_upgrade(self, asn: int) -> None:
        self.upgraded_asns.add(asn)
        self.history.record("upgraded", asn=asn)

    def enable_scrubber(self) -> None:
        (enforcer,) = self.list_nodes(VICTIM_ASN, "enforcer")
        enforcer.edit_config(r"(?s)\[dataplane\].*", topology.FLOWSPEC_SETTINGS)
        address = "127.0.0.1", topology.BGP_PORT
        self.traffic.flowspec_router = FlowSpecRouter(self.history, VICTIM_ASN, address)
        for manager in self.list_nodes(VICTIM_ASN):
            manager.append_config(topology.SCRUBBER_SETTINGS)

    @contextlib.contextmanager
    def drop_packets(self, pairs: list[tuple[Node, Node]], percent: int = 100) -> Iterator[None]:
        """Drops TCP and UDP from each pair's first node to its second. APIs stay reachable."""
        rules = []
        for sender, receiver in pairs:
            source, source_port = parse_endpoint(sender.entry["listen"])
            destination, port = parse_endpoint(receiver.entry["listen"])
            rules += [
                f"ct mark {sender.group_id} ip daddr {destination} tcp dport {port}",
                f"ct mark {receiver.group_id} ip saddr {source} tcp sport {source_port}",
                f"meta mark {sender.group_id} ip daddr {destination} udp dport {port}",
            ]
        action = f"numgen random mod 100 <= {percent - 1} drop"
        rules = [f"add rule ip faults input {rule} {action}\n" for rule in rules]

        def update_filter(is_added: bool) -> None:
            with self.lock:
                for rule in rules:
                    self.filter_rules.append(rule) if is_added else self.filter_rules.remove(rule)
                script = "flush chain ip faults input\n" + "".join(self.filter_rules)
                run_command("nft", "-f", "-", input=script)

        update_filter(True)
        yield
        update_filter(False)

    @contextlib.contextmanager
    def record_fault(self, fault: str, nodes: list[Node]) -> Iterator[None]:
        begin = self.history.get_time()
        yield
        for node in nodes:
            self.history.record("fault", begin=begin, fault=fault, targets=node.targets)

    def inject_fault(self, node: Node, fault: str, duration_s: float) -> None:
        peers = [
            other
            for other in self.nodes
            if other is not node and (other.asn == node.asn or other.role == node.role == "manager")
        ]
        with self.record_fault(fault, [node]), contextlib.ExitStack() as stack:
            if fault in RESTARTS:
                node.stop_process(signal.SIGTERM if fault == "stop" else signal.SIGKILL)
                node.damage_disk(fault)
                if fault in ("kill", "stop"):
                    node.back_up_disk()
                stack.callback(node.start_process)
            elif fault in CUTS:
                pairs = [(node, peer) for peer in peers if fault != "cut_inbound"]
                pairs += [(peer, node) for peer in peers if fault != "cut_outbound"]
                stack.enter_context(self.drop_packets(pairs))
            elif fault == "loss":
                others = [other for other in self.list_nodes() if other.asn != node.asn]
                pairs = [(other, own) for other in others for own in self.list_nodes(node.asn)]
                stack.enter_context(self.drop_packets(pairs, 30))
                stack.enter_context(self.drop_packets([pair[::-1] for pair in pairs], 5))
            elif fault == "full_disk":
                stack.enter_context(node.fill_disk())
            elif fault == "pause":
                node.send_signal(signal.SIGSTOP)
                stack.callback(node.send_signal, signal.SIGCONT)
            end_time = time.monotonic() + duration_s
            while fault == "slow" and time.monotonic() < end_time:
                for number in signal.SIGSTOP, signal.SIGCONT:
                    node.send_signal(number)
                    time.sleep(0.1)
            time.sleep(max(0, end_time - time.monotonic()))
