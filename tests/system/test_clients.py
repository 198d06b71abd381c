"""A few cells of `bifrost-bench clients`: real TCP clients behind a flooded link."""

import json

import pytest

from support.lab import run_program

CELLS = [
    "flowspec-ipv6-copied-internal-finite",
    "nftables-ipv4-copied-random-finite",
    "nftables-ipv6-fixed-internal-finite",
    "socket-basic-ipv4-repeated-growing-cookies",
    "xdp-ipv4-repeated-addresses-cookies",
    "xdp-ipv6-copied-random-finite",
]


@pytest.mark.cpu_bound
def test_limits_remove_the_flood_and_pass_the_clients(isolated_namespace, tmp_path):
    options = f"--json --jobs 6 --flood-pps 5000 --client-rate 60 --output-directory {tmp_path}"
    result = run_program("bifrost-bench", "clients", *options.split(), "--cells", *CELLS)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert report["missed_cells"] == [], result.stdout
    assert sorted(cell["cell"] for cell in report["cells"]) == CELLS
    for cell in report["cells"]:
        assert cell["limit_count"] > 0
        assert (cell["clients_without"] < 0.8) == cell["cell"].endswith("finite")
