"""Reflection attacks on the chain a-b-c-d. The reflectors are behind b-edge."""

from typing import Any

from support.lab import Manager, wait_until
from support.scenarios import VICTIM, VICTIM_ASN, make_alert, make_chain, make_path

Json = dict[str, Any]

SPOOFER_ASN = VICTIM_ASN + 3
VICTIM_IPV6 = "2001:db8::1/128"
# Each service's port, and the payload sizes of its usual forged request and of a real query.
SERVICES = {"dns": (53, 36, (28, 60)), "ntp": (123, 8, (48, 48)), "cldap": (389, 52, (70, 120))}
SPOOFER_PATH = ["d-edge", "c-d", "b-c", "b-edge"]
QUERY_PATH = ["a-victim", "a-b", "b-edge"]


def make_requests(service: str, victim: str = VICTIM, **fields: Any) -> Json:
    """Returns forged requests from d's customer to 256 reflectors, with their replies."""
    port, payload_size, _ = SERVICES[service]
    return {
        "id": f"{service}-requests",
        "attack": True,
        "destination": "2001:db8:ffff::/120" if ":" in victim else "198.19.0.0/24",
        "source_prefixes": [victim],
        "vector": "udp",
        "destination_port": port,
        "headers": {"payload_size": payload_size},
        "pps": 2000,
        "start_s": 3,
        "paths": [{"links": SPOOFER_PATH}],
        "reflection": {"paths": [make_path("b")]},
        **fields,
    }


def make_queries(service: str, victim: str = VICTIM, **fields: Any) -> Json:
    """Returns the victim's real queries to 4 of the same reflectors, with their answers."""
    min_size, max_size = SERVICES[service][2]
    queries = {
        "id": f"{service}-queries",
        "attack": False,
        "destination": "2001:db8:ffff::/126" if ":" in victim else "198.19.0.0/30",
        "headers": None,
        "payload_sizes": [{"min": min_size, "max": max_size}],
        "pps": 100,
        "start_s": 0,
        "paths": [{"links": QUERY_PATH}],
        "reflection": {"paths": [make_path("b")], "payload_size": 200},
    }
    return make_requests(service, victim, **{**queries, **fields})


def make_reflection(service: str = "ntp", victim: str = VICTIM, **fields: Any) -> Json:
    """Returns the scenario of one attack. Its alert at 5 s names only the victim."""
    flows = [make_requests(service, victim), make_queries(service, victim)]
    alerts = [make_alert(destination=victim, vector="any", at_s=5)]
    scenario = make_chain(4, **{"flows": flows, "alerts": alerts, **fields})
    next(link for link in scenario["links"] if link["id"] == "d-edge")["kind"] = "customer"
    return scenario


def wait_for_request_entry(manager: Manager, **fields: Any) -> tuple[Json, Json]:
    """Returns the newest incident and its first entry of requests that has `fields`."""

    def find_entry() -> tuple[Json, Json] | None:
        for incident in manager.get("/v1/incidents")["incidents"][:1]:
            for reflection in incident.get("reflections", []):
                for entry in reflection["entries"]:
                    if fields.items() <= entry.items():
                        return incident, entry
        return None

    return wait_until(find_entry, 30, f"an entry of requests with {fields}")
