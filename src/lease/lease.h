// One requester's limit on one link, in validated form.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "lease/rule.h"
#include "proto/lease.pb.h"

namespace bifrost {

// The result of the ingress member's own evidence test.
struct LeaseEvidence {
  uint32_t match_count = 0;
  uint32_t required_match_count = 0;
  double false_match_bound = 1;
};

// The peers of an IXP port that a lease limits. See lease/peer_scope.h.
struct PeerScope {
  std::vector<MacAddress> macs;  // As Rule::source_macs.
  double spared_fraction = 0;    // See wire::PeerScope.
  bool operator==(const PeerScope&) const = default;
};

struct Lease {
  std::string id;  // A hash of the next three fields.
  Asn requester;
  std::string incident_id;
  RuleMatch match;
  PacketRate rate;
  wire::Placement placement = wire::PLACEMENT_INGRESS;
  LeaseEvidence evidence;
  // Without the verified sources, which only an enforcer's table holds. The rates have the
  // precision of a float, so that they fit an annotation.
  std::optional<ClientClasses> classes;
  uint16_t mean_length = 0;  // See wire::Limit, also for the next field.
  bool lacks_flood = false;
  // The incident's other identifiers that have or may get a decision. Sorted, and not in a status.
  std::vector<std::string> merged_incident_ids;
  std::optional<BitRate> bit_rate;  // With the precision of a float, like the classes' rates.
  bool is_dry_run = false;          // By the requester's choice. The policy can also make it one.
  PeerScope peer_scope;             // The hosting member's choice. to_wire() omits it.
  bool is_forgery_proven = false;   // See wire::Limit.
};

bool has_incident_id(const Lease& lease, const std::string& incident_id);  // Own or merged.
void add_merged_ids(Lease& lease, const google::protobuf::RepeatedPtrField<std::string>& ids);

// A limit with classes, a bit rate or a dry run is in a field of its own, which older nodes refuse
// instead of misreading.
const wire::Limit& get_ordered_limit(const wire::LimitOrder& order);
void set_ordered_limit(wire::LimitOrder& order, wire::Limit limit);

RuleFeatures get_required_features(const Lease& lease);

// Returns the entry for `link`, or else one without features.
const wire::RuleSupport& find_rule_support(const wire::EnforcementReport& report,
                                           const LinkId& link);

// Validates every argument. A positive rate is clamped to [kMinRuleRate, kMaxRuleRate].
Result<Lease> create_lease(Asn requester, const std::string& incident_id, const wire::Limit& limit);
Result<Lease> from_wire(const wire::LeaseStatus& status);
wire::LeaseStatus to_wire(const Lease& lease, wire::LeaseState state, std::string detail = {});

wire::LeaseStatus make_refusal(const Lease& lease, wire::Refusal refusal, std::string detail);
// For a lease of which at most the id is known.
wire::LeaseStatus make_refusal(const std::string& lease_id, wire::Refusal refusal,
                               std::string detail);

// The final status of a live lease that its enforcer no longer holds. Keeps the drop count.
wire::LeaseStatus make_lost_status(wire::LeaseStatus status);

// True for the states of a lease that is in an enforcer's table.
bool is_live(wire::LeaseState state);
// True for the states of a lease that has a rule, confirmed or not.
bool has_rule(wire::LeaseState state);

std::string to_string(const Lease& lease);

}  // namespace bifrost

BIFROST_DEFINE_FORMATTER(bifrost::Lease);
