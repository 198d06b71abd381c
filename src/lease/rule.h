// What a data plane enforces. All leases with the same match share one rule.
#pragma once

#include <array>
#include <compare>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/bit_rate.h"
#include "common/clock.h"
#include "common/identifiers.h"
#include "common/mac_address.h"
#include "common/packet_rate.h"
#include "packet/traffic_filter.h"

namespace bifrost {

inline constexpr PacketRate kMinRuleRate{1e-6};
inline constexpr PacketRate kMaxRuleRate{1e9};
inline constexpr BitRate kMinRuleBitRate{8};
inline constexpr BitRate kMaxRuleBitRate{1e13};
inline constexpr size_t kMaxAnnotationLength = 127;
inline constexpr size_t kMaxLeasesPerMatch = 32;
inline constexpr size_t kMaxSourceMacCount = 64;

struct RuleMatch {
  LinkId link;  // Empty for a router-wide rule.
  Direction direction = wire::DIRECTION_IN;
  TrafficFilter filter;
  // For a dry run: the packets above the rule's rates are counted as dropped, but pass. Such a rule
  // is distinct from the one that enforces the same filter.
  bool is_count_only = false;
  auto operator<=>(const RuleMatch&) const = default;
};

// Allowances of a rule on tcp_syn for the SYNs that probably come from real clients. A SYN passes
// if one of these limits, tried in this order, has room for it:
//   1. `retransmitted_rate`, if the rule saw a SYN with the same addresses, ports and sequence
//      number between about 0.5 s and at least 2.5 s earlier;
//   2. `verified_rate`, if its source is in `verified_sources`;
//   3. the rule's own rate.
// A rate of 0 turns its class off.
struct ClientClasses {
  PacketRate retransmitted_rate;
  PacketRate verified_rate;
  // /24s or /48s, most frequent first, so that a back end with a budget keeps the first ones. A
  // data plane's listing may omit them.
  std::vector<Prefix> verified_sources;
  bool operator==(const ClientClasses&) const = default;
};

// What a back end can enforce beyond a filter without a pattern. The values are on the wire.
enum RuleFeature : uint32_t {
  kFeatureSources = 1U << 0,
  kFeatureExcludedSources = 1U << 1,
  kFeatureProtocol = 1U << 2,
  kFeatureLengthRange = 1U << 3,
  kFeatureTcpFlags = 1U << 4,
  kFeatureTcpWindow = 1U << 5,
  kFeatureTtlRange = 1U << 6,
  kFeatureVerifiedClass = 1U << 7,
  kFeatureRetransmittedClass = 1U << 8,
  kFeaturePortRanges = 1U << 9,
  kFeatureExcludedProtocols = 1U << 10,
  kFeatureIsFragment = 1U << 11,
  kFeatureBitRate = 1U << 12,
  kFeatureCountOnly = 1U << 13,
  kFeatureSourceMacs = 1U << 14,
};
using RuleFeatures = uint32_t;
inline constexpr RuleFeatures kAllRuleFeatures = (1U << 15) - 1;
inline constexpr RuleFeatures kRevision1RuleFeatures = kFeaturePortRanges - 1;

// Indexed by bit number. The socket protocol uses these names.
inline constexpr std::array<std::string_view, 15> kRuleFeatureNames = {
    "sources",      "excluded_sources",   "protocol",
    "length_range", "tcp_flags",          "tcp_window",
    "ttl_range",    "verified_class",     "retransmitted_class",
    "port_ranges",  "excluded_protocols", "is_fragment",
    "bit_rate",     "count_only",         "source_macs"};

std::vector<std::string_view> list_feature_names(RuleFeatures features);

RuleFeatures get_required_features(const HeaderPattern& pattern);
RuleFeatures get_required_features(const ClientClasses& classes);

// Removes the conditions that need a feature outside `supported`. The result contains `filter`, so
// the caller must estimate again what a rule with it would drop.
TrafficFilter project_filter(TrafficFilter filter, RuleFeatures supported);

// Fails with the names of the features that `supported` lacks.
Result<> check_features(RuleFeatures required, RuleFeatures supported);

// A back end evaluates rules in decreasing order of this number, so that the packets which a
// signature drops take no token from a wider rule.
int count_conditions(const TrafficFilter& filter);

// Returns the most that a limit passes: its own rate plus those of its classes.
PacketRate get_total_rate(PacketRate rate, const std::optional<ClientClasses>& classes);

struct Rule {
  RuleMatch match;
  PacketRate rate;
  TimePoint expiry;  // On the local monotonic clock.
  // Opaque to the data plane, which stores them with the rule. A restarted enforcer rebuilds its
  // leases from them. Each is at most kMaxAnnotationLength characters of [A-Za-z0-9._+ -].
  std::vector<std::string> annotations;
  std::optional<uint64_t> dropped_packet_count;  // Only in a data plane's listing.
  std::optional<ClientClasses> classes;
  uint16_t mean_length = 0;  // Of the matching packets' upper layers. 0 if unknown.
  // Only in a listing: a saved ruleset has replaced the counter since the previous listing.
  bool is_counter_restored = false;
  // A second limit, on the bits of the IP packets that `rate` passes.
  std::optional<BitRate> bit_rate;
  // Ascending. Unless it is empty, the rule applies only to inbound frames from these addresses. It
  // is no part of the match, so that it changes without a gap or a new drop counter.
  std::vector<MacAddress> source_macs;
};

RuleFeatures get_required_features(const Rule& rule);

std::vector<std::string> format_source_macs(const Rule& rule);
// Sorts the addresses, and rejects more than kMaxSourceMacCount.
Result<std::vector<MacAddress>> parse_source_macs(std::span<const std::string> texts);

using DropCounts = std::map<RuleMatch, uint64_t>;

}  // namespace bifrost
