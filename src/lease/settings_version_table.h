// The highest wire::SettingsVersion with a quorum of each requester and destination. A requester
// can affect only its own orders.
#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"
#include "packet/traffic_filter.h"
#include "proto/enforcer.pb.h"

namespace bifrost {

// For each requester: four times its open targets. The least recently reported one is evicted.
inline constexpr size_t kMaxSettingsVersionCount = 4096;

// A driver repeats wire::SettingsVersion::lifted_links three times within this time.
inline constexpr Duration kLiftReportLifetime = 18s;

class SettingsVersionTable {
 public:
  // Returns false if `version` lacks a quorum, is malformed, or is not above the stored one.
  bool raise_version(Asn requester, const wire::SettingsVersion& version);
  // False with a quorum, because the settings of a higher version may have been lost with a disk.
  bool is_outdated(Asn requester, const wire::SettingsVersion& version) const;

  // Returns at most `max_count` versions: an equal share of each requester's latest ones.
  std::vector<std::pair<Asn, wire::SettingsVersion>> list_recent_versions(size_t max_count) const;

  // Call both after raise_version(). They ignore a `version` without a quorum.
  void record_lifts(Asn requester, const wire::SettingsVersion& version, TimePoint now);
  void record_withdrawal(Asn requester, const wire::SettingsVersion& version, const LinkId& link);
  // False if `version` lacks a quorum and may lack the reason why `link` has no lease: an override,
  // a close, or a rate under which a replica with a quorum has withdrawn a lease there.
  bool may_create_lease(Asn requester, const wire::SettingsVersion& version, const LinkId& link,
                        const TrafficFilter& filter, TimePoint now) const;

 private:
  struct Lift {
    TrafficFilter filter;
    std::set<LinkId> links;
    TimePoint expiry_time;
  };
  struct Entry {
    uint64_t time_us = 0;
    uint64_t override_time_us = 0;
    uint64_t report_number = 0;
    std::set<LinkId> withdrawn_links;  // Since `override_time_us` has risen.
    std::vector<Lift> lifts;           // At most one per filter.
  };
  struct RequesterVersions {
    std::map<Prefix, Entry> entries;
    std::map<uint64_t, Prefix> destinations;  // By report_number.
  };

  // Returns null if `version` has no stored destination.
  const Entry* find_entry(Asn requester, const wire::SettingsVersion& version) const;
  Entry* find_entry(Asn requester, const wire::SettingsVersion& version) {
    return const_cast<Entry*>(std::as_const(*this).find_entry(requester, version));
  }

  std::map<Asn, RequesterVersions> requesters_;
  uint64_t report_count_ = 0;
};

// Does nothing for an order without a version.
void set_settings_version(Asn requester, const wire::SettingsVersion& version,
                          wire::LeaseCommand& command);

// Adds the reason to the refusal of an outdated order.
wire::LeaseStatus mark_outdated(wire::LeaseStatus refusal);

}  // namespace bifrost
