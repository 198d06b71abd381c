// An order can be delayed or replayed, and members' wall clocks cannot be trusted to reveal it. So
// an order echoes a nonce: a recent instant of the enforcer's monotonic clock, authenticated for
// one requester. The enforcer draws a new key at each start and shares it with its own managers,
// which then create nonces without asking it.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "common/clock.h"
#include "common/identifiers.h"

namespace bifrost {

using NonceKey = std::array<uint8_t, 16>;

// Enough for 256 enforcers.
inline constexpr size_t kMaxNonceSize = 4096;

// A suspension of the host ends a key. This is above the error of reading two clocks.
inline constexpr Duration kMinSuspension = 100ms;

// A member with several enforcers concatenates one nonce for each.
std::string create_nonce(const NonceKey& key, Asn requester, TimePoint enforcer_time);

// Returns the time in the part of `nonce` that was created with `key` for `requester`.
std::optional<TimePoint> read_nonce(const NonceKey& key, Asn requester, std::string_view nonce);

}  // namespace bifrost
