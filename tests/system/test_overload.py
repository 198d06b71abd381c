"""An open-loop storm of traces at ten times the measured capacity (P5).

The long round trip makes the origin's admission window the bottleneck, so the capacity does not
depend on the test machine. `bifrost-bench trace` measures a storm in which CPU is the bottleneck.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from urllib.parse import urlsplit

from support.packets import build_pcap, build_syn_frame
from support.scenarios import VICTIM, VICTIM_ASN, make_chain, make_flood

STORM_ASN = VICTIM_ASN + 2
FRAMES = [build_syn_frame(sequence, "198.18.8.1") for sequence in range(4096)]
PHASE_DURATION_S = 12


def send_trace(manager, capture):
    """Returns "complete", "incomplete" or "busy". Any other outcome fails the test."""
    response = manager.request("POST", "/v1/traces", capture)
    if response.status == 503:
        assert response.body["error"]["code"] == "busy"
        assert int(response.headers["Retry-After"]) > 0
        return "busy"
    assert response.status == 200, response.text
    result = response.body
    assert len(result["packets"]) == len(FRAMES)
    return "complete" if result["complete"] else "incomplete"


def measure_capacity(manager, duration_s):
    """Returns complete traces per second, with enough clients to keep the window full."""
    capture = build_pcap(FRAMES)
    start_s = time.monotonic()

    def run_client(_):
        outcomes = []
        while time.monotonic() - start_s < duration_s:
            outcomes.append(send_trace(manager, capture))
            time.sleep(0.02)
        return outcomes.count("complete")

    with ThreadPoolExecutor(8) as executor:
        return sum(executor.map(run_client, range(8))) / (time.monotonic() - start_s)


def test_storm_gets_explicit_answers_and_spares_another_members_incident(start_lab):
    lab = start_lab(make_chain(3, round_trip_ms=200, flows=[make_flood("c", start_s=15)]))
    manager = lab.get_manager(STORM_ASN)
    measure_capacity(manager, 3)  # The window converges.
    capacity_per_s = measure_capacity(manager, PHASE_DURATION_S)
    nodes = [lab.get_manager(VICTIM_ASN + offset, index) for offset in range(3) for index in (0, 1)]
    memory_before_mib = [node.get_peak_memory_mib() for node in nodes]

    capture = build_pcap(FRAMES)
    request_count = round(10 * capacity_per_s * PHASE_DURATION_S)
    start_s = time.monotonic()
    with ThreadPoolExecutor(128) as executor:
        futures = []
        for index in range(request_count):
            time.sleep(max(0, start_s + index / (10 * capacity_per_s) - time.monotonic()))
            futures.append(executor.submit(send_trace, manager, capture))
            if index == request_count // 6:
                alert_unix_s = time.time()
                body = {"destination": VICTIM, "vector": "tcp_syn"}
                alert = executor.submit(nodes[0].request, "POST", "/v1/incidents", body)
        outcomes = [future.result() for future in futures]
    goodput_per_s = outcomes.count("complete") / (time.monotonic() - start_s)

    assert outcomes.count("complete") + outcomes.count("busy") == request_count
    assert outcomes.count("busy") > request_count / 2
    assert goodput_per_s >= 0.8 * capacity_per_s
    for node, before_mib in zip(nodes, memory_before_mib):
        assert node.get_peak_memory_mib() - before_mib < 64
    assert alert.result().status == 201
    rule = lab.wait_for_event("rule", action="install")
    assert (rule["asn"], rule["link"]) == (STORM_ASN, "c-edge")
    assert rule["unix_s"] - alert_unix_s < 10


def test_refused_uploads_keep_no_read_buffer(start_lab):
    manager = start_lab(make_chain(2)).get_manager(VICTIM_ASN)
    url = urlsplit(manager.api_url)
    initial_mib = manager.get_peak_memory_mib()
    upload = b"POST /v1/traces HTTP/1.1\r\nContent-Length: 200000\r\n\r\n" + bytes(200_000)
    with ExitStack() as stack:
        for _ in range(800):
            connection = stack.enter_context(socket.create_connection((url.hostname, url.port)))
            connection.sendall(upload)
            assert connection.recv(4096).startswith(b"HTTP/1.1 401")
        assert manager.get_peak_memory_mib() - initial_mib < 20
