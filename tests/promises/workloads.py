"""What each host's operator or customer does, and expects by the docs.

A workload yields once its legitimate traffic flows, and after each cycle.
"""

from collections.abc import Iterator

from clients import Client
from history import Json
from topology import PUBLISHED_PREFIX, SAMPLED_ASN, VICTIM_ASN, get_asn

REFLECTION_DEADLINE_S = 35  # The longest interval between searches, and one search.


def run_overrides(client: Client) -> Iterator[None]:
    client.add_flow("clients", "e13", 20)
    client.add_flow("clients", "e15", 10)
    client.add_flow("exempt_clients", "e14", 5)
    floods = [client.add_flow("syn_flood", link) for link in ("e13", "e14")]
    while True:
        yield
        with client.play_floods(*floods):
            client.send_alert()
            client.expect_limits("L4", "e13", "e14")
            client.send_override("e14", "pinned", rate_pps=77)
            client.send_override("e13", "lifted")
            client.expect_facts("pin", 15, "rule e14 rate 77")
            client.expect_facts("lift", 15, "no rule e13")
            client.expect_facts("stored", 0, "override e14 pinned", "override e13 lifted")
            client.sleep(30)
            client.send_override("e13", "automatic")
            client.expect_facts("pin", 0, "rule e14 rate 77")
            client.expect_limits("L4", "e13")
            client.close_incident("rule e13", "rule e14")


def run_long_flood(client: Client) -> Iterator[None]:
    client.add_flow("clients", "e14", 20)
    floods = [client.add_flow("syn_flood", link) for link in ("e14", "e15", "e16")]
    yield
    with client.play_floods(*floods):
        client.send_alert(None)
        client.expect_limits("L4", "e14", "e15", "e16")
        client.sleep(1000)


def run_ended_flood(client: Client) -> Iterator[None]:
    flood = client.add_flow("syn_flood", "e13")
    while True:
        yield
        with client.play_floods(flood):
            client.send_alert()
            client.expect_limits("L4", "e13")
            client.end_expectations()
        client.expect_facts("release", 75, "no rule e13")
        client.sleep(90)
        client.close_incident("rule e13")


def run_revocations(client: Client) -> Iterator[None]:
    flood = client.add_flow("syn_flood", "e16")
    yield
    with client.play_floods(flood):
        client.send_alert()
        client.expect_limits("L4", "e16")
        while True:
            client.pin_entry("e16")
            client.revoke_lease("rule", "e16")
            client.sleep(20)
            client.close_incident("rule e16")
            client.send_alert()
            client.expect_facts("revocation hold", 2, "no rule e16")
            client.sleep(15)
            client.decide_lease("e16", "awaiting_approval")
            client.expect_limits("approval", "e16")


def run_manual_member(client: Client) -> Iterator[None]:
    flood = client.add_flow("syn_flood", "e17")
    while True:
        yield
        with client.play_floods(flood):
            client.send_alert()
            client.expect_facts("manual policy", 15, "no rule e17")
            client.expect_facts("L4 name", 10, "named e17")
            client.sleep(15)
            client.pin_entry("e17")
            client.expect_facts("manual policy", 15, "no rule e17")
            client.sleep(20)
            client.decide_lease("e17", "awaiting_approval")
            client.expect_limits("approval", "e17")
            client.close_incident("rule e17")


def run_crowd(client: Client) -> Iterator[None]:
    crowds = [client.add_flow("clients", link, 15) for link in ("e13", "ix14", "s15")]
    yield
    for flow in crowds:
        flow.pps = 60
    client.send_alert()
    while True:
        manager = client.random.choice(client.cluster.list_nodes(VICTIM_ASN))
        version = manager.send_request("version", "GET", "/v1/version")[1]
        client.sleep(3)  # Beyond the clocks' skew.
        rate_pps = client.random.randrange(10, 1000)
        client.send_change("PATCH", client.path, {"tolerated_pps": rate_pps})
        client.expect_facts("stored", 0, "open")
        client.expect_facts("versions", 0, f"tolerated {rate_pps}")
        if "etag" in version:
            body = {"tolerated_pps": 5}
            manager.send_request("stale_change", "PATCH", client.path, body, etag=version["etag"])
        client.sleep(15)


def run_published_prefix(client: Client) -> Iterator[None]:
    client.add_flow("clients", "e13", 20)
    floods = [client.add_flow("syn_flood", link) for link in ("e13", "e16", "e15")]
    client.token = "green"
    while True:
        yield
        client.change_prefix("add")
        client.expect_facts("publication", 10, "valid e13", "valid e17", "no valid e16")
        client.sleep(20)
        with client.play_floods(*floods):
            client.send_alert()
            client.expect_facts("publication authority", 0, "no rule e16")
            client.expect_limits("published prefix", "e13", "e15")
            client.pin_entry("e13")
            client.change_prefix("withdraw")
            client.expect_facts("withdrawal", 15, "no rule e13", "no rule e15", "no valid e17")
            client.sleep(25)
            client.close_incident("rule e13", "rule e15")


def run_published_reflection(client: Client) -> Iterator[None]:
    client.token, client.needs_baseline = "green", True
    client.add_flow("own_queries", "c12", 20)
    requests = client.add_flow("forged_requests", "e15")
    while True:
        yield
        client.change_prefix("add")
        client.sleep(25)
        with client.play_floods(requests, pps=300):
            client.send_alert(None)
            client.expect_facts("published reflection", REFLECTION_DEADLINE_S, "requests e15")
            client.sleep(50)
            client.change_prefix("withdraw")
            client.expect_facts("withdrawal", 15, "no requests e15", "no rule e13")
            client.sleep(25)
        client.close_incident("requests e15", "rule e13")


def run_reflection(client: Client) -> Iterator[None]:
    client.needs_baseline = True
    client.add_flow("own_queries", "c12", 20)
    requests = client.add_flow("forged_requests", "k16")
    while True:
        yield
        with client.play_floods(requests, pps=300):
            client.send_alert(None)
            if client.held_links:
                client.decide_lease("k16", "awaiting_approval")
            if client.host == "198.18.3.2":
                client.expect_facts("multihomed", 15, "no requests k16")
                client.expect_facts("multihomed", 30, "request_entry k16 proposed")
                client.expect_limits("replies", "e13")
                client.send_override("k16", "ordered", requests=True)
            client.expect_facts(
                "reflection", REFLECTION_DEADLINE_S, "requests k16", "request_entry k16 limited"
            )
            client.sleep(50)
            if client.host != "198.18.3.2":
                client.revoke_lease("requests", "k16")
                client.expect_limits("replies", "e13")
                client.decide_lease("k16", "revoked")
                client.expect_facts("reflection", REFLECTION_DEADLINE_S, "requests k16")
                client.sleep(40)
            client.send_override("k16", "lifted", requests=True)
            client.expect_facts("lift", 15, "no requests k16")
            client.expect_limits("replies", "e13")
            client.close_incident("requests k16", "rule e13")


def run_sampled_link(client: Client) -> Iterator[None]:
    client.needs_baseline = True
    client.add_flow("clients", "e13", 10)
    client.add_flow("udp_clients", "s15", 20)
    flood = client.add_flow("udp_flood", "s15")
    while True:
        yield
        while SAMPLED_ASN not in client.cluster.upgraded_asns:
            client.sleep(1)
        client.sleep(10)  # Normal traffic must be recorded for 10 s before the flood.
        with client.play_floods(flood, pps=600):
            client.send_alert("udp")
            client.expect_facts("sampled link approval", 15, "no rule s15")
            client.expect_facts("sampled link name", 10, "named s15 sampled")
            client.sleep(25)
            client.decide_lease("s15", "awaiting_approval")
            client.expect_limits("sampled link", "s15")
            client.revoke_lease("rule", "s15")
            client.sleep(15)
            client.decide_lease("s15", "revoked")
            client.expect_limits("sampled link", "s15")
            client.close_incident("rule s15")


def run_gate(client: Client) -> Iterator[None]:
    client.needs_baseline = True
    client.add_flow("udp_clients", "e14", 150)
    flood = client.add_flow("udp_flood", "e13")
    while True:
        yield
        with client.play_floods(flood, pps=45):
            onset = client.history.get_time()
            client.send_alert("udp")
            client.expect_facts("gate", 15, "no rule e13")
            # A known issue: a small flood long before its alert can be learned as normal.
            if client.history.get_time() < onset + 10:
                client.expect_facts("gate proposal", 30, "proposed e13 within_budget")
            client.sleep(40)
            client.send_override("e13", "ordered", rate_pps=5)
            client.expect_facts("order", 30, "rule e13 rate 5")
            client.sleep(36)
            client.send_override("e13", "automatic")
            client.expect_facts("gate", 15, "no rule e13")
            client.sleep(18)
            client.end_expectations()
            flood.pps = 600
            client.expect_limits("gate", "e13")
            flood.pps = 0
            client.close_incident("rule e13")
        client.sleep(70)  # A load is the peak of the current observations.


def run_manual_prefix(client: Client) -> Iterator[None]:
    flood = client.add_flow("syn_flood", "e14")
    while True:
        yield
        with client.play_floods(flood):
            client.send_alert()
            client.expect_facts("manual mode", 15, "no rule e14", "proposed e14 manual_mode")
            client.sleep(25)
            client.send_override("e14", "ordered")
            client.expect_limits("order", "e14")
            client.close_incident("rule e14")


def run_observed_prefix(client: Client) -> Iterator[None]:
    flood = client.add_flow("syn_flood", "e13")
    yield
    with client.play_floods(flood):
        client.send_alert()
        while True:
            client.expect_facts("observe mode", 0, "no rule e13")
            client.expect_facts("observe mode", 30, "dry_run e13")
            client.sleep(60)
            client.send_override("e13", "pinned", expected_status=400)


def run_ixp(client: Client) -> Iterator[None]:
    client.add_flow("clients", "ix14", 30)
    flood = client.add_flow("syn_flood", "ix14", peer=2)
    yield
    with client.play_floods(flood, pps=300):
        client.send_alert()
        client.expect_limits("L4", "ix14")
        while True:
            client.end_expectations()
            previous_peer, flood.peer = flood.peer, 5 - flood.peer
            facts = [f"rule ix14 peer 0200{peer:08x}" for peer in (flood.peer, previous_peer, 1)]
            client.expect_facts("IXP peers", 10, facts[0], "no " + facts[1])
            client.expect_facts("IXP clients", 0, "no " + facts[2])
            client.sleep(30)


def run_scrubber(client: Client) -> Iterator[None]:
    client.add_flow("clients", "e14", 20)
    flood = client.add_flow("syn_flood", "e14")
    while True:
        yield
        with client.play_floods(flood):
            client.send_alert()
            if client.held_links:
                client.decide_lease("z12", "awaiting_approval")
            client.expect_facts("scrubber", 30, "redirect z12", "no rule e14")
            client.sleep(45)
            client.end_expectations()
            flood.pps = 1000
            client.expect_facts("scrubber excess", 30, "redirect z12", "rule e14")
            client.sleep(40)
            client.revoke_lease("redirect", "z12")
            flood.pps = 200
            client.expect_limits("L4", "e14")
            client.decide_lease("z12", "revoked")
            client.expect_facts("scrubber", 30, "redirect z12", "no rule e14")
            client.sleep(40)
            client.send_override("z12", "lifted")
            client.expect_facts("lift", 15, "no redirect z12")
            client.expect_limits("L4", "e14")
            client.close_incident("rule e14", "redirect z12")


def run_customer(client: Client) -> Iterator[None]:
    """Red and blue share a /24, for which red's cycle also sends the operator's alert."""
    client.token, other = ("red", "blue") if client.host == "198.18.1.1" else ("blue", "red")
    link = "e13" if client.token == "red" else "e14"
    flood = client.add_flow("syn_flood", link)
    yield
    with client.play_floods(flood):
        client.send_alert()
        client.expect_limits("scoped alert", link)
        if client.token == "red":
            wider_alert = {"destination": "198.18.1.0/24", "vector": "tcp_syn"}
            client.send_change("POST", "/v1/incidents", wider_alert, token="api")
        while True:
            for kind in "internal", "public":
                text = f"{kind} {client.token} {client.random.getrandbits(48)}"
                note = {"text": text, "public": kind == "public"}
                client.send_change("POST", client.path + "/notes", note, token="api")
            client.expect_facts("scoped alert limit", 0, f"rule {link}")
            own_reads = ["", "/notes", "/timeline", "/report", "/export", "/export?format=markdown"]
            pin = {"asn": get_asn(link), "link": link, "mode": "lifted"}
            requests = [(client.token, "GET", client.path + each, None) for each in own_reads]
            requests.append((client.token, "GET", "/v1/incidents", None))
            forbidden: list[tuple[str, str, str, Json | None]] = [
                (client.token, "GET", path, None)
                for path in ("/v1/leases", "/v1/audit", "/metrics")
            ]
            forbidden += [
                (client.token, "POST", client.path + "/overrides", pin),
                (client.token, "PATCH", client.path, {"tolerated_pps": 9999}),
                (client.token, "PATCH", "/v1/prefixes", {"withdraw": [PUBLISHED_PREFIX]}),
                (other, "POST", "/v1/incidents", {"destination": client.host}),
                (other, "GET", client.path + "/export", None),
                (other, "DELETE", client.path, None),
                ("read-only", "DELETE", client.path, None),
            ]
            for request in requests + forbidden:
                token, method, path, body = request
                manager = client.random.choice(client.cluster.list_nodes(VICTIM_ASN))
                kind = "forbidden" if request in forbidden else "scoped_read"
                manager.send_request(kind, method, path, body, token)
                client.sleep(0.7)


# The workloads by host. Those of the first table use only features of 3ceab89.
BASIC_WORKLOADS = {
    "198.18.0.1": run_overrides,
    "198.18.0.2": run_long_flood,
    "198.18.0.3": run_ended_flood,
    "198.18.0.4": run_revocations,
    "198.18.0.5": run_manual_member,
    "198.18.0.6": run_crowd,
}
NEW_WORKLOADS = {
    "198.18.1.1": run_customer,
    "198.18.1.129": run_customer,
    "198.18.2.1": run_manual_prefix,
    "198.18.2.2": run_observed_prefix,
    "198.18.2.3": run_gate,
    "198.18.2.4": run_sampled_link,
    "198.18.2.5": run_ixp,
    "198.18.2.9": run_scrubber,
    "198.18.3.1": run_reflection,
    "198.18.3.2": run_reflection,
    "198.19.6.1": run_published_reflection,
    "198.19.7.1": run_published_prefix,
}
