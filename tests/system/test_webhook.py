"""The outbound webhook, against a receiver on loopback."""

import http.server
import json
import signal
import threading

import pytest

from support.lab import wait_until
from support.operator import append_settings, make_undecided_scenario, wait_for_limits
from support.scenarios import VICTIM, VICTIM_ASN, make_chain, make_flood

TOKEN = "webhook-token-0123456789"


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    """Answers the first attempt of each notification with 503."""

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        is_retry = body in self.server.refused_bodies
        if is_retry:
            headers = (self.headers["Authorization"], self.headers["Content-Type"])
            self.server.requests.append((self.path, headers, body))
        else:
            self.server.refused_bodies.append(body)
        self.send_response(204 if is_retry else 503)
        self.end_headers()


@pytest.fixture
def receiver():
    with http.server.HTTPServer(("127.0.0.1", 0), WebhookHandler) as server:
        server.refused_bodies, server.requests = [], []
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.mark.sanitizer
def test_notifications_arrive_once_despite_failures(start_lab, receiver, tmp_path):
    scenario = make_undecided_scenario()
    scenario["networks"][2]["policy"] = {"mode": "manual"}
    lab = start_lab(scenario)
    victim, ingress = lab.get_manager(VICTIM_ASN), lab.get_manager(VICTIM_ASN + 2)
    token_file = tmp_path / "webhook.token"
    token_file.write_text(TOKEN + "\r\n")
    url = f"http://127.0.0.1:{receiver.server_port}/hooks/Secret?channel=noc"
    for manager in victim, ingress:
        append_settings(manager, f'[webhook]\nurl = "{url}"\ntoken_file = "{token_file}"\n')

    def wait_for_notification(event):
        (body,) = wait_until(
            lambda: [body for _, _, body in receiver.requests if body["event"] == event]
        )
        return body

    incident_id = wait_for_limits(victim, {})["id"]
    opened = wait_for_notification("incident_opened")
    assert (opened["asn"], opened["incident_id"]) == (VICTIM_ASN, incident_id)
    assert "tcp_syn to 198.18.0.1/32" in opened["text"]
    entry = wait_for_notification("entry_undecided")["entry"]
    choice = {"asn": entry["asn"], "link": entry["link"], "mode": "ordered"}
    victim.request("POST", f"/v1/incidents/{incident_id}/overrides", choice)
    lease = wait_for_notification("approval_needed")["lease"]
    ingress.request("POST", f"/v1/leases/{lease['id']}/approval")
    assert wait_for_notification("limit_placed")["lease"]["link"] == "c-edge"

    expected_request = ("/hooks/Secret?channel=noc", (f"Bearer {TOKEN}", "application/json"))
    assert [request[:2] for request in receiver.requests] == [expected_request] * 4
    assert ingress.read_metrics()['bifrost_webhook_notifications_total{outcome="retried"}'] == 2
    assert "answered 503" in ingress.read_log() and "Secret" not in ingress.read_log()
    ingress.kill(signal.SIGTERM)

    # The process that accepted the close fails before it has reported it.
    victim.request("DELETE", f"/v1/incidents/{incident_id}")
    victim.restart()
    closed = wait_for_notification("incident_closed")
    assert closed["id"] == f"incident_closed/{incident_id}" and "closed by lab" in closed["text"]
    assert closed["incident"]["volumes"]["offered_packets"] > 0


def test_lease_that_awaits_approval_again_has_a_new_id(start_lab, receiver):
    flows = [make_flood("b"), make_flood("b", id="dns", vector="dns_response")]
    scenario = make_chain(2, flows=flows)
    scenario["networks"][1]["policy"] = {"mode": "manual"}
    lab = start_lab(scenario)
    victim, ingress = lab.get_manager(VICTIM_ASN), lab.get_manager(VICTIM_ASN + 1)
    append_settings(ingress, f'[webhook]\nurl = "http://127.0.0.1:{receiver.server_port}/"\n')

    def find_notifications(event, vector):
        return [
            body
            for _, _, body in receiver.requests
            if (body["event"], body["lease"]["vector"]) == (event, vector)
        ]

    for vector in "tcp_syn", "dns_response":
        victim.request("POST", "/v1/incidents", {"destination": VICTIM, "vector": vector})
        lease = wait_until(lambda: find_notifications("approval_needed", vector))[0]["lease"]
        ingress.request("POST", f"/v1/leases/{lease['id']}/approval")
        wait_until(lambda: find_notifications("limit_placed", vector))
    ingress.request("DELETE", f"/v1/leases/{lease['id']}")

    def list_approval_ids():
        return {body["id"] for body in find_notifications("approval_needed", "tcp_syn")}

    wait_until(lambda: len(list_approval_ids()) == 2, description="a second notification id")
