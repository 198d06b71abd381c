"""Kernel rules of the previous release, in a namespace with no route out."""

import os
from pathlib import Path

import pytest

from support.enforcement import (
    INGRESS_ASN,
    add_edge_interface,
    count_drops,
    count_passed_packets,
    replace_data_plane,
    wait_for_leases,
)
from support.lab import BIN_DIRECTORY, wait_until
from support.scenarios import make_alert, make_chain, make_flood

PREVIOUS_BIN = os.environ.get("BIFROST_PREVIOUS_BIN")

pytestmark = pytest.mark.skipif(not PREVIOUS_BIN, reason="needs scripts/test-upgrade")


@pytest.mark.parametrize("back_end", ["xdp", "nftables"])
def test_upgrade_adopts_a_rule_and_its_counter_without_a_gap(
    isolated_namespace, pin_directory, start_lab, back_end
):
    lab = start_lab(make_chain(flows=[make_flood()], alerts=[make_alert(tolerated_pps=20)]))
    add_edge_interface(isolated_namespace)
    manager = lab.get_manager(INGRESS_ASN)
    enforcer = lab.get_enforcer(INGRESS_ASN)
    settings = f'type = "{back_end}"\nlinks = [{{id = "b-edge", interface = "edge"}}]\n'
    if back_end == "xdp":
        settings += f'pin_directory = "{pin_directory}"\nretransmission_table_bytes = 1_000_000'
    enforcer.command[0] = str(Path(PREVIOUS_BIN).resolve() / "bifrost")
    replace_data_plane(enforcer, settings)
    has_rule = {
        "xdp": lambda: any(Path(pin_directory).glob("rule_*")),
        "nftables": lambda: "jump" in isolated_namespace.run("nft list ruleset"),
    }
    wait_until(has_rule[back_end])
    (lease,) = wait_for_leases(manager, state="active")

    def send_burst():
        """Returns the number of drops. The packet socket follows XDP but precedes nftables."""
        initial_count = count_drops(isolated_namespace)
        drop_count = 1000 - count_passed_packets(lease)
        drop_count += count_drops(isolated_namespace) - initial_count
        assert drop_count > 900
        return drop_count

    drop_count = send_burst()
    enforcer.command[0] = str(BIN_DIRECTORY / "bifrost")
    enforcer.restart()
    for _ in range(20):
        drop_count += send_burst()
    assert "restored lease" in enforcer.read_log()
    wait_for_leases(manager, id=lease["id"], dropped_packet_count=drop_count)
