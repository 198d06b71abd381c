// What the victim's samples show about the replies of a reflection.
#pragma once

#include <map>
#include <set>
#include <string_view>

#include "evidence/sample_set.h"
#include "profile/labels.h"

namespace bifrost {

// Returns the name of the UDP service that is known to amplify on `port`, or an empty string.
std::string_view get_service_name(uint16_t port);

// A client has only a few servers.
inline constexpr size_t kMinReflectorCount = 8;

// The unproven UDP samples from one port.
struct ReflectedReplies {
  std::vector<DigestInput> inputs;
  double fraction = 0;  // Of all samples.
};

// Returns the replies by port.
// `alerted_port` counts as a service too.
std::map<uint16_t, ReflectedReplies> find_reflected_replies(const WeightedSamples& samples,
                                                            std::optional<uint16_t> alerted_port);

// Returns the sources of those `replies` from `port` that belong to a flood. The answers to queries
// that left by another network are unproven too, but come from the servers in `normal`, or lack the
// signature that `groups` have for the service.
std::vector<IpAddress> find_reflectors(const ReflectedReplies& replies, uint16_t port,
                                       std::span<const TrafficGroup> groups,
                                       const NormalTraffic& normal);

struct NormalReplies {
  double pps = 0;
  double proven_pps = 0;  // The part whose queries a probe has seen.
};

// Returns the victim's normal replies from `port`, or nullopt if it has no profile.
std::optional<NormalReplies> find_normal_replies(const NormalTraffic& normal, uint16_t port);

// The sources of the replies. It forgets the older half when it is full.
class ReflectorSet {
 public:
  static constexpr size_t kMaxGenerationSize = 16384;

  void add_reflector(const IpAddress& address);
  bool contains(const IpAddress& address) const {
    return current_.contains(address) || previous_.contains(address);
  }
  size_t size() const { return current_.size() + previous_.size(); }

 private:
  std::set<IpAddress> current_;
  std::set<IpAddress> previous_;  // Disjoint from `current_`.
};

}  // namespace bifrost
