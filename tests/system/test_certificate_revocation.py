"""The revocation of one node's certificate in a running alliance."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from support.lab import run_program, wait_until
from support.scenarios import VICTIM_ASN, make_chain
from test_onboarding import INIT, Workspace

REVOKED_NODE = f"manager:{VICTIM_ASN}/1"


def get_connection(manager, node):
    connections = manager.get("/v1/connections")["connections"]
    return next(connection for connection in connections if connection["node"] == node)


@pytest.mark.sanitizer
def test_list_spreads_from_one_node_and_outlasts_a_restart(start_lab):
    lab = start_lab(make_chain())
    replica, revoked = (lab.get_manager(VICTIM_ASN, index) for index in range(2))
    neighbor = lab.get_manager(VICTIM_ASN + 1)
    enforcer = lab.get_enforcer(VICTIM_ASN)
    ca_file = Path(revoked.command[-1]).parents[1] / "ca.crt"
    initial_ca_text = ca_file.read_text()
    pattern = f"connected to {REVOKED_NODE}, certificate serial number (\\w+)"
    serial_number = re.search(pattern, neighbor.read_log())[1]

    # The revoked node passes on nothing.
    revoked.pause()
    arguments = ("manager", "1", "--serial", serial_number, "--directory", ca_file.parent)
    result = run_program("bifrost", "certificate", "revoke", *arguments)
    assert result.returncode == 0, result.stderr
    os.kill(enforcer.pid, signal.SIGHUP)
    for manager in (replica, neighbor):
        wait_until(lambda: f"{serial_number} is revoked" in manager.read_log())
        assert not get_connection(manager, REVOKED_NODE)["connected"]
    assert get_connection(neighbor, f"manager:{VICTIM_ASN}/0")["connected"]

    # Only the neighbor's own disk can tell it after this.
    wait_until(lambda: list(Path(neighbor.data_directory).glob("revocations/*.pem")))
    ca_file.write_text(initial_ca_text)
    for node in (revoked, replica, lab.get_manager(VICTIM_ASN + 1, 1), neighbor):
        node.kill()
    for revocations in Path(revoked.data_directory).glob("revocations/*"):
        revocations.unlink()
    log_size = len(neighbor.read_log())
    neighbor.restart()
    revoked.restart()
    wait_until(lambda: f"{serial_number} is revoked" in neighbor.read_log()[log_size:])
    assert f"connected to {REVOKED_NODE}" not in neighbor.read_log()[log_size:]


def test_revocation_replaces_the_certificate_and_outlasts_a_rotation(tmp_path):
    workspace = Workspace(tmp_path)
    workspace.run(f"{INIT} -d a --asn 64512 --prefix 198.18.0.0/22")

    def run_openssl(command):
        return subprocess.run(
            ["openssl", *command.split()], cwd=workspace.directory, capture_output=True, text=True
        )

    def is_revoked(name):
        result = run_openssl(f"verify -crl_check -CAfile a/ca.crt {name}")
        assert result.returncode == 0 or "certificate revoked" in result.stderr, result.stderr
        return result.returncode != 0

    for name in ("renewed.pem", "revoked.pem"):
        workspace.run("certificate issue probe a-b -d a")
        shutil.copy(workspace.directory / "a/probe/a-b.pem", workspace.directory / name)
    workspace.run("certificate revoke probe a-b -d a")
    names = ("renewed.pem", "revoked.pem", "a/probe/a-b.pem")
    assert list(map(is_revoked, names)) == [False, True, False]

    serial_number = run_openssl("x509 -noout -serial -in renewed.pem").stdout.partition("=")[2]
    output = workspace.run(f"certificate revoke probe a-b -d a --serial {serial_number}")
    assert "a-b.pem" not in output
    workspace.run("member rotate-keys -d a")
    assert list(map(is_revoked, names)) == [True, True, False]
    workspace.assert_refused("certificate revoke probe absent -d a", "a/probe/absent.pem")
    workspace.assert_refused("certificate revoke probe a-b -d a --serial xyz", "hexadecimal")
