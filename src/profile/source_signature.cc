#include "profile/source_signature.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "packet/filter_algebra.h"
#include "profile/labels.h"

namespace bifrost {
namespace {

// A source prefix needs this part of the traffic. Random sources give a /16 far less.
constexpr double kMinPrefixFraction = 0.01;
constexpr size_t kMinPrefixPacketCount = 8;
// Forged packets from an internal prefix must outweigh its normal ones by this factor.
constexpr double kMinInternalSurplus = 8;

struct WeightedSource {
  IpAddress address;
  double weight = 0;
};

struct WeightedPrefix {
  Prefix prefix;
  double weight = 0;
};

std::vector<WeightedSource> sort_sources(const PacketPointers& packets,
                                         std::span<const Prefix> networks = {}) {
  std::vector<WeightedSource> sources;
  sources.reserve(packets.size() + networks.size());
  for (const Prefix& network : networks) sources.push_back({network.address});
  for (const ObservedPacket* packet : packets) {
    sources.push_back({packet->input.get_source(), packet->weight_pps});
  }
  std::ranges::sort(sources, {}, [](const WeightedSource& source) {
    const IpAddress& address = source.address;  // The same order as that of the addresses.
    return std::tuple(address.is_ipv6, boost::endian::load_big_u64(address.bytes.data()),
                      boost::endian::load_big_u64(address.bytes.data() + sizeof(uint64_t)));
  });
  return sources;
}

// Most searches end without a candidate, so the normal sources are sorted on first use.
class NormalSources {
 public:
  explicit NormalSources(const PacketPointers& packets, std::span<const Prefix> networks = {})
      : packets_(packets), networks_(networks) {}

  std::span<const WeightedSource> get_sorted() {
    if (!sources_) sources_ = sort_sources(packets_, networks_);
    return *sources_;
  }

 private:
  const PacketPointers& packets_;
  std::span<const Prefix> networks_;
  std::optional<std::vector<WeightedSource>> sources_;
};

// `sources` is sorted.
std::span<const WeightedSource> select_sources(std::span<const WeightedSource> sources,
                                               const Prefix& prefix) {
  const auto begin =
      std::ranges::lower_bound(sources, prefix.address, {}, &WeightedSource::address);
  return {begin, std::partition_point(begin, sources.end(), [&](const WeightedSource& source) {
            return prefix.contains(source.address);
          })};
}

double sum_source_weights(std::span<const WeightedSource> sources) {
  double sum = 0;
  for (const WeightedSource& source : sources) sum += source.weight;
  return sum;
}

// Descends the binary trie of `sources` to the prefixes that are long enough and have no `normal`.
void find_dense_prefixes(std::span<const WeightedSource> sources, NormalSources normal,
                         double min_weight, std::vector<WeightedPrefix>& prefixes) {
  for (std::vector stack{sources}; !stack.empty();) {
    const std::span<const WeightedSource> node = stack.back();
    stack.pop_back();
    const double weight = sum_source_weights(node);
    if (node.size() < kMinPrefixPacketCount || weight < min_weight) continue;
    const int bit_count = node.front().address.get_bit_count();
    const Prefix prefix =
        find_common_prefix({node.front().address, bit_count}, {node.back().address, bit_count});
    const int min_length = prefix.address.is_ipv6 ? 32 : 16;
    // A normal source anywhere in the /24 or /48 has neighbors that the profile has not seen.
    const Prefix network = get_source_network(prefix.address);
    if (prefix.length >= min_length &&
        select_sources(normal.get_sorted(), prefix.length > network.length ? network : prefix)
            .empty()) {
      prefixes.push_back({prefix, weight});
    } else if (prefix.length < network.length) {
      const size_t lower_count = select_sources(node, {prefix.address, prefix.length + 1}).size();
      stack.push_back(node.first(lower_count));
      stack.push_back(node.subspan(lower_count));
    }
  }
}

// Takes the heaviest of `candidates` that fit into a pattern.
std::optional<TrafficFilter> build_source_signature(TrafficFilter signature,
                                                    std::vector<WeightedPrefix> candidates) {
  std::ranges::stable_sort(candidates, std::greater{}, &WeightedPrefix::weight);
  std::vector<Prefix>& prefixes = signature.pattern.sources;
  for (const WeightedPrefix& candidate : candidates) {
    if (prefixes.size() == HeaderPattern::kMaxSourceCount) break;
    prefixes.push_back(candidate.prefix);
    prefixes = normalize_prefixes(std::move(prefixes));
  }
  return prefixes.empty() ? std::nullopt : std::optional(signature);
}

}  // namespace

std::optional<TrafficFilter> find_source_signature(const TrafficFilter& base,
                                                   const PacketPointers& traffic,
                                                   const PacketPointers& normal,
                                                   std::span<const Prefix> verified_sources) {
  std::vector<WeightedPrefix> candidates;
  find_dense_prefixes(sort_sources(traffic), NormalSources(normal, verified_sources),
                      kMinPrefixFraction * sum_weights(traffic), candidates);
  return build_source_signature(base, std::move(candidates));
}

std::optional<TrafficFilter> find_internal_signature(const TrafficFilter& base,
                                                     const PacketPointers& traffic,
                                                     const PacketPointers& normal,
                                                     std::span<const Prefix> prefixes) {
  const std::vector<WeightedSource> sources = sort_sources(traffic);
  NormalSources normal_sources(normal);
  const double min_weight = kMinPrefixFraction * sum_source_weights(sources);
  std::vector<WeightedPrefix> candidates;
  for (const Prefix& prefix : prefixes) {
    const auto internal = select_sources(sources, prefix);
    const double weight = sum_source_weights(internal);
    if (internal.size() >= kMinPrefixPacketCount && weight >= min_weight &&
        weight > kMinInternalSurplus *
                     sum_source_weights(select_sources(normal_sources.get_sorted(), prefix))) {
      candidates.push_back({prefix, weight});
    }
  }
  return build_source_signature(base, std::move(candidates));
}

}  // namespace bifrost
