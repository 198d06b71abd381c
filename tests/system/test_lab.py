"""The lab's own contract: its life cycle, its traffic, and the real effect of each fault."""

import concurrent.futures
import json
import os
import random
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest
from support.lab import BIN_DIRECTORY, is_process_alive, run_program, wait_until
from support.scenarios import find_link_end, generate_scenario, make_alert, make_chain, make_flood


def list_lab_processes(lab):
    command = ["pgrep", "--full", f"{lab.directory}/state/"]
    return subprocess.run(command, capture_output=True, text=True).stdout.split()


def make_fault(action, target, at_s=0, until_s=None, **fields):
    return {"action": action, "target": target, "at_s": at_s, "until_s": until_s, **fields}


def get_probe_status(lab, asn, link):
    probes = lab.get_manager(asn).get("/v1/probes")["probes"]
    return next(probe for probe in probes if probe["link"] == link)


@pytest.mark.sanitizer
def test_generated_scenario_is_limited_and_leaves_no_process(run_lab):
    scenario = generate_scenario(networks=3, probes=12, entries=3, flood_pps=2000, duration_s=24)
    lab = run_lab(scenario)

    (incident,) = lab.read_report()["incidents"]
    assert [entry["exemption"] for entry in incident["entries"]] == [None] * 3
    assert incident["flood_removed_fraction"] > 0.95
    assert list_lab_processes(lab) == []


def test_floods_of_every_vector_and_both_families_are_limited(run_lab):
    lab = run_lab(
        generate_scenario(
            networks=3, probes=12, entries=2, incidents=9, flood_pps=1000, duration_s=24
        )
    )

    rules = lab.read_history("rule", action="install")
    assert len({rule["vector"] for rule in rules}) == 8
    assert any(":" in rule["destination"] for rule in rules)


def test_report_shows_a_late_router_and_the_daemons_activity(start_lab):
    scenario = make_chain(duration_s=7, flows=[make_flood()], alerts=[make_alert()])
    lab = start_lab({**scenario, "round_trip_ms": 20})
    cluster = json.loads((lab.directory / "cluster.json").read_text())
    router_pid = cluster["networks"][0]["router_pid"]
    os.kill(router_pid, signal.SIGSTOP)
    time.sleep(1)
    os.kill(router_pid, signal.SIGCONT)
    wait_until(lambda: lab.read_history("end"))

    files = [lab.directory / "state" / "scenario.json", lab.directory / "history.jsonl"]
    command = [BIN_DIRECTORY / "bifrost-lab", "check", "--json", *files]
    timing = json.loads(subprocess.run(command, capture_output=True).stdout)["timing"]
    assert timing["lab_late"]
    assert timing["max_tick_delay_s"] > 0.7
    assert timing["roles"]["manager"]["cpu_s"] > 0
    assert timing["roles"]["manager"]["sent_bytes"] > 0


def test_run_fails_when_a_deadline_is_missed(create_lab):
    scenario = make_chain(duration_s=8, flows=[make_flood()], alerts=[make_alert()])
    # The deadline is shorter than the one-way delay to the entry.
    lab = create_lab({**scenario, "round_trip_ms": 200, "name_deadline_s": 0.09})

    assert lab.run().returncode == 1
    assert {violation["promise"] for violation in lab.read_report()["violations"]} == {"deadline"}


def test_run_waits_for_the_slower_attempt_of_a_hedged_trace(run_lab):
    faults = [make_fault("pause", "manager:64512/0", at_s=6, until_s=12)]
    traces = [{"at_s": 7, "flow": "flood", "sent_s": 5}]
    flows = [make_flood(id="flood")]
    lab = run_lab(make_chain(duration_s=7, flows=flows, traces=traces, faults=faults))

    (attempt,) = lab.read_history("attempt")
    assert attempt["status"] in (200, 503)


def test_too_long_directory_path_is_refused(create_lab, tmp_path):
    directory = tmp_path.joinpath(*["a" * 200] * 3)
    scenario_file = create_lab(make_chain()).scenario_file
    result = run_program("bifrost-lab", "run", scenario_file, "--directory", directory)

    assert result.returncode == 1 and "at most 400" in result.stderr
    assert not directory.exists()


def test_down_stops_paused_and_restarted_processes(start_lab):
    lab = start_lab(make_chain(warm_up_s=0, round_trip_ms=2))
    second_start = run_program("bifrost-lab", "up", lab.scenario_file, "--directory", lab.directory)
    assert "a lab is running" in second_start.stderr
    lab.get_enforcer(64513).pause()
    lab.get_manager(64512).restart()
    lab.get_manager(64512).wait_until_ready()
    lab.wait_for_event("exit", target="manager:64512/0", signal=signal.SIGKILL)
    os.kill(lab.read_cluster()["player_pid"], signal.SIGSTOP)

    assert run_program("bifrost-lab", "down", "--directory", lab.directory).returncode == 0
    assert list_lab_processes(lab) == []


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_run_leaves_no_process(create_lab, signal_number):
    lab = create_lab(make_chain(4))
    arguments = ["run", lab.scenario_file, "--directory", lab.directory]
    process = subprocess.Popen([BIN_DIRECTORY / "bifrost-lab", *arguments])
    wait_until(lambda: len(list_lab_processes(lab)) > 5)

    process.send_signal(signal_number)
    assert process.wait(60) != 0
    wait_until(lambda: not list_lab_processes(lab))


def test_failed_start_reports_the_daemons_error(create_lab):
    scenario = make_chain()
    scenario["networks"][0]["policy"] = {"no_such_setting": 1}
    lab = create_lab(scenario)

    result = lab.run()
    assert result.returncode == 1 and "no_such_setting" in result.stderr
    assert list_lab_processes(lab) == []


def test_scenario_beyond_the_descriptor_limit_is_refused(create_lab):
    def lower_limit():
        resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))

    lab = create_lab(generate_scenario(networks=40))
    arguments = ["up", lab.scenario_file, "--directory", lab.directory]
    result = run_program("bifrost-lab", *arguments, preexec_fn=lower_limit)

    assert result.returncode == 1 and "raise ulimit -n" in result.stderr
    assert not (lab.directory / "state").exists()


def test_clock_skew_and_steps_reach_the_daemons(start_lab):
    scenario = make_chain(faults=[make_fault("step_clock", "probe:a-b@64512", value=30000)])
    find_link_end(scenario, 64512, "a-b")["clock_skew_ms"] = -2000
    lab = start_lab({**scenario, "warm_up_s": 0})

    expected_offset_ms = pytest.approx(28000, abs=500)
    wait_until(lambda: get_probe_status(lab, 64512, "a-b")["clock_offset_ms"] == expected_offset_ms)


@pytest.mark.sanitizer
def test_partitions_disconnect_their_targets_until_they_end(start_lab):
    faults = [
        make_fault("partition", "manager:64513", until_s=25),
        make_fault("partition_outbound", "probe:a-b@64512", until_s=25),
    ]
    lab = start_lab(make_chain(warm_up_s=0, faults=faults))
    manager = lab.get_manager(64512)

    def is_disconnected():
        peers = manager.get("/v1/status")["neighbors"] + [get_probe_status(lab, 64512, "a-b")]
        return not any(peer["connected"] for peer in peers)

    wait_until(is_disconnected)
    assert get_probe_status(lab, 64512, "a-victim")["connected"]
    assert not lab.get_manager(64513).get("/v1/status")["ready"]
    manager.wait_until_ready()


@pytest.mark.parametrize("action", ["kill", "power_loss", "wipe_disk", "restore_old_disk"])
def test_disk_faults_discard_the_expected_data(start_lab, action):
    faults = [make_fault(action, "manager:64512", at_s=8, until_s=8)]
    scenario = make_chain(1, warm_up_s=0, alerts=[make_alert(at_s=2)], faults=faults)
    scenario["networks"][0]["manager_count"] = 1
    lab = start_lab(scenario)
    original = lab.get_manager(64512)
    if action == "restore_old_disk":
        lab.wait_for_event("fault", phase="snapshot")
    unsynced_file = Path(original.data_directory) / "unsynced"
    unsynced_file.write_text("content")

    assert "error" not in lab.wait_for_event("fault", phase="end")
    restarted = lab.get_manager(64512)
    restarted.wait_until_ready()

    assert is_process_alive(restarted.pid) and restarted.pid != original.pid
    keeps_unsynced_data = unsynced_file.exists() and unsynced_file.read_text() == "content"
    assert keeps_unsynced_data == (action == "kill")
    keeps_audit_log = bool(restarted.get("/v1/audit?action=incident_opened")["records"])
    assert keeps_audit_log == (action in ("kill", "power_loss"))
    # The enforcer has a copy of the incident.
    wait_until(lambda: restarted.get("/v1/incidents")["incidents"])


def test_slow_process_is_stopped_and_continued_repeatedly(start_lab):
    fault = make_fault("slow", "manager:64512/0", value=400, period_ms=1000)
    lab = start_lab(make_chain(1, warm_up_s=0, faults=[fault]))
    status_file = Path(f"/proc/{lab.get_manager(64512).pid}/status")

    for is_stopped in (True, False, True):
        wait_until(lambda: ("T (stopped)" in status_file.read_text()) == is_stopped)


def test_full_disk_stops_sealing_until_it_ends(start_lab):
    fault = make_fault("full_disk", "probe:a-b@64512", until_s=6)
    flows = [make_flood(start_s=0)]
    lab = start_lab(make_chain(warm_up_s=0, flows=flows, faults=[fault]))
    networks = lab.read_cluster()["networks"]
    (probe,) = (probe for probe in networks[0]["probes"] if probe["link"] == "a-b")

    wait_until(lambda: "No space left on device" in Path(probe["log_file"]).read_text())
    end_unix_s = lab.wait_for_event("fault", phase="end")["unix_s"]
    wait_until(
        lambda: (get_probe_status(lab, 64512, "a-b")["sealed_through_unix_s"] or 0) > end_unix_s
    )


def test_clients_connect_across_routers_until_a_flood_overloads_the_victim(run_lab):
    clients = make_flood("c", id="clients", attack=False, pps=100, start_s=0)
    flows = [clients, make_flood(pps=5000, start_s=3)]
    lab = run_lab(make_chain(3, duration_s=20, victim_answer_pps=500, flows=flows))

    def get_success_fraction(start_s, stop_s):
        events = [event for event in lab.read_history("traffic") if start_s < event["t_s"] < stop_s]
        counts = [flow for event in events for flow in event["flows"]]
        completed_count = sum(flow.get("completed_count", 0) for flow in counts)
        return completed_count / sum(flow.get("connection_count", 0) for flow in counts)

    assert get_success_fraction(1.5, 4.5) == 1
    # Two SYNs, each answered at about 9%. For 1,200 connections, the standard deviation is 0.011.
    assert 0.1 < get_success_fraction(7.5, 20) < 0.3


def test_operator_actions_approve_and_revoke_a_lease(start_lab):
    actions = [
        {"at_s": at_s, "action": action, "asn": 64513, "link": "b-edge"}
        for at_s, action in [(8, "approve"), (11, "revoke")]
    ]
    scenario = make_chain(duration_s=13, flows=[make_flood()], alerts=[make_alert()])
    scenario["networks"][1]["policy"] = {"mode": "manual"}
    lab = start_lab({**scenario, "actions": actions})
    lab.wait_for_event("end")

    assert [event["action"] for event in lab.read_history("action")] == ["approve", "revoke"]
    first_rule, *_, last_rule = lab.read_history("rule")
    assert first_rule["action"] == "install" and first_rule["t_s"] > 8
    assert last_rule["action"] == "remove" and last_rule["t_s"] > 11


def test_two_hosts_share_a_scenario_and_their_histories_merge(create_lab, tmp_path):
    subnet = f"127.255.{random.randrange(255)}"
    hosts = [f"{subnet}.{index}" for index in random.sample(range(1, 255), 2)]
    hosts_file = tmp_path / "hosts.json"
    hosts_file.write_text(json.dumps({"hosts": hosts, "secret": "0123456789abcdef"}))
    scenario = make_chain(4, duration_s=14, flows=[make_flood("bcd")], alerts=[make_alert()])
    labs = [create_lab(scenario) for _ in hosts]

    def start_host(lab, host):
        lab.start("--hosts", hosts_file, "--host", host).wait_for_event("end")
        return lab.directory / "history.jsonl"

    with concurrent.futures.ThreadPoolExecutor() as executor:
        histories = list(executor.map(start_host, labs, hosts))
    merged_file = tmp_path / "merged.jsonl"
    merged_file.write_text(run_program("bifrost-lab", "merge", *histories).stdout)
    result = run_program("bifrost-lab", "check", labs[0].scenario_file, merged_file, "--json")

    assert [len(lab.read_cluster()["networks"]) for lab in labs] == [2, 2]
    assert result.returncode == 0, result.stdout + result.stderr
    assert json.loads(result.stdout)["limited_p99_s"] is not None


def test_every_merged_alert_gets_incident_events_at_production_scale(run_lab):
    alerts = [make_alert(id=f"alert #{index}") for index in range(8)]
    lab = run_lab(make_chain(duration_s=16, rate_scale=1, flows=[make_flood()], alerts=alerts))
    named_events = [event for event in lab.read_history("incident") if event["body"]["ingress"]]
    assert {event["alert"] for event in named_events} == {alert["id"] for alert in alerts}


def test_minimal_scenario_is_read_from_a_pipe(tmp_path):
    text = '{"duration_s": 1, "networks": [{"asn": 64512}], "links": []}'
    result = run_program("bifrost-lab", "run", "/dev/stdin", "--directory", tmp_path, input=text)
    assert result.returncode == 0, result.stderr


def test_partitioned_daemon_stays_idle(start_lab):
    fault = make_fault("partition", "probe:a-b@64512")
    lab = start_lab(make_chain(warm_up_s=0, faults=[fault]))
    networks = json.loads((lab.directory / "cluster.json").read_text())["networks"]
    (pid,) = (probe["pid"] for probe in networks[0]["probes"] if probe["link"] == "a-b")

    wait_until(lambda: not get_probe_status(lab, 64512, "a-b")["connected"])

    cpu_time_ns = int(Path(f"/proc/{pid}/schedstat").read_text().split()[0])
    assert cpu_time_ns < 1e9
