"""Rosters that end the connections over which they would spread."""

import re
import shutil
import socket
import ssl

import pytest

from support.lab import run_program, wait_until


def wait_for_version(managers, version):
    wait_until(
        lambda: all(each.get("/v1/status")["roster_version"] == version for each in managers),
        description=f"roster version {version}",
    )


def wait_for_all_answers(manager):
    wait_until(lambda: all(each["roster_version"] for each in manager.get("/v1/roster")["members"]))


def replace_text(file, pattern, replacement):
    text, count = re.subn(pattern, replacement, file.read_text())
    assert count > 0
    file.write_text(text)


def start_members(alliance, *replica_counts):
    members = [alliance.add_member(count) for count in replica_counts]
    alliance.start()
    alliance.wait_until_ready()
    return members


@pytest.mark.parametrize(("installer_index", "is_down"), [(0, False), (1, False), (2, True)])
def test_member_changes_its_only_neighbor(alliance, installer_index, is_down):
    first, second, third = members = start_members(alliance, 1, 1, 1)
    if is_down:
        first.managers[0].kill()
    replace_text(second.directory / "member.toml", r"neighbors = .*", "neighbors = []")
    replace_text(first.directory / "member.toml", r"neighbors = .*", f"neighbors = [{third.asn}]")
    alliance.run(f"roster update {first.directory}/member.toml {second.directory}/member.toml")
    alliance.sign_roster()
    members[installer_index].run("roster install")
    if is_down:
        wait_for_version([*second.managers, *third.managers], 4)
        first.managers[0].restart()
    wait_for_version(alliance.list_managers(), 4)
    wait_for_all_answers(first.managers[0])


def test_removed_replica_passes_on_its_removal(alliance):
    member, neighbor = start_members(alliance, 2, 1)
    remaining = member.managers[1]
    shutil.copy(member.directory / "roster.toml", member.directory / "second-host.toml")
    replace_text(remaining.config_file, '"roster.toml"', '"second-host.toml"')
    remaining.restart()
    remaining.wait_until_ready()
    replace_text(member.directory / "member.toml", r'{ name = "0", address = "[^"]*" },?', "")
    member.publish_entry()
    wait_for_version([remaining, *neighbor.managers], 3)


@pytest.mark.sanitizer
@pytest.mark.parametrize("change", ["address", "ca"])
def test_manager_with_an_empty_disk_gets_the_roster_that_it_needs_to_connect(alliance, change):
    member, neighbor = start_members(alliance, 1, 1)
    manager = member.managers[0]
    if change == "ca":
        neighbor.rotate_ca()
    else:
        neighbor.managers[0].kill()
        for file in (neighbor.directory / "member.toml", neighbor.managers[0].config_file):
            replace_text(file, ":7400", ":7401")
        neighbor.publish_entry()
        neighbor.managers[0].restart()
    version = 4 if change == "ca" else 3
    wait_for_version([manager], version)
    manager.kill()
    shutil.rmtree(manager.data_directory)
    manager.restart()
    wait_for_version([manager], version)
    wait_for_all_answers(manager)


def test_received_roster_is_stored_once_the_disk_allows_and_shown_as_installed(alliance):
    member, neighbor = start_members(alliance, 1, 1)
    manager = member.managers[0]
    stored_file = manager.data_directory / "received_roster.toml"
    stored_file.mkdir()  # No file can replace a directory.
    replace_text(neighbor.directory / "member.toml", "noc@", "abuse@")
    neighbor.publish_entry()
    wait_until(lambda: "cannot store the roster" in str(manager.get("/v1/status")["warnings"]))
    arguments = ["roster", "show", "--installed", "-d", member.directory]
    assert "may have installed a later roster" in run_program("bifrost", *arguments).stderr
    stored_file.rmdir()
    wait_until(stored_file.is_file)
    replace_text(member.directory / "member.toml", 'name = "0"', 'name = "1"')
    assert member.run("roster show --installed").split()[:2] == ["Version:", "3"]


def test_replica_starts_from_a_roster_before_its_members_ca_rotation(alliance):
    member, _ = start_members(alliance, 2, 1)
    replica = member.managers[1]
    shutil.copy(member.directory / "roster.toml", member.directory / "second-host.toml")
    replace_text(replica.config_file, '"roster.toml"', '"second-host.toml"')
    replica.restart()
    replica.wait_until_ready()
    member.rotate_ca()
    replica.kill()
    shutil.rmtree(replica.data_directory)
    replica.restart()
    wait_for_version([replica], 4)
    wait_for_all_answers(replica)


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    ("frame", "cause"),
    [
        (b"\x05\x00\x00\x02\x08\x09", "valid signatures of 0 trusted"),
        (b"\x05\x00\x00\x01\xff", "malformed roster offer"),
        (b"\x05\x7f\x00\x00" + bytes(40_000), "a roster offer exceeds"),
    ],
    ids=["unsigned", "malformed", "oversized"],
)
def test_invalid_offer_gets_no_reply(alliance, frame, cause):
    (member,) = start_members(alliance, 1)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(member.directory / "enforcer/0.pem")
    context.set_alpn_protocols(["bifrost-roster/1"])
    with context.wrap_socket(socket.create_connection(("127.0.0.1", 7400), 30)) as connection:
        connection.sendall(frame)
        wait_until(lambda: cause in member.managers[0].read_log())
        try:
            assert connection.recv(1) == b""
        except (ConnectionResetError, ssl.SSLEOFError):
            pass
