"""An enforcer with the XDP back end and its unit's privileges, in a namespace with no route out."""

import random
import re
import shutil
import socket
import subprocess
import tempfile
import time

import pytest

from support.enforcement import (
    INGRESS_ASN,
    ROUTER_MAC,
    build_routable_frame,
    build_tcp_header,
    replace_data_plane,
    wait_for_leases,
)
from support.lab import REPOSITORY, run_program, send_request, wait_until
from support.scenarios import VICTIM_ASN, make_alert, make_chain, make_flood

UNIT_FILE = REPOSITORY / "packaging/systemd/bifrost-enforcer-xdp.service.in"
SO_RCVBUFFORCE = 33


@pytest.fixture
def pin_directory(isolated_namespace):
    directory = tempfile.mkdtemp()
    if subprocess.run(["mount", "-t", "bpf", "bpf", directory]).returncode != 0:
        pytest.skip("mounting a BPF file system needs root")
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)
    shutil.rmtree(directory)


def start_enforcer(lab, pin_directory):
    """Restarts the ingress member's enforcer with XDP and only the capabilities of its unit."""
    enforcer = lab.get_enforcer(INGRESS_ASN)
    names = re.search("^CapabilityBoundingSet=(.*)", UNIT_FILE.read_text(), re.MULTILINE)[1].split()
    capabilities = "".join(f",+{name.removeprefix('CAP_').lower()}" for name in names)
    enforcer.command = ["setpriv", f"--bounding-set=-all{capabilities}", *enforcer.command]
    settings = f"""type = "xdp"
        pin_directory = "{pin_directory}"
        retransmission_table_bytes = 1_000_000
        links = [{{id = "b-edge", interface = "edge"}}, {{id = "a-b", interface = "absent"}}]"""
    replace_data_plane(enforcer, settings)
    return enforcer


def add_edge_interface(namespace):
    namespace.add_veth("edge", namespace, "edge-peer")
    namespace.run(f"ip link set dev edge address {ROUTER_MAC} arp off")


def count_passed_packets(lease):
    """Sends 1,000 packets of the flood, and returns how many reach the network stack."""
    port = lease.get("destination_port", 80)
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as endpoint:
        endpoint.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
        endpoint.bind(("edge", 0x0800))
        for _ in range(1000):
            header = build_tcp_header(port=port, sequence=random.getrandbits(32))
            segment = header.ljust(lease.get("upper_layer_length", 20), b"\0")
            frame = build_routable_frame("192.0.2.1", "198.18.0.1", 6, segment)
            endpoint.sendto(frame, ("edge-peer", 0))
        endpoint.settimeout(0.2)
        for count in range(1001):
            try:
                endpoint.recv(1)
            except TimeoutError:
                return count


def read_health_status(enforcer):
    return send_request("GET", enforcer.metrics_url.replace("/metrics", "/healthz")).status


def run_doctor(manager):
    options = ["--api", manager.api_url, "--token-file", manager.token_file]
    return run_program("bifrost", "doctor", *options).stdout


def test_limit_survives_restarts_and_ends_with_the_enforcer_frozen(
    isolated_namespace, pin_directory, start_lab
):
    alert = make_alert(tolerated_pps=20)
    lab = start_lab(make_chain(flows=[make_flood()], alerts=[alert]))
    manager = lab.get_manager(INGRESS_ASN)
    enforcer = start_enforcer(lab, pin_directory)
    wait_until(lambda: "interface edge does not exist" in enforcer.read_log())
    assert read_health_status(enforcer) == 503
    assert "cannot program its data plane" in run_doctor(manager)

    add_edge_interface(isolated_namespace)
    (lease,) = wait_for_leases(manager, state="active")
    assert read_health_status(enforcer) == 200
    wait_until(lambda: "link a-b cannot be limited" in run_doctor(manager))
    drop_count = 1000 - count_passed_packets(lease)
    assert drop_count > 900
    wait_for_leases(manager, dropped_packet_count=drop_count)

    for index in range(2):
        lab.get_manager(VICTIM_ASN, index).kill()
    enforcer.kill()
    drop_count += 1000 - count_passed_packets(lease)
    assert drop_count > 1800
    enforcer.restart()
    wait_until(lambda: "restored lease" in enforcer.read_log())
    (lease,) = wait_for_leases(manager, id=lease["id"], dropped_packet_count=drop_count)
    expiry_time = time.monotonic() + lease["expires_in_s"]

    for node in (enforcer, manager, lab.get_manager(INGRESS_ASN, 1)):
        node.pause()
    time.sleep(expiry_time - time.monotonic() - 10)
    assert count_passed_packets(lease) < 100
    time.sleep(max(0, expiry_time + 1 - time.monotonic()))
    assert count_passed_packets(lease) == 1000
