"""The first seeds of the fault campaign on running daemons. See docs/promises.md."""

import os
import subprocess

import pytest

from support.lab import BIN_DIRECTORY, REPOSITORY


@pytest.mark.each_policy
@pytest.mark.parametrize("seed", range(1, 5))
def test_fault_schedule_breaks_no_promise(seed, tmp_path):
    command = [REPOSITORY / "scripts/campaign", "small", str(seed), "1", tmp_path]
    environment = {**os.environ, "BIFROST_BIN_DIRECTORY": str(BIN_DIRECTORY)}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=600)
    assert result.returncode == 0, result.stdout + result.stderr
