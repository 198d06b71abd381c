#!/usr/bin/env python3
"""Corrupts histories, and exits with 1 unless each check fails for at least one corruption."""

import argparse
import json
import sys
from collections.abc import Callable
from pathlib import Path

from checker import Checker
from history import Json, read_history

Mutation = Callable[[Json], object]


def list_mutations(history: list[Json]) -> dict[str, dict[str, Mutation]]:
    """Maps each corruption's name to its changes by event type."""
    forbidden = [e["fact"] for e in history if e["event"] == "expectation" and not e["holds"]]
    incidents = [
        i for e in history if e["event"] == "read" for i in e["response"].get("incidents", [])
    ]

    def erase_matches(call: Json) -> None:
        for packet in call["response"].get("packets", []):
            packet["matches"] = []

    def invent_answers(call: Json) -> None:
        call["response"]["unreached"] = [{"asn": 64514, "reason": "timeout"}]
        for packet in call["response"].get("packets", []):
            packet["matches"] += [{"asn": 64513, "link": "e13", "direction": "out"}] * 2

    def forget_limits(read: Json) -> None:
        for incident in read["response"].get("incidents", []):
            for entry in incident["ingress"]:
                entry["limit_state"] = "unlimited"

    def count_packets(event: Json, is_delivered: bool) -> None:
        for counts in event["flows"].values():
            counts[1] = counts[0] * is_delivered

    return {
        "no rule is installed": {"router": lambda e: e.update(facts=[])},
        "no rule is withheld": {"router": lambda e: e["facts"].extend(forbidden)},
        "rules are unbounded": {
            "router": lambda e: e.update(ttl_s=121) or e.get("match", {}).pop("excluded_sources", 0)
        },
        "replicas forget": {"read": lambda e: e["response"].update(incidents=[], prefixes=[])},
        "closes are lost": {"read": lambda e: e["response"].update(incidents=incidents[::500])},
        "entries are unlimited": {"read": forget_limits},
        "routers drop all": {"traffic": lambda e: count_packets(e, False)},
        "routers drop nothing": {"traffic": lambda e: count_packets(e, True)},
        "probes forget": {"trace": erase_matches},
        "answers are invented": {"trace": invent_answers},
        "queries are dropped": {"trace": lambda e: e.update(status=0, response={})},
        "scopes are ignored": {
            "forbidden": lambda e: e.update(status=200),
            "scoped_read": lambda e: e["response"].update(text="internal note"),
        },
        "requests are refused": {
            "scoped_read": lambda e: e.update(status=404),
            "change": lambda e: e.update(status=409),
        },
        "the audit log is halved": {"final": lambda e: e.update(audit=e["audit"][::2])},
        "the audit log is doubled": {"final": lambda e: e.update(audit=e["audit"] * 2)},
        "daemons crash": {
            "stop": lambda e: e.update(prior_status=-6),
            "final": lambda e: e["response"].update(ready=False),
            "end": lambda e: e.update(event="error"),
        },
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", nargs="+", type=Path)
    checks, failed_checks = set[str](), set[str]()
    for path in parser.parse_args().histories:
        history = read_history(path)
        baseline = Checker(history).check_history()
        checks |= set(baseline.counts)
        for name, changes in list_mutations(history).items():
            mutant = [json.loads(json.dumps(e)) if e["event"] in changes else e for e in history]
            for event in mutant:
                changes.get(event["event"], id)(event)
            violations = Checker(mutant).check_history().violations
            added = {c for c in violations if violations[c].keys() - baseline.violations[c].keys()}
            print(f"{path}: {name}: {', '.join(sorted(added))}", flush=True)
            failed_checks |= added
    missed = sorted(checks - failed_checks)
    print(f"{len(checks) - len(missed)} of {len(checks)} checks can fail; the others: {missed}")
    return int(bool(missed))


if __name__ == "__main__":
    sys.exit(main())
