"""Operators and customers. Each records its requests, and what the docs let it expect of them."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator
from typing import Any

from cluster import Cluster, Node
from history import Json
from routers import Packet, parse_range
from topology import EDGE_LINKS, VICTIM_ASN, get_asn, list_hops
from traffic import PCAP_HEADER, Flow, build_packet, encode_records


class Finished(Exception):
    """Ends a client at the end of the run."""


class Client:
    """Acts on one host. `is_new` marks features that a node of 3ceab89 need not provide."""

    def __init__(self, cluster: Cluster, finished: threading.Event, seed: float) -> None:
        self.cluster, self.history, self.finished = cluster, cluster.history, finished
        self.random = random.Random(seed)
        self.host, self.path, self.token = "", "", "api"
        self.is_new = self.needs_baseline = self.is_pinned = False
        self.expectations: list[Json] = []
        self.held_links: set[str] = set()  # After a revocation, later incidents need approval.

    def sleep(self, duration_s: float) -> None:
        if self.finished.wait(duration_s):
            raise Finished

    def add_flow(self, kind: str, link: str, pps: float = 0, peer: int = 1) -> Flow:
        return self.cluster.traffic.add_flow(kind, self.host, link, pps, peer)

    @contextlib.contextmanager
    def play_floods(self, *flows: Flow, pps: float = 200) -> Iterator[None]:
        self.sleep(self.random.uniform(1, 5))
        for flow in flows:
            flow.pps = pps
        self.sleep(self.random.uniform(1, 3))
        yield
        for flow in flows:
            flow.pps = 0

    def send_change(
        self, method: str, path: str, body: Json | None = None, asn: int = VICTIM_ASN, **tags: Any
    ) -> Json:
        """Repeats a change with one ETag at random replicas until it is confirmed or refused."""
        self.end_expectations()
        etag, token = None, tags.pop("token", self.token if asn == VICTIM_ASN else "api")
        while True:
            manager = self.random.choice(self.cluster.list_nodes(asn))
            if etag is None:
                status, version = manager.send_request("version", "GET", "/v1/version", None, token)
                etag = "" if status == 404 else version["etag"] if version.get("quorum") else None
            if etag is not None:
                status, reply = manager.send_request(
                    "change", method, path, body, token, etag, host=self.host, **tags
                )
                if 400 <= status < 500 or status in (200, 201) and reply.get("confirmed", True):
                    return reply
            self.sleep(0.3)

    def send_alert(self, vector: str | None = "tcp_syn") -> None:
        alert = {"destination": self.host} | ({"vector": vector} if vector else {})
        while "id" not in (reply := self.send_change("POST", "/v1/incidents", alert)):
            self.sleep(1)
        self.path = f"/v1/incidents/{reply['id']}"

    def send_override(self, link: str, mode: str, expected_status: int = 200, **body: Any) -> None:
        direction = "out" if link == "z12" else "in"
        if link != "z12":
            self.wait_for_entry(link)
        body |= {"asn": get_asn(link), "link": link, "direction": direction, "mode": mode}
        path = self.path + "/overrides"
        self.send_change("POST", path, body, token="api", expected_status=expected_status)

    def pin_entry(self, link: str) -> None:
        """Pins `link` in half of the calls. A pin overrides neither a policy nor authority."""
        if self.random.random() < 0.5:
            self.send_override(link, "pinned")
            self.is_pinned = True

    def wait_for_entry(self, link: str) -> None:
        while True:
            manager = self.random.choice(self.cluster.list_nodes(VICTIM_ASN))
            incident = manager.send_request("poll", "GET", self.path)[1]
            entries = [e for each in incident.get("reflections", []) for e in each["entries"]]
            for key in "ingress", "undecided", "overrides":
                entries += incident.get(key, [])
            if any(entry["link"] == link for entry in entries):
                return
            self.sleep(1)

    def change_prefix(self, action: str) -> None:
        body = {action: [self.host.removesuffix(".1") + ".0/24"]}
        self.send_change("PATCH", "/v1/prefixes", body, token="api", expected_status=200)

    def close_incident(self, *facts: str) -> None:
        token, self.is_pinned = "api" if self.is_pinned else self.token, False
        self.send_change("DELETE", self.path, token=token, expected_status=200)
        self.expect_facts("close", 15, *(f"no {fact}" for fact in facts))
        self.expect_facts("stored", 0, "no open")
        self.sleep(self.random.choice([3, 18]))
        self.end_expectations()

    def decide_lease(self, link: str, *states: str) -> None:
        """Waits for this incident's lease in one of `states`. Revokes one in force, or approves."""
        asn, query = get_asn(link), "?state=ended" if "revoked" in states else ""
        while True:
            manager = self.random.choice(self.cluster.list_nodes(asn))
            reply = manager.send_request("leases", "GET", "/v1/leases" + query)[1]
            for lease in reply.get("leases", []):
                is_own = self.path.endswith(lease["incident_id"]) and lease["link"] == link
                if not is_own or lease["state"] not in states:
                    continue
                method, path = "DELETE", f"/v1/leases/{lease['id']}"
                if "active" not in states:
                    condition = f"?revocation_id={lease.get('revocation_id')}" if query else ""
                    method, path = "POST", f"{path}/approval{condition}"
                if "error" not in self.send_change(method, path, None, asn):
                    return
            self.sleep(1)

    def revoke_lease(self, kind: str, link: str) -> None:
        self.decide_lease(link, "active", "announced")
        self.held_links.add(link)
        self.expect_facts("revocation", 2, f"no {kind} {link}")

    def expect_facts(self, promise: str, deadline_s: float, *facts: str) -> None:
        """Each fact, such as "rule e13" or "no rule e13", is due until the next change."""
        for text in facts:
            kind, *details = text.removeprefix("no ").split()
            self.expectations.append(
                {
                    "promise": promise,
                    "fact": " ".join([kind, self.host, *details]),
                    "holds": not text.startswith("no "),
                    "deadline_s": deadline_s,
                    "begin": self.history.get_time(),
                    "is_new": self.is_new,
                    "needs_baseline": self.needs_baseline,
                }
            )

    def end_expectations(self) -> None:
        while self.expectations:
            self.history.record("expectation", **self.expectations.pop())

    def expect_limits(self, promise: str, *links: str) -> None:
        self.expect_facts("stored", 0, "open")
        self.expect_facts(f"{promise} name", 10, *(f"named {link}" for link in links))
        self.expect_facts(f"{promise} limit", 30, *(f"rule {link}" for link in links))
        self.sleep(self.random.uniform(36, 50))


def read_replica(client: Client, manager: Node) -> None:
    while True:
        client.sleep(client.random.uniform(0.7, 1.3))
        if manager.asn == VICTIM_ASN:
            manager.send_request("read", "GET", "/v1/incidents?state=open")
        else:
            manager.send_request("read", "GET", f"/v1/prefixes?asn={VICTIM_ASN}")
        manager.send_request("probes", "GET", "/v1/probes")


def trace_packets(client: Client) -> None:
    """Traces batches of up to 55 s ago, of which the last two packets were never sent."""
    traffic = client.cluster.traffic
    batches: list[tuple[list[Packet], Json]] = []
    while True:
        client.sleep(client.random.uniform(0.1, 0.6))
        hops = list_hops(client.random.choice(EDGE_LINKS[2:]))
        address = client.random.choice(parse_range("198.18.0.128/25"))
        packets = [build_packet(client.random.getrandbits(30), address, (9, 9)) for _ in range(6)]
        with traffic.lock:
            probed = [hop for hop in hops if hop in traffic.mirrors]
            fed = [hop for hop in probed if traffic.mirrors[hop].socket]
            traffic.forward_packets(packets[:4], hops)
            sent = {"sent": client.history.get_time(), "sent_unix_s": time.time()}
            traffic.flush_mirrors()
        truth: Json = {"hops": probed, "fed_hops": fed, **sent}
        batches = [*batches, (packets, truth)]
        batches = [batch for batch in batches if sent["sent"] - batch[1]["sent"] < 55]
        packets, truth = client.random.choice(batches)
        records = encode_records(packets, truth["sent_unix_s"] + client.random.uniform(-2, 2))
        manager = client.random.choice(client.cluster.list_nodes(VICTIM_ASN))
        manager.send_request("trace", "POST", "/v1/traces", PCAP_HEADER + records, **truth)
