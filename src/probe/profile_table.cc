#include "probe/profile_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <set>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "probe/profile_resampling.h"

namespace bifrost {
namespace {

constexpr double kMaxLearnedSeconds = 4 * 3600;
// A profile takes its first seconds for normal, because it has nothing to compare them with.
constexpr double kInitialSeconds = 7;
// After this many normal seconds with SYNs and no answer, the answers take another link.
constexpr uint32_t kMaxUnansweredSecondCount = 600;
constexpr size_t kHeaderSize = DigestInput::kIpv4Size;
// An eviction keeps half of the hosts, and so each one with twice this rate.
constexpr double kLinkPpsPerHost = 60;
constexpr size_t kMaxScaledHostCount = 16 * ProfileTable::kMaxHostCount;
constexpr size_t kSourceCountPerHost = 4;
constexpr size_t kThinnedStratumSize = 8192;
// A count of 0 has an expected value of at most this, at 95% confidence.
constexpr double kMaxUnseenProfileSampleCount = 3;
// The margin of a ceiling covers a crowd of such traffic.
constexpr double kMaxNegligibleUnseenPps = 2;

// Returns the networks with their counts, most frequent first.
std::vector<std::pair<uint64_t, float>> rank_sources(const auto& counts, size_t max_count) {
  std::vector<std::pair<uint64_t, float>> ranked(counts.begin(), counts.end());
  std::ranges::sort(ranked, {},
                    [](const auto& entry) { return std::pair(-entry.second, entry.first); });
  ranked.resize(std::min(ranked.size(), max_count));
  return ranked;
}

double sum_packet_counts(std::span<const ProfileSample> samples) {
  double packet_count = 0;
  for (const ProfileSample& sample : samples) packet_count += sample.packet_count;
  return packet_count;
}

bool is_valid_count(float count) {
  return count >= 0 && count < 1e20;
}

// A table from before 0.5.0 lacks the weight, which is at most the mean of the hosts that it kept.
double read_admission_weight(const wire::StoredProfiles::Table& message) {
  if (message.admission_weight() > 0) return message.admission_weight();
  if (!message.has_evicted_hosts()) return 1;
  double packet_count = 0;
  for (const wire::StoredProfiles::Host& host : message.hosts()) {
    packet_count =
        std::accumulate(host.packet_counts().begin(), host.packet_counts().end(), packet_count);
  }
  return std::max(1.0, 2 * packet_count / ProfileTable::kMaxHostCount);
}

}  // namespace

ProfileTable::ProfileTable(uint64_t seed, PacketRate link_rate)
    : random_(seed),
      max_host_count_(
          std::clamp(size_t(link_rate.pps / kLinkPpsPerHost), kMaxHostCount, kMaxScaledHostCount)),
      max_sample_count_(max_host_count_ * (kMaxSampleCount / kMaxHostCount)),
      max_source_count_(std::max(kMaxSourceCount, max_host_count_ * kSourceCountPerHost)),
      host_index_(0, AddressHash{seed}) {}

ProfileTable::Host& ProfileTable::find_or_add_host(AddressKey address) {
  Host*& host = host_index_[address];
  if (host == nullptr) {
    host = &hosts_[address];
    host->admission_weight = float(admission_weight_);
  }
  return *host;
}

void ProfileTable::add_second(const ProfileSecond& second) {
  std::set<AddressKey> syn_destinations;
  // A full table admits a new host as rarely as the next eviction would keep it, and then raises
  // the packet's weight to match.
  const auto find_learning_host = [&](RetainedSample& retained) -> Host* {
    const AddressKey destination = get_destination_key(retained.sample.input);
    if (second.excluded_ranges.contains(destination)) return nullptr;
    if (const auto entry = host_index_.find(destination); entry != host_index_.end()) {
      return entry->second;
    }
    if (const double share = 1 / (retained.probability * admission_weight_); share < 1) {
      if (random_.generate_fraction() > share) return nullptr;
      retained.probability *= float(share);
    }
    return &find_or_add_host(destination);
  };
  const auto get_service = [](const RetainedSample& syn) {
    return std::pair(get_destination_key(syn.sample.input),
                     syn.sample.input.get_destination_port());
  };
  std::set<std::pair<AddressKey, std::optional<uint16_t>>> answering_services;
  for (RetainedSample handshake : second.handshakes) {
    answering_services.insert(get_service(handshake));
    mark_answering(get_destination_key(handshake.sample.input));
    Host* host = find_learning_host(handshake);
    if (host == nullptr || !handshake.is_completed) continue;
    host->completed_count += second.completion_factor / handshake.probability;
    add_packet(*host, handshake);
  }
  for (RetainedSample packet : second.packets) {
    Host* host = find_learning_host(packet);
    if (host == nullptr) continue;
    if (!host->answers_syns || !matches_vector(packet.sample.input, wire::VECTOR_TCP_SYN)) {
      add_packet(*host, packet);
      continue;
    }
    // Handshakes cannot tell normal attempts to reach a closed port from a flood; the ceiling does.
    if (second.are_answers_known && !answering_services.contains(get_service(packet))) {
      add_packet(*host, packet);
    }
    if (syn_destinations.insert(get_destination_key(packet.sample.input)).second) {
      host->answers_syns = ++host->unanswered_second_count < kMaxUnansweredSecondCount;
    }
  }
  learned_s_ += to_seconds(second.duration);
  count_unsampled_time(second);
  excluded_ranges_ = second.excluded_ranges;
  if (std::fmod(learned_s_, 60) < to_seconds(second.duration)) age_samples(second.excluded_ranges);
  skip_hosts(second);
  if (learned_s_ > kMaxLearnedSeconds) halve_counts();
  limit_hosts();
  limit_samples();
}

void ProfileTable::add_packet(Host& host, const RetainedSample& retained) {
  std::vector<ProfileSample>& stratum = host.strata[get_vector_mask(retained.sample.input)];
  stratum.push_back(make_profile_sample(retained));
  if (!retained.is_completed && learned_s_ > kInitialSeconds) {
    stratum.back().provisional_minutes = kProvisionalMinutes;
  }
  ++sample_count_;
  if (stratum.size() < 2 * kMaxStratumSampleCount) return;
  sample_count_ -= stratum.size();
  resample(stratum, kMaxStratumSampleCount, random_);
  sample_count_ += stratum.size();
}

void ProfileTable::count_unsampled_time(const ProfileSecond& second) {
  std::array<double, kSamplePartitionCount> sample_counts{};
  std::array<double, kSamplePartitionCount> packet_counts{};
  for (const RetainedSample& packet : second.packets) {
    const uint8_t partition = get_sample_partition(packet.sample.input);
    ++sample_counts[partition];
    packet_counts[partition] += 1 / packet.probability;
  }
  for (size_t partition = 0; partition < kSamplePartitionCount; ++partition) {
    const double sampled_fraction = sample_counts[partition] > 0
                                        ? sample_counts[partition] / packet_counts[partition]
                                        : second.max_probability;
    unsampled_s_[partition] += to_seconds(second.duration) * std::max(0.0, 1 - sampled_fraction);
  }
}

void ProfileTable::age_samples(const RangeSet& excluded_ranges) {
  for (auto& [address, host] : hosts_) {
    if (excluded_ranges.contains(address)) continue;
    for (ProfileSample& sample : host.strata | std::views::values | std::views::join) {
      if (sample.provisional_minutes > 0) --sample.provisional_minutes;
    }
  }
}

void ProfileTable::skip_hosts(const ProfileSecond& second) {
  for (const AddressRange& range : second.excluded_ranges.get_ranges()) {
    if (range.first == range.last) find_or_add_host(range.first);
    for (auto host = hosts_.lower_bound(range.first);
         host != hosts_.end() && host->first <= range.last; ++host) {
      host->second.skipped_s += to_seconds(second.duration);
    }
  }
}

void ProfileTable::mark_answering(AddressKey server) {
  Host& host = find_or_add_host(server);
  host.answers_syns = true;
  host.unanswered_second_count = 0;
}

void ProfileTable::add_verified_clients(std::span<const VerifiedClient> clients) {
  for (const VerifiedClient& client : clients) {
    const auto [entry, is_new] =
        find_or_add_host(client.server).source_counts.try_emplace(client.network, 0);
    ++entry->second;
    source_count_ += is_new ? 1 : 0;
  }
  limit_hosts();
  limit_sources();
}

void ProfileTable::halve_counts() {
  learned_s_ /= 2;
  admission_weight_ /= 2;
  for (double& seconds : unsampled_s_) seconds /= 2;
  for (auto& [address, host] : hosts_) {
    // A host that was excluded for most of the time keeps the little that it has learned.
    const double host_s = 2 * learned_s_ - host.skipped_s;
    const auto factor = float(host_s > learned_s_ ? learned_s_ / host_s : 1);
    host.skipped_s = learned_s_ - host_s * factor;
    host.completed_count *= factor;
    host.admission_weight *= factor;
    for (auto& [mask, stratum] : host.strata) {
      for (ProfileSample& sample : stratum) sample.packet_count *= factor;
    }
    for (auto& [network, count] : host.source_counts) count /= 2;
  }
}

// The hosts that remain stand for the evicted ones, so a prefix keeps its rate. Excluded hosts gain
// no weight during their incidents, so up to a quarter of the table is reserved for them.
void ProfileTable::limit_hosts() {
  if (hosts_.size() <= max_host_count_) return;
  if (!std::exchange(has_evicted_hosts_, true)) {
    spdlog::warn(
        "more than {} hosts have traffic; the quietest lose their profiles. link_rate_pps sizes "
        "the table",
        max_host_count_);
  }
  const size_t old_count = hosts_.size();
  const bool reserves_excluded_hosts = count_excluded_hosts() <= max_host_count_ / 4;
  std::vector<std::map<AddressKey, Host>::iterator> candidates;
  std::vector<double> weights;
  for (auto entry = hosts_.begin(); entry != hosts_.end(); ++entry) {
    if (reserves_excluded_hosts && excluded_ranges_.contains(entry->first)) continue;
    candidates.push_back(entry);
    const Host& host = entry->second;
    double& weight = weights.emplace_back(1 + host.source_counts.size());
    for (const auto& [mask, stratum] : host.strata) weight += sum_packet_counts(stratum);
  }
  const std::vector<double> new_weights = resample_weights(weights, max_host_count_ / 2, random_);
  admission_weight_ =
      std::ranges::min(new_weights | std::views::filter([](double weight) { return weight > 0; }));
  for (size_t index = 0; index < weights.size(); ++index) {
    const auto entry = candidates[index];
    Host& host = entry->second;
    const auto factor = float(new_weights[index] / weights[index]);
    host.completed_count *= factor;
    for (auto& [mask, stratum] : host.strata) {
      for (ProfileSample& sample : stratum) sample.packet_count *= factor;
      if (factor == 0) sample_count_ -= stratum.size();
    }
    if (factor == 0) {
      source_count_ -= host.source_counts.size();
      host_index_.erase(entry->first);
      hosts_.erase(entry);
    }
  }
  get_counter("probe_evicted_profiles_total", "Hosts whose profile was dropped to bound memory.")
      .Increment(double(old_count - hosts_.size()));
}

size_t ProfileTable::count_excluded_hosts() const {
  size_t count = 0;
  for (const AddressRange& range : excluded_ranges_.get_ranges())
    count += std::ranges::distance(find_hosts(range));
  return count;
}

// Half of the capacity is divided equally among the strata, and a quarter by their packet counts.
void ProfileTable::limit_samples() {
  if (sample_count_ <= max_sample_count_) return;
  struct WeightedStratum {
    std::vector<ProfileSample>* samples = nullptr;
    double packet_count = 0;
  };
  std::vector<WeightedStratum> strata;
  std::vector<size_t> counts;
  double remaining_packet_count = 0;
  for (auto& [address, host] : hosts_) {
    for (auto& [mask, stratum] : host.strata) {
      counts.push_back(stratum.size());
      strata.push_back({&stratum, sum_packet_counts(stratum)});
      remaining_packet_count += strata.back().packet_count;
    }
  }
  const size_t share = std::max<size_t>(find_fair_share(counts, max_sample_count_ / 2), 1);
  // The capacity that a heavy stratum cannot use passes to the lighter ones.
  std::ranges::stable_sort(strata, std::greater(), &WeightedStratum::packet_count);
  size_t spare_count = max_sample_count_ / 4;
  sample_count_ = 0;
  for (const auto& [samples, packet_count] : strata) {
    const double fraction = packet_count / std::max({remaining_packet_count, packet_count, 1.0});
    resample(*samples, share + size_t(fraction * double(spare_count)), random_);
    samples->shrink_to_fit();
    sample_count_ += samples->size();
    spare_count -= std::max(samples->size(), share) - share;
    remaining_packet_count -= packet_count;
  }
}

// The hosts with an incident have a share of their own, because only their sources are in use.
void ProfileTable::limit_sources() {
  if (source_count_ <= max_source_count_) return;
  std::vector<size_t> counts;
  std::vector<size_t> excluded_counts;
  counts.reserve(hosts_.size());
  for (const auto& [address, host] : hosts_) {
    counts.push_back(host.source_counts.size());
    if (excluded_ranges_.contains(address)) excluded_counts.push_back(counts.back());
  }
  const size_t normal_share = find_fair_share(counts, max_source_count_ / 2);
  const size_t excluded_share =
      std::max(normal_share, find_fair_share(excluded_counts, max_source_count_ / 4));
  source_count_ = 0;
  for (auto& [address, host] : hosts_) {
    const size_t share = excluded_ranges_.contains(address) ? excluded_share : normal_share;
    if (host.source_counts.size() > share) {
      const auto ranked = rank_sources(host.source_counts, share);
      host.source_counts = decltype(host.source_counts)(ranked.begin(), ranked.end());
    }
    source_count_ += host.source_counts.size();
  }
}

double ProfileTable::get_learned_seconds(const Host& host) const {
  return std::max(learned_s_ - host.skipped_s, 0.0);
}

Duration ProfileTable::get_learned_time(const Prefix& destination) const {
  const auto hosts = find_hosts(to_address_range(destination));
  if (hosts.empty()) return get_learned_time();
  double seconds = 0;
  for (const auto& [address, host] : hosts) seconds = std::max(seconds, get_learned_seconds(host));
  return from_seconds(seconds);
}

double ProfileTable::bound_unseen_pps(const Prefix& destination) const {
  constexpr double kMinSampledFraction = 1e-9;
  const double destination_s = to_seconds(get_learned_time(destination));
  if (destination_s == 0) return 0;
  double unsampled_s = std::ranges::max(unsampled_s_);
  double admission_weight = admission_weight_;
  if (const auto partition = find_sample_partition(destination)) {
    unsampled_s = unsampled_s_[*partition];
    const auto host = host_index_.find(to_address_range(destination).first);
    if (host != host_index_.end()) admission_weight = host->second->admission_weight;
  }
  // The packets that one sample stands for, less the one that it is.
  const double missed_count = 1 / std::max(1 - unsampled_s / learned_s_, kMinSampledFraction) - 1 +
                              std::max(0.0, admission_weight - 1);
  const double pps = kMaxUnseenProfileSampleCount * missed_count / std::max(destination_s, 0.5);
  return pps > kMaxNegligibleUnseenPps ? pps : 0;
}

std::vector<ObservedPacket> ProfileTable::draw_packets(const Prefix& destination,
                                                       size_t max_count) {
  struct AddressedSample : ProfileSample {
    AddressKey destination = 0;
  };
  const auto hosts = find_hosts(to_address_range(destination));
  std::map<uint16_t, std::vector<AddressedSample>> strata;  // packet_count holds a rate.
  const auto visit_strata = [&](const auto& visit) {
    for (const auto& [address, host] : hosts) {
      if (is_ipv6_key(address) != destination.address.is_ipv6) continue;
      const auto duration_s = float(std::max(get_learned_seconds(host), 0.5));
      for (const auto& [mask, stratum] : host.strata) visit(address, mask, stratum, duration_s);
    }
  };
  // The detector draws for a busy prefix several times a second, so a large stratum is thinned
  // while it is copied.
  struct StratumTotal {
    size_t sample_count = 0;
    double pps = 0;
    double position_pps = 0;  // Of systematic sampling.
  };
  std::map<uint16_t, StratumTotal> totals;
  visit_strata([&](AddressKey, uint16_t mask, const auto& stratum, float duration_s) {
    StratumTotal& total = totals[mask];
    total.sample_count += stratum.size();
    total.pps += sum_packet_counts(stratum) / duration_s;
  });
  visit_strata([&](AddressKey address, uint16_t mask, const auto& stratum, float duration_s) {
    StratumTotal& total = totals[mask];
    const double min_pps = total.sample_count > kMaxSampleCount
                               ? total.pps / double(std::max(kThinnedStratumSize, max_count))
                               : 0;
    std::vector<AddressedSample>& samples = strata[mask];
    for (const ProfileSample& sample : stratum) {
      const float pps = sample.packet_count / duration_s;
      if (pps < min_pps) {
        total.position_pps += pps;
        if (total.position_pps < min_pps) continue;
        total.position_pps -= min_pps;
      }
      samples.emplace_back(AddressedSample{sample, address}).packet_count =
          std::max(pps, float(min_pps));
    }
  });
  std::vector<size_t> counts;
  counts.reserve(strata.size());
  for (const auto& [mask, stratum] : strata) counts.push_back(stratum.size());
  const size_t share = std::max<size_t>(find_fair_share(counts, max_count), 1);

  std::vector<ObservedPacket> packets;
  for (auto& [mask, stratum] : strata) {
    // A rare provisional port may be the start of a flood.
    resample(stratum, share, random_, {.min_packet_count = 0, .max_provisional_minutes = 0});
    for (const AddressedSample& sample : stratum) {
      packets.push_back({.input = restore_input(sample, sample.destination),
                         .ttl = sample.ttl,
                         .weight_pps = sample.packet_count,
                         .is_provisional = sample.provisional_minutes > 0,
                         .flow = sample.is_proven ? FlowLabel::kProven : FlowLabel::kUnknown});
    }
  }
  packets.resize(std::min(packets.size(), max_count));
  return packets;
}

std::vector<Prefix> ProfileTable::list_verified_sources(const Prefix& destination,
                                                        size_t max_count) const {
  boost::unordered_flat_map<uint64_t, float> counts;
  for (const auto& [address, host] : find_hosts(to_address_range(destination))) {
    for (const auto& [network, count] : host.source_counts) counts[network] += count;
  }
  const bool is_ipv6 = destination.address.is_ipv6;
  const int length = int(8 * get_network_size(is_ipv6));
  std::vector<Prefix> networks;
  for (const auto& [network, count] : rank_sources(counts, max_count)) {
    IpAddress address{.is_ipv6 = is_ipv6};
    store_big_u64(address.bytes.data(), network << (64 - length));
    networks.push_back({address, length});
  }
  return networks;
}

bool ProfileTable::are_answers_visible(const Prefix& destination) const {
  return std::ranges::any_of(find_hosts(to_address_range(destination)),
                             [](const auto& entry) { return entry.second.answers_syns; });
}

double ProfileTable::get_completed_pps(const Prefix& destination) const {
  double pps = 0;
  for (const auto& [address, host] : find_hosts(to_address_range(destination))) {
    pps += host.completed_count / std::max(get_learned_seconds(host), 0.5);
  }
  return pps;
}

wire::StoredProfiles::Table ProfileTable::encode() const {
  wire::StoredProfiles::Table message;
  message.set_learned_s(float(learned_s_));
  message.set_has_evicted_hosts(has_evicted_hosts_);
  message.set_admission_weight(float(admission_weight_));
  if (std::ranges::max(unsampled_s_) > 0)
    message.mutable_unsampled_s()->Assign(unsampled_s_.begin(), unsampled_s_.end());
  for (const auto& [address, host] : hosts_) {
    wire::StoredProfiles::Host& stored = *message.add_hosts();
    std::array<uint8_t, sizeof(AddressKey)> bytes{};
    store_address_key(bytes.data(), address);
    stored.set_address(bytes.data(), bytes.size());
    stored.set_skipped_s(float(host.skipped_s));
    stored.set_completed_count(host.completed_count);
    stored.set_answers_syns(host.answers_syns);
    stored.set_admission_weight(host.admission_weight);
    for (const auto& [mask, stratum] : host.strata) {
      for (const ProfileSample& sample : stratum) {
        stored.mutable_headers()->append(to_string_view(sample.header));
        stored.mutable_ttls()->push_back(char(sample.ttl));
        stored.add_packet_counts(sample.packet_count);
        stored.mutable_provisional_minutes()->push_back(char(sample.provisional_minutes));
        stored.add_are_proven(sample.is_proven);
      }
    }
    for (const auto& [network, count] : rank_sources(host.source_counts, SIZE_MAX)) {
      stored.add_source_networks(network);
      stored.add_source_counts(count);
    }
  }
  return message;
}

Result<ProfileTable> ProfileTable::decode(const wire::StoredProfiles::Table& message, uint64_t seed,
                                          PacketRate link_rate) {
  if (!(message.learned_s() >= 0 && message.learned_s() <= kMaxLearnedSeconds)) {
    return make_error(ErrorCode::kCorrupt, "learned_s is {}", message.learned_s());
  }
  if (!is_valid_count(message.admission_weight()) ||
      std::cmp_greater(message.unsampled_s_size(), kSamplePartitionCount) ||
      !std::ranges::all_of(message.unsampled_s(), is_valid_count)) {
    return make_error(ErrorCode::kCorrupt, "admission_weight or unsampled_s is invalid");
  }
  ProfileTable table(seed, link_rate);
  table.admission_weight_ = read_admission_weight(message);
  std::ranges::copy(message.unsampled_s(), table.unsampled_s_.begin());
  table.learned_s_ = message.learned_s();
  table.has_evicted_hosts_ = message.has_evicted_hosts();
  for (const wire::StoredProfiles::Host& stored : message.hosts()) {
    const size_t count = stored.ttls().size();
    if (stored.address().size() != sizeof(AddressKey) ||
        stored.headers().size() != count * kHeaderSize ||
        std::cmp_not_equal(stored.packet_counts_size(), count) ||
        stored.source_networks_size() != stored.source_counts_size() ||
        !is_valid_count(stored.skipped_s()) || !is_valid_count(stored.completed_count()) ||
        !is_valid_count(stored.admission_weight()) ||
        !std::ranges::all_of(stored.packet_counts(), is_valid_count) ||
        !std::ranges::all_of(stored.source_counts(), is_valid_count)) {
      return make_error(ErrorCode::kCorrupt, "a host has a field of a wrong size or a bad count");
    }
    const AddressKey address = load_address_key(to_byte_span(stored.address()).data(), true);
    Host& host = table.find_or_add_host(address);
    host.skipped_s = stored.skipped_s();
    host.completed_count = stored.completed_count();
    host.answers_syns = stored.answers_syns();
    if (stored.has_admission_weight()) host.admission_weight = stored.admission_weight();
    for (size_t index = 0; index < count; ++index) {
      ProfileSample sample{.packet_count = stored.packet_counts(int(index)),
                           .ttl = uint8_t(stored.ttls()[index])};
      if (index < stored.provisional_minutes().size()) {
        sample.provisional_minutes = uint8_t(stored.provisional_minutes()[index]);
      }
      sample.is_proven =
          std::cmp_less(index, stored.are_proven_size()) && stored.are_proven(int(index));
      std::memcpy(sample.header.data(), &stored.headers()[index * kHeaderSize], kHeaderSize);
      host.strata[get_vector_mask(restore_input(sample, address))].push_back(sample);
    }
    table.sample_count_ += count;
    for (int index = 0; index < stored.source_counts_size(); ++index) {
      table.source_count_ +=
          host.source_counts.emplace(stored.source_networks(index), stored.source_counts(index))
              .second;
    }
  }
  return table;
}

}  // namespace bifrost
