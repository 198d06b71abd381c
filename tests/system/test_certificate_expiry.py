"""All certificates of an ingress member expire during a flood."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from support.lab import BIN_DIRECTORY, send_request, wait_until
from support.scenarios import VICTIM, VICTIM_ASN, make_chain, make_flood

INGRESS_ASN = VICTIM_ASN + 1
SECONDS_PER_DAY = 86400


def renew_certificates(nodes, member_directory, remaining_s):
    """Runs `certificate renew` on a copy of the lab's files, and reloads the daemons."""
    node_directories = {}
    for node in nodes:
        node_directory = Path(node.config_file).parent
        role, name = node_directory.name.split("-", 1)
        credential_file = member_directory / role / f"{name}.pem"
        credential_file.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(node_directory / "node.crt", credential_file)
        node_directories[credential_file] = node_directory
    for name in ("ca.crt", "ca.key"):
        shutil.copy(node_directory.parent / name, member_directory)
    command = ["faketime", "-f", f"-{SECONDS_PER_DAY - remaining_s}s", BIN_DIRECTORY / "bifrost"]
    options = ["--lifetime-days", "1", "--directory", member_directory]
    subprocess.run([*command, "certificate", "renew", *options], check=True)
    for credential_file, node_directory in node_directories.items():
        for name in ("node.crt", "node.key"):
            shutil.copyfile(credential_file, node_directory / name)
    for node in nodes:
        os.kill(node.pid, signal.SIGHUP)


def get_health(node):
    return send_request("GET", node.metrics_url.replace("/metrics", "/healthz"))


def count_expired_peers(manager):
    connections = manager.get("/v1/connections")["connections"]
    return sum(not peer["connected"] and "expired" in peer["last_error"] for peer in connections)


def test_expiry_is_reported_and_a_reload_restores_limits(start_lab, tmp_path):
    lab = start_lab(make_chain(flows=[make_flood()]))
    victim = lab.get_manager(VICTIM_ASN)
    nodes = [lab.get_manager(INGRESS_ASN, index) for index in range(2)]
    nodes += [lab.get_probe(INGRESS_ASN, link) for link in ("a-b", "b-edge")]
    nodes.append(lab.get_enforcer(INGRESS_ASN))

    renew_certificates(nodes, tmp_path / "member", remaining_s=5)
    for node in nodes:
        wait_until(lambda: get_health(node).status == 503)
        assert "expired" in get_health(node).text
    for index in range(2):
        wait_until(lambda: count_expired_peers(lab.get_manager(VICTIM_ASN, index)) == 2)
    alert = victim.request("POST", "/v1/incidents", {"destination": VICTIM, "vector": "tcp_syn"})
    assert alert.status == 201, alert.text
    incident_path = f"/v1/incidents/{alert.body['id']}"
    unreached = wait_until(lambda: victim.get(incident_path)["unreached"])
    assert [(member["asn"], member["reason"]) for member in unreached] == [
        (INGRESS_ASN, "unreachable")
    ]
    assert not lab.read_history("rule")

    renew_certificates(nodes, tmp_path / "member", remaining_s=3600)
    lab.wait_for_event("rule", action="install", link="b-edge", timeout_s=10)
    # The rule needs only some of the nodes, which reload independently.
    wait_until(lambda: all(get_health(node).status == 200 for node in nodes), 2)
    assert {event["link"] for event in lab.read_history("rule")} == {"b-edge"}
