// Checks on requests and answers from other members. A valid signature proves who wrote a message,
// not that the message is well formed or permitted.
#pragma once

#include <memory>
#include <string>

#include "common/result.h"
#include "packet/traffic_filter.h"
#include "roster/signature.h"
#include "trace/request_handler.h"

namespace bifrost {

// Limits of a query with `sampled_links`, and of its answer.
inline constexpr int kMaxSampledLinkCount = 32;
inline constexpr size_t kMaxLinkSampleCount = 2048;

// A request that passed validate_request(), with the values that each stage derives from it.
struct VerifiedRequest : IncomingRequest {
  std::string hash;
  wire::Priority priority = wire::PRIORITY_TRACE;  // From get_effective_priority().
  Asn sender;  // The neighbor that delivered it. Unset at the origin.
  // If set, this member refuses the request but passes it on: another may find its prefix valid.
  std::optional<std::string> refusal;
  bool is_in_burst = false;  // This manager has a backlog, or has just forwarded other queries.
};

// Returns the watch's filter and then its further filters.
Result<std::vector<TrafficFilter>> decode_watched_filters(const wire::Watch& watch);

// Requires a body, and that a query's samples and watch lie in the prefixes of `origin`.
Result<> validate_request(const wire::Request& request, Asn origin, const Roster& roster);

// Checks the signature, then parses the payload.
Result<wire::Request> parse_signed_request(const wire::Signed& message, const Signer& signer,
                                           const Roster& roster);

// The priority follows from the body, so an origin chooses only between first and later rounds.
wire::Priority get_effective_priority(const wire::Request& request);

// Guarantees valid link names and enums, no repeated link or direction, finite numbers that are not
// negative, index sets that decode for `sample_count`, and a gap wherever a sample is unknown.
Result<> validate_query_answer(const wire::QueryAnswer& answer, size_t sample_count);

// An incident stores and evaluates each pair of a link direction and a sample that is matched or
// unknown there, although a pair takes only one bit of the answer. Links with the same
// unknown samples share them, so those count once.
inline constexpr size_t kMaxLinkSamplePairCount = 1 << 20;
Result<> check_link_sample_pairs(const wire::QueryAnswer& answer, size_t sample_count);

}  // namespace bifrost
