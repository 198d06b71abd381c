"""The manual's backup and restore commands, and the health of a replica that cannot store."""

import concurrent.futures
import os
import re
import resource
import shutil
import signal
import subprocess
import threading
from pathlib import Path

from support.lab import send_request, wait_until
from support.scenarios import VICTIM, VICTIM_ASN, make_chain

MANUAL = Path(__file__).resolve().parents[2] / "docs" / "deployment.md"


def start_victim_managers(start_lab, count):
    scenario = make_chain()
    scenario["networks"][0]["manager_count"] = count
    lab = start_lab(scenario)
    return [lab.get_manager(VICTIM_ASN, index) for index in range(count)]


def read_manual_scripts():
    section = MANUAL.read_text().partition("## Back up and restore")[2].partition("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def test_backup_of_a_symbolic_link_includes_the_archive(tmp_path):
    volume = tmp_path / "volume"
    names = [
        "events.sqlite",
        "events.archive/segment",
        "member_joins.toml",
        "audited_settings.json",
        "flow_rates/ceilings",
        "revocations/ca.pem",
    ]
    for name in names:
        (volume / name).parent.mkdir(parents=True, exist_ok=True)
        (volume / name).touch()
    (tmp_path / "manager").symlink_to(volume)
    variables = {"DATA_DIRECTORY": str(tmp_path / "manager"), "BACKUP": str(tmp_path / "backup")}
    subprocess.run(["sh", "-ec", read_manual_scripts()[0]], env=os.environ | variables, check=True)
    assert [name for name in names if (tmp_path / "backup" / name).exists()] == names


def test_backup_of_running_manager_restores_acknowledged_changes(start_lab, tmp_path):
    backup_script, restore_script = read_manual_scripts()
    (manager,) = start_victim_managers(start_lab, 1)
    variables = {"DATA_DIRECTORY": manager.data_directory, "BACKUP": str(tmp_path / "backup")}
    alert = {"destination": VICTIM, "vector": "tcp_syn"}
    path = "/v1/incidents/" + manager.request("POST", "/v1/incidents", alert).body["id"]
    acknowledged_rates = []
    is_copied = threading.Event()

    def raise_tolerated_rate():
        for rate in range(1, 10_000):
            assert manager.request("PATCH", path, {"tolerated_pps": rate}).status == 200
            acknowledged_rates.append(rate)
            if is_copied.is_set():
                return

    with concurrent.futures.ThreadPoolExecutor() as pool:
        writer = pool.submit(raise_tolerated_rate)
        try:
            wait_until(lambda: len(acknowledged_rates) >= 20)
            min_rate = acknowledged_rates[-1]
            subprocess.run(["sh", "-ec", backup_script], env=os.environ | variables, check=True)
        finally:
            is_copied.set()
        writer.result()
    assert manager.request("DELETE", path).status == 200

    manager.kill()
    subprocess.run(["sh", "-ec", restore_script], env=os.environ | variables, check=True)
    manager.restart()
    manager.wait_until_ready()
    assert manager.get(path)["tolerated_pps"] >= min_rate
    assert len(manager.get("/v1/audit?action=tolerated_rate_set&limit=1000")["records"]) >= 20


def test_closed_incident_whose_findings_were_lost_has_unknown_rates(start_lab):
    (manager,) = start_victim_managers(start_lab, 1)
    wait_until(lambda: manager.get("/v1/status")["has_quorum"])
    alert = {"destination": VICTIM, "vector": "tcp_syn"}
    path = "/v1/incidents/" + manager.request("POST", "/v1/incidents", alert).body["id"]
    assert manager.request("DELETE", path).status == 200
    manager.kill()
    shutil.rmtree(manager.data_directory)
    manager.restart()
    wait_until(lambda: manager.request("GET", path).status == 200)
    incident = manager.get(path)
    assert (incident["offered_unknown"], incident["verdict_policy"]) == (True, "gated")


def test_stale_replica_does_not_deny_a_lease_or_an_entry(start_lab):
    first, second = start_victim_managers(start_lab, 2)
    alert = {"destination": VICTIM, "vector": "tcp_syn"}
    path = "/v1/incidents/" + first.request("POST", "/v1/incidents", alert).body["id"]
    lift = {"asn": VICTIM_ASN + 1, "link": "b-edge", "mode": "lifted"}

    def get_statuses():
        report = first.request("GET", "/v1/leases/0123456789abcdef/report")
        return report.status, first.request("POST", path + "/overrides", lift).status

    wait_until(lambda: get_statuses() == (404, 400))
    second.kill()
    wait_until(lambda: first.get("/v1/status")["history"] == "possibly_stale")
    assert get_statuses() == (503, 503)


def test_replica_that_cannot_store_is_not_ready(start_lab):
    first, second = start_victim_managers(start_lab, 2)
    health_url = first.metrics_url.replace("/metrics", "/healthz")
    # With SIGXFSZ ignored, RLIMIT_FSIZE makes writes fail as a full disk does.
    first.command = ["env", "--ignore-signal=XFSZ", *first.command]
    first.restart()
    first.wait_until_ready()
    limits = resource.prlimit(first.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(first.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    alert = {"destination": VICTIM, "vector": "tcp_syn"}
    assert second.request("POST", "/v1/incidents", alert).status == 201
    wait_until(lambda: first.get("/v1/status")["history"] == "possibly_stale")
    assert not first.get("/v1/status")["ready"]
    assert send_request("GET", health_url).status == 503

    resource.prlimit(first.pid, resource.RLIMIT_FSIZE, limits)
    first.wait_until_ready()
    wait_until(lambda: send_request("GET", health_url).status == 200)


def test_idle_manager_unlocks_its_database_after_a_start_on_a_full_disk(start_lab):
    def is_lock_reported():
        return "a backup cannot read" in str(manager.get("/v1/status")["warnings"])

    (manager,) = start_victim_managers(start_lab, 1)
    manager.kill(signal.SIGTERM)
    manager.command = ["prlimit", "--fsize=0:", "env", "--ignore-signal=XFSZ", *manager.command]
    manager.restart()
    wait_until(is_lock_reported)
    resource.prlimit(manager.pid, resource.RLIMIT_FSIZE, resource.getrlimit(resource.RLIMIT_FSIZE))
    wait_until(lambda: not is_lock_reported())
    database_file = Path(manager.data_directory) / "events.sqlite"
    subprocess.run(["sqlite3", database_file, "SELECT count(*) FROM events"], check=True)


def test_enforcer_that_cannot_store_registers_has_a_warning(start_lab):
    def has_warning():
        return "cannot store registers" in str(manager.get("/v1/status")["enforcers"])

    lab = start_lab(make_chain())
    manager, enforcer = lab.get_manager(VICTIM_ASN), lab.get_enforcer(VICTIM_ASN)
    enforcer.command = ["env", "--ignore-signal=XFSZ", *enforcer.command]
    enforcer.restart()
    wait_until(enforcer.read_metrics)
    limits = resource.prlimit(enforcer.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(enforcer.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    manager.request("POST", "/v1/incidents", {"destination": VICTIM})
    wait_until(has_warning)
    resource.prlimit(enforcer.pid, resource.RLIMIT_FSIZE, limits)
    wait_until(lambda: not has_warning())
