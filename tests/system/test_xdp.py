"""An enforcer with the XDP back end and its unit's privileges, in a namespace with no route out."""

import glob
import re
import time

from support.enforcement import (
    INGRESS_ASN,
    add_edge_interface,
    count_drops,
    count_passed_packets,
    replace_data_plane,
    wait_for_leases,
)
from support.lab import REPOSITORY, run_program, send_request, wait_until
from support.scenarios import VICTIM_ASN, make_alert, make_chain, make_flood

UNIT_FILE = REPOSITORY / "packaging/systemd/bifrost-enforcer-xdp.service.in"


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


def read_health_status(enforcer):
    return send_request("GET", enforcer.metrics_url.replace("/metrics", "/healthz")).status


def run_doctor(manager):
    options = ["--api", manager.api_url, "--token-file", manager.token_file]
    return run_program("bifrost", "doctor", *options).stdout


def test_change_to_nftables_replaces_xdp_rules_without_a_gap(
    isolated_namespace, pin_directory, start_lab
):
    lab = start_lab(make_chain(flows=[make_flood()], alerts=[make_alert(tolerated_pps=20)]))
    add_edge_interface(isolated_namespace)
    enforcer = start_enforcer(lab, pin_directory)
    wait_until(lambda: "a-b cannot be limited" in run_doctor(lab.get_manager(INGRESS_ASN)))
    (lease,) = wait_for_leases(lab.get_manager(INGRESS_ASN), state="active")
    enforcer.command[1] = "--bounding-set=-all,+net_admin"
    replace_data_plane(enforcer, 'type = "nftables"\nlinks = [{id = "b-edge", interface = "edge"}]')
    deadline = time.monotonic() + 10
    is_attached = True
    while is_attached:
        is_attached = "xdp" in isolated_namespace.run("ip link show edge")
        # The packet socket follows XDP but precedes nftables, and XDP can detach during a burst.
        initial_drop_count = count_drops(isolated_namespace)
        passed_count = count_passed_packets(lease)
        assert passed_count - (count_drops(isolated_namespace) - initial_drop_count) < 100
        assert not is_attached or time.monotonic() < deadline
    assert passed_count == 1000
    assert "gate_" in isolated_namespace.run("nft list ruleset")
    wait_until(lambda: not glob.glob(f"{pin_directory}/rule_*"))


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
