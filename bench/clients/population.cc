#include "bench/clients/population.h"

#include "packet/header_pattern.h"

namespace bifrost::bench {
namespace {

constexpr int kReturningNetworkCount = 500;

}  // namespace

AddressPlan::AddressPlan(bool is_ipv6)
    : victim(*parse_address(is_ipv6 ? "2001:db8::2" : "198.18.0.2")),
      member_prefix(make_prefix(victim, is_ipv6 ? 46 : 22)),
      clean_link_prefix(*parse_prefix(is_ipv6 ? "2a00::/8" : "100.0.0.0/8")) {}

Population::Population(bool is_ipv6, Random& random) : plan_(is_ipv6), random_(random) {
  std::vector<double> weights;
  for (int rank = 1; rank <= kReturningNetworkCount; ++rank) {
    returning_networks_.push_back(draw_public_address());
    weights.push_back(1.0 / rank);
  }
  popularity_ = {weights.begin(), weights.end()};
}

IpAddress Population::draw_address(const Prefix& prefix) {
  IpAddress address = prefix.address;
  for (int index = prefix.length / 8; index < address.get_bit_count() / 8; ++index) {
    address.bytes[index] |= random_() & (0xff >> std::max(0, prefix.length - 8 * index));
  }
  return address;
}

IpAddress Population::draw_public_address() {
  if (plan_.victim.is_ipv6) return draw_address({{true, {0x24}}, 6});
  while (true) {
    const IpAddress address = draw_address({});
    const int octet = address.bytes[0];
    // The cell's own addresses start with 100 or 198. Linux forwards none of the others.
    if (octet != 100 && octet != 198 && octet != 0 && octet != 127 && octet < 224) return address;
  }
}

IpAddress Population::draw_internal_address() {
  while (true) {
    const IpAddress address = draw_address(plan_.member_prefix);
    if (!get_source_network(plan_.victim).contains(address)) return address;
  }
}

ClientAddress Population::draw_host(const IpAddress& network_address) {
  const Prefix network = get_source_network(network_address);
  const int hop_count = 5 + network.address.bytes[2] % 16;
  return {draw_address(network), static_cast<uint8_t>(64 - hop_count)};
}

ClientAddress Population::draw_returning_client() {
  return draw_host(returning_networks_[popularity_(random_)]);
}

ClientAddress Population::draw_client() {
  ClientAddress client =
      random_() % 2 == 0 ? draw_returning_client() : draw_host(draw_public_address());
  if (random_() % 5 == 0) client.address.bytes[0] = plan_.clean_link_prefix.address.bytes[0];
  return client;
}

}  // namespace bifrost::bench
