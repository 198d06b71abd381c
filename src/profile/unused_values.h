// A flood with random ports or protocols has no value of its own, but avoids no value either. These
// functions propose the values that normal traffic does not use. They choose among a few fixed
// ranges and the services' ports, so a gap that chance left in the profile is never a result.
#pragma once

#include <boost/container/static_vector.hpp>

#include "profile/observed_packet.h"
#include "profile/value_table.h"

namespace bifrost {

// A client's port occurs in one network, or by chance in two.
inline constexpr size_t kMinServiceNetworkCount = 3;

struct ValueUse {
  void add_traffic(const ObservedPacket& packet);
  void add_normal(const ObservedPacket& packet, double fraction);

  double traffic_weight = 0;
  size_t traffic_count = 0;
  double normal_fraction = 0;
  // The first distinct networks of the sources.
  boost::container::static_vector<Prefix, kMinServiceNetworkCount> normal_networks;
};
using ValueUses = ValueTable<ValueUse>::Sums;

// Both omit the frequent values of the traffic, which are floods or services of their own, and any
// set that leaves too few samples. The first set of ports lacks only the services, and the second
// also the ranges of the clients' ports.
std::vector<FieldSet> find_unused_ports(const ValueUses& uses);
std::vector<FieldSet> find_unused_protocols(const ValueUses& uses, bool is_ipv6);

}  // namespace bifrost
