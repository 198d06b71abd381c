"""Small scenarios. Keyword arguments replace or add JSON fields."""

import json
import string

from support.lab import get_verdict_policy, run_program

VICTIM_ASN = 64512
VICTIM = "198.18.0.1/32"


def make_chain(network_count=2, **fields):
    """Returns networks a, b, c, ... in a line, with ASNs from 64512 and no traffic.

    The links are "a-victim", then "a-b", "b-edge", "b-c", "c-edge" and so on. Network i has the
    prefixes 198.18.(4i).0/22 and 2001:db8:i::/48.
    """
    networks = []
    links = [{"id": "a-victim", "kind": "customer", "ends": [{"asn": VICTIM_ASN}]}]
    for index, name in enumerate(string.ascii_lowercase[:network_count]):
        asn = VICTIM_ASN + index
        prefixes = [f"198.18.{4 * index}.0/22", f"2001:db8:{index}::/48"]
        networks.append({"asn": asn, "prefixes": prefixes})
        if index > 0:
            ends = [{"asn": asn - 1}, {"asn": asn}]
            links.append({"id": make_path(name)["links"][1], "kind": "member", "ends": ends})
            links.append({"id": f"{name}-edge", "kind": "external", "ends": [{"asn": asn}]})
    return {"duration_s": 600, "networks": networks, "links": links, **fields}


def make_path(entry="b", share=1.0):
    """Returns the chain's path from the edge link of network `entry` to the victim."""
    names = string.ascii_lowercase[: string.ascii_lowercase.index(entry) + 1]
    member_links = [f"{near}-{far}" for near, far in zip(names, names[1:])]
    return {"share": share, "links": [f"{entry}-edge", *reversed(member_links), "a-victim"]}


def make_flood(entries="b", **fields):
    """Returns a SYN flood that enters evenly at the networks named by the letters of `entries`."""
    flood = {"id": "flood", "attack": True, "destination": VICTIM, "vector": "tcp_syn"}
    return {**flood, "pps": 2000, "start_s": 1, "paths": list(map(make_path, entries)), **fields}


def make_clients(entries="b", **fields):
    """Returns TCP clients that connect from before the probes' start."""
    clients = {"id": f"clients-{entries}", "attack": False, "pps": 100, "start_s": 0}
    return make_flood(entries, **{**clients, **fields})


def make_alert(**fields):
    alert = {"id": "first", "at_s": 3, "asn": VICTIM_ASN}
    return {**alert, "destination": VICTIM, "vector": "tcp_syn", **fields}


def find_link_end(scenario, asn, link):
    (ends,) = (entry["ends"] for entry in scenario["links"] if entry["id"] == link)
    return next(end for end in ends if end["asn"] == asn)


def generate_scenario(**options):
    """Returns the output of `bifrost-lab generate`; duration_s=20 means --duration-s=20."""
    arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    result = run_program("bifrost-lab", "generate", f"--{get_verdict_policy()}", *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)
