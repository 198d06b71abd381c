#!/usr/bin/env python3
"""Checks histories of record.py against the promises. Exits with 1 on a violation.

A history has facts, from the routers and from each replica's responses, and expectations. An
expectation falls due once the nodes that it depends on have been up for its deadline. From then on,
and from the time at which it is first met, it must hold whatever fails.
"""

import argparse
import bisect
import collections

import functools
import json
import math
import sys
from collections.abc import Iterator, Sequence
from ipaddress import ip_network
from pathlib import Path

from cluster import DISK_LOSSES, CUTS, FAULTS, RESTARTS
from history import Json, read_history
from topology import EXEMPT_PREFIX, EXEMPTING_PREFIXES, MANAGER_COUNTS, PAIRS, VICTIM_ASN, get_asn
from traffic import FLOOD_KINDS

OUTAGES = (*RESTARTS, *CUTS, "pause", "no_inbound")
ANY_FAULT = (*FAULTS, "storm", "no_inbound")
RECOVERY_S = 5
MIN_STALL_LAG_S = 0.15
STALL_MARGIN_S = 2.5  # Clocks are up to 2 s apart, and a lag is reported within 0.5 s.
MIN_LEASE_REMAINDER_S = 30  # A lease of 60 s is renewed every 20 s.
REFLECTION_HOSTS = ("198.18.3.1", "198.18.3.2", "198.19.6.1")
ROUTER_FACTS = ("rule", "requests", "dry_run", "redirect")
STORED_FACTS = ("open", "override", "tolerated")
AUDIT_ACTIONS = {
    ("PATCH", "incidents"): "tolerated_rate_set",
    ("POST", "incidents"): "incident_opened",
    ("POST", "overrides"): "link_override_set",
    ("POST", "approval"): "lease_approved",
    ("DELETE", "incidents"): "incident_closed",
    ("DELETE", "leases"): "lease_revoked",
}


def count_between(sorted_times: Sequence[float], begin: float, end: float) -> int:
    return bisect.bisect(sorted_times, end) - bisect.bisect_left(sorted_times, begin)


def list_hosts(destination: str) -> list[str]:
    is_shared = destination == "198.18.1.0/24"
    return ["198.18.1.1", "198.18.1.129"] if is_shared else [destination.removesuffix("/32")]


def list_view_facts(read: Json) -> Iterator[str]:
    for prefix in read["response"].get("prefixes", []):
        if prefix["protected"] and prefix["prefix"] == "198.19.7.0/24":
            yield f"valid 198.19.7.1 e{read['asn'] % 100}"
    incidents = read["response"].get("incidents", [])
    for incident, host in ((i, h) for i in incidents for h in list_hosts(i["destination"])):
        yield f"open {host}"
        yield f"tolerated {host} {incident['tolerated_pps'] or 0:g}"
        for entry in incident["ingress"]:
            yield f"named {host} {entry['link']}"
            yield f"named {host} {entry['link']} {entry.get('evidence_grade')}"
        yield from (f"override {host} {o['link']} {o['mode']}" for o in incident["overrides"])
        for proposal in incident.get("proposals", []):
            yield f"proposed {host} {proposal['link']} {proposal['reason']}"
        for reflection in incident.get("reflections", []):
            yield from (
                f"request_entry {host} {e['link']} {e['state']}" for e in reflection["entries"]
            )


class Checker:
    def __init__(self, history: list[Json]) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.violations: dict[str, dict[object, str]] = collections.defaultdict(dict)
        self.events: dict[str, list[Json]] = collections.defaultdict(list)
        for event in history:
            self.events[event["event"]].append(event)
        self.upgrade_times = {event["asn"]: event["t"] for event in self.events["upgraded"]}
        self.reads = [read for read in self.events["read"] if read["status"] == 200]
        self.view_facts = {read["t"]: set(list_view_facts(read)) for read in self.reads}
        self.router_times, self.router_facts = [0.0], [set[str]()]
        facts_by_asn = {}
        for event in self.events["router"]:
            facts_by_asn[event["asn"]] = event["facts"]
            self.router_times.append(event["t"])
            self.router_facts.append(set().union(*facts_by_asn.values()))
        self.flood_times = collections.defaultdict(list)
        for event in self.events["traffic"]:
            for kind, host, link in map(str.split, event["flows"]):
                if kind in FLOOD_KINDS:
                    self.flood_times[host, link].append(event["t"])
        self.is_route_up = functools.cache(self.is_route_up_uncached)
        self.list_faults = functools.cache(self.list_faults_uncached)

    def check_promise(self, promise: str, holds: object, key: object, text: str) -> None:
        self.counts[promise] += 1
        if not holds:
            self.violations[promise].setdefault(key, text)

    def list_faults_uncached(self, target: str, kinds: tuple[str, ...]) -> list[Json]:
        faults = (fault for fault in self.events["fault"] if fault["fault"] in kinds)
        return [fault for fault in faults if any(t.startswith(target) for t in fault["targets"])]

    def has_fault(
        self, target: str, begin: float, end: float, kinds: tuple[str, ...] = OUTAGES
    ) -> bool:
        faults = self.list_faults(target, kinds)
        return any(fault["begin"] <= end and fault["t"] + RECOVERY_S >= begin for fault in faults)

    def is_route_up_uncached(self, asn: int, second: int, is_new: bool) -> bool:
        members = {
            member % 100
            for member, count in MANAGER_COUNTS.items()
            if not all(
                self.has_fault(f"manager:{member}/{i}", second, second + 1) for i in range(count)
            )
            and (not is_new or self.upgrade_times.get(member, math.inf) < second)
        }
        reached = {VICTIM_ASN % 100} & members
        for _ in MANAGER_COUNTS:
            reached |= {end for pair in PAIRS if reached & set(pair) for end in pair} & members
        return asn % 100 in reached

    def list_down_seconds(self, expectation: Json) -> list[int]:
        """Returns the seconds in which a node that the expectation depends on was down."""
        kind, _, *details = expectation["fact"].split()
        link = details[0] if details and kind not in STORED_FACTS else "c12"
        asn, targets = get_asn(link), []
        if kind not in (*STORED_FACTS, "valid"):
            targets = [f"probe:{link}@", "probe:c12@"]
            if kind in ("requests", "request_entry"):
                targets += ["probe:m12-13@64512", "probe:m12-14@64512", "probe:z12@", "probe:e13@"]
            if kind in (*ROUTER_FACTS, "request_entry"):
                targets.append(f"enforcer:{asn}")
            if expectation["promise"].startswith("scrubber"):
                targets += [f"enforcer:{VICTIM_ASN}", "probe:z12@"]
        probes = [target for target in targets if expectation["needs_baseline"] and "@" in target]
        return [
            second
            for second in range(int(expectation["begin"]) - 60, int(expectation["t"]) + 1)
            if not self.is_route_up(asn, second, expectation["is_new"])
            or any(self.has_fault(target, second, second + 1) for target in targets)
            or any(self.has_fault(target, 0, second, DISK_LOSSES) for target in probes)
        ]

    def list_observations(
        self, fact: str, begin: float, end: float
    ) -> list[tuple[float, bool, str]]:
        kind, _, *details = fact.split()
        if kind in ROUTER_FACTS:
            changes = [time for time in self.router_times if begin < time < end]
            times = sorted(changes + [begin + offset for offset in range(int(end - begin))])
            states = (self.router_facts[bisect.bisect(self.router_times, t) - 1] for t in times)
            return [(time, fact in facts, "the router") for time, facts in zip(times, states)]
        return [
            (read["begin"], fact in self.view_facts[read["t"]], read["target"])
            for read in self.reads
            if begin < read["begin"] < read["t"] < end
            and read["asn"] == (get_asn(details[0]) if kind == "valid" else VICTIM_ASN)
            and read["response"].get("history", "current") == "current"
            and not self.has_fault(read["target"], read["begin"], read["t"])
        ]

    def check_expectation(self, expectation: Json) -> None:
        fact, begin, deadline_s = (expectation[key] for key in ("fact", "begin", "deadline_s"))
        kind, down_seconds = fact.split()[0], self.list_down_seconds(expectation)
        is_due = deadline_s == 0 and (not expectation["holds"] or kind not in ROUTER_FACTS)
        is_met = False
        for time, is_present, observer in self.list_observations(fact, begin, expectation["t"]):
            holds = is_present == expectation["holds"]
            down_s = count_between(down_seconds, time - 60, time)
            is_up = not count_between(down_seconds, time - max(deadline_s, 10) - 1, time)
            is_rule = kind in ROUTER_FACTS
            # A lease may expire in a long outage. FlowSpec routes end with their session, and
            # the scrubber's entries and the IXP's peers follow the latest observations.
            is_volatile = expectation["promise"].startswith(("scrubber", "IXP peers"))
            is_volatile |= kind == "dry_run"
            if " peer " in fact and self.has_fault("probe:ix14@", 0, time, RESTARTS):
                return  # A probe that starts during a flood lacks the peers' normal rates.
            is_renewed = self.has_fault(f"manager:{VICTIM_ASN}", time - 60, time, ("no_inbound",))
            may_expire = expectation["holds"] and down_s >= MIN_LEASE_REMAINDER_S and not is_renewed
            if may_expire or is_volatile and down_s:
                is_met = False
            if is_due or is_met or is_up and time >= begin + deadline_s:
                expected = ("" if expectation["holds"] else "no ") + fact
                text = f"'{expected}' from {begin:.1f} s: {observer} differs at {time:.1f} s"
                self.check_promise(expectation["promise"], holds, (fact, begin), text)
            # A rule on replies may be left from before the rule on their requests.
            if expectation["promise"] == "replies limit" and is_renewed and not is_met:
                continue
            is_met |= holds and is_rule and (expectation["holds"] or time >= begin + deadline_s)

    def check_links(self) -> None:
        """Rules and names need a flood on their link, or on the sampled link that feeds it."""
        snapshots = [*zip(self.router_times, self.router_facts), *self.view_facts.items()]
        previous_facts: dict[bool, set[str]] = collections.defaultdict(set)
        for time, facts in snapshots:
            is_view = time in self.view_facts
            for fact in facts - previous_facts[is_view]:
                kind, host, *details = fact.split()
                if kind not in ("named", *ROUTER_FACTS) or len(details) != 1:
                    continue
                link = details[0]
                sources = {"m13-15": ["s15"], "e13": ["k16", "e15"] * (host in REFLECTION_HOSTS)}
                links = ["e14"] if kind == "redirect" else [link, *sources.get(link, [])]
                hosts = list_hosts("198.18.1.0/24" if host.startswith("198.18.1.") else host)
                times = (t for h in hosts for each in links for t in self.flood_times[h, each])
                has_flood = any(time - (math.inf if is_view else 60) < t < time for t in times)
                self.check_promise("P2, L2", has_flood, fact, f"'{fact}' at {time:.1f} s")
            previous_facts[is_view] = facts

    def check_reports(self) -> None:
        """A replica whose history is current knows a rule that has been in force for 15 s."""
        for read in (each for each in self.reads if each["response"].get("history") == "current"):
            if self.has_fault(read["target"], read["t"], read["t"], ("no_inbound",)):
                continue  # A lease that it cannot confirm is pending.
            first, last = (bisect.bisect(self.router_times, read["t"] - age) for age in (15, 0))
            for incident in read["response"]["incidents"]:
                host = incident["destination"].removesuffix("/32")
                for entry in incident["ingress"]:
                    fact = f"rule {host} {entry['link']}"
                    if all(fact in facts for facts in self.router_facts[max(first - 1, 0) : last]):
                        text = f"{read['target']} at {read['t']:.1f} s: '{fact}' is unlimited"
                        is_known = entry.get("limit_state") != "unlimited"
                        self.check_promise("limit_state", is_known, read["t"], text)

    def check_rules(self) -> None:
        for event in (each for each in self.events["router"] if each.get("action") == "set"):
            match, time = event["match"], event["t"]
            text = f"rule {match} at {time:.1f} s"
            self.check_promise("P3 lifetime", event["ttl_s"] <= 120, time, text)
            destination = ip_network(match["destination"])
            is_exempting = any(destination.overlaps(ip_network(p)) for p in EXEMPTING_PREFIXES)
            if is_exempting and destination.prefixlen > 0:
                is_exempt = match.get("excluded_sources") == [EXEMPT_PREFIX]
                self.check_promise("exemption", is_exempt, str(match), text)
        for fault in self.events["fault"]:
            if fault["t"] - fault["begin"] > 122:
                index = bisect.bisect(self.router_times, fault["begin"] + 121) - 1
                facts = self.router_facts[index]
                self.check_promise("P3 outage", not facts, 0, f"{facts} outlast the managers")

    def check_losses(self) -> None:
        totals: Json = {}
        for event in self.events["traffic"]:
            totals |= event["flows"]
        limits = {"clients": 0.05, "udp_clients": 0.05, "exempt_clients": 0, "own_queries": 0.01}
        for name, (offered, delivered) in totals.items():
            if (kind := name.split()[0]) in limits:
                is_spared = delivered >= (1 - limits[kind]) * offered
                text = f"{name}: {delivered} of {offered} packets arrived"
                self.check_promise(f"{kind} pass", is_spared, name, text)
        for before, after in zip(self.events["traffic"][::20], self.events["traffic"][20::20]):
            first, last = (bisect.bisect(self.router_times, e["t"]) for e in (before, after))
            for name in before["flows"].keys() & after["flows"].keys():
                kind, host, link = name.split()
                fact = f"{'requests' if kind == 'forged_requests' else 'rule'} {host} {link}"
                is_limited = all(fact in facts for facts in self.router_facts[first - 1 : last])
                if link == "ix14" and self.is_peer_selection_down(before["t"], after["t"]):
                    continue
                if kind in FLOOD_KINDS and is_limited and host != "198.18.2.9":
                    passed_count = after["flows"][name][1] - before["flows"][name][1]
                    pps = passed_count / (after["t"] - before["t"])
                    text = f"{name}: {pps:.0f} pps pass before {after['t']:.1f} s"
                    self.check_promise("rate", pps <= 50 + 2.5 * 30, name, text)

    def is_peer_selection_down(self, begin: float, end: float) -> bool:
        """True if the IXP's probe, its enforcer, or all of its managers at once were down."""
        asn = get_asn("ix14")
        if any(self.has_fault(node, begin, end) for node in ("probe:ix14@", f"enforcer:{asn}")):
            return True
        managers = [f"manager:{asn}/{index}" for index in range(MANAGER_COUNTS[asn])]
        # An overlap of outages starts at `begin` or with one of them.
        start_times = [fault["begin"] for fault in self.list_faults(f"manager:{asn}/", OUTAGES)]
        return any(
            all(self.has_fault(manager, time, time) for manager in managers)
            for time in (begin, *start_times)
            if begin <= time <= end
        )

    def sum_traffic_lags(self, begin: float, end: float) -> float:
        """Returns the seconds that the traffic thread lost to lags of over MIN_STALL_LAG_S."""
        lags = (event["max_lag_s"] for event in self.events["traffic"] if begin < event["t"] < end)
        return sum(lag_s for lag_s in lags if lag_s > MIN_STALL_LAG_S)

    def is_host_stall(self, member: Json, epoch_unix_s: float) -> bool:
        """True if `member` is unreached only for `stalled` gaps, and the traffic thread lagged for
        at least half of each gap's duration. Lags add up, as one gap can span several stalls."""
        gaps = member.get("gaps", [])
        for gap in gaps:
            begin, end = (gap[key] - epoch_unix_s for key in ("start_unix_s", "end_unix_s"))
            lag_s = self.sum_traffic_lags(begin - STALL_MARGIN_S, end + STALL_MARGIN_S)
            if gap["reason"] != "stalled" or lag_s <= (end - begin) / 2:
                return False
        return bool(gaps) and member["reason"] == "coverage_gap"

    def check_traces(self) -> None:
        seals = collections.defaultdict(list)
        for read in self.events["probes"]:
            for probe in read["response"].get("probes", []):
                sealed_unix_s = probe.get("sealed_through_unix_s") or 0
                seals[f"probe:{probe['link']}@{read['asn']}"].append((read["t"], sealed_unix_s))
        for call in self.events["trace"] + self.events["storm"]:
            begin, end, trace = call["begin"], call["t"], call["response"]
            text = f"trace at {call['target']} at {begin:.1f} s"
            if not self.has_fault(call["target"], begin, end, (*RESTARTS, "pause")):
                is_answered = call["status"] == 200 or trace.get("error", {}).get("code") == "busy"
                self.check_promise("P5", is_answered, begin, f"{text}: {trace}")
            if call["status"] != 200 or call["event"] == "storm":
                continue
            sent, unreached = call["sent"], {each["asn"]: each for each in trace["unreached"]}
            is_whole = len(trace["packets"]) == 6 and trace["complete"] == (not unreached)
            self.check_promise("P1 list", is_whole, begin, text)
            for asn in MANAGER_COUNTS if sent > self.events["start"][0]["t"] else ():
                has_cause = asn not in unreached or (
                    self.has_fault(call["target"], begin, end, ANY_FAULT)
                    or self.is_host_stall(unreached[asn], call["sent_unix_s"] - sent)
                    or self.has_fault(f"manager:{asn}", begin, end, ANY_FAULT)
                    or any(
                        self.has_fault(probe, sent - 5, end, ANY_FAULT)
                        for probe in seals
                        if probe.endswith(f"@{asn}")
                    )
                    or not all(
                        self.is_route_up(asn, s, False) for s in range(int(begin), int(end) + 1)
                    )
                )
                self.check_promise("P1 cause", has_cause, begin, f"{text}: {unreached.get(asn)}")
            for packet in trace["packets"]:
                matches = [[m["asn"], m["link"], m["direction"]] for m in packet["matches"]]
                if packet["index"] >= 4:
                    self.check_promise("false matches", len(matches) <= 1, begin, text)
                for hop in call["hops"] if packet["index"] < 4 else ():
                    is_covered = hop in matches or hop[0] in packet["unknown"]
                    self.check_promise("P1", is_covered, begin, f"{text}: {hop} of {sent:.1f} s")
                    probe = f"probe:{hop[1]}@{hop[0]}"
                    reason = unreached.get(hop[0], {}).get("reason", "coverage_gap")
                    if hop not in call["fed_hops"] or reason != "coverage_gap" or end > sent + 60:
                        continue
                    seal_times = (t for t, s in seals[probe] if s > call["sent_unix_s"] + 1.2)
                    if (
                        self.has_fault(
                            probe, next(seal_times, math.inf) + RECOVERY_S, begin, RESTARTS
                        )
                        and not self.has_fault(probe, sent, end, DISK_LOSSES)
                        and not self.has_fault(
                            probe, sent, sent + 2, (*RESTARTS, "pause", "full_disk")
                        )
                    ):
                        self.check_promise(
                            "P4", hop in matches, begin, f"{text}: {hop} of {sent:.1f} s"
                        )

    def check_access(self) -> None:
        for call in self.events["forbidden"] + self.events["scoped_read"] + self.events["change"]:
            token, status, body = call["token"], call["status"], json.dumps(call["response"])
            text = (
                f"{call['method']} {call['path']} as {token} at {call['t']:.1f} s: {status} {body}"
            )
            if not 0 < status < 500:
                continue
            if call["event"] == "forbidden":
                self.check_promise("scope refusal", status in (403, 404), call["t"], text)
            elif "expected_status" in call:
                self.check_promise("status", status == call["expected_status"], call["t"], text)
            if call["event"] == "scoped_read":
                other = {
                    "red": ["198.18.1.129", "public blue"],
                    "blue": ["198.18.1.1/", "public red"],
                }
                secrets = [*other[token], "internal ", "198.18.0.", "198.18.1.0/24", "198.18.2."]
                secrets += [f"noc@as{asn}" for asn in MANAGER_COUNTS if asn != VICTIM_ASN]
                leaks = [secret for secret in secrets if secret in body]
                self.check_promise("scope privacy", not leaks, (token, *leaks), f"{leaks}: {text}")
                self.check_promise("scope read", status == 200, call["t"], text)

    def check_final_state(self) -> None:
        self.check_promise("harness", self.events["end"], "end", "the history has no end")
        for event in self.events["error"]:
            self.check_promise("harness", False, event["t"], str(event))
        for event in self.events["stop"]:
            self.check_promise("no crash", event["prior_status"] is None, event["t"], str(event))
        for final in self.events["final"]:
            target, audit = final["target"], final["audit"]
            self.check_promise("recovery", final["response"].get("ready"), target, target)
            for call in self.events["change"]:
                reply, words = call["response"], call["path"].partition("?")[0].split("/")
                is_confirmed = call["status"] in (200, 201) and reply.get("confirmed", True)
                if call["asn"] != final["asn"] or not is_confirmed or words[-1] == "prefixes":
                    continue
                if words[-1] == "notes":
                    record_count = sum(r.get("text") == reply["text"] for r in audit)
                    text = f"{target} has {record_count} records of the note of {call['t']:.1f} s"
                    self.check_promise("audit copies", record_count <= 1, call["t"], text)
                    is_audited = record_count > 0
                else:
                    action = AUDIT_ACTIONS[
                        call["method"], words[-1 if call["method"] == "POST" else 2]
                    ]
                    identifiers = [*words[3:4], reply.get("id"), *reply.get("merged_ids", [])]
                    records = json.dumps([record for record in audit if record["action"] == action])
                    is_audited = any(each and each in records for each in identifiers)
                text = f"{target} lacks {call['method']} {call['path']} of {call['t']:.1f} s"
                self.check_promise("audit", is_audited, call["t"], text)

    def check_history(self) -> "Checker":
        for expectation in self.events["expectation"]:
            self.check_expectation(expectation)
        self.check_links()
        self.check_reports()
        self.check_rules()
        self.check_losses()
        self.check_traces()
        self.check_access()
        self.check_final_state()
        return self


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", nargs="+", type=Path)
    counts: collections.Counter[str] = collections.Counter()
    violation_counts: collections.Counter[str] = collections.Counter()
    for path in parser.parse_args().histories:
        checker = Checker(read_history(path)).check_history()
        sizes = (f"{len(checker.events[kind])} {kind}s" for kind in ("fault", "change", "trace"))
        max_lag_s = max(event["max_lag_s"] for event in checker.events["traffic"])
        print(f"{path}: {', '.join(sizes)}, longest mirror delay {max_lag_s:.2f} s")
        counts += checker.counts
        for promise, violations in checker.violations.items():
            violation_counts[promise] += len(violations)
            for text in list(violations.values())[:4]:
                print(f"  {promise}: {text[:300]}")
    print("| Check | Evaluations | Violations |\n|---|---|---|")
    for promise in sorted(counts):
        print(f"| {promise} | {counts[promise]} | {violation_counts[promise]} |")
    return int(violation_counts.total() > 0)


if __name__ == "__main__":
    sys.exit(main())
