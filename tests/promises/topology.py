"""The alliance under test. AS64512 is the victim, and each link's name ends in its member's ASN.

    e13 - 64513 ------- 64516 - e16, k16 (the spoofer's customer link); its RPKI cache lacks the ROA
         /     \\
c12 - 64512    64515 - e15, s15 (sampled)
z12 /    \\     /
e14, ix14 - 64514 ----- 64517 - e17; its policy's mode is manual
"""

from history import Json

VICTIM_ASN, SAMPLED_ASN, SPOOFER_ASN = 64512, 64515, 64516
MANAGER_COUNTS = {64512: 2, 64513: 3, 64514: 2, 64515: 2, 64516: 2, 64517: 2}
PAIRS = [(12, 13), (12, 14), (13, 15), (14, 15), (13, 16), (14, 17)]
ROUTES = {13: [13], 14: [14], 15: [15, 13], 16: [16, 13], 17: [17, 14]}
LINK_KINDS = {"c": "customer", "k": "customer", "ix": "ixp", "z": "scrubber"}
EDGE_LINKS = ["c12", "z12", "e13", "e14", "ix14", "e15", "s15", "e16", "k16", "e17"]
PUBLISHED_PREFIX = "198.19.6.0/23"  # Its ROA covers both /24s.
EXEMPT_PREFIX = "100.70.0.0/24"
SCOPES = {"red": "198.18.1.0/25", "blue": "198.18.1.128/25", "green": PUBLISHED_PREFIX}
SAMPLING_RATE, SAMPLED_IFINDEX = 4, 517
RTR_PORT, BGP_PORT, SFLOW_PORT = 3000, 1179, 6343

# An ASN, a link and a direction.
Hop = tuple[int, str, str]


def get_asn(link: str) -> int:
    return 64500 + int(link[-2:])


def list_member_hops(route: list[int]) -> list[Hop]:
    hops = []
    for sender, receiver in zip(route, route[1:]):
        link = f"m{min(sender, receiver)}-{max(sender, receiver)}"
        hops += [(64500 + sender, link, "out"), (64500 + receiver, link, "in")]
    return hops


def list_hops(entry: str, exit_link: str = "c12") -> list[Hop]:
    route = [12] if entry == "c12" else ROUTES[int(entry[-2:])] + [12]
    last = int(exit_link[-2:])
    route = route[: route.index(last) + 1] if last in route else route + [last]
    first_hop, last_hop = (get_asn(entry), entry, "in"), (get_asn(exit_link), exit_link, "out")
    return [first_hop, *list_member_hops(route), last_hop]


def make_scenario(is_upgrade: bool, has_shared_probes: bool) -> Json:
    """Returns the scenario from which bifrost-lab writes certificates and configuration files."""
    links = [
        {"id": f"m{a}-{b}", "ends": [{"asn": 64500 + a}, {"asn": 64500 + b}]} for a, b in PAIRS
    ]
    for link in EDGE_LINKS:
        kind = LINK_KINDS.get(link[:-2], "external")
        if is_upgrade and kind == "scrubber":
            continue
        end = {"asn": get_asn(link), "probe": link != "s15"}
        kind = "external" if is_upgrade and kind == "ixp" else kind
        links.append({"id": link, "kind": kind, "ends": [end]})
    networks: list[Json] = [
        {"asn": asn, "manager_count": count} for asn, count in MANAGER_COUNTS.items()
    ]
    networks[0]["prefixes"] = ["198.18.0.0/22"]
    networks[-1]["policy"] = {"mode": "manual"}
    scenario = {"duration_s": 5, "warm_up_s": 0, "networks": networks, "links": links}
    options = {"verdict_policy": "gated", "shared_probes": has_shared_probes}
    return scenario if is_upgrade else scenario | options


# Their rules must exclude EXEMPT_PREFIX.
EXEMPTING_PREFIXES = "198.18.0.1/32 198.18.1.1/32 198.18.2.4/31 198.18.3.1/32 198.19.7.0/24".split()
EXEMPTION_SETTINGS = [
    f'[[prefixes]]\nprefix = "{prefix}"\nnever_limit_sources = ["{EXEMPT_PREFIX}"]\n'
    for prefix in EXEMPTING_PREFIXES
]

VICTIM_SETTINGS = f"""
[[prefixes]]
prefix = "198.18.3.0/24"
multihomed = false
[[prefixes]]
prefix = "{PUBLISHED_PREFIX}"
multihomed = false
[[prefixes]]
prefix = "198.18.2.1/32"
mode = "manual"
[[prefixes]]
prefix = "198.18.2.2/32"
mode = "observe"
[[prefixes]]
prefix = "198.18.3.2/32"
multihomed = true
"""

SCRUBBER_SETTINGS = """
[[prefixes]]
prefix = "198.18.2.9/32"
scrubber = {link = "z12", capacity_pps = 700}
"""

FLOWSPEC_SETTINGS = f"""[dataplane]
type = "flowspec"
router_id = "192.0.2.2"
routers = [{{address = "127.0.0.1:{BGP_PORT}"}}]
[[dataplane.redirects]]
link = "z12"
route_target = "64512:666"
"""
