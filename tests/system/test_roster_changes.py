"""Changes of the roster, of keys and of links in a running alliance."""

import os
import re
import shutil
from pathlib import Path

import pytest

from support.lab import wait_until
from support.loopback_alliance import FIRST_ASN, RpkiCache, list_changes, wait_for_protected
from support.operator import run_cli
from support.packets import build_pcap, build_syn_frame

PREVIOUS_BIN = os.environ.get("BIFROST_PREVIOUS_BIN")
GRANT = "--grant 10.0.0.0/8"
ROA = ("10.0.1.0/24", FIRST_ASN, 24)


def list_versions(manager):
    return [member["roster_version"] for member in manager.get("/v1/roster")["members"]]


def list_signing_changes(manager):
    """Returns True for each added and False for each removed signing key."""
    changes = list_changes(manager, "keys_changed")
    return [old_value is None for name, old_value, _ in changes if name.endswith("signing_keys")]


@pytest.mark.sanitizer
def test_roster_installs_itself_except_where_the_operator_declines(alliance):
    first, second, manual = (alliance.add_member(count) for count in (1, 2, 1))
    config_file = manual.managers[0].config_file
    config_file.write_text(config_file.read_text().replace("auto_install = true", ""))
    alliance.start()
    alliance.wait_until_ready()
    late_replica = second.managers[1]
    late_replica.kill()

    joining = alliance.add_member()
    assert re.search(r"AS64515 +added +member +Member3", alliance.run("roster diff"))
    alliance.start(joining)
    first.run("roster install")
    wait_until(lambda: list_versions(first.managers[0])[:3] == [4, 4, 3])
    status = run_cli(first.managers[0], "roster", "status")
    assert re.search(r"AS64514 +Member2 +3 \(BEHIND\)", status)
    neighbors = second.managers[0].get("/v1/status")["neighbors"]
    assert [neighbor["roster_version"] for neighbor in neighbors] == [4, 3]
    shutil.copy(alliance.directory / "roster.toml", alliance.directory / "received.toml")
    assert "AS64515  added" in manual.run("roster diff received.toml")
    assert "No member has changed" in second.run("roster diff received.toml")
    manual.run("roster install")
    wait_until(lambda: list_versions(first.managers[0]) == [4] * 4)

    late_replica.restart()
    wait_until(lambda: late_replica.get("/v1/status")["roster_version"] == 4)
    wait_until(lambda: ("version", "3", "4") in list_changes(late_replica, "roster_changed"))
    assert ("AS64515.member", None, "Member3") in list_changes(late_replica, "roster_changed")
    for manager in alliance.list_managers():
        manager.kill()
    second.managers[0].restart()
    assert wait_until(lambda: second.managers[0].get("/v1/status"))["roster_version"] == 4


@pytest.mark.sanitizer
def test_node_keys_rotate_at_one_member_and_lock_out_a_copy(alliance):
    first = alliance.add_member(2, GRANT)
    neighbor, distant = (alliance.add_member().managers[0] for _ in range(2))
    first.add_probed_link("customer")
    alliance.start()
    alliance.wait_until_ready()
    run_cli(first.managers[0], "prefix", "add", "10.0.1.0/24")
    wait_for_protected([distant], {"10.0.1.0/24"})
    old_keys = shutil.copytree(first.directory / "manager", alliance.directory / "old-keys")

    for rotation_count in (1, 2):
        if rotation_count == 2:  # No member can depend on a key that the roster does not list.
            distant.kill()
            shutil.rmtree(distant.data_directory)
        first.run("member rotate-node-keys --grace-s 4")
        first.reload()
        wait_until(lambda: list_signing_changes(neighbor) == [True, False] * rotation_count)
    for node in first.nodes:
        assert "disconnected from" not in node.read_log()
    distant.restart()
    wait_for_protected([distant], {"10.0.1.0/24"})
    wait_until(lambda: list_versions(first.managers[1]) == list_versions(distant) == [3] * 3)
    names = {change[0] for change in list_changes(first.managers[0], "keys_changed")}
    assert names == {"certificate", "revoked_certificates", "AS64512.signing_keys"}

    # A manager with the previous certificate is refused.
    replica = first.managers[1]
    shutil.copy(old_keys / "1.pem", first.directory / "manager/1.pem")
    shutil.rmtree(replica.data_directory / "revocations")
    replica.restart()
    wait_until(lambda: re.search("certificate of manager:64512/1 rejected", neighbor.read_log()))
    # With a current certificate and the previous signing key, its answers are.
    first.managers[0].kill()
    first.run("certificate issue manager 1")
    shutil.copy(old_keys / "signing.key", first.directory / "manager/signing.key")
    replica.restart()
    wait_until(lambda: neighbor.get("/v1/status")["neighbors"][1]["connected"])
    wait_until(lambda: list_versions(neighbor) == [None, 3, 3])


@pytest.mark.parametrize("is_previous_release", [False, True])
def test_signing_key_stays_in_use_until_every_member_has_answered(alliance, is_previous_release):
    if is_previous_release and not PREVIOUS_BIN:
        pytest.skip("needs scripts/test-upgrade")
    options = {"bin_directory": Path(PREVIOUS_BIN).resolve()} if is_previous_release else {}
    first = alliance.add_member()
    neighbor = alliance.add_member().managers[0]
    distant = alliance.add_member(**options).managers[0]
    alliance.start()
    alliance.wait_until_ready()
    manager = first.managers[0]

    def wait_for_warning(text):
        wait_until(lambda: text in str(manager.get("/v1/status")["warnings"]))

    distant.kill()
    first.run("member rotate-node-keys --grace-s 2")
    first.reload()
    wait_for_warning("AS64514 has not reported its release")
    manager.kill()
    shutil.rmtree(manager.data_directory)
    manager.restart()
    wait_for_warning("AS64514 has not reported its release")
    wait_until(lambda: "revoked_certificates" in str(list_changes(manager, "keys_changed")))
    assert list_signing_changes(neighbor) == [True]

    distant.restart()
    if is_previous_release:
        wait_for_warning("the release of AS64514 knows only the roster's keys")
    else:
        wait_until(lambda: list_signing_changes(neighbor) == [True, False])
        assert "previous signing key" not in str(manager.get("/v1/status")["warnings"])
    wait_until(lambda: list_versions(manager) == [3] * 3)


@pytest.mark.parametrize("is_previous_release", [False, True])
def test_signing_key_stays_in_use_until_every_replica_is_upgraded(alliance, is_previous_release):
    if is_previous_release and not PREVIOUS_BIN:
        pytest.skip("needs scripts/test-upgrade")
    options = {"bin_directory": Path(PREVIOUS_BIN).resolve()} if is_previous_release else {}
    first = alliance.add_member()
    upgraded, late_replica = alliance.add_member(2, **options).managers
    manager = first.managers[0]

    def upgrade_manager(node):
        node.command[node.command.index("manager") - 1] = first.program

    def wait_for_deferral(reason):
        def has_ended():
            return list_signing_changes(manager) == [True, False]

        wait_until(lambda: has_ended() or reason in str(manager.get("/v1/status")["warnings"]))
        assert not has_ended()

    upgrade_manager(upgraded)
    alliance.start()
    alliance.wait_until_ready()
    if not is_previous_release:
        late_replica.kill()
    first.run("member rotate-node-keys --grace-s 2")
    first.reload()
    if is_previous_release:
        wait_for_deferral("the release of AS64513 knows only the roster's keys")
        assert re.search(r"AS64513 +Member1 +2 +3ceab89", run_cli(manager, "roster", "status"))
        late_replica.kill()
    wait_for_deferral("a manager of AS64513 is down")

    upgrade_manager(late_replica)
    late_replica.restart()
    wait_until(lambda: list_signing_changes(manager) == [True, False])
    assert "previous signing key" not in str(manager.get("/v1/status")["warnings"])


def test_link_is_added_and_removed_without_a_restart(alliance):
    member = alliance.add_member(2)
    alliance.start()
    alliance.wait_until_ready()

    def list_links():
        probes = [manager.get("/v1/probes")["probes"] for manager in member.managers]
        return [[(probe["link"], probe["connected"]) for probe in each] for each in probes]

    member.reload()
    probe = member.add_probed_link("customer")
    member.nodes.remove(probe)
    member.reload()
    member.nodes.append(probe)
    probe.restart()
    wait_until(lambda: list_links() == [[("customer", True)]] * 2)
    member.managers[1].pause()
    member.run("member remove-link customer")
    probe.kill()
    member.reload()
    member.managers[1].resume()
    wait_until(lambda: list_links() == [[], []])
    alliance.wait_until_ready()
    assert "revoked_certificates" in str(list_changes(member.managers[0], "keys_changed"))


@pytest.mark.skipif(not PREVIOUS_BIN, reason="needs scripts/test-upgrade")
def test_signing_key_stays_in_use_while_a_member_runs_the_previous_release(alliance):
    first = alliance.add_member()
    previous = alliance.add_member(bin_directory=Path(PREVIOUS_BIN).resolve())
    alliance.add_member()
    alliance.start()
    alliance.wait_until_ready()
    manager = first.managers[0]
    first.run("member rotate-node-keys --grace-s 2")
    first.reload()
    wait_until(lambda: "previous signing key stays" in str(manager.get("/v1/status")["warnings"]))
    wait_until(lambda: "revoked_certificates" in str(list_changes(manager, "keys_changed")))
    assert re.search(r"AS64513 +Member1 +3 +3ceab89", run_cli(manager, "roster", "status"))
    assert list_versions(manager) == [3] * 3

    alliance.run(f"roster update {first.directory}/member.toml")
    alliance.sign_roster()
    previous.run("roster install")
    wait_until(lambda: list_versions(manager) == [4] * 3)


@pytest.mark.skipif(not PREVIOUS_BIN, reason="needs scripts/test-upgrade")
def test_previous_release_ignores_publications_and_refuses_grants(alliance):
    first = alliance.add_member()
    previous = alliance.add_member(bin_directory=Path(PREVIOUS_BIN).resolve())
    distant = alliance.add_member().managers[0]
    first.append_settings(RpkiCache(alliance.namespace, alliance.directory, [ROA]).settings)
    alliance.start()
    alliance.wait_until_ready()
    manager = first.managers[0]
    run_cli(manager, "prefix", "add", ROA[0])
    wait_for_protected([manager], {ROA[0]})
    capture = build_pcap([build_syn_frame(1, "10.0.1.1")])
    unreached = manager.request("POST", "/v1/traces", capture).body["unreached"]
    assert [each["reason"] for each in unreached if each["asn"] == previous.asn] == ["refused"]
    assert distant.get(f"/v1/prefixes?asn={first.asn}")["source_counts"] == {"roster": 1}
    assert "disconnected from" not in manager.read_log()

    with (first.directory / "member.toml").open("a") as member_file:
        member_file.write('grants = ["10.0.0.0/8"]\n')
    alliance.run(f"roster update {first.directory}/member.toml")
    assert "3ceab89 refuse" in alliance.run("roster diff")
    alliance.sign_roster()
    first.run("roster install")
    wait_until(lambda: re.search("unknown setting.*grants", previous.managers[0].read_log()))
    assert list_versions(manager) == [4, 3, 3]
