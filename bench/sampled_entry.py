#!/usr/bin/python3
"""Measures how soon an entry that pmacct samples at 1:2,000 is named. Needs root.

The flood crosses Linux routers in namespaces with no route out, and ends by itself. The victim's
detector raises the alert. Prints one JSON object per run.
"""

import argparse
import json
import os
import struct
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/system"))

from support.enforcement import build_routable_frame  # type: ignore # noqa: E402
from support.namespaces import Namespace  # type: ignore # noqa: E402
from support.packets import build_pcap  # type: ignore # noqa: E402
from test_flow_export import (  # type: ignore # noqa: E402
    REPLICA_PORTS,
    VICTIM_ADDRESS,
    Network,
    create_alliance,
)

SAMPLING_RATE = 2000
EXPORTER_COUNT = 4  # One pmacctd process misses packets above about 0.5 Mpps.
QUEUE_COUNT = min(4, os.cpu_count() or 1)
FLOOD_DURATION_S = 6
LEARNING_S = 7
POLL_INTERVAL_S = 0.02


def write_capture(path: Path, sender_index: int, packet_count: int) -> None:
    """Writes distinct NTP responses."""
    frames = (
        build_routable_frame(
            f"100.64.{index % 251}.{index % 241 + 1}",
            VICTIM_ADDRESS,
            17,
            struct.pack("!4HII", 123, 9, 16, 0, sender_index, index),
        )
        for index in range(packet_count)
    )
    path.write_bytes(build_pcap(frames))


def count_entering_packets(network: Any) -> int:
    return int(network.nodes["b"].run("grep upstream: /proc/self/net/dev").split()[2])


def measure_run(network: Any, flood_pps: int, sender_count: int) -> dict[str, Any]:
    sender_pps = flood_pps // sender_count
    captures = [network.directory / f"flood-{index}.pcap" for index in range(sender_count)]
    for index, capture in enumerate(captures):
        write_capture(capture, index, sender_pps * 3)
    # Only the victim's probe needs the flood.
    network.nodes["victim"].run(
        "nft add table netdev sink ; add chain netdev sink input"
        " { type filter hook ingress device victim priority 0 ; } ;"
        " add rule netdev sink input udp sport 123 drop"
    )
    for node, interface in (("upstream", "upstream"), ("b", "upstream"), ("b", "core"),
                            ("a", "core"), ("a", "victim"), ("victim", "victim")):
        network.nodes[node].run(f"ethtool -L {interface} rx {QUEUE_COUNT} tx {QUEUE_COUNT}")
    network.start_daemons()
    for index in range(EXPORTER_COUNT):
        network.start_exporter(
            "upstream",
            "sflow",
            REPLICA_PORTS,
            sampling_rate=SAMPLING_RATE,
            sfprobe_agentsubid=index,
            pcap_filter=f"ip and ip[15] % {EXPORTER_COUNT} = {index}",
        )
    time.sleep(LEARNING_S)
    options = f"--intf1=upstream --preload-pcap --pps={sender_pps} --pps-multi=50"
    options += f" --loop={FLOOD_DURATION_S // 3}"
    initial_count = count_entering_packets(network)
    for capture in captures:
        network.nodes["upstream"].start(["tcpreplay", *options.split(), capture], f"{capture}.log")
    deadline = time.monotonic() + FLOOD_DURATION_S
    start_time = time.monotonic()  # The last time without a packet of the flood.
    while (poll_time := time.monotonic()) < deadline:
        if count_entering_packets(network) > initial_count + 20:
            break
        start_time = poll_time
    result: dict[str, Any] = {"named_after_s": None}
    entry: dict[str, Any] = {}
    with network.nodes["a"].enter():
        manager = network.get_manager("a")
        while time.monotonic() < start_time + FLOOD_DURATION_S - 1:
            for summary in manager.get("/v1/incidents")["incidents"]:
                entry = (manager.get(f"/v1/incidents/{summary['id']}")["ingress"] or [{}])[0]
            if entry and result["named_after_s"] is None:
                result["named_after_s"] = round(time.monotonic() - start_time, 2)
            time.sleep(POLL_INTERVAL_S)
    packet_count = count_entering_packets(network) - initial_count
    result["entering_pps"] = round(packet_count / (time.monotonic() - start_time))
    return result | {key: entry.get(key) for key in ("link", "evidence_grade", "offered_pps")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pps", type=int, default=1_050_000, help="the senders' total rate")
    parser.add_argument("--senders", type=int, default=min(12, len(os.sched_getaffinity(0))))
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    for _ in range(arguments.runs):
        namespaces: list[Any] = []

        def create_namespace() -> Any:
            namespaces.append(Namespace())
            return namespaces[-1]

        with tempfile.TemporaryDirectory() as directory:
            network = create_alliance(
                lambda **asns: Network(create_namespace, Path(directory), asns)
            )
            try:
                print(json.dumps(measure_run(network, arguments.pps, arguments.senders)))
            finally:
                network.is_stopped.set()
                network.executor.shutdown()
                for namespace in namespaces:
                    namespace.close()


if __name__ == "__main__":
    main()
