// A member's own conditions for hosting other members' limits.
#pragma once

#include <map>
#include <vector>

#include "common/address.h"
#include "common/clock.h"
#include "common/identifiers.h"
#include "common/packet_rate.h"
#include "proto/enforcer.pb.h"

namespace bifrost {

inline constexpr uint32_t kMaxRuleCount = 10'000;

struct RequesterPolicy {
  wire::PolicyMode mode = wire::POLICY_MODE_AUTOMATIC;
  // Requested rates are raised to this, divided among the rules for one destination and link.
  PacketRate min_rate{50};
  int min_ipv4_prefix_length = 8;
  int min_ipv6_prefix_length = 16;
  uint32_t max_rules = kMaxRuleCount;  // For one requester at one enforcer.
  bool allow_fallback = false;
  bool share_samples = true;
  // Replaces the automatic mode for a shared destination. A configuration's default is manual.
  wire::PolicyMode shared_prefix_mode = wire::POLICY_MODE_AUTOMATIC;
  // Replaces it on a sampled link, where the member cannot repeat the requester's evidence test.
  wire::PolicyMode sampled_link_mode = wire::POLICY_MODE_MANUAL;
};

struct Policy {
  RequesterPolicy defaults;
  std::map<Asn, RequesterPolicy> requesters;
  std::vector<Prefix> protected_destinations;  // No limit's destination may overlap these.
  // After a revocation, the requester's other incidents need approval for the same link and
  // destination for this long.
  Duration revocation_hold = 1h;

  const RequesterPolicy& get_requester_policy(Asn requester) const {
    const auto entry = requesters.find(requester);
    return entry == requesters.end() ? defaults : entry->second;
  }
};

}  // namespace bifrost
