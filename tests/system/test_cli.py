"""The operator's commands, against running managers."""

import http.server
import json
import re
import shutil
import subprocess
import threading
import time
from pathlib import Path

import pytest

from support.lab import BIN_DIRECTORY, run_program, wait_until
from support.operator import (
    make_approval_scenario,
    make_undecided_scenario,
    run_cli,
    wait_for_limits,
)
from support.packets import build_pcap, build_syn_frame
from support.scenarios import VICTIM_ASN, make_alert, make_chain, make_clients, make_flood


def test_error_that_cannot_be_printed_gives_status_1(tmp_path):
    command = [BIN_DIRECTORY / "bifrost", "config", "check", tmp_path / "manager.toml"]
    (tmp_path / "manager.toml").write_text("=")
    with open("/dev/full", "w") as full_disk:
        assert subprocess.run(command, stderr=full_disk).returncode == 1


def test_local_command_prefers_the_operators_token_to_a_programs(start_lab):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    config_file = Path(manager.config_file)
    config_file.with_name("operator.token").write_text("operator-0123456789abcdef")
    entry = '{name = "operator", role = "operator", file = "operator.token"}'
    text = re.sub(r"(tokens = \[.*)\]", rf"\1, {entry}]", config_file.read_text())
    config_file.write_text(text)
    manager.restart()
    manager.wait_until_ready()
    result = run_program("bifrost", "whoami", "--json", "--config", config_file)
    assert json.loads(result.stdout)["name"] == "operator"


def test_incident_from_alert_to_closure(start_lab):
    lab = start_lab(make_approval_scenario())
    victim, ingress = lab.get_manager(VICTIM_ASN), lab.get_manager(VICTIM_ASN + 2)
    assert run_cli(victim, "incident", "list") == "No incidents.\n"
    lab.sleep_until(3)

    options = ["--vector", "TCP-SYN", "--observed-bps", "2e9", "--json"]
    incident = run_cli(victim, "alert", "198.18.0.1", *options)
    assert incident["observed_bps"] == 2e9
    incident_id = incident["id"]
    wait_for_limits(victim, {"b-edge": "active", "c-edge": "awaiting_approval"})
    assert "tcp_syn to 198.18.0.1/32" in run_cli(victim, "incident", "list")
    shown = run_cli(victim, "incident", "show", incident_id)
    assert "└─ AS64513 Network 64513, via a-b" in shown
    assert "└─ enters on external link c-edge" in shown
    assert "kbit/s" in shown
    assert "750 pps" in run_cli(victim, "incident", "update", incident_id, "--tolerated-pps", 750)

    duplicate = run_cli(victim, "alert", "198.18.0.1", "--vector=tcp_syn", "--tolerated-pps=600")
    assert "merged into it; its tolerated rate is now 600 pps" in duplicate

    report = run_cli(victim, "incident", "report", incident_id)
    assert "| AS64514 Network 64514 | c-edge |" in report
    dot = run_cli(victim, "incident", "report", incident_id, "--format", "dot")
    layout = subprocess.check_output(["dot", "-Tplain"], input=dot, text=True)
    assert "edge as64514 as64513" in layout

    (lease,) = wait_until(lambda: run_cli(ingress, "lease", "list", "--json")["leases"])
    assert "awaiting_approval" in run_cli(ingress, "lease", "list")
    run_cli(ingress, "lease", "approve", lease["id"], "--unless-revoked")
    lab.wait_for_event("rule", action="install", link="c-edge")

    def has_drops_and_samples():
        (reported,) = run_cli(ingress, "lease", "report", lease["id"], "--json")["leases"]
        return reported.get("dropped_packet_count", 0) > 0 and reported["sample_headers"]

    headers = wait_until(has_drops_and_samples)
    assert {(header["destination"], header["tcp_flags"]) for header in headers} == {
        ("198.18.0.1", 2)
    }
    assert "revoked" in run_cli(ingress, "lease", "revoke", "--all")
    lab.wait_for_event("rule", action="remove", link="c-edge")
    approval = ["lease", "approve", lease["id"], "--unless-revoked", "-c", ingress.config_file]
    assert "is now revoked" in run_program("bifrost", *approval).stderr
    assert "lease_approved" in run_cli(ingress, "audit", "--incident", incident_id)
    assert "lease_approved" not in run_cli(ingress, "audit", "--destination", "198.18.0.2")
    ingress.restart()
    ingress.wait_until_ready()
    assert has_drops_and_samples() == headers
    report = run_cli(ingress, "lease", "report", lease["id"])
    assert "noc@as64512.example" in report and f"| {headers[0]['source']} |" in report

    assert "is closed" in run_cli(victim, "incident", "close", incident_id)
    lab.wait_for_event("rule", action="remove", link="b-edge")
    assert "incident_closed" in run_cli(victim, "audit")
    assert "incident_closed" not in run_cli(victim, "audit", "--actor", "detector:a-victim&x=1")


def test_signature_and_its_effect_are_shown_once(start_lab):
    flows = [make_clients("b"), make_flood("b", source_prefixes=["198.18.0.0/22"])]
    victim = start_lab(make_chain(flows=flows, alerts=[make_alert()])).get_manager(VICTIM_ASN)
    incident_id = wait_for_limits(victim, {"b-edge": "active"})["id"]

    def get_incident_with_drops():
        incident = victim.get(f"/v1/incidents/{incident_id}")
        return any(limit.get("dropped_packet_count") for limit in incident["limits"]) and incident

    (limit,) = wait_until(get_incident_with_drops)["limits"]
    assert (limit["pattern"], limit["harmful"]) == ({"sources": ["198.18.0.0/22"]}, False)
    shown = run_cli(victim, "incident", "show", incident_id)
    assert re.search(r"b-edge .* 0\.0% .* tcp_syn to 198.18.0.1/32, from 198.18.0.0/22\n", shown)
    assert re.search(r"Clients' handshakes: +[\d.]+/s; before the incident [\d.]+/s", shown)


def test_operator_orders_lifts_and_pins_limits(start_lab):
    lab = start_lab(make_undecided_scenario())
    victim = lab.get_manager(VICTIM_ASN)
    incident_id = wait_for_limits(victim, {})["id"]
    rows = (r"c-edge .* undecided .* is unknown", r"b-edge .* legitimate +Its handshakes complete")
    for row in rows:
        wait_until(lambda: re.search(row, run_cli(victim, "incident", "show", incident_id)))
    wait_until(lambda: victim.read_metrics()["bifrost_undecided_entries"] == 1)
    assert lab.read_history("rule") == []

    shown = run_cli(victim, "limit", "order", incident_id, "AS64514", "c-edge", "--rate-pps", 70)
    assert "ordered at 70 pps" in shown
    assert lab.wait_for_event("rule", action="install", link="c-edge")["rate_pps"] == 70
    wait_until(lambda: victim.read_metrics()["bifrost_undecided_entries"] == 0)
    run_cli(victim, "limit", "lift", incident_id, 64514, "c-edge")
    lab.wait_for_event("rule", action="remove", link="c-edge")

    run_cli(victim, "limit", "pin", incident_id, 64513, "b-edge", "--rate-pps", 5000)
    assert lab.wait_for_event("rule", action="install", link="b-edge")["rate_pps"] == 5000
    shown = run_cli(victim, "limit", "pin", incident_id, 64513, "b-edge", "--rate-bps", 2_000_000)
    assert "pinned at 2.0 Mbit/s" in shown
    lab.wait_for_event("rule", link="b-edge", rate_bps=2_000_000)
    run_cli(victim, "limit", "reset", incident_id, 64513, "b-edge")
    lab.wait_for_event("rule", action="remove", link="b-edge")
    assert "c-edge of AS64514: lifted" in run_cli(victim, "audit", "--action", "link_override_set")


@pytest.mark.sanitizer
def test_replayed_old_capture_is_found_or_explained(start_lab, tmp_path):
    lab = start_lab(make_chain())
    manager = lab.get_manager(VICTIM_ASN)
    capture_file = tmp_path / "old.pcap"
    frames = [build_syn_frame(1), build_syn_frame(2, "2001:db8::1")]
    capture_file.write_bytes(build_pcap(frames, unix_s=1e9))
    assert "Trace a fresh capture" in run_cli(manager, "trace", capture_file)
    assert "own prefixes" in run_cli(lab.get_manager(VICTIM_ASN + 1), "trace", capture_file)

    lab.get_probe(VICTIM_ASN + 1, "b-edge").feed(capture_file.read_bytes())
    expected_line = "enters on external link b-edge (2 of 2)"
    wait_until(lambda: expected_line in run_cli(manager, "trace", capture_file))
    assert "b-edge (" not in run_cli(manager, "trace", capture_file, "--time", "capture")
    with capture_file.open() as capture:
        trace = run_cli(manager, "trace", "-", "--json", stdin=capture)
    assert trace["packets"][1]["matches"] == [{"asn": 64513, "link": "b-edge", "direction": "in"}]


def test_packets_before_the_oldest_match_are_expired_with_a_wrong_clock(start_lab, tmp_path):
    lab = start_lab(make_chain())
    manager = lab.get_manager(VICTIM_ASN)
    frames = [build_syn_frame(sequence) for sequence in range(100)]
    lab.get_probe(VICTIM_ASN + 1, "b-edge").feed(build_pcap(frames[30:90]))
    capture_file = tmp_path / "slow.pcap"
    capture_file.write_bytes(
        build_pcap(frames[:30], unix_s=time.time() - 200)
        + build_pcap(frames[30:], unix_s=time.time() - 100).removeprefix(build_pcap([]))
    )
    wait_until(lambda: "link b-edge (6" in run_cli(manager, "trace", capture_file))
    for mode in ("auto", "any"):
        trace = run_cli(manager, "trace", capture_file, "--time", mode, "--json")
        unmatched = [packet for packet in trace["packets"] if not packet["matches"]]
        assert len(unmatched) > 30 and not trace["complete"] and trace["unreached"]
        for packet in unmatched:
            assert packet.get("expired", False) == (packet["index"] < 30)


def test_any_time_trace_without_matches_reports_old_packets_as_expired(start_lab, tmp_path):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    capture_file = tmp_path / "old.pcap"
    capture_file.write_bytes(
        build_pcap([build_syn_frame(1)], unix_s=time.time() - 200)
        + build_pcap([build_syn_frame(2)], unix_s=time.time()).removeprefix(build_pcap([]))
    )
    trace = run_cli(manager, "trace", capture_file, "--time", "any", "--json")
    assert [packet.get("expired", False) for packet in trace["packets"]] == [True, False]
    assert not trace["complete"]


def test_manager_is_selected_by_flags_or_environment(start_lab):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    token = Path(manager.token_file).read_text()
    flags = ["--api", manager.api_url, "--token-file", manager.token_file]
    for arguments, environment in [
        (flags, {"BIFROST_TOKEN": "overridden-by-the-flag"}),
        ([], {"BIFROST_API": manager.api_url, "BIFROST_TOKEN": token}),
        ([], {"BIFROST_API": manager.api_url, "BIFROST_TOKEN_FILE": manager.token_file}),
        ([], {"BIFROST_CONFIG": manager.config_file}),
    ]:
        assert "a-victim" in run_program("bifrost", "status", *arguments, env=environment).stdout

    for arguments, exit_status, cause in [
        (["status", "--api", manager.api_url], 1, "--token-file"),
        (["alert", "198.18.4.1", *flags], 1, "HTTP 403"),
        (["incident", "show", "absent", *flags], 1, "HTTP 404"),
        (["lease", "revoke", "", *flags], 1, "--all is required"),
        (["lease", "revoke", *flags], 2, "--all is required"),
        (["trace", "absent.pcap", *flags], 1, "absent.pcap"),
        (["alert", "198.18.0.1", "--observed-pps", "nan", *flags], 2, "--observed-pps"),
        (["incidnet"], 2, "incidnet"),
    ]:
        result = run_program("bifrost", *arguments)
        assert (result.returncode, result.stdout) == (exit_status, ""), arguments
        assert cause in result.stderr


def test_change_is_not_sent_to_manager_that_gives_no_version(start_lab):
    lab = start_lab(make_chain())
    manager = lab.get_manager(VICTIM_ASN)
    manager.pause()
    flags = ["--config", manager.config_file, "--timeout-s", 0.2]
    assert "nothing was changed" in run_program("bifrost", "alert", "198.18.0.1", *flags).stderr
    assert "outcome" not in run_program("bifrost", "status", *flags).stderr
    replica = lab.get_manager(VICTIM_ASN, 1)
    expected_row = re.compile(r"replica 0 .* UTC .*cannot take over")
    wait_until(lambda: expected_row.search(run_cli(replica, "status")))
    manager.resume()
    assert manager.get("/v1/incidents")["incidents"] == []


def test_unanswered_change_has_unknown_outcome_and_keeps_its_version():
    sent_tags = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("ETag", '"1-2"')
            self.end_headers()

        def do_DELETE(self):
            sent_tags.append(self.headers["If-Match"])
            if len(sent_tags) == 1:
                self.send_error(503)

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        flags = ["--api", f"http://127.0.0.1:{server.server_port}", "--token", "t" * 32]
        result = run_program("bifrost", "incident", "close", "x", *flags)
        server.shutdown()
    assert "outcome is unknown" in result.stderr
    assert set(sent_tags) == {'"1-2"'} and len(sent_tags) >= 2


def test_status_warns_about_lost_decisions(start_lab):
    lab = start_lab(make_chain())
    manager, enforcer = lab.get_manager(VICTIM_ASN), lab.get_enforcer(VICTIM_ASN)
    lab.get_manager(VICTIM_ASN, 1).kill()
    for node in manager, enforcer:
        node.kill()
        shutil.rmtree(node.data_directory)
    for node in manager, enforcer:
        node.restart()
    wait_until(lambda: "need approval" in str(manager.get("/v1/status")["enforcers"]))
    assert re.search(r"\n  0 +DEGRADED", run_cli(manager, "status"))


def test_watch_outlasts_manager_restart(start_lab, tmp_path):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    output_file = tmp_path / "watch.jsonl"
    arguments = ["incident", "list", "--watch", "--json", "--config", manager.config_file]
    with output_file.open("w") as output:
        watcher = subprocess.Popen([BIN_DIRECTORY / "bifrost", *arguments], stdout=output)
    try:
        assert json.loads(wait_until(output_file.read_text).splitlines()[0])["incidents"] == []
        manager.restart()
        manager.wait_until_ready()
        incident_id = run_cli(manager, "alert", "2001:db8::1", "--json")["id"]
        wait_until(lambda: incident_id in output_file.read_text())
    finally:
        watcher.kill()
        watcher.wait()


@pytest.mark.parametrize(
    "words, expected",
    [
        (["inc"], ["incident"]),
        (["lease", ""], ["list", "approve", "revoke", "report"]),
        (["lease", "revoke", "--al"], ["--all"]),
        (["alert", "--vector", "tcp_s"], ["tcp_syn", "tcp_syn_ack"]),
        (["trace", ""], []),
    ],
)
def test_bash_completion(words, expected):
    script = """
        eval "$("$1" completion bash)"
        COMP_WORDS=("$@") COMP_CWORD=$(($# - 1))
        _bifrost "$1"
        echo "${COMPREPLY[@]}"
    """
    command = ["bash", "-c", script, "bash", BIN_DIRECTORY / "bifrost", *words]
    assert subprocess.check_output(command, text=True).split() == expected
