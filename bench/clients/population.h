// The addresses of a cell. They exist only inside its namespaces.
#pragma once

#include <random>
#include <vector>

#include "common/address.h"

namespace bifrost::bench {

using Random = std::mt19937_64;

struct AddressPlan {
  explicit AddressPlan(bool is_ipv6);

  IpAddress victim;
  Prefix member_prefix;      // The victim's member protects it.
  Prefix clean_link_prefix;  // Its clients arrive on the link that carries no flood.
};

struct ClientAddress {
  IpAddress address;
  uint8_t ttl = 0;  // The same for a whole network.
};

// Half of the clients come from returning networks of Zipf popularity, and half from a network that
// appears only once. A fifth of each use the clean link.
class Population {
 public:
  Population(bool is_ipv6, Random& random);

  const AddressPlan& get_plan() const { return plan_; }

  ClientAddress draw_client();
  // These three return addresses outside the clean link's prefix.
  ClientAddress draw_returning_client();
  IpAddress draw_public_address();
  IpAddress draw_internal_address();

 private:
  IpAddress draw_address(const Prefix& prefix);
  ClientAddress draw_host(const IpAddress& network_address);

  const AddressPlan plan_;
  Random& random_;
  std::vector<IpAddress> returning_networks_;
  std::discrete_distribution<size_t> popularity_;
};

}  // namespace bifrost::bench
