"""`bifrost doctor` against a running alliance."""

import os
import signal
from pathlib import Path

import pytest

from support.lab import run_program, wait_until
from support.scenarios import VICTIM_ASN, make_chain, make_flood


@pytest.mark.sanitizer
def test_doctor_traces_live_packet_and_names_failed_member(start_lab):
    flow = make_flood(attack=False, pps=50, destination="2001:db8::1/128")
    lab = start_lab(make_chain(flows=[flow]))
    config_file = lab.get_manager(VICTIM_ASN).command[-1]

    def run_doctor(*arguments):
        return run_program("bifrost", "doctor", "--config", config_file, *arguments)

    wait_until(lambda: "1 live packet(s) matched on 4 links" in run_doctor().stdout)
    assert "may not protect" in run_doctor("--destination", "198.18.4.1").stdout

    for index in range(2):
        lab.get_manager(VICTIM_ASN + 1, index).kill()
    result = run_doctor("--destination", "2001:db8::1")
    assert result.returncode == 1
    assert "manager:64513/1 is not connected" in result.stdout
    assert "AS64513 gave no complete answer" in result.stdout


def test_doctor_names_a_changed_setting_that_a_reload_does_not_apply(start_lab):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    config_file = Path(manager.command[-1])
    initial_text = config_file.read_text()

    def reload_and_run_doctor(added_text, expected_gauge):
        config_file.write_text(initial_text + added_text)
        os.kill(manager.pid, signal.SIGHUP)
        gauge = "bifrost_config_restart_pending"
        wait_until(lambda: manager.read_metrics()[gauge] == expected_gauge)
        return run_program("bifrost", "doctor", "--config", config_file).stdout

    webhook = '\n[webhook]\nurl = "http://127.0.0.1:9/"\n'
    assert "to apply the changes to webhook.url in" in reload_and_run_doctor(webhook, 1)
    link = '\n[[links]]\nid = "new"\nkind = "customer"\n'
    prefix = '\n[[prefixes]]\nprefix = "198.18.0.1"\ncapacity_pps = 1000\n'
    assert "restart" not in reload_and_run_doctor(link + prefix, 0)
