"""What a restarted manager does and says before it has caught up."""

import shutil
import time

from support.enforcement import INGRESS_ASN, wait_for_leases
from support.lab import wait_until
from support.loopback_alliance import RpkiCache, list_protected
from support.operator import append_settings, run_cli, wait_for_limits
from support.scenarios import VICTIM_ASN, make_alert, make_chain, make_flood

PREFIX = "198.19.7.0/24"


def test_manager_with_an_empty_disk_ends_no_limit_of_a_published_prefix(
    isolated_namespace, start_lab, tmp_path
):
    roas = [(PREFIX, VICTIM_ASN, 24), ("192.0.2.0/24", 1, 24)]
    cache = RpkiCache(isolated_namespace, tmp_path, roas)
    lab = start_lab(make_chain(flows=[make_flood(destination="198.19.7.1/32", source_port=77)]))
    asns = (VICTIM_ASN, INGRESS_ASN)
    managers = [lab.get_manager(asn, index) for asn in asns for index in (0, 1)]
    victim, _, _, host = managers
    for manager in managers:
        append_settings(manager, cache.settings)
    wait_until(lambda: victim.get("/v1/status")["has_quorum"])
    run_cli(victim, "prefix", "add", PREFIX)
    wait_until(lambda: all(list_protected(manager) == {PREFIX} for manager in managers))
    victim.request("POST", "/v1/incidents", {"destination": "198.19.7.1", "vector": "tcp_syn"})
    wait_for_limits(victim, {"b-edge": "active"})

    cache.stop()
    host.kill()
    shutil.rmtree(host.data_directory)
    host.restart()
    host.wait_until_ready()
    time.sleep(3)
    assert lab.read_history("rule", action="remove") == []
    assert list_protected(host) == set()
    wait_for_leases(host, state="active")


def test_incident_is_not_current_until_its_findings_have_arrived(start_lab):
    lab = start_lab(make_chain(flows=[make_flood()], alerts=[make_alert()], verdict_policy="gated"))
    managers = [lab.get_manager(VICTIM_ASN, index) for index in (0, 1)]
    path = "/v1/incidents/" + wait_for_limits(managers[0], {"b-edge": "active"})["id"]
    for manager in managers:
        manager.kill()
    for manager in managers:
        manager.restart()

    def is_current():
        listing = managers[0].get("/v1/incidents")
        incident = managers[0].get(path)
        for history, each in (
            (listing["history"], listing["incidents"][0]),
            (incident["history"], incident),
        ):
            assert each["verdict_policy"] == "gated"
            assert each["offered_pps"] > 0 or each["offered_unknown"]
            assert history != "current" or (each["driver"] and each["limits"])
        return listing["history"] == incident["history"] == "current"

    wait_until(is_current)
