#include "common/enum_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "common/text.h"
#include "proto/incident.pb.h"
#include "proto/query.pb.h"

namespace bifrost {
namespace {

std::string remove_prefix(std::string_view schema_name, std::string_view prefix) {
  return schema_name.empty() ? "unknown" : normalize_text(schema_name.substr(prefix.size()));
}

template <typename Enum>
Result<Enum> parse_enum(std::string_view text, std::string_view type_name, int value_count) {
  std::string name = normalize_text(text);
  std::ranges::replace(name, '-', '_');
  std::vector<std::string> valid_names;
  for (int value = 0; value < value_count; ++value) {
    valid_names.push_back(to_string(static_cast<Enum>(value)));
    if (valid_names.back() == name) return static_cast<Enum>(value);
  }
  return make_input_error("invalid {} {}: expected one of {}", type_name, quote_text(text),
                          fmt::join(valid_names, ", "));
}

}  // namespace

std::string wire::to_string(Direction value) {
  return remove_prefix(Direction_Name(value), "DIRECTION_");
}

std::string wire::to_string(EvidenceGrade value) {
  return remove_prefix(EvidenceGrade_Name(value), "EVIDENCE_GRADE_");
}

std::string wire::to_string(FailureReason value) {
  return remove_prefix(FailureReason_Name(value), "FAILURE_REASON_");
}

std::string wire::to_string(GapReason value) {
  return remove_prefix(GapReason_Name(value), "GAP_REASON_");
}

std::string wire::to_string(LeaseState value) {
  return remove_prefix(LeaseState_Name(value), "LEASE_STATE_");
}

std::string wire::to_string(LinkKind value) {
  return remove_prefix(LinkKind_Name(value), "LINK_KIND_");
}

std::string wire::to_string(Placement value) {
  return remove_prefix(Placement_Name(value), "PLACEMENT_");
}

std::string wire::to_string(Refusal value) {
  return remove_prefix(Refusal_Name(value), "REFUSAL_");
}

std::string wire::to_string(Vector value) {
  return remove_prefix(Vector_Name(value), "VECTOR_");
}

std::string wire::to_string(Verdict value) {
  return remove_prefix(Verdict_Name(value), "VERDICT_");
}

std::string wire::to_string(VerdictReason value) {
  return remove_prefix(VerdictReason_Name(value), "VERDICT_REASON_");
}

std::string wire::to_string(LimitState value) {
  return remove_prefix(LimitState_Name(value), "LIMIT_STATE_");
}

std::string wire::to_string(OverloadCause value) {
  return remove_prefix(OverloadCause_Name(value), "OVERLOAD_CAUSE_");
}

std::string wire::to_string(ProposalReason value) {
  return remove_prefix(ProposalReason_Name(value), "PROPOSAL_REASON_");
}

std::string wire::to_string(RequesterMode value) {
  return remove_prefix(RequesterMode_Name(value), "REQUESTER_MODE_");
}

std::string wire::to_string(VerdictPolicy value) {
  return remove_prefix(VerdictPolicy_Name(value), "VERDICT_POLICY_");
}

Result<Direction> parse_direction(std::string_view text) {
  return parse_enum<Direction>(text, "direction", wire::Direction_ARRAYSIZE);
}

Result<LinkKind> parse_link_kind(std::string_view text) {
  return parse_enum<LinkKind>(text, "link kind", wire::LinkKind_ARRAYSIZE);
}

Result<wire::RequesterMode> parse_requester_mode(std::string_view text) {
  return parse_enum<wire::RequesterMode>(text, "requester mode", wire::RequesterMode_ARRAYSIZE);
}

Result<wire::VerdictPolicy> parse_verdict_policy(std::string_view text) {
  return parse_enum<wire::VerdictPolicy>(text, "verdict policy", wire::VerdictPolicy_ARRAYSIZE);
}

Result<Vector> parse_vector(std::string_view text) {
  return parse_enum<Vector>(text, "vector", wire::Vector_ARRAYSIZE);
}

}  // namespace bifrost
