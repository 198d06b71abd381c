// What a relay knows about one delegated member, and its wire form.
#pragma once

#include <algorithm>
#include <tl/expected.hpp>

#include "trace/requester.h"

namespace bifrost {

inline constexpr Duration kBusyRetryDelay = 500ms;
// Of a manager that is short of CPU time, and not only of one class of its capacity.
inline constexpr Duration kOverloadRetryDelay = 1s;
inline constexpr size_t kMaxReplyBytes = 1 << 20;
// Of a signed answer. It leaves room in a frame for what each relay adds.
inline constexpr size_t kMaxAnswerBytes = 7 << 20;

// The member's answer, which may be unverified, or why there is none.
using MemberOutcome = tl::expected<wire::Signed, MemberFailure>;

inline Duration clamp_retry_delay(uint32_t retry_after_ms) {
  return std::min<Duration>(std::chrono::milliseconds(retry_after_ms), kMaxRequestTimeout);
}

inline bool shows_overload(const MemberFailure& failure) {
  return failure.reason == wire::FAILURE_REASON_BUSY && failure.retry_after >= kOverloadRetryDelay;
}

inline wire::Failure to_wire(const MemberFailure& failure) {
  wire::Failure message;
  message.set_asn(failure.asn.value);
  message.set_reason(failure.reason);
  message.set_retry_after_ms(to_milliseconds(failure.retry_after));
  return message;
}

inline MemberFailure from_wire(const wire::Failure& message) {
  const bool is_known = wire::FailureReason_IsValid(message.reason());
  return {.asn = {message.asn()},
          .reason = is_known ? message.reason() : wire::FAILURE_REASON_UNREACHABLE,
          .retry_after = clamp_retry_delay(message.retry_after_ms())};
}

// `Message` is wire::DelegationReply or wire::ForwardedOutcomes.
template <typename Message>
void append_outcome(MemberOutcome outcome, Message& message) {
  if (!outcome) {
    *message.add_failures() = to_wire(outcome.error());
  } else if (outcome->ByteSizeLong() > kMaxAnswerBytes) {
    *message.add_failures() =
        to_wire(MemberFailure{{outcome->signer_asn()}, wire::FAILURE_REASON_INVALID_ANSWER});
  } else {
    *message.add_answers() = std::move(*outcome);
  }
}

}  // namespace bifrost
