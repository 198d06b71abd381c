#include "incident/leasing/reported_status.h"

#include "common/identifiers.h"
#include "common/peer_table.h"
#include "lease/nonce.h"

namespace bifrost {
namespace {

constexpr size_t kMaxLeaseDetailBytes = 256;
constexpr size_t kMaxAffectedLinkBytes = 4096;
constexpr size_t kMaxRuleSupportBytes = 32 << 10;

// Cuts before a UTF-8 sequence, because protobuf rejects a partial one.
std::string truncate_detail(const std::string& detail) {
  size_t size = std::min(detail.size(), kMaxLeaseDetailBytes);
  while (size > 0 && (detail[size] & 0xc0) == 0x80) --size;
  return detail.substr(0, size);
}

// A member of protocol revision 1 states the cause only in `detail`, with these fixed texts.
wire::StatusCause decode_status_cause(const wire::LeaseStatus& status) {
  if (status.cause() != wire::CAUSE_UNSPECIFIED) return status.cause();
  if (status.refusal() == wire::REFUSAL_POLICY && status.detail().starts_with("destination "))
    return wire::CAUSE_DESTINATION_REFUSED;
  if (status.detail() == "the incident is closed") return wire::CAUSE_INCIDENT_CLOSED;
  if (status.detail() == "a duplicate of the incident was closed after its latest alert")
    return wire::CAUSE_DUPLICATE_CLOSED;
  return wire::CAUSE_UNSPECIFIED;
}

}  // namespace

// Copies field by field, because a copy of the whole would keep the unknown fields.
wire::LeaseStatus bound_lease_status(const wire::LeaseStatus& status, const TrafficFilter& rule) {
  wire::LeaseStatus result;
  if (validate_name(status.lease_id())) result.set_lease_id(status.lease_id());
  result.set_requester_asn(status.requester_asn());
  result.set_incident_id(status.incident_id());
  result.set_state(status.state());
  result.set_expires_in_ms(status.expires_in_ms());
  result.set_refusal(status.refusal());
  result.set_cause(decode_status_cause(status));
  result.set_detail(truncate_detail(status.detail()));
  result.set_match_count(status.match_count());
  result.set_required_match_count(status.required_match_count());
  result.set_false_match_bound(status.false_match_bound());
  result.set_revocation_id(status.revocation_id());
  if (status.has_is_partly_revoked()) result.set_is_partly_revoked(status.is_partly_revoked());
  if (status.has_dropped_packet_count()) {
    result.set_dropped_packet_count(status.dropped_packet_count());
  }
  if (status.has_would_drop_packet_count()) {
    result.set_would_drop_packet_count(status.would_drop_packet_count());
  }
  result.set_drop_counter_id(status.drop_counter_id());
  *result.mutable_peers() = sanitize_peers(status.peers());
  result.set_covers_whole_port(status.covers_whole_port());
  size_t byte_count = 0;
  for (const std::string& link : status.other_affected_links()) {
    byte_count += link.size() + sizeof(std::string);
    if (byte_count > kMaxAffectedLinkBytes) break;
    result.add_other_affected_links(link);
  }
  const wire::Limit& reported = status.limit();
  wire::Limit& limit = *result.mutable_limit();
  limit.set_link(reported.link());
  limit.set_direction(reported.direction());
  *limit.mutable_filter() = to_wire(rule);
  limit.set_rate_pps(reported.rate_pps());
  limit.set_rate_bps(reported.rate_bps());
  limit.set_is_dry_run(reported.is_dry_run());
  limit.set_placement(reported.placement());
  limit.set_mean_length(reported.mean_length());
  limit.set_lacks_flood(reported.lacks_flood());
  limit.set_is_forgery_proven(reported.is_forgery_proven());
  if (reported.has_classes()) {
    limit.mutable_classes()->set_verified_pps(reported.classes().verified_pps());
    limit.mutable_classes()->set_retransmitted_pps(reported.classes().retransmitted_pps());
  }
  return result;
}

wire::EnforcementReport bound_enforcement_report(const wire::EnforcementReport& report) {
  wire::EnforcementReport result;
  result.set_allows_fallback(report.allows_fallback());
  result.set_shares_samples(report.shares_samples());
  result.set_free_rule_count(report.free_rule_count());
  size_t byte_count = 0;
  for (const wire::RuleSupport& support : report.rule_support()) {
    byte_count += support.ByteSizeLong() + sizeof(support);
    if (byte_count > kMaxRuleSupportBytes) break;
    *result.add_rule_support() = support;
  }
  return result;
}

bool is_valid_nonce(const std::string& nonce) {
  return !nonce.empty() && nonce.size() <= kMaxNonceSize;
}

}  // namespace bifrost
