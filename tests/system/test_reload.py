"""A reload applies whole or not at all, and reports what it has not applied."""

import os
import signal
import socket
import subprocess
from pathlib import Path

from support.lab import send_request, wait_until
from support.operator import append_settings
from support.scenarios import VICTIM_ASN, make_chain

FAILURE_COUNTER = "bifrost_config_reload_failures_total"
RESTART_GAUGE = "bifrost_config_restart_pending"


def reload_config(node, text):
    Path(node.config_file).write_text(text)
    os.kill(node.pid, signal.SIGHUP)


def wait_for_metric(node, name, expected):
    wait_until(lambda: node.read_metrics().get(name) == expected, description=name)


def format_stream_input(address):
    return f'\n[[inputs]]\ntype = "pcap_stream"\ndirection = "in"\nlisten = "{address}"\n'


def is_listening(address):
    host, port = address.rsplit(":", 1)
    with socket.socket() as client:
        return client.connect_ex((host, int(port))) == 0


def test_failed_reload_of_a_probe_keeps_its_inputs(start_lab):
    probe = start_lab(make_chain()).get_probe(VICTIM_ASN, "a-b")
    initial_text = Path(probe.config_file).read_text()
    settings = initial_text.split("[[inputs]]")[0]
    absent_input = '[[inputs]]\ntype = "af_packet"\ninterface = "absent0"\ndirection = "host"\n'
    # The last fails only after the previous inputs have been closed.
    for count, inputs in enumerate(
        [
            absent_input,
            format_stream_input(probe.metrics_url.split("/")[2]),
            2 * format_stream_input(probe.feed_in),
        ],
        start=1,
    ):
        reload_config(probe, settings + inputs)
        wait_for_metric(probe, FAILURE_COUNTER, count)
        assert is_listening(probe.feed_in) and is_listening(probe.feed_out)
    wait_for_metric(probe, "bifrost_config_reload_failed", 1)

    slow_input = format_stream_input(probe.feed_in) + "max_mirror_delay_ms = 5000\n"
    reload_config(probe, settings + slow_input)
    wait_for_metric(probe, RESTART_GAUGE, 1)
    reload_config(probe, initial_text)
    wait_for_metric(probe, RESTART_GAUGE, 0)
    wait_for_metric(probe, "bifrost_config_reload_failed", 0)


def test_replaced_webhook_token_is_a_pending_restart(start_lab, tmp_path):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    token_file = tmp_path / "webhook.token"
    token_file.write_text("previous-token-0123456789")
    url = f"{manager.api_url}/webhook"  # No incident opens, so nothing is sent.
    append_settings(manager, f'[webhook]\nurl = "{url}"\ntoken_file = "{token_file}"\n')
    token_file.write_text("replaced-token-0123456789")
    os.kill(manager.pid, signal.SIGHUP)
    wait_for_metric(manager, RESTART_GAUGE, 1)
    assert "webhook.token_file" in str(manager.get("/v1/status")["warnings"])


def test_status_reports_refused_files_and_an_enforcers_pending_restart(alliance):
    member = alliance.add_member()
    alliance.start()
    alliance.wait_until_ready()
    manager, enforcer = member.nodes
    files = [member.directory / "enforcer/0.pem", member.directory / "roster.toml"]
    contents = {file: file.read_text() for file in [*files, enforcer.config_file]}
    for file in files:
        file.write_text(contents[file][:300])
    enforcer.config_file.write_text(
        'metrics_listen = "127.0.0.1:7499"\n' + contents[enforcer.config_file]
    )
    member.reload()

    def count_reports():
        status = manager.get("/v1/status")
        text = str([status["warnings"], status["enforcers"][0]["warnings"]])
        names = ("roster reload failed", "TLS reload failed", "changes to metrics_listen")
        return sum(name in text for name in names)

    wait_until(lambda: count_reports() == 3, 20)
    for file, content in contents.items():
        file.write_text(content)
    member.reload()
    wait_until(lambda: count_reports() == 0, 20)


def test_manager_starts_with_a_truncated_ixf_file(start_lab, tmp_path):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    export_file = tmp_path / "ixf.json"
    export_file.write_text('{"member_list": [')
    append_settings(manager, f'[[links]]\nid = "ix"\nkind = "ixp"\nixf_file = "{export_file}"\n')
    assert "ignoring ixf_file" in str(manager.get("/v1/status")["warnings"])


def test_expired_api_certificate_is_reported_until_a_reload_replaces_it(start_lab, tmp_path):
    def issue_certificate(age_days):
        options = "-x509 -newkey ed25519 -nodes -subj /CN=api -days 30 -out api.crt -keyout api.key"
        command = ["faketime", "-f", f"-{age_days}d", "openssl", "req", *options.split()]
        subprocess.run(command, cwd=tmp_path, check=True)

    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    health_url = manager.metrics_url.replace("/metrics", "/healthz")
    issue_certificate(age_days=31)
    files = f'certificate_file = "{tmp_path}/api.crt"\nkey_file = "{tmp_path}/api.key"\n'
    config_file = Path(manager.config_file)
    config_file.write_text(config_file.read_text().replace("[api]\n", "[api]\n" + files))
    manager.restart()
    wait_until(lambda: "API's certificate has expired" in send_request("GET", health_url).text)
    assert "the API's certificate is valid only until" in manager.read_log()
    issue_certificate(age_days=0)
    os.kill(manager.pid, signal.SIGHUP)
    wait_until(lambda: send_request("GET", health_url).status == 200)
