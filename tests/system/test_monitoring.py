"""Every daemon's metrics and health endpoint, and the example alert rules and dashboard."""

import json
import re
import subprocess
from pathlib import Path

import pytest
import yaml

from support.lab import REPOSITORY, send_request, wait_until
from support.operator import make_approval_scenario, open_approval_incident
from support.scenarios import VICTIM_ASN, make_alert, make_chain, make_flood

EXAMPLES = REPOSITORY / "packaging/examples"
RULES_FILE = EXAMPLES / "prometheus/bifrost.rules.yml"
DASHBOARD_FILE = EXAMPLES / "grafana/bifrost.json"


def run_promtool(*arguments, **options):
    result = subprocess.run(["promtool", *arguments], capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


def list_metric_names(*paths):
    return {name for path in paths for name in re.findall(r"\bbifrost_\w+", path.read_text())}


def get_health_status(node):
    return send_request("GET", node.metrics_url.replace("/metrics", "/healthz")).status


def test_flood_behind_a_boundary_counts_as_unlimited(start_lab):
    fault = {"at_s": 0, "until_s": 15, "action": "kill", "target": f"manager:{VICTIM_ASN + 1}"}
    lab = start_lab(make_chain(flows=[make_flood()], alerts=[make_alert()], faults=[fault]))
    victim = lab.get_manager(VICTIM_ASN)
    lab.wait_for_event("incident", lambda event: event["body"]["boundaries"])
    wait_until(lambda: victim.read_metrics()["bifrost_unlimited_entries"] == 1, 10)
    lab.wait_for_event("rule", link="b-edge")
    wait_until(lambda: victim.read_metrics()["bifrost_unlimited_entries"] == 0, 20)


def test_daemons_export_valid_metrics_that_fire_expected_alerts(start_lab, tmp_path):
    lab = start_lab(make_approval_scenario())
    open_approval_incident(lab)
    victim, ingress = lab.get_manager(VICTIM_ASN), lab.get_manager(VICTIM_ASN + 2)
    wait_until(lambda: victim.read_metrics()["bifrost_unlimited_entries"] == 1)
    wait_until(lambda: ingress.read_metrics()['bifrost_leases{state="awaiting_approval"}'] == 1)
    host = lab.get_manager(VICTIM_ASN + 1)
    wait_until(lambda: host.read_metrics()['bifrost_leases{state="active"}'] == 1)

    metrics = {}
    probe, enforcer = lab.get_probe(VICTIM_ASN, "a-b"), lab.get_enforcer(VICTIM_ASN)
    for node in victim, ingress, host, probe, enforcer:
        assert get_health_status(node) == 200
        run_promtool("check", "metrics", input=send_request("GET", node.metrics_url).text)
        for series, value in node.read_metrics().items():
            metrics[series] = max(value, metrics.get(series, value))
    # Counters appear on first use, so the next test checks their names.
    gauges = {name for name in list_metric_names(RULES_FILE, DASHBOARD_FILE) if "total" not in name}
    gauges.remove("bifrost_bgp_session_established")  # The lab has no FlowSpec back end.
    assert gauges <= {series.split("{")[0] for series in metrics}

    expected_alerts = [
        "BifrostApprovalNeeded",
        "BifrostEntryNotLimited",
        "BifrostIncidentOpen",
        "BifrostLimitInOwnNetwork",
    ]
    expectation = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "3m",
        "exp_samples": [
            {"labels": f'{{alertname="{name}"}}', "value": 1} for name in expected_alerts
        ],
    }
    metrics["bifrost_offered_packets_per_second"] = 0  # As at a member that has only sFlow.
    inputs = [{"series": series, "values": f"{value:f}+0x3"} for series, value in metrics.items()]
    tests = [{"interval": "1m", "input_series": inputs, "promql_expr_test": [expectation]}]
    test_file = tmp_path / "rules_test.yml"
    test_file.write_text(yaml.dump({"rule_files": [str(RULES_FILE)], "tests": tests}))
    run_promtool("test", "rules", test_file)


@pytest.mark.parametrize(
    "values_by_series, expected_alerts",
    [
        (
            {
                'bifrost_sflow_samples_total{outcome="truncated"}': "1+60x10",
                'bifrost_sflow_samples_total{outcome="accepted"}': "1+60x10",
                'bifrost_ignored_alerts_total{source="detector"}': "_x5 1+0x5",
            },
            ["BifrostAlertIgnored", "BifrostSflowUnusable"],
        ),
        ({"bifrost_store_stalled_commits_total": "_x5 1+0x5"}, ["BifrostStorageFailing"]),
        ({"bifrost_register_write_errors_total": "_x5 1+60x5"}, ["BifrostStorageFailing"]),
        ({"bifrost_config_reload_failed": "1+0x10"}, ["BifrostReloadFailed"]),
        ({"bifrost_tls_reload_failed": "1+0x10"}, ["BifrostReloadFailed"]),
        ({"bifrost_roster_reload_failed": "1+0x10"}, ["BifrostReloadFailed"]),
        (
            {"bifrost_api_certificate_expiry_timestamp_seconds": "86400+0x10"},
            ["BifrostApiCertificateExpiring"],
        ),
        ({"bifrost_decision_file_errors_total": "_x5 1+60x5"}, ["BifrostStorageFailing"]),
    ],
)
def test_fault_counters_fire_alerts(tmp_path, values_by_series, expected_alerts):
    expectation = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "8m",
        "exp_samples": [
            {"labels": f'{{alertname="{name}"}}', "value": 1} for name in expected_alerts
        ],
    }
    inputs = [{"series": series, "values": values} for series, values in values_by_series.items()]
    tests = [{"interval": "1m", "input_series": inputs, "promql_expr_test": [expectation]}]
    test_file = tmp_path / "rules_test.yml"
    test_file.write_text(yaml.dump({"rule_files": [str(RULES_FILE)], "tests": tests}))
    run_promtool("test", "rules", test_file)


def test_examples_and_documentation_name_only_existing_metrics():
    sources = "".join(path.read_text() for path in REPOSITORY.glob("src/**/*.*"))
    for name in list_metric_names(RULES_FILE, DASHBOARD_FILE, REPOSITORY / "docs/monitoring.md"):
        assert f'"{name.removeprefix("bifrost_").removesuffix("_bucket")}"' in sources, name


def test_runbook_covers_every_alert():
    runbook = (REPOSITORY / "docs/runbook.md").read_text()
    alerts = re.findall(r"alert: (\w+)", RULES_FILE.read_text())
    assert [name for name in alerts if name not in runbook] == []


def test_promtool_accepts_examples_and_dashboard_queries(tmp_path):
    run_promtool("check", "config", EXAMPLES / "prometheus/prometheus.yml")
    panels = json.loads(DASHBOARD_FILE.read_text().replace("$__rate_interval", "1m"))["panels"]
    rules = [
        {"record": f"panel{panel['id']}{target['refId']}", "expr": target["expr"]}
        for panel in panels
        for target in panel["targets"]
    ]
    queries_file = tmp_path / "dashboard.yml"
    queries_file.write_text(yaml.dump({"groups": [{"name": "dashboard", "rules": rules}]}))
    run_promtool("check", "rules", queries_file, EXAMPLES / "alertmanager/flood.rules.yml")


def test_json_log_has_one_object_per_line(start_lab):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    config = Path(manager.config_file)
    config.write_text('log_format = "json"\n' + config.read_text())
    manager.kill()
    Path(manager.log_file).write_text("")
    manager.restart()
    manager.wait_until_ready()

    alert = {"status": "firing", "labels": {"destination": 'first"\nsecond'}}
    assert manager.request("POST", "/v1/webhooks/alertmanager", {"alerts": [alert]}).status == 400
    records = [json.loads(line) for line in manager.read_log().splitlines()]
    assert {record["node"] for record in records} == {manager.target}
    assert any("second" in record["message"] for record in records)
