#include "probe/rate_sample.h"

#include <algorithm>

#include "probe/sample_history.h"

namespace bifrost {
namespace {

constexpr size_t kMaxSampledCount = 4096;
constexpr double kTargetSampledCount = 3072;
constexpr double kStandardErrorCount = 4;
// Entries of one destination and vector set. They give each port's and length's part of its count.
constexpr size_t kMaxGroupEntryCount = 32;

// A group has one destination and one set of vectors.
constexpr auto kPrecedesGroup = [](const RateEntry& first, const RateEntry& second) {
  return first.destination != second.destination ? first.destination < second.destination
                                                 : first.vector_mask < second.vector_mask;
};

// Calls visit(std::span<const RateEntry>) for each group of the sorted `entries`.
void visit_groups(std::span<const RateEntry> entries, const auto& visit) {
  while (!entries.empty()) {
    const auto end = std::ranges::find_if(
        entries, [&](const RateEntry& entry) { return kPrecedesGroup(entries.front(), entry); });
    visit(std::span(entries.begin(), end));
    entries = {end, entries.end()};
  }
}

// Appends `count` entries of equal weight, one drawn from each part of `group`.
void draw_entries(std::span<const RateEntry> group, size_t count, SamplingRandom& random,
                  std::vector<RateEntry>& output) {
  double packet_count = 0;
  size_t observed_count = 0;
  for (const RateEntry& entry : group) {
    packet_count += entry.packet_count;
    observed_count += entry.observed_count;
  }
  const double weight = packet_count / double(count);
  size_t drawn_index = 0;
  double end_position = group[0].packet_count;
  for (size_t index = 0; index < count; ++index) {
    const double position = (double(index) + random.generate_fraction()) * weight;
    while (end_position < position && drawn_index + 1 < group.size()) {
      end_position += group[++drawn_index].packet_count;
    }
    RateEntry& entry = output.emplace_back(group[drawn_index]);
    entry.packet_count = float(weight);
    entry.observed_count = std::min<size_t>((observed_count + index) / count, UINT16_MAX);
  }
}

std::optional<Vector> find_reply_vector(const RateEntry& entry) {
  static const auto kDnsPort = get_vector_definition(wire::VECTOR_DNS_RESPONSE, false).source_port;
  if (entry.has_vector(wire::VECTOR_TCP_SYN)) return wire::VECTOR_TCP_SYN_ACK;
  if (entry.has_vector(wire::VECTOR_UDP) && entry.destination_port == kDnsPort)
    return wire::VECTOR_DNS_RESPONSE;
  return std::nullopt;
}

bool matches_entry(const TrafficFilter& filter, const RateEntry& entry) {
  const auto matches_port = [&](std::optional<uint16_t> expected, uint16_t actual) {
    return !expected || (entry.has_ports && expected == actual);
  };
  return entry.has_vector(filter.vector) && matches_port(filter.source_port, entry.source_port) &&
         matches_port(filter.destination_port, entry.destination_port) &&
         (!filter.upper_layer_length || filter.upper_layer_length == entry.upper_layer_length);
}

}  // namespace

RateEntry make_rate_entry(const DigestInput& input, uint8_t ttl, double weight) {
  RateEntry entry{.destination = get_destination_key(input),
                  .packet_count = float(weight),
                  .source_port = input.get_source_port().value_or(0),
                  .destination_port = input.get_destination_port().value_or(0),
                  .upper_layer_length = input.get_upper_layer_length(),
                  .has_ports = input.get_source_port().has_value(),
                  .ttl = ttl};
  // An IPv6 packet to an IPv4-mapped address must not count as traffic to that IPv4 host.
  if (input.is_ipv6() && !to_address(entry.destination).is_ipv6) return entry;
  entry.vector_mask = get_vector_mask(input);
  return entry;
}

// Solves bound - count = kStandardErrorCount * sqrt(bound * (resolution - 1)).
double compute_max_count(double count, double resolution) {
  const double offset = kStandardErrorCount * kStandardErrorCount * (resolution - 1) / 2;
  return count + offset + std::sqrt(offset * (2 * count + offset));
}

double compute_min_count(double count, double variance) {
  return std::max(count - kStandardErrorCount * std::sqrt(variance), 0.0);
}

void RateSample::merge(const RateSample& other) {
  const auto middle = entries_.insert(entries_.end(), other.entries_.begin(), other.entries_.end());
  is_sorted_ &= other.is_sorted_;
  if (is_sorted_) std::inplace_merge(entries_.begin(), middle, entries_.end(), kPrecedesGroup);
  resolution_ = std::max(resolution_, other.resolution_);
  link_packet_count_ += other.link_packet_count_;
}

RequestCounts RateSample::compute_max_request_counts() const {
  RequestCounts counts;
  for (const RateEntry& entry : entries_) {
    const std::optional<Vector> vector = find_reply_vector(entry);
    if (vector == wire::VECTOR_TCP_SYN_ACK) counts.syn_count += entry.packet_count;
    if (vector == wire::VECTOR_DNS_RESPONSE) counts.dns_query_count += entry.packet_count;
  }
  return {compute_max_count(counts.syn_count, resolution_),
          compute_max_count(counts.dns_query_count, resolution_)};
}

void RateSample::compact(size_t max_entry_count, const PrefixIndex* destinations,
                         SamplingRandom& random) {
  if (destinations != nullptr) {
    std::erase_if(entries_, [&](const RateEntry& entry) {
      return !destinations->contains(entry.destination);
    });
  }
  combine_entries(max_entry_count, random);
  if (entries_.size() > max_entry_count) reduce_entries(max_entry_count, random);
  entries_.shrink_to_fit();
}

void RateSample::combine_entries(size_t max_entry_count, SamplingRandom& random) {
  if (!std::exchange(is_sorted_, true)) std::ranges::stable_sort(entries_, kPrecedesGroup);
  std::vector<size_t> counts;
  visit_groups(entries_, [&](std::span<const RateEntry> group) { counts.push_back(group.size()); });
  const size_t share =
      std::clamp<size_t>(find_fair_share(counts, max_entry_count), 1, kMaxGroupEntryCount);
  if (std::ranges::all_of(counts, [&](size_t count) { return count <= share; })) return;
  std::vector<RateEntry> combined;
  combined.reserve(entries_.size());
  visit_groups(entries_, [&](std::span<const RateEntry> group) {
    if (group.size() > share) return draw_entries(group, share, random, combined);
    combined.insert(combined.end(), group.begin(), group.end());
  });
  entries_ = std::move(combined);
}

// Priority sampling (Duffield, Lund and Thorup): keep the entries with the largest count / uniform,
// and raise each count to the largest priority that was not kept.
void RateSample::reduce_entries(size_t max_entry_count, SamplingRandom& random) {
  std::vector<float> priorities;
  priorities.reserve(entries_.size());
  for (const RateEntry& entry : entries_) {
    priorities.push_back(float(entry.packet_count / random.generate_fraction()));
  }
  std::vector<float> ranked = priorities;
  std::ranges::nth_element(ranked, ranked.begin() + max_entry_count, std::greater());
  const float threshold = ranked[max_entry_count];
  size_t kept_count = 0;
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (priorities[index] <= threshold) continue;
    entries_[index].packet_count = std::max(entries_[index].packet_count, threshold);
    entries_[kept_count++] = entries_[index];
  }
  entries_.resize(kept_count);
  resolution_ = std::max<double>(resolution_, threshold);
}

std::span<const RateEntry> RateSample::find_entries(const Prefix& destination) const {
  const AddressRange range = to_address_range(destination);
  const auto first = std::ranges::lower_bound(entries_, range.first, {}, &RateEntry::destination);
  if (first == entries_.end() || first->destination > range.last) return {};
  return {first,
          std::ranges::upper_bound(first, entries_.end(), range.last, {}, &RateEntry::destination)};
}

TrafficCount RateSample::count_packets(const TrafficFilter& filter) const {
  TrafficCount count;
  if (entries_.empty()) return count;
  const bool has_fields =
      filter.source_port || filter.destination_port || filter.upper_layer_length;
  visit_groups(find_entries(filter.destination), [&](std::span<const RateEntry> group) {
    double matched_count = 0;
    double square_sum = 0;
    for (const RateEntry& entry : group) {
      if (!matches_entry(filter, entry)) continue;
      const double weight = entry.packet_count;
      count += {weight, entry.observed_count, weight * entry.ttl, entry.get_byte_count()};
      ++matched_count;
      square_sum += weight * weight * (1 - 1.0 / std::max<int>(entry.observed_count, 1));
    }
    // The binomial variance. Even if all entries match, some of their packets may not.
    if (has_fields) {
      count.field_variance += square_sum * (1 - matched_count / (double(group.size()) + 0.25));
    }
  });
  return count;
}

void RateSampler::add_packets(const PacketBatch& batch) {
  size_t index = skip_count_;
  for (; index < batch.packet_count; index += 1 + random_.generate_skip_count(1 / weight_)) {
    entries_.push_back(make_rate_entry(batch.inputs[index], batch.ttls[index], weight_));
    if (entries_.size() == kMaxSampledCount) halve_sample();
  }
  skip_count_ = index - batch.packet_count;
  packet_count_ += batch.packet_count;
}

void RateSampler::scale_counts(double factor) {
  for (; scaled_entry_count_ < entries_.size(); ++scaled_entry_count_)
    entries_[scaled_entry_count_].packet_count *= float(factor);
  lost_count_ += (factor - 1) * double(get_unscaled_count());
  scaled_packet_count_ = packet_count_;
}

RateSample RateSampler::take_sample() {
  const size_t entry_count = entries_.size();
  const double link_packet_count = double(packet_count_) + std::exchange(lost_count_, 0);
  const double resolution =
      weight_ * std::max(1.0, link_packet_count / std::max<double>(packet_count_, 1));
  RateSample sample(std::exchange(entries_, {}), resolution, link_packet_count);
  entries_.reserve(entry_count + entry_count / 4);
  scaled_packet_count_ = scaled_entry_count_ = 0;
  weight_ = std::max(1.0, double(std::exchange(packet_count_, 0)) / kTargetSampledCount);
  skip_count_ = random_.generate_skip_count(1 / weight_);
  return sample;
}

void RateSampler::halve_sample() {
  weight_ *= 2;
  for (size_t index = 0; index < entries_.size() / 2; ++index) {
    entries_[index] = entries_[2 * index + (random_.generate_fraction() < 0.5 ? 0 : 1)];
    entries_[index].packet_count *= 2;
  }
  entries_.resize(entries_.size() / 2);
  scaled_entry_count_ /= 2;
}

}  // namespace bifrost
