#include "lease/lease.h"

#include <sodium.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace bifrost {
namespace {

// 80 bits, so that a member cannot construct the id of another member's lease.
constexpr size_t kLeaseIdBytes = 10;

std::string compute_lease_id(const Lease& lease) {
  const TrafficFilter& filter = lease.match.filter;
  const auto encode = [](std::optional<uint16_t> value) { return value ? int{*value} : -1; };
  std::string identity =
      fmt::format("{} {} {} {} {} {} {} {} {}", lease.requester.value, lease.incident_id,
                  lease.match.link, int{lease.match.direction}, filter.destination,
                  int{filter.vector}, encode(filter.source_port), encode(filter.destination_port),
                  encode(filter.upper_layer_length));
  if (!filter.pattern.is_empty()) identity += " " + to_string(filter.pattern);
  std::array<uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), to_byte_span(identity).data(), identity.size(),
                     nullptr, 0);
  return fmt::format("{:02x}", fmt::join(std::span(hash).first(kLeaseIdBytes), ""));
}

Result<PacketRate> read_class_rate(double rate_pps, std::string_view name) {
  if (!std::isfinite(rate_pps) || rate_pps < 0) {
    return make_input_error("{} must be finite and not negative, but is {}", name, rate_pps);
  }
  if (rate_pps == 0) return PacketRate{};
  // Twice the minimum, because the conversion may round down.
  return PacketRate{
      static_cast<float>(std::clamp(rate_pps, 2 * kMinRuleRate.pps, kMaxRuleRate.pps))};
}

Result<std::optional<ClientClasses>> read_classes(const wire::ClassRates& rates, Vector vector) {
  ClientClasses classes;
  BIFROST_ASSIGN(classes.verified_rate, read_class_rate(rates.verified_pps(), "verified_pps"));
  BIFROST_ASSIGN(classes.retransmitted_rate,
                 read_class_rate(rates.retransmitted_pps(), "retransmitted_pps"));
  if (classes == ClientClasses{}) return std::nullopt;
  if (vector == wire::VECTOR_TCP_SYN) return classes;
  return make_input_error("classes require the vector tcp_syn, but it is {}", to_string(vector));
}

Result<std::optional<BitRate>> read_bit_rate(double rate_bps) {
  if (!std::isfinite(rate_bps) || rate_bps < 0) {
    return make_input_error("rate_bps must be finite and not negative, but is {}", rate_bps);
  }
  if (rate_bps == 0) return std::nullopt;
  return BitRate{
      static_cast<float>(std::clamp(rate_bps, kMinRuleBitRate.bps, kMaxRuleBitRate.bps))};
}

}  // namespace

bool has_incident_id(const Lease& lease, const std::string& incident_id) {
  return lease.incident_id == incident_id ||
         std::ranges::binary_search(lease.merged_incident_ids, incident_id);
}

void add_merged_ids(Lease& lease, const google::protobuf::RepeatedPtrField<std::string>& ids) {
  std::vector<std::string>& merged_ids = lease.merged_incident_ids;
  merged_ids.insert(merged_ids.end(), ids.begin(), ids.end());
  std::ranges::sort(merged_ids);
  merged_ids.erase(std::unique(merged_ids.begin(), merged_ids.end()), merged_ids.end());
}

RuleFeatures get_required_features(const Lease& lease) {
  Rule rule{.match = lease.match, .classes = lease.classes, .bit_rate = lease.bit_rate};
  rule.match.is_count_only = lease.is_dry_run;
  return get_required_features(rule);
}

const wire::Limit& get_ordered_limit(const wire::LimitOrder& order) {
  if (order.has_extended_limit()) return order.extended_limit();
  return order.has_classified_limit() ? order.classified_limit() : order.limit();
}

void set_ordered_limit(wire::LimitOrder& order, wire::Limit limit) {
  order.clear_limit();
  order.clear_classified_limit();
  order.clear_extended_limit();
  wire::Limit* field = limit.rate_bps() != 0 || limit.is_dry_run() ? order.mutable_extended_limit()
                       : limit.has_classes() ? order.mutable_classified_limit()
                                             : order.mutable_limit();
  *field = std::move(limit);
}

const wire::RuleSupport& find_rule_support(const wire::EnforcementReport& report,
                                           const LinkId& link) {
  const wire::RuleSupport* default_support = &wire::RuleSupport::default_instance();
  for (const wire::RuleSupport& support : report.rule_support()) {
    if (std::ranges::count(support.links(), link.value) > 0) return support;
    if (support.links().empty()) default_support = &support;
  }
  return *default_support;
}

Result<Lease> create_lease(Asn requester, const std::string& incident_id,
                           const wire::Limit& limit) {
  BIFROST_TRY(validate_name(incident_id));
  BIFROST_TRY(validate_name(limit.link()));
  if (!wire::Direction_IsValid(limit.direction()) || !wire::Placement_IsValid(limit.placement())) {
    return make_input_error("unknown direction {} or placement {}", int{limit.direction()},
                            int{limit.placement()});
  }
  if (!std::isfinite(limit.rate_pps()) || limit.rate_pps() <= 0) {
    return make_input_error("rate_pps must be positive and finite, but is {}", limit.rate_pps());
  }
  Lease lease{
      .requester = requester,
      .incident_id = incident_id,
      .match = {LinkId{limit.link()}, limit.direction()},
      .rate = std::clamp(PacketRate{limit.rate_pps()}, kMinRuleRate, kMaxRuleRate),
      .placement = limit.placement(),
      .mean_length = static_cast<uint16_t>(std::min<uint32_t>(limit.mean_length(), UINT16_MAX)),
      .lacks_flood = limit.lacks_flood(),
      .is_dry_run = limit.is_dry_run()};
  BIFROST_ASSIGN(lease.bit_rate, read_bit_rate(limit.rate_bps()));
  BIFROST_ASSIGN(lease.match.filter, from_wire(limit.filter()));
  lease.is_forgery_proven = limit.is_forgery_proven() && is_source_keyed(lease.match.filter);
  BIFROST_ASSIGN(lease.classes, read_classes(limit.classes(), lease.match.filter.vector));
  lease.id = compute_lease_id(lease);
  return lease;
}

Result<Lease> from_wire(const wire::LeaseStatus& status) {
  BIFROST_ASSIGN(Lease lease,
                 create_lease(Asn{status.requester_asn()}, status.incident_id(), status.limit()));
  lease.evidence = {status.match_count(), status.required_match_count(),
                    status.false_match_bound()};
  return lease;
}

wire::LeaseStatus to_wire(const Lease& lease, wire::LeaseState state, std::string detail) {
  wire::LeaseStatus status;
  status.set_lease_id(lease.id);
  status.set_requester_asn(lease.requester.value);
  status.set_incident_id(lease.incident_id);
  wire::Limit& limit = *status.mutable_limit();
  limit.set_link(lease.match.link.value);
  limit.set_direction(lease.match.direction);
  *limit.mutable_filter() = to_wire(lease.match.filter);
  limit.set_rate_pps(lease.rate.pps);
  if (lease.bit_rate) limit.set_rate_bps(lease.bit_rate->bps);
  limit.set_is_dry_run(lease.is_dry_run);
  limit.set_placement(lease.placement);
  limit.set_mean_length(lease.mean_length);
  limit.set_lacks_flood(lease.lacks_flood);
  limit.set_is_forgery_proven(lease.is_forgery_proven);
  if (lease.classes) {
    limit.mutable_classes()->set_verified_pps(lease.classes->verified_rate.pps);
    limit.mutable_classes()->set_retransmitted_pps(lease.classes->retransmitted_rate.pps);
  }
  status.set_state(state);
  status.set_detail(std::move(detail));
  status.set_match_count(lease.evidence.match_count);
  status.set_required_match_count(lease.evidence.required_match_count);
  status.set_false_match_bound(lease.evidence.false_match_bound);
  return status;
}

wire::LeaseStatus make_refusal(const Lease& lease, wire::Refusal refusal, std::string detail) {
  wire::LeaseStatus status = to_wire(lease, wire::LEASE_STATE_REFUSED, std::move(detail));
  status.set_refusal(refusal);
  return status;
}

wire::LeaseStatus make_refusal(const std::string& lease_id, wire::Refusal refusal,
                               std::string detail) {
  wire::LeaseStatus status;
  status.set_lease_id(lease_id);
  status.set_state(wire::LEASE_STATE_REFUSED);
  status.set_refusal(refusal);
  status.set_detail(std::move(detail));
  return status;
}

wire::LeaseStatus make_lost_status(wire::LeaseStatus status) {
  status.set_state(wire::LEASE_STATE_EXPIRED);
  status.set_detail("ended while the enforcer was not connected");
  status.clear_expires_in_ms();
  status.clear_other_affected_links();
  return status;
}

bool is_live(wire::LeaseState state) {
  return has_rule(state) || state == wire::LEASE_STATE_AWAITING_APPROVAL ||
         state == wire::LEASE_STATE_DRY_RUN;
}

bool has_rule(wire::LeaseState state) {
  return state == wire::LEASE_STATE_PENDING || state == wire::LEASE_STATE_ACTIVE ||
         state == wire::LEASE_STATE_ANNOUNCED;
}

std::string to_string(const Lease& lease) {
  if (lease.placement == wire::PLACEMENT_REDIRECT) {
    return fmt::format("lease {} of {} (redirect of {} to link {})", lease.id, lease.requester,
                       lease.match.filter.destination, lease.match.link);
  }
  const std::string classes =
      lease.classes
          ? fmt::format(" plus {:g} verified and {:g} retransmitted",
                        lease.classes->verified_rate.pps, lease.classes->retransmitted_rate.pps)
          : "";
  const std::string bits = lease.bit_rate ? fmt::format(", {:g} bit/s", lease.bit_rate->bps) : "";
  return fmt::format("lease {} of {} (link {} {}, {}, {:g} pps{}{})", lease.id, lease.requester,
                     lease.match.link, to_string(lease.match.direction), lease.match.filter,
                     lease.rate.pps, classes, bits);
}

}  // namespace bifrost
