"""The web console in headless Chromium, against a running lab."""

import re
import time
from pathlib import Path

import pytest
from selenium.webdriver.common.keys import Keys

from support.bgp_routers import Bird
from support.enforcement import (
    INGRESS_ASN,
    add_edge_interface,
    count_drops,
    count_passed_packets,
    list_leases,
    replace_data_plane,
    wait_for_leases,
)
from support.lab import wait_until
from support.operator import (
    add_scoped_token,
    append_settings,
    make_approval_scenario,
    make_small_flood_scenario,
    make_undecided_scenario,
    open_approval_incident,
    wait_for_limits,
)
from support.scenarios import VICTIM, VICTIM_ASN, make_alert, make_chain, make_clients, make_flood


def make_fan_in_scenario(links):
    """A flood enters evenly on the external `links` of network b, and an alert follows."""
    paths = [{"share": 1, "links": [link, "a-b", "a-victim"]} for link in links]
    scenario = make_chain(flows=[make_flood(pps=500 * len(links), paths=paths)])
    ends = [{"asn": VICTIM_ASN + 1}]
    scenario["links"] += [{"id": link, "kind": "external", "ends": ends} for link in links]
    return {**scenario, "alerts": [make_alert()]}


def test_proposed_rule_is_ordered_and_counts_only_below_its_flood(start_lab, console):
    lab = start_lab(make_small_flood_scenario())
    victim = lab.get_manager(VICTIM_ASN)
    incident_id = wait_for_limits(victim, {})["id"]
    console.sign_in(victim)
    console.driver.get(f"{victim.api_url}/#/incidents/{incident_id}")
    console.wait_for_text("[aria-label='Proposed rules']", "within its budget")
    console.click_label("Order")
    console.submit_dialog()
    console.wait_for_text("[aria-label=Entries] .badge.good", "limited")
    choice = {"asn": INGRESS_ASN, "link": "b-edge", "mode": "pinned", "rate_pps": 5000}
    victim.request("POST", f"/v1/incidents/{incident_id}/overrides", choice)
    console.wait_for_text("[aria-label=Entries]", "below its limit")


def test_new_prefix_incident_keeps_tolerated_rate_of_its_host(start_lab, console):
    alerts = [{**make_alert(), "tolerated_pps": 20}]
    lab = start_lab({**make_chain(flows=[make_flood(pps=500)]), "alerts": alerts})
    victim = lab.get_manager(VICTIM_ASN)
    lab.wait_for_event("rule", action="install")
    console.sign_in(victim)
    console.click_label("Start incident")
    console.type_text("dialog [name=destination]", "198.18.0.0/24")
    console.type_text("[name=rate]", "400")
    console.submit_dialog()
    path = "/v1/incidents/" + victim.get("/v1/incidents")["incidents"][0]["id"]

    def read_rates():
        return {limit["destination"]: limit["rate_pps"] for limit in victim.get(path)["limits"]}

    wait_until(lambda: victim.get(path)["tolerated_pps"] == 400)
    wait_until(lambda: read_rates().get("198.18.0.0/24", 0) > 100)
    assert read_rates()["198.18.0.1/32"] < 100


def test_dialogs_keep_what_a_colleague_has_changed(start_lab, console):
    lab = start_lab(make_chain(flows=[make_flood(pps=500)], alerts=[make_alert()]))
    victim, colleague = (lab.get_manager(VICTIM_ASN, index) for index in range(2))
    incident = wait_for_limits(victim, {"b-edge": "active"})
    path = f"/v1/incidents/{incident['id']}"
    link = {"asn": INGRESS_ASN, "link": "b-edge"}
    console.sign_in(victim)
    console.click_label("tcp_syn to")

    def expect_refusal(difference, method, target, body):
        """The colleague sends a change while the dialog is open."""
        assert colleague.request(method, target, body).status < 300
        console.confirm_dialog()
        console.wait_for_text("dialog [role=alert]", f"opened this dialog: {difference}")
        console.click_label("Cancel")

    console.wait_for_text(".tiles", "tolerated (automatic)")
    console.click_label("Change tolerated rate")
    console.submit_dialog()
    assert victim.get(path)["tolerated_automatic"]
    console.click_label("Change tolerated rate")
    console.type_text("[name=rate]", "300")
    expect_refusal("the tolerated rate is now 40 pps", "PATCH", path, {"tolerated_pps": 40})
    console.wait_for_text(".tiles", "40 pps tolerated (set)")
    colleague.request("PATCH", path, {"tolerated_pps": "automatic"})

    pin = {**link, "mode": "pinned", "rate_pps": 200, "rate_bps": 100_000}
    colleague.request("POST", f"{path}/overrides", pin)
    console.wait_for_text("[aria-label=Entries]", "pinned at 200 pps, 100.0 kbit/s")
    console.click_label("Override")
    console.type_text("[name=rate]", "100")
    console.submit_dialog()
    console.wait_for_text("[aria-label=Entries]", "pinned at 100 pps, 100.0 kbit/s")
    console.click_label("Override")
    lift = {**link, "mode": "lifted"}
    expect_refusal("the link is now lifted", "POST", f"{path}/overrides", lift)
    assert [override["mode"] for override in victim.get(path)["overrides"]] == ["lifted"]

    console.wait_for_text("[aria-label=Entries]", "lifted")
    console.click_label("Close and remove limits")
    wide_alert = {"destination": "198.18.0.0/22", "vector": "tcp_syn"}
    expect_refusal("it now covers tcp_syn to 198.18.0.0/22", "POST", "/v1/incidents", wide_alert)
    (merged,) = victim.get("/v1/incidents")["incidents"]
    assert (merged["state"], merged["opened_unix_s"]) == ("open", incident["opened_unix_s"])

    console.driver.get(f"{victim.api_url}/#/audit/action=tolerated_rate_set")
    console.wait_for_text("tbody tr:first-child [data-label=Detail]", "automatic")


def test_note_reaches_the_chosen_customer_whole(start_lab, console, tmp_path):
    victim = start_lab(make_chain()).get_manager(VICTIM_ASN)
    token = add_scoped_token([victim], "acme", ["198.18.1.0/24"])
    alert = {"destination": "198.18.1.7", "vector": "tcp_syn"}
    own_id = victim.request("POST", "/v1/incidents", alert, token).body["id"]
    victim.request("POST", "/v1/incidents", {**alert, "destination": "198.18.0.0/22"})
    victim.request("POST", "/v1/incidents", {**alert, "vector": "udp"})
    console.sign_in(victim)
    console.click_label("tcp_syn to 198.18.0.0/22")
    console.click_label("Add note")
    console.driver.execute_script("document.querySelector('textarea').value = 'x'.repeat(4096)")
    console.driver.find_element("css selector", "textarea").send_keys("end")
    console.confirm_dialog()
    console.wait_for_text("dialog [role=alert]", "it has 4099 bytes")
    console.type_text("textarea", "We are on it.")
    console.click_element(f"dialog option[value='{own_id}']")
    console.submit_dialog()
    notes = victim.request("GET", f"/v1/incidents/{own_id}/notes", token=token).body["notes"]
    assert [note["text"] for note in notes] == ["We are on it."]

    console.click_label("Sign out")
    (tmp_path / "acme.token").write_text(token)
    console.sign_in(victim, tmp_path / "acme.token")
    console.wait_for_text("[aria-label=Open]", "udp to")
    script = """const fetchResponse = window.fetch, field = document.querySelector('[type=search]');
                let requestCount = 0;
                window.fetch = () => ++requestCount;
                field.value = 'udp';
                field.dispatchEvent(new Event('input'));
                window.fetch = fetchResponse;
                return [requestCount, document.querySelectorAll('tbody tr').length];"""
    assert console.driver.execute_script(script) == [0, 1]
    console.click_label("udp to")
    console.wait_for_text("button", "Add note")
    assert "Close and remove limits" not in console.read_texts("button")


def test_operator_starts_approves_revokes_and_closes(start_lab, console):
    lab = start_lab(make_approval_scenario())
    victim = lab.get_manager(VICTIM_ASN)
    console.sign_in(victim)
    lab.sleep_until(3)
    console.click_label("Start incident")
    console.type_text("dialog [name=destination]", "<img src=x>")
    console.confirm_dialog()
    console.wait_for_text("dialog [role=alert]", "<img src=x>")
    console.type_text("dialog [name=destination]", "198.18.0.1")
    console.submit_dialog()

    console.wait_for_text("[aria-label='Enters at']", "2 links")
    console.wait_for_text(".source.good", "b-edge")
    console.wait_for_text(".source.warning", "awaiting approval")
    assert {"AS64512", "AS64513", "AS64514"} < set(console.read_texts(".member text"))
    wait_until(lambda: len(console.read_texts(".chart polyline")) == 2)
    countdowns = console.read_texts("[role=timer]")
    wait_until(lambda: console.read_texts("[role=timer]") != countdowns)
    console.click_label("Change tolerated rate")
    for text in ("5,000", "5x", "1e3", "0"):
        console.type_text("[name=rate]", text)
        console.confirm_dialog()
        console.wait_for_text("dialog [role=alert]", f'Not changed: "{text}" is not a positive')
    console.type_text("[name=rate]", "0.75k")
    console.submit_dialog()
    console.wait_for_text(".tiles", "750 pps tolerated")
    incident_url = console.driver.current_url

    console.click_label("Incidents")
    console.click_label("Start incident")
    console.type_text("dialog [name=destination]", "198.18.0.1")
    console.type_text("[name=rate]", "5k")
    console.confirm_dialog()
    console.wait_for_text("dialog [role=alert]", "tolerated rate of 750 pps is unchanged")
    assert victim.get("/v1/incidents")["incidents"][0]["tolerated_pps"] == 750

    console.sign_in(lab.get_manager(VICTIM_ASN + 2))
    console.wait_for_text("nav", "1 to approve")
    console.click_label("Leases")
    console.click_label("Approve")
    console.submit_dialog()
    lab.wait_for_event("rule", action="install", link="c-edge")
    console.wait_for_text("[aria-label=Current]", "active")
    console.click_element("td .destructive")
    console.submit_dialog()
    lab.wait_for_event("rule", action="remove", link="c-edge")
    console.click_label("Audit log")
    console.wait_for_text("td", "lease revoked")
    actions = console.read_texts("[data-label=Action]")
    assert actions[-2:] == ["lease approved", "lease requested"]
    console.type_text("[name=actor]", "lab\n")
    expected_actions = ["lease revoked", "lease approved"]
    wait_until(lambda: console.read_texts("[data-label=Action]") == expected_actions)
    console.type_text("[name=destination]", "198.18.0.300\n")
    console.wait_for_text("main [role=alert]", "198.18.0.300")

    console.driver.get(incident_url)
    console.wait_for_text("[data-label=Dropped]", "packets")
    wait_until(lambda: set(console.read_texts("[data-label=Dropped]")) - {"0 packets", "unknown"})
    console.click_label("Close and remove limits")
    console.submit_dialog()
    console.wait_for_text("h1", "closed")
    lab.wait_for_event("rule", action="remove", link="b-edge")
    victim.restart()
    victim.wait_until_ready()
    console.driver.refresh()
    console.wait_for_text("[aria-label=Limits]", "withdrawn")
    assert console.read_texts(".tile h2") == ["Enters at", "Peak", "Dropped", "Volume"]
    limits = victim.get("/v1/incidents")["incidents"][0]["limits"]
    drop_count = sum(limit.get("dropped_packet_count", 0) for limit in limits)
    assert drop_count > 0
    assert console.read_texts("[aria-label=Dropped] strong") == [f"{drop_count:,} packets"]
    assert len(console.read_texts(".chart polyline")) == 2
    script = "return performance.getEntriesByType('resource').map(e => new URL(e.name).origin)"
    assert set(console.driver.execute_script(script)) == {victim.api_url}


def test_read_only_user_sees_failures(start_lab, console):
    lab = start_lab(make_approval_scenario())
    victim = lab.get_manager(VICTIM_ASN)
    assert "default-src 'none'" in victim.request("GET", "/").headers["Content-Security-Policy"]
    console.driver.get(victim.api_url)
    console.type_text("[name=token]", "wrong\n")
    console.wait_for_text("[role=alert]", "not valid")

    open_approval_incident(lab)
    console.sign_in(victim, victim.read_only_token_file)
    console.click_label("tcp_syn to 198.18.0.1/32")
    console.wait_for_text("button:disabled", "Close and remove limits")
    console.wait_for_text(".source.warning", "awaiting approval")
    for text, expected_link in (("limited", "b-edge"), ("Not  limited", "c-edge")):
        console.type_text("[type=search]", text)
        expected_cells = [f"{expected_link}in, ingress"]
        wait_until(lambda: console.read_texts("[data-label=Link]") == expected_cells)

    console.click_label("Incidents")
    console.wait_for_text("h1", "Incidents")
    console.type_text("[type=search]", "udp")
    console.wait_for_text("[aria-label=Open]", "Nothing matches the filter.")
    console.click_label("Sign out")
    console.type_text("[name=token]", Path(victim.read_only_token_file).read_text().strip() + "\n")
    console.click_label("tcp_syn to 198.18.0.1/32")
    for index in range(2):
        lab.get_manager(VICTIM_ASN + 2, index).kill()
    console.wait_for_text("[aria-label=Unknown]", "1 silent")
    console.wait_for_text(".items", "noc@as64514.example")

    def get_incident_with_full_boundary():
        (incident,) = victim.get("/v1/incidents")["incidents"]
        return any(entry["offered_pps"] > 900 for entry in incident["boundaries"]) and incident

    # Half of the flood comes through the silent member, and counts once.
    incident = wait_until(get_incident_with_full_boundary)
    assert incident["offered_pps"] < 2400
    assert {entry["link"]: entry["share"] for entry in incident["ingress"]}["b-edge"] > 0.4

    console.wait_for_text("tr[data-key='64514 c-edge in'] [data-label=Offered]", "unknown")

    lab.get_probe(VICTIM_ASN, "a-b").kill()
    console.click_label("Health")
    console.wait_for_text("[aria-label='Probe details'] tbody tr:first-child", "disconnected")
    (row_text,) = console.read_texts("[aria-label='Probe details'] tbody tr:first-child")
    assert re.search(r"since \d{4}-.* UTC.*no new limit", row_text)
    victim.kill()
    console.wait_for_text(".banner", "Showing data from")
    victim.restart()
    wait_until(lambda: not console.read_texts("main.stale"))
    victim.pause()
    console.wait_for_text(".banner", "Cannot refresh")
    console.click_label("Incidents")
    wait_until(lambda: console.read_texts("main") == ["Waiting for the manager."])
    assert "Cannot refresh" in console.read_texts(".banner")[0]
    console.driver.execute_script("[...document.querySelectorAll('nav button')].pop().click()")
    console.type_text("[name=token]", Path(victim.read_only_token_file).read_text().strip() + "\n")
    console.wait_for_text("form .problem", "Cannot sign in: the manager does not answer")
    victim.resume()
    console.click_label("Sign out")
    assert console.driver.execute_script("return sessionStorage.length") == 0


def test_many_entries_are_summarized_and_searchable(start_lab, console):
    scenario = make_fan_in_scenario([f"b-edge{index:02}" for index in range(20)])
    console.sign_in(start_lab(scenario).get_manager(VICTIM_ASN))
    console.click_label("tcp_syn to")

    console.wait_for_text("footer", "8 smaller entries")
    assert len(console.read_texts(".source")) == 12
    console.click_label("Draw all")
    wait_until(lambda: len(console.read_texts(".source")) == 20)
    console.click_element(".source")
    wait_until(lambda: len(console.read_texts(".source")) == 1)
    console.click_label("Back to all entries")
    wait_until(lambda: len(console.read_texts(".source")) == 20)
    console.type_text("[type=search]", "EDGE07")
    wait_until(lambda: len(console.read_texts(".source")) == 1)
    assert "b-edge07" in console.read_texts("tbody tr")[0]


@pytest.fixture
def approval_lab(start_lab):
    """Network b has three leases that await approval."""
    links = ["b-edge0", "b-edge1", "b-edge2"]
    scenario = make_fan_in_scenario(links)
    scenario["networks"][1]["policy"] = {"mode": "manual"}
    lab = start_lab(scenario)
    wait_for_limits(lab.get_manager(VICTIM_ASN), dict.fromkeys(links, "awaiting_approval"))
    return lab


def open_leases_page(console, manager):
    """Returns the identifiers of the three leases, in the page's order."""
    console.sign_in(manager)
    console.click_label("Leases")
    wait_until(lambda: len(console.read_texts("[aria-label=Current] tbody tr")) == 3)
    return [lease["id"] for lease in manager.get("/v1/leases")["leases"]]


def select_button(row_key, label):
    return f"tr[data-key='{row_key}'] [data-key={label}]"


def test_decision_reaches_only_the_chosen_lease(approval_lab, console):
    ingress = approval_lab.get_manager(VICTIM_ASN + 1)
    first, second, third = open_leases_page(console, ingress)

    def run_script(script, selector):
        return console.driver.execute_script(script, selector)

    def list_decisions():
        records = ingress.get("/v1/audit?actor=lab")["records"]
        return [(record["action"], record["leases"][0]["id"]) for record in reversed(records)]

    run_script("document.querySelector(arguments[0]).focus()", select_button(second, "Revoke"))
    ingress.request("DELETE", f"/v1/leases/{first}")
    console.wait_for_text("[aria-label='Recently ended']", "revoked")
    console.driver.switch_to.active_element.send_keys(Keys.ENTER)
    console.submit_dialog()
    assert list_decisions() == [("lease_revoked", first), ("lease_revoked", second)]

    wait_until(lambda: len(console.read_texts("[aria-label=Current] tbody tr")) == 1)
    double_tap = """document.querySelector(arguments[0]).click();
                    document.querySelector('dialog .primary').click();"""
    run_script(double_tap, select_button(third, "Approve"))
    console.wait_for_text("dialog .primary:enabled", "Approve limit")
    ingress.request("DELETE", f"/v1/leases/{third}")
    console.confirm_dialog()
    console.wait_for_text("dialog [role=alert]", f"Not changed: lease {third}")
    assert list_decisions()[2:] == [("lease_revoked", third)]
    assert approval_lab.read_history("rule") == []


def test_approval_after_revocation_succeeds_only_with_rule(approval_lab, console):
    ingress = approval_lab.get_manager(VICTIM_ASN + 1)
    lease_id = open_leases_page(console, ingress)[0]

    def count_rule_events(action):
        return len(approval_lab.read_history("rule", action=action))

    for round_count in range(1, 4):
        console.click_element(select_button(lease_id, "Approve"))
        console.submit_dialog()
        success_unix_s = time.time()
        # The router timestamps its event, and another process appends it to the history.
        wait_until(lambda: count_rule_events("install") >= round_count)
        installations = approval_lab.read_history("rule", action="install")
        assert len(installations) == round_count
        assert installations[-1]["unix_s"] < success_unix_s
        console.wait_for_text("[aria-label=Current]", "active")
        console.click_element(select_button(lease_id, "Revoke"))
        console.submit_dialog()
        wait_until(lambda: count_rule_events("remove") == round_count)

    for index in range(2):
        approval_lab.get_manager(VICTIM_ASN, index).kill()
    console.click_element(select_button(lease_id, "Approve"))
    console.confirm_dialog()
    console.wait_for_text("dialog [role=alert]", "no rule is in force yet")
    assert count_rule_events("install") == 3


def test_rates_without_probes_are_unknown(start_lab, console):
    lab = start_lab(make_chain(flows=[make_flood()], alerts=[make_alert()]))
    console.sign_in(lab.get_manager(VICTIM_ASN))
    console.wait_for_text("[data-label=Offered]", "kpps")
    console.wait_for_text("[data-label=Delivered]", "pps")
    for link in "a-victim", "a-b":
        lab.get_probe(VICTIM_ASN, link).kill()
    for label in "Offered", "Delivered":
        console.wait_for_text(f"[data-label={label}]", "unknown")
    console.click_label("tcp_syn to")
    console.wait_for_text(".tile", "of unknown")
    console.wait_for_text(".legend", "gap: unknown rate")
    script = """const end = document.querySelector('.chart line').x2.baseVal.value;
                return [...document.querySelectorAll('.chart polyline')].every((line) =>
                    [...line.points].every((point) => point.x < end));"""
    wait_until(lambda: console.driver.execute_script(script), description="a gap in both series")


def test_unknown_page_and_incident_are_not_found(start_lab, console):
    manager = start_lab(make_chain()).get_manager(VICTIM_ASN)
    console.sign_in(manager)
    for path, expected in (
        ("lease", "There is no page #/lease."),
        ("incidents/0123456789abcdef", "This manager has no incident 0123456789abcdef."),
        ("incidents/<b>", "This manager has no incident %3Cb%3E."),
    ):
        console.driver.get(f"{manager.api_url}/#/{path}")
        console.wait_for_text(".page-header", f"Not found{expected}")
        assert console.read_texts(".banner.critical") == []
    console.click_label("List the incidents")
    console.wait_for_text("h1", "Incidents")


def test_bit_rates_accompany_packet_rates(start_lab, console):
    flood = {**make_flood(pps=2000), "vector": "udp", "headers": {"payload_size": 1222}}
    scenario = make_chain(flows=[flood], alerts=[{**make_alert(), "vector": "udp"}])
    scenario["networks"][0]["prefix_settings"] = [{"prefix": VICTIM, "capacity_bps": 1e7}]
    manager = start_lab(scenario).get_manager(VICTIM_ASN)
    console.sign_in(manager)
    console.wait_for_text("td", "udp to")
    console.click_label("udp to")
    console.wait_for_text(".page-header", "Capacity: 10.0 Mbit/s")
    # 2,000 packets of 1,250 bytes a second, of which the limit passes under 5%.
    pattern = re.compile(r"kbit/s of (19|20)\.\d Mbit/s")
    wait_until(lambda: pattern.search("".join(console.read_texts(".tile"))), description="bits")
    console.click_label("Show bit/s")
    console.wait_for_text(".chart text", "Mbit/s")
    assert re.fullmatch(r"[23]0\.0 Mbit/s", console.read_texts(".chart text")[4])
    assert console.read_texts(".chart .offered polyline")
    console.click_label("Show pps")
    console.wait_for_text(".chart text", "kpps")
    console.click_label("Health")
    console.wait_for_text("[aria-label='Prefix settings']", "10.0 Mbit/s")
    console.wait_for_text("[data-label=Out]", "kbit/s")


def test_peers_are_named_and_changes_without_a_quorum_are_unconfirmed(start_lab, console):
    paths = [{"links": ["b-edge", "a-b", "a-victim"], "peer_asn": 0x10001}]
    alerts = [make_alert(tolerated_pps=750)]
    scenario = make_chain(flows=[make_flood(pps=2000, paths=paths)], alerts=alerts)
    next(link for link in scenario["links"] if link["id"] == "b-edge")["kind"] = "ixp"
    lab = start_lab(scenario)
    victim = lab.get_manager(VICTIM_ASN)
    console.sign_in(victim)
    console.wait_for_text("td", "tcp_syn to")
    console.click_label("tcp_syn to")
    for card in ("Entries", "Limits"):
        console.wait_for_text(f"[aria-label={card}]", "02:01:00:01:00:01 at b-edge")

    console.wait_for_text(".tiles", "750 pps tolerated")
    console.click_label("Change tolerated rate")
    console.type_text("[name=rate]", "")
    console.submit_dialog()
    wait_until(lambda: victim.get("/v1/incidents")["incidents"][0]["tolerated_pps"] < 20)

    assert not any("not confirmed" in text for text in console.read_texts(".banner"))
    lab.get_manager(VICTIM_ASN, 1).kill()
    lab.get_enforcer(VICTIM_ASN).kill()
    console.wait_for_text(".banner.warning", "Changes apply, but are not confirmed.")
    console.click_label("Change tolerated rate")
    console.type_text("[name=rate]", "300")
    console.confirm_dialog()
    console.wait_for_text("dialog [role=alert]", "is applied, but not confirmed")
    console.wait_for_text(".tiles", "300 pps tolerated")
    console.confirm_dialog()  # The retry does not conflict with the first attempt.
    console.wait_for_text("dialog .problem", "Unconfirmed: the tolerated rate")

    for rate, expected in ("50", "The incident is open"), ("", "already covers this traffic"):
        console.click_element("dialog .secondary")
        console.click_label("Incidents")
        console.click_label("Start incident")
        console.type_text("dialog [name=destination]", "198.18.3.4")
        console.type_text("[name=rate]", rate)
        console.confirm_dialog()
        console.wait_for_text("dialog [role=alert]", "but not confirmed: too few nodes")
        assert expected in console.read_texts("dialog [role=alert]")[0]


def test_link_is_limited_only_once_every_vector_has_a_rule(start_lab, console):
    scenario = make_chain(flows=[make_flood(), make_flood(id="udp-flood", vector="udp")])
    scenario["networks"][1]["policy"] = {"mode": "manual"}
    lab = start_lab(scenario)
    victim, ingress = lab.get_manager(VICTIM_ASN), lab.get_manager(VICTIM_ASN + 1)

    def list_waiting_leases(vector):
        leases = ingress.get("/v1/leases")["leases"]
        expected = (vector, "awaiting_approval")
        return [lease for lease in leases if (lease["vector"], lease["state"]) == expected]

    def approve_leases(vector):
        for lease in list_waiting_leases(vector):
            assert ingress.request("POST", f"/v1/leases/{lease['id']}/approval").status == 200

    console.sign_in(victim)
    lab.sleep_until(3)
    victim.request("POST", "/v1/incidents", {"destination": VICTIM, "vector": "any"})
    wait_until(lambda: list_waiting_leases("tcp_syn") and list_waiting_leases("udp"))
    console.click_element("main td a")

    approve_leases("tcp_syn")
    console.wait_for_text("[aria-label=Limited]", "1 limit in force, 1 entry without")
    assert "100%" not in console.read_texts("[aria-label=Limited]")[0]
    assert "awaiting approval" in "".join(console.read_texts(".source.warning"))
    approve_leases("udp")
    console.wait_for_text("[aria-label=Limited]", "2 limits in force, 0 entries without")
    console.wait_for_text(".source.good", "b-edge")


def test_lists_and_dialogs_support_a_decision(start_lab, console):
    scenario = make_chain(flows=[make_clients(), make_flood()], alerts=[make_alert()])
    scenario["networks"][1]["policy"] = {"mode": "manual"}
    lab = start_lab(scenario)
    victim, ingress = lab.get_manager(VICTIM_ASN), lab.get_manager(INGRESS_ASN)
    (first,) = wait_for_leases(ingress, state="awaiting_approval")

    def has_focus(selector):
        script = "return document.activeElement.matches(arguments[0])"
        return console.driver.execute_script(script, selector)

    console.sign_in(ingress)
    console.click_label("Leases")
    console.click_label("Approve")
    console.wait_for_text("dialog", "pps retransmitted")
    console.driver.back()
    wait_until(lambda: not console.read_texts("dialog"))
    console.click_label("Leases")
    console.click_element(select_button(first["id"], "Revoke"))
    console.submit_dialog()
    console.wait_for_text("[aria-label='Recently ended']", "revoked")
    assert has_focus("[aria-label=Current]")
    console.click_label("Audit log")
    console.type_text("[name=actor]", "lab\n")
    wait_until(lambda: console.read_texts("[data-label=Action]") == ["lease revoked"])
    assert has_focus("[name=actor]")
    console.driver.back()
    wait_until(lambda: has_focus("[name=actor]:placeholder-shown"))

    console.sign_in(victim)
    console.wait_for_text("[data-label=Attention]", "1 not limited")
    victim.request("DELETE", f"/v1/incidents/{first['incident_id']}")
    victim.request("POST", "/v1/incidents", {"destination": "198.18.0.1", "vector": "tcp_syn"})
    (second,) = wait_for_leases(ingress, state="awaiting_approval")
    ingress.request("DELETE", f"/v1/leases/{second['id']}")
    console.driver.get(f"{ingress.api_url}/#/leases")
    console.wait_for_text(select_button(second["id"], "Approve"), "Approve")
    console.wait_for_text(f"tr[data-key='{second['id']}']", second["incident_id"])
    console.wait_for_text(f"tr[data-key='{first['id']}']", "the incident is closed")
    assert console.read_texts(select_button(first["id"], "Approve")) == []


@pytest.mark.parametrize("back_end", ["nftables", "xdp"])
def test_lease_state_and_drops_on_kernel_back_end(
    isolated_namespace, pin_directory, start_lab, console, back_end
):
    lab = start_lab(make_chain(flows=[make_flood()], alerts=[make_alert(tolerated_pps=20)]))
    ingress = lab.get_manager(INGRESS_ASN)
    settings = f'type = "{back_end}"\nlinks = [{{id = "b-edge", interface = "edge"}}]\n'
    if back_end == "xdp":
        settings += f'pin_directory = "{pin_directory}"\nretransmission_table_bytes = 1_000_000'
    replace_data_plane(lab.get_enforcer(INGRESS_ASN), settings)
    console.sign_in(ingress)
    console.click_label("Leases")
    console.wait_for_text("[aria-label=Current] .badge.warning", "pending")
    console.wait_for_text("[data-label=State]", "interface edge does not exist")

    add_edge_interface(isolated_namespace)
    console.wait_for_text("[aria-label=Current] .badge.good", "active")
    (lease,) = wait_for_leases(ingress, state="active")

    def send_flood(earlier_drop_count):
        """Returns all drops so far. A packet socket receives packets before nftables does."""
        missing_count = 1000 - count_passed_packets(lease)
        if back_end == "nftables":
            return count_drops(isolated_namespace)
        return earlier_drop_count + missing_count

    drop_count = send_flood(0)
    assert drop_count > 0
    console.wait_for_text("[data-label=Dropped]", f"{drop_count:,} packets")
    console.click_element(select_button(lease["id"], "Revoke"))
    drop_count = send_flood(drop_count)
    console.submit_dialog()
    console.wait_for_text("[aria-label='Recently ended'] .badge", "revoked")
    console.wait_for_text("[aria-label='Recently ended']", f"{drop_count:,} packets")
    assert send_flood(0) == 0


def test_lease_state_follows_flowspec_route(
    isolated_namespace, start_lab, console, tmp_path_factory
):
    directory = tmp_path_factory.mktemp("bird") / "router"
    bird = Bird(isolated_namespace, directory, port=179, asn=INGRESS_ASN, speaker_asn=INGRESS_ASN)
    lab = start_lab(make_chain(flows=[make_flood()], alerts=[make_alert()]))
    enforcer = lab.get_enforcer(INGRESS_ASN)
    settings = """type = "flowspec"
        router_id = "192.0.2.2"
        hold_time_s = 3
        routers = [{address = "127.0.0.1", source_address = "127.0.0.2"}]"""
    replace_data_plane(enforcer, settings)
    console.sign_in(lab.get_manager(INGRESS_ASN))
    console.click_label("Leases")
    console.wait_for_text("[aria-label=Current] [data-label=State]", "announcedalso on a-b")
    assert console.read_texts("[aria-label=Current] [data-label=Dropped]") == ["unknown"]
    wait_until(lambda: bird.count_routes() > 0)

    enforcer.pause()
    wait_until(lambda: bird.count_routes() == 0)
    assert lab.get_manager(INGRESS_ASN).get("/v1/leases")["leases"][0]["state"] == "pending"
    console.wait_for_text("[aria-label=Current] .badge.warning", "pending")
    console.wait_for_text(".banner", "may hold leases that are not shown")
    enforcer.resume()
    console.wait_for_text("[aria-label=Current] .badge.good", "announced")


def test_unanswered_change_has_unknown_outcome(approval_lab, console):
    ingress = approval_lab.get_manager(VICTIM_ASN + 1)
    lease_id = open_leases_page(console, ingress)[0]
    console.click_element(select_button(lease_id, "Revoke"))
    ingress.pause()
    console.confirm_dialog()
    console.wait_for_text("dialog [role=alert]", "does not cancel")
    assert console.read_texts("dialog button:enabled") == ["Close"]
    console.click_label("Close")
    wait_until(lambda: not console.read_texts("dialog"))
    ingress.kill()
    console.wait_for_text("dialog[open] [role=alert]", "The outcome is unknown")
    assert console.read_texts("dialog button") == ["Close", "Revoke limit"]

    ingress.restart()
    ingress.wait_until_ready()
    other_id = next(lease["id"] for lease in list_leases(ingress) if lease["id"] != lease_id)
    assert ingress.request("POST", f"/v1/leases/{other_id}/approval").status == 200
    wait_for_leases(ingress, state="active")
    approval_lab.get_manager(VICTIM_ASN + 1, 1).kill()
    approval_lab.get_enforcer(VICTIM_ASN + 1).kill()
    console.click_label("Close")
    console.wait_for_text(".banner", "may hold leases that are not shown")
    console.click_element(select_button(other_id, "Revoke"))
    console.confirm_dialog()
    console.wait_for_text("dialog .problem", "Unconfirmed: the decision has not reached the router")


def test_phone_shows_states_buttons_contacts_and_stale_banner(start_lab, console):
    lab = start_lab(make_approval_scenario())
    victim = lab.get_manager(VICTIM_ASN)
    settings = 'prefix = "198.18.0.0/24"\ncapacity_pps = 300\nnever_limit_sources = ["192.0.2.7"]'
    append_settings(victim, f"[[prefixes]]\n{settings}\n")
    incident_id = open_approval_incident(lab)
    console.emulate_phone()

    def check_page(manager, path, selector, expected):
        console.driver.get(f"{manager.api_url}/#/{path}")
        console.wait_for_text(selector, expected)
        assert console.list_clipped_texts("button, input, select, .badge, .note, td, nav a") == []

    ingress = lab.get_manager(VICTIM_ASN + 2)
    console.sign_in(ingress)
    check_page(ingress, "leases", "td", "Approve")
    check_page(ingress, "audit", "td", "lease requested")
    console.sign_in(victim)
    check_page(victim, "incidents", "td", incident_id)
    check_page(victim, "health", "[aria-label='Prefix settings']", "300 pps192.0.2.7/32")
    check_page(victim, f"incidents/{incident_id}", "td .note", "noc@as64514.example")
    console.wait_for_text(".page-header", "Capacity: 300 pps. Never limited: 192.0.2.7/32")

    victim.kill()
    console.wait_for_text(".banner", "Showing data from")
    script = """scrollTo(0, document.body.scrollHeight);
                return [scrollY, document.querySelector('.banner').getBoundingClientRect().top]"""
    scroll_offset, banner_offset = console.driver.execute_script(script)
    assert (scroll_offset > 844, banner_offset) == (True, 0)


def test_verdicts_overrides_and_report(start_lab, console, tmp_path):
    lab = start_lab(make_undecided_scenario())
    console.sign_in(lab.get_manager(VICTIM_ASN))
    console.wait_for_text("[aria-label=Open]", "1 undecided")
    console.click_label("tcp_syn to")
    console.wait_for_text(".source.warning", "undecided")
    console.wait_for_text("[data-label=Verdict]", "legitimateIts handshakes complete")
    console.wait_for_text(".tile", "/sbefore the incident: ")

    def override_clients_link(mode, rate):
        console.click_element(select_button("64513 b-edge in", "Override"))
        console.click_element(f"dialog [value={mode}]")
        console.type_text("[name=rate]", rate)
        console.submit_dialog()

    override_clients_link("pinned", "2")
    assert lab.wait_for_event("rule", action="install", link="b-edge")["rate_pps"] == 2
    console.wait_for_text("[aria-label=Entries]", "pinned at 2.0 pps")
    console.wait_for_text("[data-label=Match]", "tcp_syn to 198.18.0.1/32")
    override_clients_link("lifted", "")
    lab.wait_for_event("rule", action="remove", link="b-edge")

    behavior = {"behavior": "allow", "downloadPath": str(tmp_path)}
    console.driver.execute_cdp_cmd("Browser.setDownloadBehavior", behavior)
    console.click_label("Report")
    (report_file,) = wait_until(lambda: list(tmp_path.glob("incident-*.md")))
    assert "| b-edge | lifted |" in wait_until(report_file.read_text)


def test_warning_names_limit_that_drops_clients(start_lab, console):
    flows = [make_clients("b"), make_flood("b", pps=10_000, retransmits=True)]
    lab = start_lab(make_chain(flows=flows, alerts=[make_alert()], handshakes=False))
    console.sign_in(lab.get_manager(VICTIM_ASN))
    console.wait_for_text("[aria-label=Open]", "1 harmful limit")
    console.click_label("tcp_syn to")
    console.wait_for_text("main [role=alert]", "% on b-edge of AS64513")
    console.wait_for_text(".tile", "not visible to the probes")


def test_alliance_page_shows_versions_and_prefixes(start_lab, console):
    lab = start_lab(make_chain(3))
    manager = lab.get_manager(VICTIM_ASN)
    manager.request("PATCH", "/v1/prefixes", {"add": ["198.19.0.0/24"]})
    for index in range(2):
        lab.get_manager(VICTIM_ASN + 2, index).kill()
    console.sign_in(manager)
    console.driver.get(f"{manager.api_url}/#/alliance")
    console.wait_for_text("[aria-label=Members] .badge.critical", "unreached")
    cells = console.read_texts("[aria-label=Members] td + td")
    release = manager.get("/v1/status")["version"]
    assert cells[:4] == ["1", release] * 2
    console.wait_for_text("[aria-label='Own prefixes'] .badge.critical", "not valid")
    console.save_screenshot("alliance")
