"""Debian's FastNetMon and Alertmanager open an incident, and do not end its limit when the limit
hides the flood from them. Both run with the example configurations."""

import contextlib
import ipaddress
import json
import os
import socket
import struct
import subprocess
import time

import pytest
import yaml

from support.lab import BIN_DIRECTORY, REPOSITORY, send_request, wait_until
from support.operator import wait_for_limits
from support.scenarios import VICTIM, VICTIM_ASN, make_chain, make_flood

EXAMPLES = REPOSITORY / "packaging/examples"
NOTIFY_SCRIPT = EXAMPLES / "fastnetmon/notify"
THRESHOLD_PPS = 1000
SEARCH_PATH = f"{BIN_DIRECTORY.resolve()}:{os.environ['PATH']}:/usr/sbin"


@pytest.fixture
def lab(isolated_namespace, start_lab):
    return start_lab(make_chain(flows=[make_flood(pps=4 * THRESHOLD_PPS, start_s=3)]))


@contextlib.contextmanager
def run_daemon(*command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield
        finally:
            process.kill()


def assert_limit_holds(lab):
    """Waits for a renewal of the limit, and checks that it was never removed."""
    start_s = lab.get_time_s()
    lab.wait_for_event("rule", lambda event: event["t_s"] > start_s + 1, action="renew")
    assert {event["action"] for event in lab.read_history("rule")} == {"install", "renew"}
    (incident,) = lab.get_manager(VICTIM_ASN).get("/v1/incidents")["incidents"]
    assert (incident["state"], incident["destination"]) == ("open", VICTIM)
    assert incident["vector"] == "tcp_syn"
    assert incident["observed_pps"] >= THRESHOLD_PPS


class FlowExporter:
    """Reports the traffic that the victim really receives as NetFlow v5, as its router would."""

    def __init__(self, lab):
        self.probe = lab.get_probe(VICTIM_ASN, "a-victim")
        self.reported_count = 0

    def export_new_packets(self):
        metrics = self.probe.read_metrics()
        total = int(metrics.get('bifrost_probe_packets_total{direction="out"}', 0))
        count, self.reported_count = total - self.reported_count, total
        source, victim = (ipaddress.ip_interface(text).packed for text in ("192.0.2.1", VICTIM))
        header = struct.pack("!HHII12x", 5, 1, 0, int(time.time()))
        record = struct.pack("!4s4s8xII8xHHxBB9x", source, victim, count, 60 * count, 1, 80, 2, 6)
        with socket.socket(type=socket.SOCK_DGRAM) as connection:
            connection.sendto(header + record, ("127.0.0.1", 2055))


def test_fastnetmon_unban_keeps_limit(lab, tmp_path):
    example_lines = (EXAMPLES / "fastnetmon/fastnetmon.conf").read_text().splitlines()
    settings = dict(line.split(" = ") for line in example_lines if " = " in line)
    settings.update(
        disable_usage_report="on",
        enable_api="off",
        prometheus="off",
        netflow="on",
        netflow_host="127.0.0.1",
        netflow_port=2055,
        networks_list_path=tmp_path / "networks",
        cli_stats_file_path=tmp_path / "statistics",
        cli_stats_ipv6_file_path=tmp_path / "statistics-ipv6",
        notify_script_path=NOTIFY_SCRIPT,
        threshold_pps=THRESHOLD_PPS,
        average_calculation_time=2,
        ban_time=4,
    )
    (tmp_path / "networks").write_text("198.18.0.0/22\n")
    config_file, log_file = tmp_path / "fastnetmon.conf", tmp_path / "fastnetmon.log"
    config_file.write_text("".join(f"{name} = {value}\n" for name, value in settings.items()))
    manager = lab.get_manager(VICTIM_ASN)
    exporter = FlowExporter(lab)

    def has_unbanned():
        exporter.export_new_packets()
        return "Call script for unban" in log_file.read_text()

    # FastNetMon writes attack reports to a fixed directory under /var/log.
    script = 'mount -t tmpfs tmpfs /var/log && exec fastnetmon "$@"'
    arguments = ["--configuration_file", config_file, "--log_file", log_file, "--disable_pid_logic"]
    environment = {"PATH": SEARCH_PATH, "BIFROST_CONFIG": manager.config_file}
    with run_daemon("unshare", "--mount", "sh", "-c", script, "sh", *arguments, env=environment):
        wait_until(has_unbanned, description="unban by FastNetMon")
        assert_limit_holds(lab)


def test_resolved_alertmanager_alert_keeps_limit(lab, tmp_path):
    manager = lab.get_manager(VICTIM_ASN)
    config = (EXAMPLES / "alertmanager/alertmanager.yml").read_text()
    config = config.replace("http://127.0.0.1:7480", manager.api_url)
    config = config.replace("/etc/prometheus/bifrost.token", manager.token_file)
    (tmp_path / "alertmanager.yml").write_text(config)

    rules = yaml.safe_load((EXAMPLES / "alertmanager/flood.rules.yml").read_text())
    rate = f'rate(bifrost_probe_packets_total{{direction="out"}}[4s]) > {THRESHOLD_PPS}'
    rules["groups"][0]["interval"] = "1s"
    rules["groups"][0]["rules"][0]["expr"] = (
        f'label_replace({rate}, "destination", "{VICTIM}", "", "")'
    )
    (tmp_path / "rules.yml").write_text(yaml.dump(rules))
    probe_address = lab.get_probe(VICTIM_ASN, "a-victim").metrics_url.split("/")[2]
    prometheus_config = {
        "global": {"scrape_interval": "1s"},
        "rule_files": ["rules.yml"],
        "alerting": {"alertmanagers": [{"static_configs": [{"targets": ["127.0.0.1:9093"]}]}]},
        "scrape_configs": [{"job_name": "link", "static_configs": [{"targets": [probe_address]}]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(prometheus_config))

    alertmanager = [
        "prometheus-alertmanager",
        "--config.file=alertmanager.yml",
        "--storage.path=alertmanager",
        "--web.listen-address=127.0.0.1:9093",
        "--cluster.listen-address=",
    ]
    prometheus = [
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=prometheus",
        "--web.listen-address=127.0.0.1:9090",
    ]
    series = 'bifrost_api_request_duration_seconds_count{route="POST /v1/webhooks/alertmanager"}'
    with run_daemon(*alertmanager, cwd=tmp_path), run_daemon(*prometheus, cwd=tmp_path):
        wait_for_limits(manager, {"b-edge": "active"})
        wait_until(lambda: send_request("GET", "http://127.0.0.1:9093/api/v2/alerts").body == [])
        wait_until(lambda: manager.read_metrics()[series] >= 2, description="resolved notification")
        assert_limit_holds(lab)


def test_notify_script_fails_over_and_acts_on_bans_of_every_direction(start_lab):
    lab = start_lab(make_chain())
    stopped, running = (lab.get_manager(VICTIM_ASN, index) for index in range(2))
    stopped.kill()
    environment = {
        "PATH": SEARCH_PATH,
        "BIFROST_API": f"{stopped.api_url} {running.api_url}",
        "BIFROST_TOKEN_FILE": running.token_file,
    }

    def run_script(arguments):
        command = [NOTIFY_SCRIPT, *arguments.split()]
        summary = "Attack type: syn_flood\n"
        return subprocess.run(
            command, input=summary, env=environment, check=True, capture_output=True, text=True
        ).stderr

    run_script("198.18.0.1 other 0 ban")
    run_script("198.18.0.2 outgoing 5000 ban")
    run_script("2001:0db8:0000:0000:0000:0000:0000:0001 incoming 5000 ban")
    assert "ignoring FastNetMon's attack_details" in run_script(
        "198.18.0.3 incoming 5000 attack_details"
    )
    incidents = running.get("/v1/incidents")["incidents"]
    assert {each["destination"]: each.get("observed_pps") == 5000 for each in incidents} == {
        "198.18.0.1/32": False,
        "198.18.0.2/32": False,
        "2001:db8::1/128": True,
    }


def test_notify_script_does_not_wait_for_frozen_replica(start_lab):
    lab = start_lab(make_chain())
    frozen, running = (lab.get_manager(VICTIM_ASN, index) for index in range(2))
    frozen.pause()
    environment = {
        "PATH": SEARCH_PATH,
        "BIFROST_API": f"{frozen.api_url} {running.api_url}",
        "BIFROST_TOKEN_FILE": running.token_file,
    }
    command = [NOTIFY_SCRIPT, "198.18.0.1", "incoming", "5000", "ban"]
    # Shorter than the script's timeout for one replica.
    subprocess.run(command, input=b"", env=environment, check=True, timeout=4.5)
    assert len(running.get("/v1/incidents")["incidents"]) == 1


def test_alertmanager_alert_survives_malformed_optional_field(start_lab):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)

    def post_alert(**labels):
        body = {"alerts": [{"status": "firing", "labels": labels}]}
        return manager.request("POST", "/v1/webhooks/alertmanager", body)

    assert len(post_alert(destination=VICTIM, observed_pps="120k").body["incident_ids"]) == 1
    assert post_alert(destination="192.0.2.1").status == 403
    metrics = manager.read_metrics()
    assert metrics["bifrost_alertmanager_ignored_fields_total"] == 1
    assert metrics['bifrost_ignored_alerts_total{source="alertmanager"}'] == 1
    assert "120k" in manager.get("/v1/status")["warnings"][0]
