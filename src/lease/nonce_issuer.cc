#include "lease/nonce_issuer.h"

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr size_t kMaxReplacedKeyCount = 16;

}  // namespace

void NonceIssuer::handle_status(const PeerStatus& enforcer, const std::optional<NonceKey>& key) {
  if (key && (!has_key_ || *key != key_.value)) {
    key_.end_time = clock_.now();
    if (std::exchange(has_key_, true)) replaced_keys_.push_back(key_);
    if (replaced_keys_.size() > kMaxReplacedKeyCount) replaced_keys_.pop_front();
    key_ = {.value = *key, .suspended_duration = clock_.get_suspended_duration()};
  }
  key_.max_clock_offset = enforcer.clock_offset + enforcer.clock_error;
}

std::string NonceIssuer::create_nonce(const PeerStatus& enforcer, Asn requester,
                                      Duration age) const {
  return bifrost::create_nonce(key_.value, requester,
                               to_enforcer_time(enforcer, clock_.now() - age));
}

std::string NonceIssuer::advance_nonce(const PeerStatus& enforcer, Asn requester,
                                       std::string_view nonce, Duration age) const {
  std::optional<TimePoint> time = read_nonce(key_.value, requester, nonce);
  for (auto key = replaced_keys_.begin(); !time && key != replaced_keys_.end(); ++key) {
    const std::optional<TimePoint> earlier_time = read_nonce(key->value, requester, nonce);
    // The local clock stops during a suspension, which would make an order look newer.
    if (!earlier_time ||
        clock_.get_suspended_duration() - key->suspended_duration >= kMinSuspension) {
      continue;
    }
    const TimePoint local_time = *earlier_time - key->max_clock_offset;
    if (local_time + age > replaced_keys_.back().end_time)
      time = to_enforcer_time(enforcer, local_time);
  }
  if (!time || *time + age > to_enforcer_time(enforcer, clock_.now())) return "";
  return bifrost::create_nonce(key_.value, requester, *time + age);
}

bool NonceIssuer::is_fresh(const PeerStatus& enforcer, Asn requester,
                           std::string_view nonce) const {
  const std::optional<TimePoint> time = read_nonce(key_.value, requester, nonce);
  return time && *time > to_enforcer_time(enforcer, clock_.now()) - kNonceLifetime;
}

}  // namespace bifrost
