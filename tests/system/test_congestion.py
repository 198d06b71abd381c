"""Cases of `bifrost-bench congestion`: real daemons whose control packets are lost."""

import json

import pytest

from support.lab import run_program


def play_case(name, output_directory, duration_s=15):
    options = f"--json --networks 6 --incidents 3 --seed 1 --duration-s {duration_s}".split()
    options += ["--cases", name, "--output-directory", output_directory]
    result = run_program("bifrost-bench", "congestion", *options)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)[name]
    assert report["named"]["missed_incident_count"] == 0, result.stderr
    assert report["limited"]["missed_incident_count"] == 0, result.stderr
    assert report["violation_count"] == report["innocent_limit_count"] == 0, result.stderr
    assert report["lapse_count"] == 0
    return report


@pytest.mark.parametrize(
    "name",
    [
        "victim_90",
        pytest.param("victim_90_restart", marks=pytest.mark.sanitizer),
        "transit_50",
        "path_mtu",
        "firewall",
    ],
)
def test_entries_are_named_and_limited(name, isolated_namespace, tmp_path):
    assert play_case(name, tmp_path)["named"]["p99_s"] < 10


def test_leases_are_renewed_without_any_inbound_packet(isolated_namespace, tmp_path):
    play_case("victim_100", tmp_path, duration_s=95)
