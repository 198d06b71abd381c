# Alerts about Bifrost itself. The runbook gives the response to each one.
#
# A failure counter appears with its first failure, which increase() does not count. The term
# "X > 0 unless X offset 10m" covers that case.
groups:
  - name: bifrost-mitigation
    rules:
      - alert: BifrostIncidentOpen
        expr: max without (instance) (bifrost_incidents_open) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} incidents are open"}
      - alert: BifrostEntryUndecided
        expr: max without (instance) (bifrost_undecided_entries) > 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} entries are undecided and wait for an operator"}
      - alert: BifrostLimitProposed
        expr: max without (instance) (bifrost_proposed_limits) > 0
        for: 15s
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} proposed rules wait for an operator"}
      - alert: BifrostVictimOverloaded
        expr: max without (instance) (bifrost_overloaded_victims) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} victims stay at their capacity"}
      - alert: BifrostRedirectIneffective
        expr: max without (instance) (bifrost_ineffective_redirects) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} floods pass or bypass the scrubber"}
      - alert: BifrostLimitHarmful
        expr: max without (instance) (bifrost_harmful_limits) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} limits drop legitimate traffic"}
      - alert: BifrostLimitInOwnNetwork
        expr: sum without (state) (max without (instance) (bifrost_leases{state=~"active|announced"})) > 0
        labels: {severity: info}
        annotations: {summary: "{{ $value }} limits are in force in this member's network"}
      - alert: BifrostEntryNotLimited
        expr: max without (instance) (bifrost_unlimited_entries > 0)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} entries of a flood have no limit in force"}
      - alert: BifrostApprovalNeeded
        expr: max without (instance) (bifrost_leases{state="awaiting_approval"}) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} limits await this member's approval"}
      - alert: BifrostDataPlaneDown
        expr: bifrost_data_plane_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot install rules"}
      - alert: BifrostBgpSessionDown
        expr: bifrost_bgp_session_established == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has no BGP session with {{ $labels.router }}, which enforces no limit"}
      - alert: BifrostRuleCapacityLow
        expr: bifrost_enforcer_rules > 0.8 * bifrost_enforcer_max_rules
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses over 80% of its rule capacity"}

  - name: bifrost-health
    rules:
      - alert: BifrostNodeDown
        expr: up{job="bifrost"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: BifrostPeerUnavailable
        expr: bifrost_rpc_unavailable_peers > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot reach {{ $value }} nodes"}
      - alert: BifrostRosterNotInstalled
        expr: bifrost_roster_newest_version > bifrost_roster_version
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not installed roster version {{ $value }}, and refuses its new prefixes"}
      - alert: BifrostRpkiCacheDown
        expr: bifrost_rpki_cache_unavailable == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no RPKI cache; published prefixes lose their limits when its data expires"}
      - alert: BifrostBmpSessionDown
        expr: bifrost_bmp_disconnected_routers > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} gets no routes from {{ $value }} routers"}
      - alert: BifrostRestartPending
        expr: bifrost_config_restart_pending == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has changed settings that need a restart"}
      - alert: BifrostReloadFailed
        expr: bifrost_config_reload_failed == 1 or bifrost_tls_reload_failed == 1 or bifrost_roster_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has refused a reload, and keeps its previous settings"}
      - alert: BifrostCoverageGap
        expr: bifrost_probe_coverage_ratio < 0.99
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not record every packet"}
      - alert: BifrostSflowUnusable
        expr: rate(bifrost_sflow_samples_total{outcome=~"truncated|unsupported_link_type"}[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} skips sFlow headers as {{ $labels.outcome }}"}
      - alert: BifrostExporterSilent
        expr: bifrost_flow_silent_exporters > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no rates for some of its sampled links"}
      - alert: BifrostAlertIgnored
        expr: >
          increase(bifrost_ignored_alerts_total[10m]) > 0
          or (bifrost_ignored_alerts_total > 0 unless bifrost_ignored_alerts_total offset 10m)
        labels: {severity: critical}
        annotations: {summary: "A flood alert from {{ $labels.source }} opened no incident"}
      - alert: BifrostClockSkew
        expr: abs(bifrost_probe_clock_offset_seconds) > 2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The clocks of {{ $labels.instance }} and probe {{ $labels.link }} differ"}
      - alert: BifrostOverloaded
        expr: rate(bifrost_requests_busy_total[2m]) > 0 or rate(bifrost_requests_shed_total[2m]) > 0 or rate(bifrost_api_responses_total{status="503"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses requests as busy"}
      - alert: BifrostHistoryStale
        expr: bifrost_history_current == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not caught up with another replica"}
      - alert: BifrostQuorumUnavailable
        expr: bifrost_quorum_available == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot confirm changes"}
      - alert: BifrostStorageFailing
        expr: >
          increase(bifrost_store_write_errors_total[10m]) > 0
          or (bifrost_store_write_errors_total > 0 unless bifrost_store_write_errors_total offset 10m)
          or increase(bifrost_store_stalled_commits_total[10m]) > 0
          or (bifrost_store_stalled_commits_total > 0 unless bifrost_store_stalled_commits_total offset 10m)
          or increase(bifrost_register_write_errors_total[10m]) > 0
          or (bifrost_register_write_errors_total > 0 unless bifrost_register_write_errors_total offset 10m)
          or increase(bifrost_decision_file_errors_total[10m]) > 0
          or (bifrost_decision_file_errors_total > 0 unless bifrost_decision_file_errors_total offset 10m)
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot store incidents or decisions"}
      - alert: BifrostDigestStoreDegraded
        expr: >
          increase(bifrost_digest_degraded_total[10m]) > 0
          or (bifrost_digest_degraded_total > 0 unless bifrost_digest_degraded_total offset 10m)
        labels: {severity: warning}
        annotations: {summary: "The digest store of {{ $labels.instance }} reports {{ $labels.cause }}"}
      - alert: BifrostWebhookFailing
        expr: increase(bifrost_webhook_notifications_total{outcome="dropped"}[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} dropped webhook notifications"}
      - alert: BifrostRosterMismatch
        expr: max without (instance) (bifrost_roster_version) > min without (instance) (bifrost_roster_version)
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A replica has not loaded roster version {{ $value }}"}
      - alert: BifrostCertificateExpiring
        expr: bifrost_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days"}
      - alert: BifrostApiCertificateExpiring
        expr: bifrost_api_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The API's certificate of {{ $labels.instance }} expires within 14 days"}
