#include "lab/router/background.h"

#include <algorithm>

#include "packet/network_slot.h"

namespace bifrost::lab {
namespace {

constexpr std::array kBackgroundVectors = {
    wire::VECTOR_TCP_ACK, wire::VECTOR_TCP_ACK, wire::VECTOR_TCP_ACK, wire::VECTOR_TCP_ACK,
    wire::VECTOR_UDP,     wire::VECTOR_UDP,     wire::VECTOR_TCP_SYN, wire::VECTOR_DNS_RESPONSE};
// A link's most popular destinations are in members' prefixes, up to this many per member.
constexpr size_t kDestinationsPerMember = 16;
constexpr size_t kMaxPopularAddressCount = 64;
constexpr Prefix kNonMemberPrefix{{.bytes = {240}}, 4};

Prefix to_host_prefix(const IpAddress& address) {
  return {address, address.get_bit_count()};
}

std::vector<Prefix> list_excluded_prefixes(const Scenario& scenario, const LinkSpec& link) {
  std::vector<Prefix> prefixes = scenario.list_destinations();
  for (const LinkEnd& end : link.ends) {
    std::ranges::copy(scenario.get_network(end.asn).prefixes, std::back_inserter(prefixes));
  }
  return prefixes;
}

}  // namespace

std::vector<IpAddress> list_slot_collisions(const Scenario& scenario) {
  std::set<DestinationSlot> slots;
  std::set<Prefix> networks;
  for (const Prefix& victim : scenario.list_destinations()) {
    slots.insert(get_destination_slot(victim.address));
    Prefix network{victim.address, get_network_prefix_length(victim.address.is_ipv6)};
    std::fill(network.address.bytes.begin() + network.length / 8, network.address.bytes.end(), 0);
    networks.insert(network);
  }
  std::vector<IpAddress> addresses;
  IpAddress address = kNonMemberPrefix.address;
  for (uint32_t bits = get_address_bits(address); !slots.empty(); ++bits) {
    store_big_u32(address.bytes.data(), bits);
    if (slots.erase(hash_destination(bits)) > 0) addresses.push_back(address);
  }
  // A link omits the addresses of its own networks, so each network gets several.
  constexpr int kAddressesPerNetwork = 3;
  Random random(scenario.seed);
  for (const Prefix& network : networks) {
    for (int index = 0; index < kAddressesPerNetwork; ++index) {
      addresses.push_back(draw_address(network, random));
    }
  }
  return addresses;
}

BackgroundSource::BackgroundSource(const Scenario& scenario, const LinkSpec& link,
                                   bool is_from_first_end, double pps,
                                   std::span<const IpAddress> collisions)
    : scenario_(scenario),
      seed_(derive_seed(~scenario.seed, 2 * scenario.link_indexes.at(link.id) + is_from_first_end)),
      random_(seed_),
      pps_(pps),
      max_rank_root_(std::pow(scenario.background_destination_count + 1.0, 0.2)),
      excluded_(list_excluded_prefixes(scenario, link)) {
  while (popular_addresses_.size() <
         std::min<size_t>(scenario.background_destination_count, kMaxPopularAddressCount)) {
    popular_addresses_.push_back(derive_address(popular_addresses_.size()));
  }
  const double occupied_fraction =
      1 - std::exp(-1.0 * scenario.background_destination_count / kDestinationSlotCount);
  for (const IpAddress& address : collisions) {
    if (is_from_first_end && random_.draw_chance(occupied_fraction) &&
        !excluded_.contains(address)) {
      collisions_.push_back(address);
    }
  }
}

// This is Random::draw_zipf() for the exponent 0.8, without its two calls of std::pow().
Prefix BackgroundSource::draw_destination() {
  const double root = random_.draw_uniform(1, max_rank_root_);
  const size_t rank =
      std::min<size_t>(root * root * root * root * root, scenario_.background_destination_count) -
      1;
  return to_host_prefix(rank < popular_addresses_.size() ? popular_addresses_[rank]
                                                         : derive_address(rank));
}

IpAddress BackgroundSource::derive_address(size_t rank) const {
  Random random(derive_seed(seed_, rank));
  const std::vector<NetworkSpec>& networks = scenario_.networks;
  const std::vector<Prefix>& prefixes = networks[random.draw_zipf(networks.size(), 1)].prefixes;
  const bool is_member = rank < kDestinationsPerMember * networks.size() && !prefixes.empty();
  const IpAddress address =
      draw_address(is_member ? random.draw_element(prefixes) : Prefix(), random);
  return excluded_.contains(address) ? draw_address(kNonMemberPrefix, random) : address;
}

void BackgroundSource::append_frames(double elapsed_s, WallTime now, std::string& pcap_stream) {
  for (due_count_ += elapsed_s * pps_; due_count_ >= 1; --due_count_) {
    const Prefix destination = draw_destination();
    const Vector vector = random_.draw_element(kBackgroundVectors);
    append_frame(pcap_stream, draw_packet(destination, vector, {}, random_), now);
  }
  collision_age_s_ += elapsed_s;
  if (collision_age_s_ < 1) return;
  collision_age_s_ = std::fmod(collision_age_s_, 1);
  // Their own generator keeps the other packets equal at both ends of the link.
  Random random(derive_seed(seed_, now.time_since_epoch().count()));
  for (const IpAddress& address : collisions_) {
    append_frame(pcap_stream, draw_packet(to_host_prefix(address), wire::VECTOR_UDP, {}, random),
                 now);
  }
}

}  // namespace bifrost::lab
