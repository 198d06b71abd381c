"""Timelines, volumes, notes, exports and list filters, on real daemons."""

import concurrent.futures
import csv
import os
import shutil
import signal
import time
from pathlib import Path
from typing import Any

import pytest

from support.lab import Manager, send_request, wait_until
from support.openapi import assert_error
from support.operator import append_settings, run_cli, wait_for_limits
from support.scenarios import VICTIM, VICTIM_ASN, make_alert, make_chain, make_flood


def start_replicas(start_lab: Any, **fields: Any) -> tuple[Any, Manager, Manager]:
    scenario = make_chain(**fields)
    scenario["networks"][0]["manager_count"] = 2
    lab = start_lab(scenario)
    return lab, lab.get_manager(VICTIM_ASN, 0), lab.get_manager(VICTIM_ASN, 1)


def list_events(manager: Manager, incident_id: str) -> list[str]:
    timeline = manager.get(f"/v1/incidents/{incident_id}/timeline")
    return [event["event"] for event in timeline["events"]]


@pytest.mark.sanitizer
def test_timeline_and_volumes_outlast_the_driver_and_later_incidents(start_lab: Any) -> None:
    lab, first, second = start_replicas(start_lab, flows=[make_flood()], alerts=[make_alert()])
    incident_id = wait_for_limits(first, {"b-edge": "active"})["id"]
    path = f"/v1/incidents/{incident_id}"
    wait_until(lambda: "limit_placed" in list_events(second, incident_id))
    run_cli(first, "incident", "note", incident_id, "-", input="Called *AS64513*.\r\n<b>Ticket 7")
    run_cli(first, "incident", "update", incident_id, "--tolerated-pps=70")
    driver, standby = (first, second) if first.get(path)["driver"] == "0" else (second, first)
    driver.kill()
    wait_until(lambda: standby.get(path)["volumes"])  # Null until two reports of a driver arrive.
    wait_until(lambda: standby.get(path)["volumes"]["measured_s"] > 6)
    run_cli(standby, "limit", "lift", incident_id, VICTIM_ASN + 1, "b-edge")
    wait_until(lambda: "limit_ended" in list_events(standby, incident_id))
    run_cli(standby, "incident", "close", incident_id)
    driver.restart()
    driver.wait_until_ready()

    export = run_cli(driver, "incident", "export", incident_id, "--notes=all", "--json")
    events = {event["event"]: event for event in export["timeline"]["events"]}
    names = [event["event"] for event in export["timeline"]["events"]]
    assert names[0] == "incident_opened"
    assert sorted(names[1:4]) == ["entry_named", "flood_detected", "limit_placed"]
    assert names[4:] == [
        "note",
        "tolerated_rate_set",
        "link_override_set",
        "limit_ended",
        "incident_closed",
    ]
    for name, action in ("limit_placed", "install"), ("limit_ended", "remove"):
        rule = lab.wait_for_event("rule", action=action)
        assert events[name]["unix_s"] == pytest.approx(rule["unix_s"], abs=3)
    volumes = export["incident"]["volumes"]
    duration_s = events["incident_closed"]["unix_s"] - events["incident_opened"]["unix_s"]
    assert 6 < volumes["measured_s"] <= duration_s
    assert volumes["offered_packets"] == pytest.approx(2000 * volumes["measured_s"], rel=0.25)
    assert volumes["delivered_packets"] < volumes["offered_packets"] / 2
    assert 40 <= volumes["offered_bytes"] / volumes["offered_packets"] <= 64
    for option in "--format=markdown", "--format=json":
        assert "Ticket 7" not in str(run_cli(driver, "incident", "export", incident_id, option))
    options = ["--format=markdown", "--notes=all"]
    markdown = run_cli(driver, "incident", "export", incident_id, *options)
    assert "Called \\*AS64513\\*." in markdown and "\\<b\\>Ticket 7" in markdown
    assert "Ticket 7" in run_cli(driver, "incident", "timeline", incident_id)
    assert "Called *AS64513*. <b>Ticket 7" in run_cli(driver, "audit", "--action=note_added")
    assert "Ticket 7" not in run_cli(driver, "incident", "report", incident_id, "--json")
    text = run_cli(driver, "incident", "export", incident_id, "--format=csv")
    assert len(list(csv.DictReader(text.splitlines()))) == len(export["incident"]["rate_history"])

    def open_and_close_incident(host: int) -> None:
        alert = {"destination": f"2001:db8:0:{host:x}::1", "vector": "udp"}
        other_id = driver.request("POST", "/v1/incidents", alert).body["id"]
        assert driver.request("DELETE", f"/v1/incidents/{other_id}").status == 200

    since = time.time()
    with concurrent.futures.ThreadPoolExecutor(12) as executor:
        list(executor.map(open_and_close_incident, range(204)))
    standby.restart()
    standby.wait_until_ready()
    restored = standby.get(f"{path}/export?notes=all")
    assert restored["timeline"]["events"] == export["timeline"]["events"]
    assert restored["incident"]["volumes"]["offered_packets"] == volumes["offered_packets"]
    assert restored["incident"]["ingress"] == export["incident"]["ingress"]

    def list_ids(*options: str) -> list[str]:
        response = run_cli(standby, "incident", "list", *options, "--json")
        return [incident["id"] for incident in response["incidents"]]

    page = standby.get("/v1/incidents")
    assert len({*list_ids(), *list_ids(f"--before={page['next']}")}) == 205
    assert list_ids("--destination=198.18.0.0/16") == list_ids(f"--until={since}") == [incident_id]
    assert len(list_ids(f"--since={since}", "--limit=1000")) == 204
    assert list_ids("--until=1h") == []
    records = run_cli(standby, "audit", f"--until={since}", "--since=1h", "--json")["records"]
    assert {record["incident_id"] for record in records} == {incident_id}
    records = standby.get(f"/v1/audit?since={since}&destination={VICTIM}")["records"]
    assert records == []
    ingress = lab.get_manager(VICTIM_ASN + 1)
    for destination, count in (VICTIM, 1), ("198.18.0.2", 0):
        leases = ingress.get(f"/v1/leases?state=ended&destination={destination}")["leases"]
        assert len(leases) == count


def test_confirmed_note_outlasts_the_disks_of_both_managers(start_lab: Any) -> None:
    lab, first, second = start_replicas(start_lab)
    incident = first.request("POST", "/v1/incidents", {"destination": VICTIM, "vector": "udp"}).body
    path = f"/v1/incidents/{incident['id']}/notes"
    token = Path(first.token_file).read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "If-Match": first.get("/v1/version")["etag"]}
    copies = [
        send_request("POST", manager.api_url + path, {"text": "first"}, headers).body
        for manager in (first, second)
    ]
    assert copies[0] == copies[1] == first.request("POST", path, {"text": "first"}).body

    second.kill()
    assert first.request("POST", path, {"text": "second"}).status == 200
    first.kill()
    for manager in first, second:
        shutil.rmtree(manager.data_directory)
        manager.restart()
    second.wait_until_ready()
    assert [note["text"] for note in second.get(path)["notes"]] == ["first", "second"]
    wait_until(lambda: len(second.get("/v1/audit?action=note_added&actor=lab")["records"]) >= 2)

    first.kill()
    lab.get_enforcer(VICTIM_ASN).kill()
    assert_error(second.request("POST", path, {"text": "third"}), 503, "unconfirmed")
    first.restart()
    lab.get_enforcer(VICTIM_ASN).restart()
    wait_until(lambda: second.request("POST", path, {"text": "third"}).status == 200)
    assert [note["text"] for note in first.get(path)["notes"]] == ["first", "second", "third"]


def test_audit_log_tells_entries_of_one_prefix_apart(start_lab):
    _, first, _ = start_replicas(start_lab)
    entry = '[[detector.thresholds]]\nprefix = "198.18.0.0/24"\nvector = "{}"\nthreshold_pps = {}\n'
    append_settings(first, entry.format("udp", 7001) + entry.format("icmp", 7002))
    config_file = Path(first.config_file)
    config_file.write_text(config_file.read_text().replace("pps = 7001", "pps = 7003"))
    first.restart()
    first.wait_until_ready()
    wait_until(lambda: "7001 -> 7003" in run_cli(first, "audit"), 20)


def test_second_close_with_a_silence_is_audited_once(start_lab):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    alert = {"destination": VICTIM, "vector": "tcp_syn"}
    incident_id = manager.request("POST", "/v1/incidents", alert).body["id"]
    path = f"/v1/incidents/{incident_id}"
    assert manager.request("DELETE", path).status == 200
    token = Path(manager.token_file).read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "If-Match": manager.get("/v1/version")["etag"]}
    url = f"{manager.api_url}{path}?silence_s=600"
    for _ in range(2):
        assert send_request("DELETE", url, None, headers).status == 200
    records = manager.get(f"/v1/audit?incident={incident_id}&action=detector_silenced")["records"]
    assert [(record["actor"], record["silence_s"]) for record in records] == [("lab", 600)]
    assert list_events(manager, incident_id).count("detector_silenced") == 1


@pytest.mark.xfail(strict=True, reason="KnownIssue: the previous settings are only on that disk")
def test_policy_edit_at_a_start_with_an_empty_disk_is_audited(alliance):
    member = alliance.add_member(2)
    alliance.start()
    alliance.wait_until_ready()
    first, second = member.managers
    first.kill()
    shutil.rmtree(first.data_directory)
    member.append_settings('[[prefixes]]\nprefix = "198.18.0.0/24"\nmode = "manual"\n')
    first.restart()
    first.wait_until_ready()
    wait_until(lambda: second.get("/v1/audit?action=policy_changed")["records"], 5)


def test_audit_log_names_each_source_of_simultaneous_alerts(alliance):
    member = alliance.add_member()
    names = ["first", "second", "third"]
    for name in names:
        member.run(f"token add {name} --unscoped")
    alliance.start()
    alliance.wait_until_ready()
    manager = member.managers[0]
    alert = {"destination": "198.18.0.7", "vector": "udp"}
    operator_token_file = manager.token_file
    for name in names:
        manager.token_file = operator_token_file.with_name(f"{name}.token")
        response = manager.request("POST", "/v1/incidents", alert)
        assert response.status in (200, 201)
    records = manager.get(f"/v1/audit?incident={response.body['id']}")["records"]
    assert {record["actor"] for record in records} >= set(names)


def test_clock_step_does_not_prolong_a_silence(start_lab):
    step = {"action": "step_clock", "target": f"manager:{VICTIM_ASN}", "at_s": 0, "until_s": 15}
    lab = start_lab(make_chain(faults=[{**step, "value": 7_200_000}]))
    manager = lab.get_manager(VICTIM_ASN)
    wait_until(lambda: manager.get("/v1/session")["unix_s"] > time.time() + 7000)
    alert = {"destination": VICTIM, "vector": "tcp_syn"}
    path = "/v1/incidents/" + manager.request("POST", "/v1/incidents", alert).body["id"]
    manager.request("DELETE", path + "?silence_s=60")
    wait_until(lambda: manager.get("/v1/session")["unix_s"] < time.time() + 7000)
    assert manager.get(path)["silenced_until_unix_s"] < time.time() + 120


def test_audit_log_records_policy_changes_at_a_reload_and_a_start(start_lab: Any) -> None:
    _, first, second = start_replicas(start_lab)
    config_file = Path(first.config_file)

    def list_changes() -> list[tuple[str, ...]]:
        query = f"action=policy_changed&actor=manager:{VICTIM_ASN}/0&destination=198.18.0.9"
        records = second.get(f"/v1/audit?{query}")["records"]
        return [
            (change["name"], change["old_value"], change["new_value"])
            for record in reversed(records)
            for change in record["changes"]
        ]

    text = config_file.read_text() + '\n[[prefixes]]\nprefix = "198.18.0.0/24"\nmode = "manual"\n'
    config_file.write_text(text)
    os.kill(first.pid, signal.SIGHUP)
    name = "prefixes[198.18.0.0/24]"
    expected = [(f"{name}.mode", None, '"manual"'), (f"{name}.prefix", None, '"198.18.0.0/24"')]
    wait_until(lambda: list_changes() == expected)
    wait_until(lambda: name in Path(first.data_directory, "audited_settings.json").read_text())
    first.kill()
    config_file.write_text(text.replace('mode = "manual"', 'mode = "observe"'))
    first.restart()
    wait_until(lambda: list_changes() == [*expected, (f"{name}.mode", '"manual"', '"observe"')])
    assert f'{name}.mode: "manual" -> "observe"' in run_cli(second, "audit")


def test_note_retried_across_a_partition_is_audited_once(start_lab: Any) -> None:
    target = f"manager:{VICTIM_ASN}/1"
    partition = {"action": "partition", "target": target, "at_s": 3, "until_s": 9}
    lab = start_lab(make_chain(faults=[partition]))
    first, second = (lab.get_manager(VICTIM_ASN, index) for index in range(2))
    incident = first.request("POST", "/v1/incidents", {"destination": VICTIM}).body
    path = f"/v1/incidents/{incident['id']}/notes"
    wait_until(lambda: second.request("GET", path).status == 200)
    token = Path(first.token_file).read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "If-Match": first.get("/v1/version")["etag"]}
    lab.wait_for_event("fault", phase="begin")
    for manager in second, first:
        send_request("POST", manager.api_url + path, {"text": "retried"}, headers)
    lab.wait_for_event("fault", phase="end")
    wait_until(lambda: first.get(path)["history"] == "current")

    assert [note["text"] for note in first.get(path)["notes"]] == ["retried"]
    assert len(first.get("/v1/audit?action=note_added")["records"]) == 1
