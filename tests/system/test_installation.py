"""Checks what `cmake --install` puts under a prefix."""

import gzip
import json
import re
import subprocess

import pytest

from support.lab import BIN_DIRECTORY
from support.scenarios import make_alert, make_chain, make_flood


def get_output(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout + result.stderr


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prefix")
    get_output("cmake", "--install", BIN_DIRECTORY.parent, "--prefix", directory)
    return directory


def test_installed_programs_run_the_main_job(prefix, tmp_path):
    lab = prefix / "bin/bifrost-lab"
    scenario = make_chain(duration_s=12, flows=[make_flood()], alerts=[make_alert()])
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    get_output(lab, "run", "scenario.json", "--directory", "lab", cwd=tmp_path, env={})
    assert '"install"' in (tmp_path / "lab/history.jsonl").read_text()
    assert str(BIN_DIRECTORY.parent) not in (tmp_path / "lab/cluster.json").read_text()


@pytest.mark.parametrize("unit", ["manager", "enforcer", "enforcer-xdp", "probe@", "probe-xdp@"])
def test_units_are_valid_and_confined(prefix, unit):
    unit_file = prefix / f"lib/systemd/system/bifrost-{unit}.service"
    assert "bifrost" not in get_output("systemd-analyze", "verify", "--man=no", unit_file)
    get_output("systemd-analyze", "security", "--offline=yes", "--threshold=20", unit_file)


@pytest.mark.parametrize("program", ["bifrost", "bifrost-lab"])
def test_manual_page_names_every_command(prefix, program):
    def list_commands(*parents):
        text = get_output(prefix / "bin" / program, *parents, "--help")
        return re.findall(r"^  ([a-z-]+) ", text.partition("Subcommands:")[2], re.MULTILINE)

    page = gzip.decompress((prefix / f"share/man/man1/{program}.1.gz").read_bytes()).decode()
    assert list_commands()
    for command in list_commands():
        for subcommand in ["", *list_commands(command)]:
            assert re.search(rf'^\.B[IR]? "?{command}\b.*{subcommand}', page, re.MULTILINE)


def test_example_configuration_is_valid(prefix):
    examples = prefix / "share/bifrost/examples/config"
    output = get_output(prefix / "bin/bifrost", "config", "check", "--syntax-only", examples)
    assert output.count("ok: ") == len(list(examples.iterdir()))


@pytest.mark.parametrize("page", ["deployment", "configuration", "prefixes", "access", "runbook"])
def test_operator_page_links_only_to_installed_files(prefix, page):
    directory = prefix / "share/doc/bifrost/docs"
    targets = re.findall(r"\]\(([^)#]+)", (directory / f"{page}.md").read_text())
    assert targets and [target for target in targets if not (directory / target).exists()] == []
