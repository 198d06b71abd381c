"""The main job with probes that capture in XDP, on the interfaces of an XDP limiter."""

import json
import re
import time
from pathlib import Path

import pytest

from support.lab import BIN_DIRECTORY, REPOSITORY, wait_until
from support.probe_network import ProbeNetwork

pytestmark = pytest.mark.each_policy

FLOOD_PPS = {"east": 3000, "west": 1000}
PROBE_UNIT_FILE = REPOSITORY / "packaging/systemd/bifrost-probe-xdp@.service.in"


@pytest.fixture
def network(create_namespace, tmp_path, pin_directory):
    network = ProbeNetwork(create_namespace, tmp_path)
    for link in FLOOD_PPS:
        network.add_link("b", link, "customer")
    for member in "ab":
        settings = f'type = "xdp"\npin_directory = "{pin_directory}/{member}"\n'
        for config in (tmp_path / member).glob("probe-*.toml"):
            replace_text(config, 'type = "af_packet"\n', f"{settings}ring_bytes = 1_048_576\n")
    settings += "retransmission_table_bytes = 1_000_000\n"
    replace_text(tmp_path / "b/enforcer.toml", 'type = "nftables"\n', settings)
    yield network
    network.stop_threads()


def replace_text(path: Path, old: str, new: str) -> None:
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


def start_probe_with_unit_capabilities(network: ProbeNetwork, link: str) -> None:
    names = re.findall(r"CAP_(\w+)", PROBE_UNIT_FILE.read_text().split("BoundingSet=")[1])
    capabilities = "".join(f",+{name.lower()}" for name in set(names))
    config = network.directory / f"b/probe-{link}.toml"
    command = ["setpriv", f"--bounding-set=-all{capabilities}", BIN_DIRECTORY / "bifrost"]
    command += ["probe", "--config", config]
    network.daemons.append(network.nodes["b"].start(command, config.with_suffix(".log")))


def measure_victim_pps(network: ProbeNetwork) -> float:
    def read_packet_count() -> int:
        (link,) = json.loads(network.nodes["victim"].run("ip -json -stats link show uplink"))
        return link["stats64"]["rx"]["packets"]

    start_time, start_count = time.monotonic(), read_packet_count()
    time.sleep(1)
    return (read_packet_count() - start_count) / (time.monotonic() - start_time)


def is_limited(network: ProbeNetwork) -> bool:
    """The clients send about 400 packets/s."""
    return measure_victim_pps(network) < min(FLOOD_PPS.values())


def are_floods_captured(network: ProbeNetwork) -> bool:
    links = network.get_links()
    return all(links[link].get("inbound_pps", 0) > 0.8 * pps for link, pps in FLOOD_PPS.items())


def count_log_lines(network: ProbeNetwork, config_name: str, text: str) -> int:
    return (network.directory / f"{config_name}.log").read_text().count(text)


def test_probes_see_the_floods_that_the_limiter_drops_in_either_start_order(network):
    floods = [network.write_flood(link, "tcp_syn", pps, 90) for link, pps in FLOOD_PPS.items()]
    network.start_alliance()
    for start_flood in floods:
        start_flood()
    wait_until(lambda: not is_limited(network), 10, "the floods")
    network.submit_alert("tcp_syn")
    wait_until(lambda: set(network.list_limited_links()) == FLOOD_PPS.keys(), 30, "both limits")
    assert network.get_entries().keys() == FLOOD_PPS.keys()
    wait_until(lambda: is_limited(network), 10, "the drops")
    time.sleep(2)  # The links' rates then lack the time before the limits.
    assert are_floods_captured(network)

    gap_count = count_log_lines(network, "b/probe-west", "coverage gap")
    network.kill_daemon("b/probe-east")
    network.kill_daemon("b/enforcer")
    assert is_limited(network)
    start_probe_with_unit_capabilities(network, "east")
    network.start_daemon("b/enforcer")
    wait_until(lambda: count_log_lines(network, "b/enforcer", "restored lease") >= 2, 10, "leases")
    assert is_limited(network)
    wait_until(lambda: are_floods_captured(network), 15, "capture after the restarts")
    assert count_log_lines(network, "b/probe-west", "coverage gap") == gap_count
    # The enforcer has measured its drops by now, and they must not be added to the probe's count.
    offered_pps = network.get_entries()["west"]["offered_pps"]
    assert offered_pps == pytest.approx(FLOOD_PPS["west"], rel=0.3)

    # The probe is now first on the link west, and the enforcer on the link east.
    network.kill_daemon("b/probe-east")
    network.kill_daemon("b/enforcer")
    for link in FLOOD_PPS:
        network.nodes["b"].run(f"ip link set dev {link} xdp off")
    wait_until(lambda: count_log_lines(network, "b/probe-west", "capture resumed"), 10, "capture")
    assert count_log_lines(network, "b/probe-west", "input_disconnected on link west") > 0
    assert not is_limited(network)
    network.start_daemon("b/enforcer")
    wait_until(lambda: is_limited(network), 15, "the restored limits")
    start_probe_with_unit_capabilities(network, "east")
    assert is_limited(network) and is_limited(network)
    wait_until(lambda: are_floods_captured(network), 15, "capture in front of the limiter")
    assert is_limited(network)
    assert all(network.outcomes["west"][-20:])
