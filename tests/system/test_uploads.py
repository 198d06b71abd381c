"""Uploads that are cut, compressed, stalled or as large as the API allows."""

import contextlib
import gzip
import resource
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.lab import run_program
from support.packets import build_pcap, build_syn_frame
from support.scenarios import VICTIM, VICTIM_ASN, make_chain

pytestmark = pytest.mark.each_policy

ALERT = {"destination": VICTIM, "vector": "tcp_syn"}


@pytest.fixture
def manager(start_lab):
    return start_lab(make_chain()).get_manager(VICTIM_ASN)


def test_complete_records_of_a_cut_capture_are_used(manager, tmp_path):
    capture = build_pcap([build_syn_frame(sequence) for sequence in range(3)])[:-5]
    trace = manager.request("POST", "/v1/traces", capture).body
    assert (len(trace["packets"]), trace["capture_truncated"]) == (2, True)
    incident_id = manager.request("POST", "/v1/incidents", ALERT).body["id"]
    response = manager.request("POST", f"/v1/incidents/{incident_id}/samples", capture)
    assert response.body == {"accepted_count": 2, "skipped_count": 0, "capture_truncated": True}

    def trace_file(content):
        (tmp_path / "capture").write_bytes(content)
        return run_program("bifrost", "trace", "-c", manager.config_file, tmp_path / "capture")

    assert "ends inside a record" in trace_file(capture).stdout
    assert "compressed with gzip" in trace_file(gzip.compress(capture)).stderr


@pytest.mark.parametrize("path, body_bytes", [("traces", 1000), ("incidents", 1 << 20)])
def test_stalled_uploads_do_not_exclude_an_alert(manager, path, body_bytes):
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    host, port = manager.api_url.removeprefix("http://").split(":")
    headers = (
        f"POST /v1/{path} HTTP/1.1\r\nContent-Length: {body_bytes}\r\nExpect: 100-continue\r\n"
        f"Authorization: Bearer {Path(manager.token_file).read_text().strip()}\r\n\r\n"
    )
    with contextlib.ExitStack() as stack:
        for _ in range(2100):
            upload = stack.enter_context(socket.create_connection((host, int(port)), timeout=30))
            upload.sendall(headers.encode())
            assert upload.recv(100).startswith(b"HTTP/1.1")
        assert manager.request("POST", "/v1/incidents", ALERT).status == 201


@pytest.mark.parametrize("destination", ["198.18.0.1", "2001:db8::1"])
def test_largest_uploads_stay_within_the_documented_memory(manager, destination):
    capture = build_pcap([build_syn_frame(sequence, destination) for sequence in range(4096)])
    header, records = capture[:24], capture[24:]
    copy_count = (63 << 20) // len(records)
    capture = header + records * copy_count
    alert = {**ALERT, "destination": destination}
    incident_id = manager.request("POST", "/v1/incidents", alert).body["id"]
    response = manager.request("POST", f"/v1/incidents/{incident_id}/samples", capture)
    assert response.body["accepted_count"] == 4096 * copy_count

    with ThreadPoolExecutor(3) as executor:
        responses = executor.map(lambda _: manager.request("POST", "/v1/traces", capture), range(3))
    first, *others = sorted(responses, key=lambda response: response.status)
    assert len(first.body["packets"]) == 4096 * copy_count
    assert {response.status for response in others} <= {200, 503}
    assert manager.get_peak_memory_mib() < 256
