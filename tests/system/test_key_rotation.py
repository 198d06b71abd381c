"""Rotations of a member's keys at any pace, repeated, and followed by the loss of a disk."""

import re
import shutil
import signal
import time
import tomllib

import pytest

from support.lab import wait_until
from support.loopback_alliance import list_changes, wait_for_protected

ALERT = {"destination": "198.18.0.1", "vector": "tcp_syn"}
RETIRED_KEY_PATTERN = r"(?s)-----BEGIN BIFROST RETIRED KEY.*?END BIFROST RETIRED KEY-----\n"


def list_unreached(manager):
    members = manager.get("/v1/roster")["members"]
    return [member["asn"] for member in members if member["roster_version"] is None]


def count_key_changes(manager):
    changes = list_changes(manager, "keys_changed")
    return sum(name.endswith("signing_keys") for name, _, _ in changes)


def start_alliance(alliance, replica_count=1):
    member, neighbor = alliance.add_member(replica_count), alliance.add_member()
    alliance.start()
    alliance.wait_until_ready()
    wait_until(lambda: member.managers[0].get("/v1/status")["has_quorum"])
    return member, neighbor.managers[0]


def open_incident(manager):
    """Returns the path of an incident with a confirmed rate of 777 pps."""
    path = "/v1/incidents/" + manager.request("POST", "/v1/incidents", ALERT).body["id"]
    assert manager.request("PATCH", path, {"tolerated_pps": 777}).status == 200
    return path


@pytest.mark.parametrize("rotation", ["node_keys", "ca"])
def test_enforcer_that_missed_a_rotation_restores_a_lost_disk(alliance, rotation):
    member, neighbor = start_alliance(alliance)
    manager, enforcer = member.nodes
    path = open_incident(manager)
    enforcer.kill()
    if rotation == "ca":
        member.rotate_ca()
    else:
        member.run("member rotate-node-keys --grace-s 2")
        member.reload()
        wait_until(lambda: count_key_changes(neighbor) == 2)
    manager.kill()
    shutil.rmtree(manager.data_directory)
    manager.restart()
    wait_until(lambda: list_unreached(manager) == [])
    if rotation == "node_keys":
        wait_until(lambda: count_key_changes(manager) == 2)
    enforcer.restart()
    wait_until(lambda: manager.get("/v1/status")["has_quorum"])
    assert manager.get(path)["tolerated_pps"] == 777


def test_registers_are_signed_again_and_need_no_retired_key(alliance):
    member, _ = start_alliance(alliance)
    manager = member.managers[0]
    path = open_incident(manager)
    member.rotate_ca()
    # The enforcer stores changes in order, so this one follows the new signatures.
    assert manager.request("POST", "/v1/incidents", {**ALERT, "vector": "udp"}).body["confirmed"]
    key_file = member.directory / "manager/signing.key"
    key_file.write_text(re.sub(RETIRED_KEY_PATTERN, "", key_file.read_text()))
    manager.kill()
    shutil.rmtree(manager.data_directory)
    manager.restart()
    wait_until(lambda: manager.get("/v1/status")["has_quorum"])
    assert manager.get(path)["tolerated_pps"] == 777


def test_rotation_after_a_renewal_waits_for_the_reload(alliance):
    member, neighbor = start_alliance(alliance)
    member.run("certificate renew")
    member.run("member rotate-node-keys --grace-s 2")
    wait_until(lambda: count_key_changes(neighbor) >= 1, 20)
    time.sleep(4)
    assert count_key_changes(neighbor) == 1
    member.reload()
    wait_until(lambda: count_key_changes(neighbor) == 2, 20)


def test_grace_period_starts_at_the_reload(alliance):
    member, neighbor = start_alliance(alliance)
    manager = member.managers[0]
    # Each command's key is published at a later poll of the key file, and the polls are 2 s apart.
    for key_count in (1, 2, 3):
        member.run("member rotate-node-keys --grace-s 2")
        wait_until(lambda: count_key_changes(neighbor) >= key_count, 20)
    assert count_key_changes(neighbor) == 3
    assert "revoked_certificates" not in str(list_changes(manager, "keys_changed"))
    member.reload()
    wait_until(lambda: count_key_changes(neighbor) == 6)
    assert list_unreached(manager) == []
    for node in member.nodes:
        assert "disconnected from" not in node.read_log()


@pytest.mark.parametrize("command_count", [2, 10])
def test_repeated_command_keeps_the_signing_key_in_use_valid(alliance, command_count):
    member, neighbor = start_alliance(alliance, 2)
    first, second = member.managers
    member.run("member rotate-node-keys --grace-s 2")
    member.reload()
    wait_until(lambda: count_key_changes(neighbor) == 2)
    # The second replica's host does not get the next files.
    shutil.copytree(member.directory / "manager", member.directory / "second-host")
    config = second.config_file.read_text()
    second.config_file.write_text(config.replace('"manager/', '"second-host/'))
    second.restart()
    second.wait_until_ready()

    first.pause()
    for _ in range(command_count):
        member.run("member rotate-node-keys --grace-s 600")
    first.process.send_signal(signal.SIGHUP)
    first.resume()
    wait_until(lambda: min(map(count_key_changes, (neighbor, second))) > 2)
    wait_until(lambda: list_unreached(second) == [], 10)


def test_rotation_at_a_restore_keeps_the_later_prefix_list(alliance, tmp_path):
    member = alliance.add_member(options="--grant 10.0.0.0/8")
    neighbor = alliance.add_member().managers[0]
    alliance.start()
    manager = member.managers[0]
    wait_until(lambda: manager.get("/v1/status")["has_quorum"])
    assert manager.request("PUT", "/v1/prefixes", {"prefixes": ["10.0.1.0/24"]}).status == 200
    manager.kill()
    shutil.copytree(manager.data_directory, tmp_path / "backup")
    manager.restart()
    wait_until(lambda: manager.get("/v1/status")["has_quorum"])
    assert manager.request("PUT", "/v1/prefixes", {"prefixes": ["10.0.2.0/24"]}).status == 200
    wait_for_protected([neighbor], {"10.0.2.0/24"})

    for node in member.nodes:
        node.kill()
    shutil.rmtree(member.directory / "data")
    shutil.copytree(tmp_path / "backup", manager.data_directory)
    member.run("member rotate-node-keys --grace-s 2")
    for node in member.nodes:
        node.restart()
    wait_until(lambda: count_key_changes(neighbor) == 2, 30)
    wait_until(lambda: manager.get("/v1/status")["has_quorum"])
    assert manager.request("PATCH", "/v1/prefixes", {"add": ["10.0.3.0/24"]}).status == 200
    wait_for_protected([manager, neighbor], {"10.0.2.0/24", "10.0.3.0/24"}, 20)


def test_replica_reports_that_its_signing_key_is_revoked(alliance):
    member, neighbor = start_alliance(alliance, 2)
    second = member.managers[1]
    key_file = member.directory / "manager/signing.key"
    stale_file = shutil.copy(key_file, member.directory / "manager/stale.key")
    config = second.config_file.read_text()
    second.config_file.write_text(config.replace("signing.key", "stale.key"))
    second.restart()
    second.wait_until_ready()
    member.run("member rotate-node-keys --grace-s 4")
    member.reload()
    wait_until(lambda: count_key_changes(neighbor) == 2)
    wait_until(lambda: "stale.key is valid" in str(second.get("/v1/status")["errors"]), 20)
    shutil.copy(key_file, stale_file)
    wait_until(lambda: second.get("/v1/status")["errors"] == [])


def test_member_file_keeps_the_rosters_key_until_it_is_retired(alliance):
    member = alliance.add_member()
    alliance.sign_roster()
    member.run("roster install --trust alliance.toml")

    def list_keys():
        entry = tomllib.loads((member.directory / "member.toml").read_text())
        return entry["members"][0]["signing_keys"]

    (roster_key,) = list_keys()
    for _ in range(6):
        member.run("member rotate-node-keys")
        assert roster_key in list_keys()
        member.publish_entry()
    assert len(list_keys()) == 4
    newest_key = list_keys()[-1]
    member.run("member retire-keys")
    assert list_keys() == [newest_key]
    member.publish_entry()
