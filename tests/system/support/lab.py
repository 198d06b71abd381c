"""Drives bifrost-lab, and the processes and APIs that cluster.json lists."""

import dataclasses
import http.client
import json
import os
import re
import signal
import socket
import subprocess
import time
import urllib.parse
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
BIN_DIRECTORY = Path(os.environ.get("BIFROST_BIN_DIRECTORY", REPOSITORY / "build/release/bin"))
CRASH_SIGNALS = {signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV}
CRASH_PATTERN = re.compile(r"(ERROR|WARNING): \w+Sanitizer|: runtime error: |terminate called")


def get_verdict_policy():
    """Returns the policy of this test's managers; see the `verdict_policy` fixture."""
    return os.environ.get("BIFROST_VERDICT_POLICY", "gated")


def run_program(name, *arguments, timeout_s=600, **options):
    """Runs bifrost, bifrost-lab or bifrost-bench and returns the CompletedProcess."""
    command = [str(BIN_DIRECTORY / name), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, **options)


def add_log_tails(message):
    """Appends the last lines of each log file that `message` refers to."""
    paths = map(Path, re.findall(r"see (/\S+\.log)", message))
    tails = (path.read_text(errors="replace")[-600:] for path in paths if path.exists())
    return "\n".join([message, *tails])


def wait_until(condition, timeout_s=60, description="the condition"):
    """Polls `condition` and returns its first true value. An OSError counts as false."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            if value := condition():
                return value
        except OSError as error:
            value = error
        assert time.monotonic() < deadline, f"{description} not met in {timeout_s} s: {value!r}"
        time.sleep(0.1)


def is_process_alive(pid):
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return "State:\tZ" not in status or "Threads:\t1\n" not in status


@dataclasses.dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    text: str

    @property
    def body(self):
        return json.loads(self.text)


def send_request(method, url, body=None, headers=None, timeout_s=60):
    """Sends `body`, which is bytes, text or a dict that is encoded as JSON."""
    parts = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
    try:
        target = parts._replace(scheme="", netloc="").geturl()
        payload = json.dumps(body) if isinstance(body, dict) else body
        connection.request(method, target, payload, headers or {})
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read().decode())
    finally:
        connection.close()


class Node:
    """One daemon. The fields of its cluster.json entry (pid, command, ...) are attributes."""

    def __init__(self, entry):
        vars(self).update(entry)
        self.lab_pid = self.pid
        self.process = None

    def kill(self, signal_number=signal.SIGKILL):
        """Sends the signal and waits for the exit."""
        os.kill(self.pid, signal_number)
        wait_until(lambda: not is_process_alive(self.pid), description=f"exit of {self.target}")

    def pause(self):
        os.kill(self.pid, signal.SIGSTOP)

    def resume(self):
        os.kill(self.pid, signal.SIGCONT)

    def restart(self):
        """Kills the daemon if it is running, and starts it without waiting for readiness."""
        if is_process_alive(self.pid):
            self.kill()
        with open(self.log_file, "ab") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)
        self.pid = self.process.pid

    def read_log(self):
        return Path(self.log_file).read_text(errors="replace")

    def get_peak_memory_mib(self):
        status = Path(f"/proc/{self.pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) / 1024

    def read_metrics(self):
        """Maps each series, such as 'bifrost_x_total{a="b"}', to its value."""
        lines = send_request("GET", self.metrics_url).text.splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
        return {series: float(value) for series, value in samples}


class Manager(Node):
    def request(self, method, path, body=None, token=None, timeout_s=60):
        """Calls the API, by default with the operator token, and returns the Response."""
        token = Path(self.token_file).read_text().strip() if token is None else token
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        return send_request(method, self.api_url + path, body, headers, timeout_s)

    def get(self, path):
        """Returns the JSON body of a GET request that must succeed."""
        response = self.request("GET", path)
        assert response.status == 200, response.text
        return response.body

    def wait_until_ready(self):
        wait_until(lambda: self.get("/v1/status")["ready"], description=f"{self.target} ready")


class Probe(Node):
    def feed(self, capture, direction="in"):
        """Streams the bytes of a pcap file to the probe."""
        host, port = getattr(self, f"feed_{direction}").rsplit(":", 1)
        with socket.create_connection((host, int(port)), timeout=60) as connection:
            connection.sendall(capture)


class Lab:
    def __init__(self, directory, scenario):
        self.directory = directory
        self.scenario_file = directory / "scenario.json"
        self._nodes = {}
        directory.mkdir(parents=True)
        if get_verdict_policy() == "strict":
            scenario = {"verdict_policy": "strict", **scenario}
        self.scenario_file.write_text(json.dumps(scenario))

    def start(self, *arguments):
        result = self._run_command("up", self.scenario_file, "--owner-pid", os.getpid(), *arguments)
        assert result.returncode == 0, add_log_tails(result.stderr)
        return self

    def run(self):
        """Executes `bifrost-lab run` and returns the CompletedProcess."""
        return self._run_command("run", self.scenario_file)

    def stop(self):
        result = self._run_command("down")
        assert result.returncode == 0, result.stderr
        for node in self._nodes.values():
            if node.process:
                node.process.kill()
                node.process.wait()

    def read_cluster(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def read_report(self):
        return json.loads((self.directory / "report.json").read_text())

    def read_history(self, event=None, **fields):
        """Returns the events so far, optionally only those of one type with the given fields."""
        if event:
            fields["event"] = event
        lines = (self.directory / "history.jsonl").read_text().split("\n")[:-1]
        events = map(json.loads, lines)
        return [item for item in events if all(item.get(key) == fields[key] for key in fields)]

    def wait_for_event(self, event, condition=bool, timeout_s=60, **fields):
        """Returns the first event with the given fields for which `condition` is true."""
        return wait_until(
            lambda: next(filter(condition, self.read_history(event, **fields)), None),
            timeout_s,
            f"{event} event with {fields}",
        )

    def get_time_s(self):
        return time.time() - self.wait_for_event("start")["unix_s"]

    def sleep_until(self, time_s):
        time.sleep(max(0, time_s - self.get_time_s()))

    def get_manager(self, asn, index=0):
        return self._get_node(Manager, "managers", f"manager:{asn}/{index}")

    def get_probe(self, asn, link):
        return self._get_node(Probe, "probes", f"probe:{link}@{asn}")

    def get_enforcer(self, asn):
        return self._get_node(Node, "enforcers", f"enforcer:{asn}")

    def list_crash_reports(self):
        if not (self.directory / "history.jsonl").exists():
            return []
        exits = self.read_history("exit")
        reports = [str(event) for event in exits if event.get("signal") in CRASH_SIGNALS]
        for log_file in self.directory.glob("state/**/*.log"):
            text = log_file.read_text(errors="replace")
            if match := CRASH_PATTERN.search(text):
                reports.append(f"{log_file}: {text[match.start():][:4000]}")
        return reports

    def _run_command(self, command, *arguments):
        return run_program("bifrost-lab", command, *arguments, "--directory", self.directory)

    def _get_node(self, node_class, group, target):
        entries = (entry for network in self.read_cluster()["networks"] for entry in network[group])
        (entry,) = (entry for entry in entries if entry["target"] == target)
        if target not in self._nodes or self._nodes[target].lab_pid != entry["pid"]:
            self._nodes[target] = node_class(entry)
        return self._nodes[target]
