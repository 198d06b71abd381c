// The wire enums are the domain enums. Their names in files and in the API are the schema's names
// in lower case without the common prefix: VECTOR_TCP_SYN is "tcp_syn".
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"
#include "proto/traffic.pb.h"

namespace bifrost {

namespace wire {

enum EvidenceGrade : int;
enum FailureReason : int;
enum GapReason : int;
enum LeaseState : int;
enum LimitState : int;
enum OverloadCause : int;
enum Placement : int;
enum ProposalReason : int;
enum Refusal : int;
enum RequesterMode : int;
enum Verdict : int;
enum VerdictPolicy : int;
enum VerdictReason : int;

// Each returns "unknown" for a value that this version's schema lacks.
std::string to_string(Direction value);
std::string to_string(EvidenceGrade value);
std::string to_string(FailureReason value);
std::string to_string(GapReason value);
std::string to_string(LeaseState value);
std::string to_string(LimitState value);
std::string to_string(LinkKind value);
std::string to_string(OverloadCause value);
std::string to_string(Placement value);
std::string to_string(ProposalReason value);
std::string to_string(Refusal value);
std::string to_string(RequesterMode value);
std::string to_string(Vector value);
std::string to_string(Verdict value);
std::string to_string(VerdictPolicy value);
std::string to_string(VerdictReason value);

}  // namespace wire

using wire::Direction;
using wire::LinkKind;
using wire::Vector;

// These ignore letter case and accept '-' for '_'.
Result<Direction> parse_direction(std::string_view text);
Result<LinkKind> parse_link_kind(std::string_view text);
Result<wire::RequesterMode> parse_requester_mode(std::string_view text);
Result<Vector> parse_vector(std::string_view text);
Result<wire::VerdictPolicy> parse_verdict_policy(std::string_view text);

}  // namespace bifrost
