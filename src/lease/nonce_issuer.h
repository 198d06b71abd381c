// Creates and checks one enforcer's nonces at a manager.
//
// A requester that receives no packet renews with an old nonce and its age, so it cannot learn the
// key of a restarted enforcer. The issuer keeps the replaced keys, each with the offset of its
// process's clock, and converts such a nonce. The converted order must have been sent after the
// restart, so the new key still invalidates every earlier one.
#pragma once

#include <deque>

#include "common/transport.h"
#include "lease/nonce.h"

namespace bifrost {

// Each `enforcer` argument describes the current connection.
class NonceIssuer {
 public:
  explicit NonceIssuer(const Clock& clock) : clock_(clock) {}

  // Call for each status of the enforcer. `key` is absent from most.
  void handle_status(const PeerStatus& enforcer, const std::optional<NonceKey>& key);

  // For the instant `age` ago.
  std::string create_nonce(const PeerStatus& enforcer, Asn requester, Duration age) const;
  // Returns the nonce of the instant `age` after that of `nonce`. Empty if `nonce` is invalid or
  // that instant is in the future.
  std::string advance_nonce(const PeerStatus& enforcer, Asn requester, std::string_view nonce,
                            Duration age) const;
  bool is_fresh(const PeerStatus& enforcer, Asn requester, std::string_view nonce) const;

 private:
  struct Key {
    NonceKey value{};
    Duration max_clock_offset{};    // The enforcer's clock minus the local one.
    Duration suspended_duration{};  // Of the local host, at the key's arrival.
    TimePoint end_time;             // When its successor arrived.
  };

  // A lower bound on the enforcer's clock at `local_time`.
  static TimePoint to_enforcer_time(const PeerStatus& enforcer, TimePoint local_time) {
    return local_time + enforcer.clock_offset - enforcer.clock_error;
  }

  const Clock& clock_;
  Key key_;
  bool has_key_ = false;
  std::deque<Key> replaced_keys_;
};

}  // namespace bifrost
