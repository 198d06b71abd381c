"""A running probe under real input, malformed input and faults."""

import contextlib
import json
import os
import resource
import select
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path

import pytest

from support.lab import REPOSITORY, run_program, send_request, wait_until
from support.packets import build_pcap, build_syn_frame
from support.scenarios import VICTIM_ASN, find_link_end, make_chain

CAPTURE_DIRECTORY = Path(
    os.environ.get("BIFROST_CAPTURE_DIRECTORY", REPOSITORY.parent / "shared/captures")
)
EDGE_ASN = VICTIM_ASN + 1
EDGE_MATCH = {"asn": EDGE_ASN, "link": "b-edge", "direction": "in"}
# Exceeds the distance from an uploaded packet's capture time to either end of its search window.
TRACE_WINDOW_S = 5


def is_seen(packet):
    return any(EDGE_MATCH.items() <= match.items() for match in packet["matches"])


def get_answer(packet):
    if is_seen(packet):
        return "seen"
    return "unknown" if EDGE_ASN in packet["unknown"] else "not seen"


class Alliance:
    """Two networks without traffic. Tests feed the probe of b-edge and trace from the victim."""

    def __init__(self, lab):
        self.lab = lab
        self.probe = lab.get_probe(EDGE_ASN, "b-edge")
        self.manager = lab.get_manager(VICTIM_ASN)
        self.packet_count = 0

    def build_capture(self, count=5):
        """Returns a capture of new packets."""
        first, self.packet_count = self.packet_count, self.packet_count + count
        frames = [build_syn_frame(sequence) for sequence in range(first, self.packet_count)]
        return build_pcap(frames)

    def feed_packets(self):
        capture = self.build_capture()
        self.probe.feed(capture)
        return capture

    def trace_capture(self, capture):
        """Returns the set of the edge probe's answers: "seen", "not seen" and "unknown"."""
        response = self.manager.request("POST", "/v1/traces", capture)
        assert response.status == 200, response.text
        return set(map(get_answer, response.body["packets"]))

    def get_sealed_through_unix_s(self):
        """Returns the acknowledgment that both of the probe's managers have received."""
        return min(
            status["sealed_through_unix_s"] or 0
            for index in range(2)
            for status in self.lab.get_manager(EDGE_ASN, index).get("/v1/probes")["probes"]
            if status["link"] == "b-edge"
        )

    def wait_until_sealed(self):
        """Waits until everything that was fed so far is acknowledged as sealed."""
        target_unix_s = time.time() + 0.5
        wait_until(lambda: self.get_sealed_through_unix_s() > target_unix_s, description="a seal")

    def wait_until_covered(self):
        wait_until(lambda: self.trace_capture(self.build_capture()) == {"not seen"})

    def restart_probe(self):
        self.probe.restart()
        self.wait_until_sealed()

    def list_segments(self):
        return sorted(Path(self.probe.data_directory, "segments").iterdir())


@pytest.fixture
def alliance(start_lab):
    return Alliance(start_lab(make_chain()))


def connect_feed(probe):
    host, port = probe.feed_in.rsplit(":", 1)
    return socket.create_connection((host, int(port)))


@pytest.mark.skipif(not CAPTURE_DIRECTORY.exists(), reason="BIFROST_CAPTURE_DIRECTORY is absent")
def test_real_captures_streamed_by_tcpdump_are_traced_by_the_cli_and_curl(start_lab):
    scenario = make_chain()
    scenario["networks"][0]["prefixes"] = ["0.0.0.0/0", "::/0"]
    alliance = Alliance(start_lab(scenario))
    manager = alliance.manager
    token = Path(manager.token_file).read_text().strip()
    paths = sorted(CAPTURE_DIRECTORY.glob("*.pcap*"))
    assert paths
    for path in paths:
        with connect_feed(alliance.probe) as connection:
            tcpdump = subprocess.run(
                ["tcpdump", "-r", "-", "-U", "-w", "-"],
                input=path.read_bytes(),
                stdout=connection.fileno(),
                stderr=subprocess.PIPE,
            )
        if b"different from the type of the first interface" in tcpdump.stderr:
            alliance.probe.feed(path.read_bytes())  # libpcap cannot read mixed link types.
        else:
            assert tcpdump.returncode == 0, tcpdump.stderr

        connection_options = ["--api", manager.api_url, "--token-file", manager.token_file]
        cli = run_program("bifrost", "trace", path, "--time", "any", "--json", *connection_options)
        curl_output = subprocess.check_output(
            ["curl", "-sSf", "--noproxy", "*", "-H", f"Authorization: Bearer {token}"]
            + ["--data-binary", f"@{path}", f"{manager.api_url}/v1/traces?time=any"]
        )
        for trace in json.loads(cli.stdout), json.loads(curl_output):
            assert trace["packets"] and all(map(is_seen, trace["packets"])), path
            reasons = [entry["reason"] for entry in trace["skipped"]]
            gaps = [reason for reason in reasons if reason not in ("not_ip", "truncated")]
            # One packet of that file is in an Ethernet pseudowire.
            assert gaps == ["unsupported_link_type"] * (path.name == "MplsPackets.pcap"), path


@pytest.mark.sanitizer
def test_malformed_streams_are_logged_and_the_probe_keeps_serving(alliance):
    intact = alliance.build_capture()
    truncated = alliance.build_capture()[:-7]
    streams = {
        b"GET / HTTP/1.1\r\n\r\n": "neither pcap nor pcapng",
        intact + b"\xff" * 16: "captured length of 4294967295 bytes",
        truncated: "truncated in the middle of a record",
    }
    for stream, message in streams.items():
        alliance.probe.feed(stream)
        wait_until(lambda: message in alliance.probe.read_log(), description=message)
        response = alliance.manager.request("POST", "/v1/traces", stream)
        if stream == truncated:
            assert response.status == 200 and response.body["capture_truncated"]
        else:
            assert response.status == 400 and message in response.body["error"]["message"]
    assert alliance.probe.read_metrics()["bifrost_probe_stream_errors_total"] == len(streams)
    assert alliance.trace_capture(intact) == {"seen"}
    assert alliance.trace_capture(alliance.feed_packets()) == {"seen"}
    alliance.wait_until_covered()


@pytest.mark.parametrize(
    "settings, message",
    [
        ('direction = "sideways"', "direction"),
        ('direction = "mac"', "requires local_macs"),
        ('direction = "host"', "af_packet"),
        ('direction = "vlan"\nin_vlans = [7]\nout_vlans = [7]', "both in_vlans and out_vlans"),
        ('direction = "in"\ntunnel_id = 5', "tunnel_id"),
    ],
)
def test_invalid_input_setting_is_reported_with_its_line(tmp_path, settings, message):
    text = f"""asn = 64512
        name = "a-b"
        listen = "127.0.0.1:7410"
        data_directory = "data"
        tls = {{ ca_file = "ca.crt", certificate_file = "node.crt", key_file = "node.key" }}
        [[inputs]]
        type = "pcap_stream"
        listen = "127.0.0.1:7411"
        {settings}"""
    (tmp_path / "probe.toml").write_text(text)
    result = run_program("bifrost", "probe", "--config", tmp_path / "probe.toml")
    assert result.returncode == 1
    assert f"probe.toml:{len(text.splitlines())}:" in result.stderr and message in result.stderr


@pytest.mark.sanitizer
def test_capture_threads_record_every_connection(alliance):
    config_file = Path(alliance.probe.config_file)
    config_file.write_text(
        config_file.read_text().replace("[[inputs]]", "[[inputs]]\nthread_count = 2")
    )
    alliance.restart_probe()
    name_files = Path(f"/proc/{alliance.probe.pid}").glob("task/*/comm")
    assert [path.read_text() for path in name_files].count("capture\n") == 4
    with contextlib.ExitStack() as connections:
        for _ in range(4):
            capture = alliance.build_capture(300)
            connections.enter_context(connect_feed(alliance.probe)).sendall(capture)
            assert alliance.trace_capture(capture) == {"seen"}
    alliance.wait_until_covered()


def test_direction_without_a_stream_is_unknown_and_unhealthy(alliance):
    networks = alliance.lab.read_cluster()["networks"]
    (network,) = (item for item in networks if item["asn"] == EDGE_ASN)
    health_url = alliance.probe.metrics_url.replace("/metrics", "/healthz")
    assert send_request("GET", health_url).status == 200
    assert len(os.listdir(f"/proc/{alliance.probe.pid}/task")) == 2
    os.kill(network["router_pid"], signal.SIGKILL)
    wait_until(lambda: send_request("GET", health_url).status == 503)
    assert alliance.trace_capture(alliance.build_capture()) == {"unknown"}


def test_kill_during_a_write_keeps_the_sealed_buckets(alliance):
    sealed = alliance.feed_packets()
    alliance.wait_until_sealed()
    unsealed = alliance.feed_packets()
    alliance.probe.kill()
    missed = alliance.build_capture()
    segment = alliance.list_segments()[-1]
    segment.write_bytes(segment.read_bytes() + segment.read_bytes()[:37])
    alliance.restart_probe()
    assert alliance.trace_capture(sealed) == {"seen"}
    assert "not seen" not in alliance.trace_capture(unsealed) | alliance.trace_capture(missed)
    alliance.wait_until_covered()


@pytest.mark.parametrize("damage", ["corrupt", "delete"])
def test_damaged_segments_give_unknown_and_recording_continues(alliance, damage):
    lost = alliance.feed_packets()
    alliance.wait_until_sealed()
    time.sleep(TRACE_WINDOW_S)  # The downtime must not be the cause of the unknown answer.
    alliance.wait_until_sealed()
    alliance.probe.kill()
    for segment in alliance.list_segments():
        if damage == "delete":
            segment.unlink()
        else:
            content = bytearray(segment.read_bytes())
            content[100::16] = bytes(byte ^ 1 for byte in content[100::16])
            segment.write_bytes(content)
    alliance.restart_probe()
    assert alliance.trace_capture(lost) == {"unknown"}
    assert alliance.trace_capture(alliance.feed_packets()) == {"seen"}


def test_failing_writes_stop_the_acknowledgment_but_not_the_answers(alliance):
    # A file size limit fails every write, as a full disk does, and needs no privilege.
    limits = resource.prlimit(alliance.probe.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(alliance.probe.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    failure_unix_s = time.time()
    time.sleep(1)
    capture = alliance.feed_packets()
    time.sleep(4)
    assert alliance.trace_capture(capture) == {"seen"}
    assert alliance.get_sealed_through_unix_s() < failure_unix_s + 1

    resource.prlimit(alliance.probe.pid, resource.RLIMIT_FSIZE, limits)
    alliance.wait_until_sealed()
    alliance.restart_probe()
    assert alliance.trace_capture(capture) == {"seen"}


def test_buckets_beyond_the_memory_limit_are_served_from_disk(start_lab):
    scenario = make_chain()
    find_link_end(scenario, EDGE_ASN, "b-edge")["memory_limit_bytes"] = 1
    alliance = Alliance(start_lab(scenario))
    capture = alliance.feed_packets()
    alliance.wait_until_sealed()
    alliance.wait_until_sealed()
    assert alliance.trace_capture(capture) == {"seen"}
    alliance.wait_until_covered()


def test_backlog_of_a_pause_is_found_at_its_true_time(alliance):
    alliance.wait_until_covered()
    alliance.probe.pause()
    capture = alliance.feed_packets()
    absent = alliance.build_capture()
    assert alliance.trace_capture(capture) == {"unknown"}
    time.sleep(TRACE_WINDOW_S)
    alliance.probe.resume()
    alliance.wait_until_sealed()
    alliance.wait_until_covered()
    assert alliance.trace_capture(capture) == {"seen"}
    assert "unknown" not in alliance.trace_capture(absent)


def test_pause_that_blocks_the_sender_is_a_gap(alliance):
    alliance.wait_until_covered()
    capture = alliance.build_capture(1000)
    records = capture[len(build_pcap([])) :]
    with connect_feed(alliance.probe) as connection:
        connection.sendall(capture)
        assert alliance.trace_capture(capture) == {"seen"}
        alliance.probe.pause()
        sent_size = 0
        while select.select([], [connection], [], 0.5)[1]:
            sent_size += connection.send(records[sent_size % len(records) :], socket.MSG_DONTWAIT)
        dropped = alliance.build_capture()
        time.sleep(1)
        alliance.probe.resume()
        connection.sendall(records[sent_size % len(records) :])
    alliance.wait_until_covered()
    assert "not seen" not in alliance.trace_capture(dropped)
    assert alliance.probe.read_metrics()['bifrost_probe_input_gaps_total{reason="stalled"}'] == 1


@pytest.mark.parametrize("step_ms", [-3_600_000, 3_600_000])
def test_wall_clock_step_changes_no_answer(start_lab, step_ms):
    fault = {"at_s": 3, "action": "step_clock", "target": f"probe:b-edge@{EDGE_ASN}"}
    alliance = Alliance(start_lab(make_chain(faults=[{**fault, "value": step_ms}])))
    before = alliance.feed_packets()
    alliance.lab.wait_for_event("fault", phase="begin")
    after = alliance.feed_packets()
    alliance.wait_until_sealed()
    assert "unknown" not in alliance.trace_capture(alliance.build_capture())
    alliance.restart_probe()
    assert alliance.trace_capture(before) == alliance.trace_capture(after) == {"seen"}


def build_sflow_datagram(frames):
    samples = b""
    for frame in frames:
        padding = bytes(-len(frame) % 4)
        header = struct.pack("!4I", 1, len(frame) + 4, 4, len(frame)) + frame + padding
        sample = struct.pack("!10I", 1, 1, 10, 10, 0, 1, 2, 1, 1, len(header)) + header
        samples += struct.pack("!2I", 1, len(sample)) + sample
    return struct.pack("!7I", 5, 1, 0x7F000001, 0, 1, 1000, len(frames)) + samples


def test_sflow_samples_name_the_ingress_of_a_victim_without_probes(start_lab):
    scenario = make_chain()
    scenario["networks"][0]["manager_count"] = 1
    for link in "a-victim", "a-b":
        find_link_end(scenario, VICTIM_ASN, link)["probe"] = False
    alliance = Alliance(start_lab(scenario))
    manager = alliance.manager
    host, tls_port = manager.listen.rsplit(":", 1)
    port = int(tls_port) + 1
    with open(manager.config_file, "a") as config_file:
        config_file.write(f'\n[sflow]\nlisten = "{host}:{port}"\nagents = ["127.0.0.1"]\n')
    manager.restart()
    manager.wait_until_ready()

    def send_datagram(datagram, source="127.0.0.1"):
        with socket.socket(type=socket.SOCK_DGRAM) as agent:
            agent.bind((source, 0))
            agent.sendto(datagram, (host, port))

    send_datagram(build_sflow_datagram([build_syn_frame(0)])[:-9])
    send_datagram(build_sflow_datagram([build_syn_frame(0)]), "127.0.0.2")
    wait_until(lambda: manager.read_metrics().get("bifrost_sflow_rejected_datagrams_total") == 2)
    send_datagram(build_sflow_datagram([build_syn_frame(0)[:38]]))
    wait_until(lambda: "must reach 16 bytes past the IP headers" in manager.read_log())
    report = run_program("bifrost", "doctor", "--config", manager.config_file).stdout
    assert "flow exporter 127.0.0.1 sends packet headers that cannot be traced" in report

    sequences = iter(range(1 << 32))

    def send_flood():
        frames = [build_syn_frame(next(sequences)) for _ in range(200)]
        alliance.probe.feed(build_pcap(frames))
        alliance.lab.get_probe(EDGE_ASN, "a-b").feed(build_pcap(frames), "out")
        send_datagram(build_sflow_datagram(frames[::10]))
        return alliance.lab.read_history("rule", action="install")

    alert = {"destination": "198.18.0.1", "vector": "tcp_syn"}
    send_flood()
    incident_id = manager.request("POST", "/v1/incidents", alert).body["id"]
    rules = wait_until(send_flood, description="a limit")
    assert {rule["link"] for rule in rules} == {"b-edge"}
    ingress = manager.get(f"/v1/incidents/{incident_id}")["ingress"]
    assert [entry["link"] for entry in ingress] == ["b-edge"]
