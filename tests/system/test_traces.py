"""Ad hoc traces on running daemons (P1)."""

import time

import pytest
from support.lab import wait_until
from support.packets import build_pcap, build_syn_frame
from support.scenarios import VICTIM_ASN, find_link_end, make_chain

TRANSIT_ASN = VICTIM_ASN + 1
ENTRY_ASN = VICTIM_ASN + 2
PATH = {
    (ENTRY_ASN, "c-edge", "in"),
    (ENTRY_ASN, "b-c", "out"),
    (TRANSIT_ASN, "b-c", "in"),
    (TRANSIT_ASN, "a-b", "out"),
    (VICTIM_ASN, "a-b", "in"),
    (VICTIM_ASN, "a-victim", "out"),
}


def build_frames(sequence):
    return [build_syn_frame(sequence, address) for address in ("198.18.0.1", "2001:db8::1")]


def feed_frames(lab, frames, path=PATH):
    """Returns the time at which the frames were fed."""
    for asn, link, direction in path:
        lab.get_probe(asn, link).feed(build_pcap(frames), direction)
    return time.time()


def trace_frames(lab, frames, unix_s=None, query=""):
    manager = lab.get_manager(VICTIM_ASN)
    response = manager.request("POST", "/v1/traces" + query, build_pcap(frames, unix_s))
    assert response.status == 200, response.text
    result = response.body
    assert [packet["index"] for packet in result["packets"]] == list(range(len(frames)))
    return result


def assert_path_found(result, path=PATH):
    for packet in result["packets"]:
        links = {(match["asn"], match["link"], match["direction"]) for match in packet["matches"]}
        assert links >= path


def assert_complete(result, path=PATH):
    assert (result["complete"], result["unreached"]) == (True, [])
    assert not any(packet["unknown"] for packet in result["packets"])
    assert_path_found(result, path)


def get_reasons(result):
    return {member["asn"]: member["reason"] for member in result["unreached"]}


def test_links_without_a_match_count_as_searched(start_lab):
    lab = start_lab(make_chain(3))
    lab.sleep_until(3)
    unix_s = feed_frames(lab, build_frames(1))
    result = trace_frames(lab, build_frames(2), unix_s)
    assert result["searched_link_count"] >= len(PATH) > len(result["links"])


def test_capture_with_a_wrong_clock_is_found(start_lab):
    lab = start_lab(make_chain(3))
    lab.sleep_until(25)  # The probes cover the time that the capture claims.
    frames = build_frames(1)
    fed_s = feed_frames(lab, frames)
    result = trace_frames(lab, frames, fed_s - 15)
    assert result["timestamps_ignored"] and "clock" in result["hint"]
    assert_path_found(result)
    assert "timestamps_ignored" not in trace_frames(lab, build_frames(2), fed_s - 15)


def test_packets_are_found_for_the_retention_window_at_full_skew(start_lab):
    scenario = make_chain(3, background={"mean_pps": 200})
    for index, network in enumerate(scenario["networks"]):
        network["clock_skew_ms"] = 2000 * (-1) ** index
    for index, end in enumerate(end for link in scenario["links"] for end in link["ends"]):
        end["clock_skew_ms"] = -2000 * (-1) ** index
    lab = start_lab(scenario)
    lab.sleep_until(5)  # At full skew a search reaches 8.5 s back, beyond the lab's warm-up.
    frames = build_frames(1)
    fed_s = feed_frames(lab, frames)

    for age_s in (0.1, 60):
        time.sleep(max(0, fed_s + age_s - time.time()))
        for capture_skew_s in (-2, 2):
            assert_complete(trace_frames(lab, frames, fed_s + capture_skew_s))
        assert_path_found(trace_frames(lab, frames, 1e9, "?time=any"))

    # At 77 s the probes report the expiry; at 100 s the origin does not ask them.
    for age_s in (77, 100):
        result = trace_frames(lab, build_frames(2), time.time() - age_s + 2)
        assert not result["complete"]
        assert result["packets"][0]["unknown"] == [VICTIM_ASN, TRANSIT_ASN, ENTRY_ASN]
    assert set(get_reasons(result).values()) == {"expired"}


@pytest.mark.sanitizer
def test_cached_summaries_never_hide_a_new_destination(start_lab):
    lab = start_lab(make_chain(3))
    for host in range(1, 30):
        frames = [build_syn_frame(host, f"198.18.1.{host}")]
        feed_frames(lab, frames)
        assert_complete(trace_frames(lab, frames))


def test_large_capture_is_found_behind_an_unprobed_member(start_lab):
    scenario = make_chain(3)
    for link in ("a-b", "b-c", "b-edge"):
        find_link_end(scenario, TRANSIT_ASN, link)["probe"] = False
    lab = start_lab(scenario)
    path = {link for link in PATH if link[0] != TRANSIT_ASN}
    frames = [frame for sequence in range(20000) for frame in build_frames(sequence)]
    assert_complete(trace_frames(lab, frames, feed_frames(lab, frames, path)), path)


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_failed_nodes_are_bypassed_or_listed(start_lab, action):
    scenario = make_chain(3)
    # A second path to the entry, through a member that carries none of the packets.
    scenario["networks"].append({"asn": 64600, "prefixes": ["198.19.0.0/22"]})
    for asn in (VICTIM_ASN, ENTRY_ASN):
        ends = [{"asn": asn}, {"asn": 64600}]
        scenario["links"].append({"id": f"bypass-{asn}", "kind": "member", "ends": ends})
    lab = start_lab(scenario)
    frames = build_frames(1)
    fed_s = feed_frames(lab, frames)
    replicas = [lab.get_manager(TRANSIT_ASN, index) for index in (0, 1)]
    probe = lab.get_probe(ENTRY_ASN, "b-c")

    getattr(replicas[0], action)()
    for _ in range(8):
        assert_complete(trace_frames(lab, frames, fed_s))

    getattr(replicas[1], action)()
    getattr(probe, action)()
    result = trace_frames(lab, frames, fed_s)
    assert_path_found(result, {(ENTRY_ASN, "c-edge", "in"), (VICTIM_ASN, "a-b", "in")})
    assert result["packets"][0]["unknown"] == [TRANSIT_ASN, ENTRY_ASN]
    silent, partial = result["unreached"]
    assert silent["reason"] in ("unreachable", "timeout") and not silent["partial"]
    assert partial["reason"] == "probe_down" and partial["partial"]
    assert {gap["link"] for gap in partial["gaps"]} == {"b-c"}

    replicas[0].restart() if action == "kill" else replicas[0].resume()
    wait_until(lambda: TRANSIT_ASN not in get_reasons(trace_frames(lab, frames)))
