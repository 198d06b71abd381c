#!/usr/bin/python3
"""Compares one probe that serves many links with one probe process per link.

Each probe has a real manager. Its inputs are pcap streams over loopback, and the frames in them are
only data. Prints one JSON object per configuration.
"""

import argparse
import contextlib
import json
import random
import socket
import struct
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

HOST = "127.77.0.1"
API_URL = f"http://{HOST}:7480"
FIRST_PORT = 20000
PCAP_HEADER = struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)
OUT_VLAN_OFFSET = 1000
CHUNKS_PER_SECOND = 100
PROBE_TEMPLATE = """asn = 64512
name = "{name}"
listen = "{host}:{port}"
data_directory = "data/{name}"
log_level = "error"
tls = {{ca_file = "ca.crt", certificate_file = "probe/{name}.pem", key_file = "probe/{name}.pem"}}
link_rate_pps = {pps}
[[inputs]]
type = "pcap_stream"
listen = "{host}:{feed_port}"
"""


class Member:
    """One manager, and probes for `link_count` links."""

    def __init__(self, program: Path, directory: Path, link_count: int, is_shared: bool):
        self.program = program
        self.directory = directory
        self.link_count = link_count
        self.probe_links = (
            [list(range(1, link_count + 1))]
            if is_shared
            else [[link] for link in range(1, link_count + 1)]
        )

    def run_command(self, command: str) -> None:
        arguments = [str(self.program), *command.split()]
        subprocess.run(arguments, cwd=self.directory, check=True, capture_output=True)

    def write_files(self, pps: int) -> None:
        self.run_command(
            "member init -d . --asn 64512 --name a --contact noc@a.example"
            f" --manager {HOST}:7400 --prefix 198.18.0.0/16"
        )
        self.run_command("alliance keygen signer.key")
        self.run_command("alliance create signer.pub")
        self.run_command("roster add member.toml")
        self.run_command("roster sign --key signer.key")
        manager_file = self.directory / "manager.toml"
        manager = manager_file.read_text().replace('"127.0.0.1:', f'"{HOST}:')
        for index, links in enumerate(self.probe_links):
            name, port = f"link-{links[0]}", FIRST_PORT + 2 * index
            self.run_command(f"certificate issue probe {name} -d .")
            link_pps = max(pps // len(self.probe_links), 50_000)
            probe = PROBE_TEMPLATE.format(
                name=name, host=HOST, port=port, feed_port=port + 1, pps=link_pps
            )
            manager += f'[[probes]]\nname = "{name}"\naddress = "{HOST}:{port}"\n'
            is_split = len(links) > 1
            probe += 'direction = "link"\nsplit = "vlan"\n' if is_split else 'direction = "vlan"\n'
            for link in links:
                probe += f'[[links]]\nid = "link-{link}"\n' if is_split else ""
                probe += f"in_vlans = {link}\nout_vlans = {link + OUT_VLAN_OFFSET}\n"
                manager += f'[[links]]\nid = "link-{link}"\nkind = "customer"\nprobes = "{name}"\n'
            (self.directory / f"probe-{index}.toml").write_text(probe)
        manager_file.write_text(manager)

    @contextlib.contextmanager
    def start_daemon(self, role: str, config_name: str) -> Iterator[int]:
        arguments = [str(self.program), role, "--config", config_name]
        with subprocess.Popen(arguments, cwd=self.directory, stderr=subprocess.DEVNULL) as process:
            try:
                yield process.pid
            finally:
                process.kill()

    def get_links(self) -> list[dict[str, Any]]:
        token = (self.directory / "manager/operator.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}"}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(f"{API_URL}/v1/probes", None, headers)) as response:
            return list(json.load(response)["probes"])


def connect_feed(port: int) -> socket.socket:
    deadline = time.monotonic() + 60
    while True:
        try:
            connection = socket.create_connection((HOST, port))
            connection.sendall(PCAP_HEADER)
            return connection
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def build_record(vlan: int) -> bytes:
    """Returns a pcap record with a random inbound SYN to an unprotected address."""
    frame = bytes(12) + struct.pack("!HHH", 0x8100, vlan, 0x0800)
    frame += struct.pack("!BBHHHBBH", 0x45, 0, 40, 1, 0, 60, 6, 0) + random.randbytes(4)
    frame += bytes([100, 64]) + random.randbytes(10) + struct.pack("!IBBHI", 0, 0x50, 2, 65535, 0)
    return struct.pack("<IIII", 0, 0, len(frame), len(frame)) + frame


def build_chunks(member: Member, pps: int) -> list[list[bytes]]:
    """Returns one second of traffic, by chunk and probe. The links' rates follow Zipf's law."""
    links = range(1, member.link_count + 1)
    probe_indexes = {link: index for index, own in enumerate(member.probe_links) for link in own}
    chunks = []
    for _ in range(CHUNKS_PER_SECOND):
        records: list[list[bytes]] = [[] for _ in member.probe_links]
        weights = [link**-0.8 for link in links]
        for link in random.choices(links, weights, k=pps // CHUNKS_PER_SECOND):
            records[probe_indexes[link]].append(build_record(link))
        chunks.append([b"".join(probe_records) for probe_records in records])
    return chunks


def read_cpu_time_s(pids: list[int]) -> float:
    files = (file for pid in pids for file in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(file.read_text().split()[0]) for file in files) / 1e9


def read_memory_mib(pids: list[int]) -> float:
    texts = (Path(f"/proc/{pid}/smaps_rollup").read_text() for pid in pids)
    return sum(int(text.partition("Pss_Anon:")[2].split()[0]) for text in texts) / 1024


def send_traffic(feeds: list[socket.socket], chunks: list[list[bytes]], duration_s: int) -> None:
    start = time.monotonic()
    for index in range(duration_s * CHUNKS_PER_SECOND):
        time.sleep(max(0, start + index / CHUNKS_PER_SECOND - time.monotonic()))
        for feed, records in zip(feeds, chunks[index % len(chunks)]):
            if records:
                feed.sendall(records)


def measure_member(member: Member, pps: int, duration_s: int) -> dict[str, float]:
    member.write_files(pps)
    chunks = build_chunks(member, pps)
    indexes = range(len(member.probe_links))
    with contextlib.ExitStack() as stack:
        pids = [
            stack.enter_context(member.start_daemon("probe", f"probe-{index}.toml"))
            for index in indexes
        ]
        feeds = [stack.enter_context(connect_feed(FIRST_PORT + 2 * i + 1)) for i in indexes]
        manager_pids = [stack.enter_context(member.start_daemon("manager", "manager.toml"))]
        time.sleep(8)  # The probes learn and store their first ceilings.
        if not all(link["recording"] for link in member.get_links()):
            raise RuntimeError("a link is not recording")
        start_s, manager_start_s = read_cpu_time_s(pids), read_cpu_time_s(manager_pids)
        time.sleep(duration_s)
        idle_s = read_cpu_time_s(pids) - start_s
        result = {
            "thread_count": sum(len(list(Path(f"/proc/{pid}/task").iterdir())) for pid in pids),
            "idle_memory_mib": read_memory_mib(pids),
            "idle_cpu_ms_per_s": 1e3 * idle_s / duration_s,
            "manager_idle_cpu_ms_per_s": 1e3
            * (read_cpu_time_s(manager_pids) - manager_start_s)
            / duration_s,
        }
        start_s = read_cpu_time_s(pids)
        send_traffic(feeds, chunks, duration_s)
        result["counted_pps"] = sum(link["inbound_pps"] for link in member.get_links())
        result["cpu_ns_per_packet"] = 1e9 * (read_cpu_time_s(pids) - start_s) / (pps * duration_s)
        result["busy_memory_mib"] = read_memory_mib(pids)
    return {name: round(value, 1) for name, value in result.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/release/bin/bifrost"))
    parser.add_argument("--links", type=int, nargs="+", default=[1, 15, 512])
    parser.add_argument("--pps", type=int, default=500_000, help="of all links together")
    parser.add_argument("--duration-s", type=int, default=6)
    options = parser.parse_args()
    for link_count in options.links:
        for is_shared in (False, True) if link_count > 1 else (False,):
            with tempfile.TemporaryDirectory() as directory:
                member = Member(options.program.resolve(), Path(directory), link_count, is_shared)
                result = measure_member(member, options.pps, options.duration_s)
            configuration = {"link_count": link_count, "process_count": len(member.probe_links)}
            print(json.dumps(configuration | result), flush=True)


if __name__ == "__main__":
    main()
