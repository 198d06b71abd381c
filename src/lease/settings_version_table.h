// The highest wire::SettingsVersion with a quorum of each requester and destination. A requester
// can affect only its own orders.
#pragma once

#include <map>
#include <set>

#include "common/address.h"
#include "common/identifiers.h"
#include "proto/enforcer.pb.h"

namespace bifrost {

// For each requester: four times its open targets. The least recently reported one is evicted.
inline constexpr size_t kMaxSettingsVersionCount = 4096;

class SettingsVersionTable {
 public:
  // Returns false if `version` lacks a quorum, is malformed, or is not above the stored one.
  bool raise_version(Asn requester, const wire::SettingsVersion& version);
  // False with a quorum, because the settings of a higher version may have been lost with a disk.
  bool is_outdated(Asn requester, const wire::SettingsVersion& version) const;

 private:
  struct Entry {
    uint64_t time_us = 0;
    uint64_t report_number = 0;
  };
  struct RequesterVersions {
    std::map<Prefix, Entry> entries;
    std::map<uint64_t, Prefix> destinations;  // By report_number.
  };

  std::map<Asn, RequesterVersions> requesters_;
  uint64_t report_count_ = 0;
};

// Does nothing for an order without a version.
void set_settings_version(Asn requester, const wire::SettingsVersion& version,
                          wire::LeaseCommand& command);

// Adds the reason to the refusal of an outdated order.
wire::LeaseStatus mark_outdated(wire::LeaseStatus refusal);

}  // namespace bifrost
