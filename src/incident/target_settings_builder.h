// Derives a target's IncidentSettings from the catalog, the manager's configuration and the
// findings of the targets that overlap it.
#pragma once

#include "catalog/incident_catalog.h"
#include "catalog/prefix_settings.h"
#include "incident/incident_replica.h"

namespace bifrost {

class TargetSettingsBuilder {
 public:
  using Replicas = std::map<std::string, std::unique_ptr<IncidentReplica>>;

  // The references must outlive this object.
  TargetSettingsBuilder(const Clock& clock, const IncidentCatalog& catalog,
                        const Replicas& replicas)
      : clock_(clock), catalog_(catalog), replicas_(replicas) {}

  void set_prefix_settings(std::vector<PrefixSettings> entries,
                           wire::VerdictPolicy verdict_policy) {
    prefix_settings_ = std::move(entries);
    verdict_policy_ = verdict_policy;
  }
  const std::vector<PrefixSettings>& get_prefix_settings() const { return prefix_settings_; }

  // Leaves `latest_alert_time` and `may_lack_override`, which depend on replication, to the caller.
  IncidentSettings build_settings(const IncidentRecord& incident) const;
  // Returns null if this process knows no findings of the incident.
  const IncidentReplica* find_replica(const std::string& id) const;

 private:
  std::vector<wire::IncidentFindings::Lease> list_prefix_rules(const IncidentRecord& target) const;
  std::vector<wire::IncidentFindings::Lease> list_enclosing_rules(
      const IncidentRecord& target) const;
  std::set<Asn> list_full_members(const IncidentRecord& target) const;
  std::vector<Prefix> list_hosts(const IncidentRecord& target) const;
  // Of the other targets that are redirected to the scrubber at `link`.
  TrafficRate sum_scrubbed_rates(const IncidentRecord& target, const LinkId& link) const;
  std::optional<CapacityScope> build_capacity_scope(const IncidentRecord& target,
                                                    const std::optional<Prefix>& prefix) const;
  bool has_operator_settings(const IncidentRecord& aggregate) const;

  const Clock& clock_;
  const IncidentCatalog& catalog_;
  const Replicas& replicas_;
  std::vector<PrefixSettings> prefix_settings_;
  wire::VerdictPolicy verdict_policy_ = wire::VERDICT_POLICY_STRICT;
};

}  // namespace bifrost
