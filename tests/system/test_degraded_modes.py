"""Failures that need a real process: each gives its error code, log line and metric."""

import json
import os
import re
import resource
import shutil
import signal
import socket
import time
import tomllib
from pathlib import Path

from support.lab import run_program, wait_until
from support.scenarios import VICTIM, VICTIM_ASN, make_chain

ALERT = {"destination": VICTIM, "vector": "tcp_syn"}


def wait_for_metric(node, series, condition):
    wait_until(
        lambda: condition(node.read_metrics().get(f"bifrost_{series}", -1)), description=series
    )


def test_manager_reports_and_recovers_from_resource_limits(start_lab):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    # With SIGXFSZ ignored, RLIMIT_FSIZE makes writes fail as a full disk does.
    manager.command = ["env", "--ignore-signal=XFSZ", *manager.command]
    manager.restart()
    manager.wait_until_ready()

    limits = resource.prlimit(manager.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(manager.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    response = manager.request("POST", "/v1/incidents", ALERT)
    assert (response.status, response.body["error"]["code"]) == (503, "unavailable")
    assert "is being handled, but this replica could not store it" in response.text
    (incident,) = manager.get("/v1/incidents")["incidents"]
    assert incident["state"] == "open"
    response = manager.request("PATCH", f"/v1/incidents/{incident['id']}", {"tolerated_pps": 50})
    assert (response.status, response.body["error"]["code"]) == (500, "storage_error")
    wait_for_metric(manager, "store_write_errors_total", lambda count: count > 0)
    doctor = run_program("bifrost", "doctor", "--json", "--config", manager.config_file)
    results = [(check["check"], check["result"]) for check in json.loads(doctor.stdout)["checks"]]
    assert doctor.returncode != 0 and ("manager", "error") in results
    wait_for_metric(manager, 'api_responses_total{status="500"}', lambda count: count == 1)
    resource.prlimit(manager.pid, resource.RLIMIT_FSIZE, limits)
    assert manager.request("POST", "/v1/incidents", ALERT).status in (200, 201)
    assert manager.get("/v1/audit")["records"][-1]["action"] == "incident_opened"

    limits = resource.prlimit(manager.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(manager.pid, resource.RLIMIT_NOFILE, (0, limits[1]))
    with socket.create_connection(manager.listen.rsplit(":", 1)):
        wait_until(lambda: "cannot accept a connection" in manager.read_log())
    resource.prlimit(manager.pid, resource.RLIMIT_NOFILE, limits)
    wait_for_metric(manager, "tcp_accept_failures_total", lambda count: count > 0)


def test_manager_reports_invalid_reloads_and_lost_nodes(start_lab):
    lab = start_lab(make_chain())
    manager = lab.get_manager(VICTIM_ASN)
    metrics = manager.read_metrics()
    assert metrics["bifrost_roster_version"] == metrics["bifrost_roster_newest_version"] == 1
    assert metrics["bifrost_certificate_expiry_timestamp_seconds"] > time.time()
    assert metrics["bifrost_rpc_sent_bytes_total"] > 0
    wait_for_metric(manager, "history_current", lambda value: value == 1)
    wait_for_metric(manager, 'probe_connected{link="a-b"}', lambda value: value == 1)
    wait_for_metric(manager, 'probe_clock_offset_seconds{link="a-b"}', lambda value: abs(value) < 1)
    probe = lab.get_probe(VICTIM_ASN, "a-b")
    wait_for_metric(probe, "probe_coverage_ratio", lambda ratio: 0 < ratio <= 1)

    config_file = Path(manager.config_file)
    tls_settings = tomllib.loads(config_file.read_text())["tls"]
    (config_file.parent / tls_settings["certificate_file"]).write_text("invalid")
    config_file.write_text("unknown_setting = 1\n" + config_file.read_text())
    os.kill(manager.pid, signal.SIGHUP)
    wait_for_metric(manager, "tls_reload_failures_total", lambda count: count == 1)
    wait_for_metric(manager, "config_reload_failures_total", lambda count: count == 1)
    assert "keeping the old certificate" in manager.read_log()
    assert "unknown_setting" in manager.read_log()

    probe.kill()
    lab.get_enforcer(VICTIM_ASN).kill()
    wait_for_metric(manager, 'probe_connected{link="a-b"}', lambda value: value == 0)
    wait_for_metric(manager, "rpc_unavailable_peers", lambda count: count == 2)
    response = manager.request("DELETE", "/v1/leases")
    assert (response.status, response.body["error"]["code"]) == (503, "unavailable")


def test_manager_with_old_roster_and_empty_disk_drops_revoked_member(start_lab):
    lab = start_lab(make_chain(3))
    manager = lab.get_manager(VICTIM_ASN + 1)
    manager.kill()
    config_file = Path(manager.config_file)
    config_text = config_file.read_text()
    shutil.rmtree(config_file.parent / tomllib.loads(config_text)["data_directory"])
    state_directory = lab.directory / "state"
    shutil.copy(state_directory / "roster.toml", state_directory / "old-roster.toml")
    config_file.write_text(config_text.replace("roster.toml", "old-roster.toml"))
    for command in f"roster remove {VICTIM_ASN + 2}", "roster sign --key alliance.key":
        result = run_program("bifrost", *command.split(), cwd=state_directory)
        assert result.returncode == 0, result.stderr

    manager.restart()
    wait_for_metric(manager, "roster_newest_version", lambda version: version == 2)
    assert manager.get("/v1/status")["roster_version"] == 1
    members = manager.get("/v1/members")["members"]
    assert [member["asn"] for member in members] == [VICTIM_ASN, VICTIM_ASN + 1]
    assert "applying only the revocations of version 2" in manager.read_log()


def remove_first_manager(lab, is_stopped):
    """Returns a running manager that every other manager's roster file lacks."""
    removed, remaining = lab.get_manager(VICTIM_ASN, 0), lab.get_manager(VICTIM_ASN, 1)
    state_directory = lab.directory / "state"
    roster_file = state_directory / "roster.toml"
    shutil.copy(roster_file, state_directory / "old-roster.toml")
    config_file = Path(removed.config_file)
    config_file.write_text(config_file.read_text().replace("roster.toml", "old-roster.toml"))
    removed.restart()
    for manager in removed, remaining:
        manager.wait_until_ready()
    if is_stopped:
        removed.kill()

    text = roster_file.read_text().replace("version = 1", "version = 2", 1)
    text, removed_count = re.subn(r'\{ *name = "0"[^}]*\},', "", text, count=1)
    assert removed_count == 1
    roster_file.write_text(text)
    result = run_program("bifrost", "roster", "sign", "--key", "alliance.key", cwd=state_directory)
    assert result.returncode == 0, result.stderr
    if is_stopped:
        for manager in remaining, *(lab.get_manager(VICTIM_ASN + 1, index) for index in (0, 1)):
            wait_for_metric(manager, "roster_version", lambda version: version == 2)
        removed.restart()
    return removed


def test_manager_that_was_stopped_during_its_removal_accepts_no_change(start_lab):
    removed = remove_first_manager(start_lab(make_chain()), is_stopped=True)
    wait_until(lambda: removed.get("/v1/status")["history"] != "catching_up")
    assert removed.request("POST", "/v1/incidents", ALERT).status == 503


def test_removed_manager_fetches_the_roster_from_its_replica(start_lab):
    removed = remove_first_manager(start_lab(make_chain()), is_stopped=False)
    wait_for_metric(removed, "roster_newest_version", lambda version: version == 2)
    wait_until(lambda: removed.get("/v1/connections")["connections"] == [])
    assert removed.request("POST", "/v1/incidents", ALERT).status == 503
