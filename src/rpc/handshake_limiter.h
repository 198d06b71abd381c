// A TLS handshake costs a key exchange and a signature before the client has proved anything, on
// the thread that also answers queries. This class bounds their rate for each source, and for all
// sources together except the configured peers' addresses, which other hosts cannot exclude.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/token_bucket.h"

namespace bifrost {

class HandshakeLimiter {
 public:
  // A source is an IPv4 address or an IPv6 /64.
  static constexpr double kSourceBurst = 512;
  static constexpr double kSourceRatePerSecond = 20;
  static constexpr double kTotalBurst = 1024;
  static constexpr double kTotalRatePerSecond = 400;

  explicit HandshakeLimiter(TimePoint now) : total_budget_(kTotalBurst, now) {}

  // Takes one element per address of each peer.
  void set_peer_hosts(const std::vector<std::string>& hosts);
  bool admit_handshake(std::string_view source_host, TimePoint now);

 private:
  std::map<Prefix, int> peer_counts_;
  std::map<Prefix, TokenBucket> source_budgets_;
  TokenBucket total_budget_;
};

}  // namespace bifrost
