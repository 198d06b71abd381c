#include "probe/ceiling_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "common/metrics.h"
#include "probe/ceiling_growth.h"

namespace bifrost {
namespace {

constexpr double kMaxUnseenSampleCount = 3;
// The margin covers such a rate, so the long tail of a link's destinations needs no entries.
constexpr float kMaxNegligiblePps = 2;

constexpr AddressKey kNetworkHostMask = UINT64_MAX;

// Returns the /64 of an IPv6 address. Its hosts are too many to bound its rate by theirs.
AddressRange get_network_range(AddressKey address) {
  return {address & ~kNetworkHostMask, address | kNetworkHostMask};
}

struct RangeCount {
  AddressRange range;
  VectorRates packet_counts{};
};

void raise_rates(VectorRates& rates, const VectorRates& minimums) {
  std::ranges::transform(rates, minimums, rates.begin(), std::ranges::max);
}

bool are_rates_within(const VectorRates& rates, const VectorRates& maximums) {
  return std::ranges::equal(rates, maximums, std::less_equal());
}

// Returns 0 for a TCP vector, 1 for a UDP vector, and nullopt for the others, whose rates any flood
// may change. Only TCP and UDP are independent: both have fragments and cause ICMP errors.
std::optional<size_t> find_protocol_index(Vector vector) {
  if (!has_ports(vector)) return std::nullopt;
  return get_vector_definition(vector, false).protocol == kProtocolTcp ? 0 : 1;
}

// Returns the counts of each host, subnet and protected prefix that has traffic.
std::vector<RangeCount> count_by_range(const RateSample& sample, const PrefixIndex& prefixes) {
  std::vector<RangeCount> hosts;
  std::vector<RangeCount> networks;
  std::vector<RangeCount> subnets;
  std::map<AddressRange, RangeCount> protected_counts;
  for (const RateEntry& entry : sample.get_entries()) {
    const std::span<const uint32_t> indexes = prefixes.find_prefixes(entry.destination);
    if (indexes.empty()) continue;
    const auto add_entry = [&](RangeCount& count) {
      for (uint16_t mask = entry.vector_mask; mask != 0; mask &= mask - 1) {
        count.packet_counts[std::countr_zero(mask)] += entry.packet_count;
      }
    };
    const AddressRange host{entry.destination, entry.destination};
    const AddressRange subnet = get_subnet_range(entry.destination);
    add_entry(!hosts.empty() && hosts.back().range == host ? hosts.back()
                                                           : hosts.emplace_back(RangeCount{host}));
    if (subnets.empty() || subnets.back().range != subnet) subnets.push_back({subnet});
    add_entry(subnets.back());
    const AddressRange network =
        is_ipv6_key(entry.destination) ? get_network_range(entry.destination) : host;
    if (network != host) {
      if (networks.empty() || networks.back().range != network) networks.push_back({network});
      add_entry(networks.back());
    }
    for (const uint32_t index : indexes) {
      const AddressRange& range = prefixes.get_ranges()[index];
      if (range == host || range == network || range == subnet) continue;
      add_entry(protected_counts.try_emplace(range, RangeCount{range}).first->second);
    }
  }
  hosts.insert(hosts.end(), networks.begin(), networks.end());
  hosts.insert(hosts.end(), subnets.begin(), subnets.end());
  for (const auto& [range, count] : protected_counts) hosts.push_back(count);
  return hosts;
}

}  // namespace

void CeilingTable::set_protected_prefixes(std::shared_ptr<const PrefixIndex> prefixes) {
  RangeSet old_ranges;
  if (prefixes_) {
    old_ranges = RangeSet({prefixes_->get_ranges().begin(), prefixes_->get_ranges().end()});
    for (const AddressRange& range : prefixes_->get_ranges()) {
      if (watched_.overlaps(range) && !unlearned_.overlaps(range)) retained_prefixes_.insert(range);
    }
    old_ranges.insert(RangeSet({retained_prefixes_.begin(), retained_prefixes_.end()}));
  }
  std::vector<AddressRange> added_ranges;
  for (const AddressRange& range : prefixes->get_ranges()) {
    if (prefixes_ && std::ranges::binary_search(prefixes_->get_ranges(), range)) continue;
    added_ranges.push_back(range);
    // A prefix that overlaps an earlier one starts from the ceilings of its parts.
    if (old_ranges.overlaps(range) && !retained_prefixes_.contains(range) &&
        get_level(range) == kProtectedPrefix) {
      const VectorRates ceilings = find_range_ceilings(range).value_or(sum_ceilings(range));
      entries_[range].bases = ceilings;
    }
  }
  prefixes_ = std::move(prefixes);
  if (entries_.size() > kMaxEntryCount) evict_entries();
  const RangeSet new_ranges = RangeSet(std::move(added_ranges)).subtract(old_ranges);
  if (new_ranges.empty()) return;
  unlearned_.insert(new_ranges);
  // They wait for the next period. Published prefixes may arrive more often than one lasts.
  if (learning_time_ > 0s) interrupted_.insert(new_ranges);
}

void CeilingTable::restart_learning() {
  unlearned_ = RangeSet({prefixes_->get_ranges().begin(), prefixes_->get_ranges().end()});
  learning_time_ = {};
}

void CeilingTable::set_watched_filters(std::span<const TrafficFilter> filters) {
  std::vector<AddressRange> ranges;
  ranges.reserve(filters.size());
  std::array<std::vector<AddressRange>, 2> protocol_ranges;
  for (const TrafficFilter& filter : filters) {
    ranges.push_back(to_address_range(filter.destination));
    const std::optional<size_t> protocol_index = find_protocol_index(filter.vector);
    for (size_t index = 0; index < protocol_ranges.size(); ++index) {
      if (protocol_index.value_or(index) == index) protocol_ranges[index].push_back(ranges.back());
    }
  }
  RangeSet added_ranges;
  for (size_t index = 0; index < protocol_ranges.size(); ++index) {
    RangeSet affected(std::move(protocol_ranges[index]));
    if (!pending_raises_.empty()) added_ranges.insert(affected.subtract(affected_ranges_[index]));
    affected_ranges_[index] = std::move(affected);
  }
  watched_ = RangeSet(std::move(ranges));
  open_watched_.insert(watched_);
  std::erase_if(retained_prefixes_, [&](const auto& range) { return !watched_.overlaps(range); });
  const auto is_added = [&](const auto& item) { return added_ranges.overlaps(item.first); };
  if (std::erase_if(pending_raises_, is_added) > 0) ++version_;
  if (learning_time_ > 0s) interrupted_.insert(watched_);
}

RangeSet CeilingTable::add_second(const RateSample& sample, Duration duration, TimePoint end) {
  const double duration_s = to_seconds(duration);
  const double resolution = sample.get_resolution();
  // So few samples say little more than none, and most destinations of a busy link have no more.
  const double max_unseen_count = resolution > 1 ? kMaxUnseenSampleCount * resolution : 0;
  const auto unseen_pps = float(compute_max_count(max_unseen_count, resolution) / duration_s);
  open_unseen_pps_ = std::max(open_unseen_pps_, unseen_pps);
  const bool is_learning_second = learning_time_ > 0s || is_learning();
  if (is_learning_second) {
    VectorRates unseen_bases;
    unseen_bases.fill(compute_ceiling(unseen_pps));
    if (learning_time_ == 0s) interrupted_ = watched_;
    for (auto& [range, entry] : entries_) {
      if (unlearned_.overlaps(range)) raise_rates(entry.bases, unseen_bases);
    }
    for (Entry& entry : defaults_) raise_rates(entry.bases, unseen_bases);
  }

  std::vector<AddressRange> exceeded_ranges;
  const double max_skipped_count =
      resolution > 1 ? max_unseen_count : kMaxNegligiblePps * duration_s;
  for (const auto& [range, packet_counts] : count_by_range(sample, *prefixes_)) {
    if (packet_counts[wire::VECTOR_ANY] <= max_skipped_count) continue;
    VectorRates peaks{};
    std::ranges::transform(packet_counts, peaks.begin(), [&](double count) {
      return count > max_unseen_count ? float(compute_max_count(count, resolution) / duration_s)
                                      : 0;
    });
    if (watched_.overlaps(range)) {
      raise_unwatched_vectors(range, peaks, end);
      continue;
    }
    Entry& entry = entries_.try_emplace(range, defaults_[get_level(range)]).first->second;
    const bool is_unlearned = unlearned_.overlaps(range);
    bool is_exceeded = false;
    for (size_t vector = 0; vector < packet_counts.size(); ++vector) {
      const double count = packet_counts[vector];
      const double max_pps = compute_max_count(count, resolution) / duration_s;
      float& base = entry.bases[vector];
      entry.open_peaks[vector] = std::max(entry.open_peaks[vector], float(max_pps));
      if (is_unlearned) base = std::max(base, compute_ceiling(max_pps));
      is_exceeded |= count > base * duration_s &&
                     compute_min_count(count, count * (resolution - 1)) > base * duration_s;
    }
    if (is_exceeded) exceeded_ranges.push_back(range);
    if (add_raise(range, entry, peaks, end) && is_exceeded) ++version_;
  }
  if (entries_.size() > kMaxEntryCount) evict_entries();

  if (is_learning_second) learning_time_ += duration;
  minute_time_ += duration;
  if (learning_time_ >= kLearningTime) finish_learning_period(end);
  if (minute_time_ >= 1min) finish_minute();
  return RangeSet(std::move(exceeded_ranges));
}

void CeilingTable::add_last_learning_second(const RateSample& sample, Duration duration) {
  full_learning_end_.reset();
  const double resolution = sample.get_resolution();
  for (const auto& [range, packet_counts] : count_by_range(sample, *prefixes_)) {
    if (!last_learned_.overlaps(range) || watched_.overlaps(range)) continue;
    const VectorRates old_bases = get_entry(range).bases;
    VectorRates bases = old_bases;
    for (size_t vector = 0; vector < bases.size(); ++vector) {
      const double count = packet_counts[vector];
      // At a constant rate, the counts of overlapping seconds differ by one packet.
      if (count <= kMaxUnseenSampleCount * resolution ||
          compute_ceiling((count - 1) / to_seconds(duration)) <= bases[vector]) {
        continue;
      }
      bases[vector] = compute_ceiling(compute_max_count(count, resolution) / to_seconds(duration));
    }
    if (bases == old_bases) continue;
    entries_.try_emplace(range, defaults_[get_level(range)]).first->second.bases = bases;
    ++version_;
  }
  if (entries_.size() > kMaxEntryCount) evict_entries();
}

// Returns false if `peaks` raise nothing.
bool CeilingTable::add_raise(const AddressRange& range, const Entry& entry,
                             const VectorRates& peaks, TimePoint time) {
  const auto pending = pending_raises_.find(range);
  const VectorRates current =
      pending != pending_raises_.end() ? pending->second.back().ceilings : entry.get_ceilings();
  VectorRates raised = current;
  for (size_t vector = 0; vector < raised.size(); ++vector) {
    const float max_pps = compute_max_raised(entry.bases[vector]);
    raised[vector] = std::max(raised[vector], std::min(compute_ceiling(peaks[vector]), max_pps));
  }
  if (raised == current) return false;
  pending_raises_[range].push_back({time, raised});
  return true;
}

void CeilingTable::raise_unwatched_vectors(const AddressRange& range, VectorRates peaks,
                                           TimePoint time) {
  if (unlearned_.overlaps(range)) return;
  for (size_t vector = 0; vector < peaks.size(); ++vector) {
    const std::optional<size_t> index = find_protocol_index(Vector(vector));
    if ((index ? affected_ranges_[*index] : watched_).overlaps(range)) peaks[vector] = 0;
  }
  const Entry& entry = get_entry(range);
  if (add_raise(range, entry, peaks, time) && !are_rates_within(peaks, entry.bases)) ++version_;
}

void CeilingTable::apply_due_raises(TimePoint now) {
  for (auto& [range, raises] : pending_raises_) {
    const auto due_end = std::ranges::upper_bound(raises, now - kRaiseDelay, {}, &Raise::time);
    if (due_end == raises.begin()) continue;
    Entry& entry = entries_.try_emplace(range, defaults_[get_level(range)]).first->second;
    raise_rates(entry.raised, std::prev(due_end)->ceilings);
    raises.erase(raises.begin(), due_end);
  }
  std::erase_if(pending_raises_, [](const auto& item) { return item.second.empty(); });
  if (entries_.size() > kMaxEntryCount) evict_entries();
}

VectorRates CeilingTable::Entry::get_ceilings() const {
  VectorRates ceilings = bases;
  raise_rates(ceilings, raised);
  return ceilings;
}

void CeilingTable::finish_learning_period(TimePoint end) {
  const RangeSet interrupted = unlearned_.intersect(interrupted_);
  full_learning_end_ = end + kFullLearningTime - learning_time_;
  last_learned_ = unlearned_;
  unlearned_ = interrupted;
  // These may hold the seconds that led up to the watch.
  std::erase_if(entries_, [&](const auto& entry) { return interrupted.overlaps(entry.first); });
  // A prefix with a watched part was not measured as a whole, so it takes the sum of its parts.
  for (const AddressRange& prefix : prefixes_->get_ranges()) {
    if (get_level(prefix) == kProtectedPrefix && last_learned_.overlaps(prefix) &&
        interrupted_.overlaps(prefix) && !unlearned_.overlaps(prefix)) {
      const VectorRates ceilings = sum_ceilings(prefix);
      raise_rates(entries_[prefix].bases, ceilings);
    }
  }
  interrupted_ = {};
  learning_time_ = {};
  ++version_;
}

void CeilingTable::finish_minute() {
  bool has_changed = false;
  const auto apply_peaks = [&](Entry& entry, bool is_watched) {
    for (size_t vector = 0; vector < entry.bases.size() && !is_watched; ++vector) {
      float& base = entry.bases[vector];
      const float target =
          compute_ceiling(std::max(entry.closed_peaks[vector], closed_unseen_pps_));
      has_changed |= target != base || entry.raised[vector] > 0;
      base = std::clamp(target, base * kMaxMinuteDecay, compute_max_next_base(base));
      float& raised = entry.raised[vector];
      raised = raised * kMaxMinuteDecay > base ? raised * kMaxMinuteDecay : 0;
    }
    entry.closed_peaks = std::exchange(entry.open_peaks, {});
  };
  for (Entry& entry : defaults_) apply_peaks(entry, !has_closed_minute_);
  closed_watched_.insert(open_watched_);
  for (auto& [range, entry] : entries_) {
    apply_peaks(entry, !has_closed_minute_ || closed_watched_.overlaps(range));
  }
  std::erase_if(entries_, [&](const auto& item) {
    const auto& [range, entry] = item;
    const Entry& default_entry = defaults_[get_level(range)];
    return entry.bases == default_entry.bases && entry.raised == default_entry.raised &&
           are_rates_within(entry.closed_peaks, default_entry.closed_peaks);
  });
  closed_watched_ = std::exchange(open_watched_, watched_);
  closed_unseen_pps_ = std::exchange(open_unseen_pps_, 0);
  has_closed_minute_ = true;
  minute_time_ = {};
  if (has_changed) ++version_;
}

// The lowest ceilings go first, so that a flood on many hosts evicts only its own new entries.
void CeilingTable::evict_entries() {
  using Rank = std::pair<float, float>;
  std::vector<std::pair<Rank, std::map<AddressRange, Entry>::iterator>> candidates;
  for (auto item = entries_.begin(); item != entries_.end(); ++item) {
    const Entry& entry = item->second;
    const float peak_pps =
        std::max(entry.open_peaks[wire::VECTOR_ANY], entry.closed_peaks[wire::VECTOR_ANY]);
    candidates.emplace_back(Rank(entry.get_ceilings()[wire::VECTOR_ANY], peak_pps), item);
  }
  const size_t evicted_count = entries_.size() - kMaxEntryCount / 2;
  std::ranges::nth_element(candidates, candidates.begin() + ptrdiff_t(evicted_count), {},
                           [](const auto& candidate) { return candidate.first; });
  for (const auto& [rank, item] : std::span(candidates).first(evicted_count)) {
    Entry& default_entry = defaults_[get_level(item->first)];
    raise_rates(default_entry.bases, item->second.bases);
    raise_rates(default_entry.raised, item->second.raised);
    if (!open_watched_.overlaps(item->first)) {
      raise_rates(default_entry.open_peaks, item->second.open_peaks);
      raise_rates(default_entry.closed_peaks, item->second.closed_peaks);
    }
    entries_.erase(item);
  }
  get_counter("probe_evicted_ceilings_total", "Ceilings that were merged into the default one.")
      .Increment(double(evicted_count));
  if (std::exchange(has_logged_eviction_, true)) return;
  spdlog::warn("more than {} destinations have traffic; the quietest now share a higher ceiling",
               kMaxEntryCount);
}

CeilingTable::Level CeilingTable::get_level(const AddressRange& range) {
  if (range.first == range.last) return kHost;
  const bool is_subnet =
      range == get_subnet_range(range.first) || range == get_network_range(range.first);
  return is_subnet ? kSubnet : kProtectedPrefix;
}

const CeilingTable::Entry& CeilingTable::get_entry(const AddressRange& range) const {
  const auto item = entries_.find(range);
  return item != entries_.end() ? item->second : defaults_[get_level(range)];
}

// Returns the smallest host, subnet or protected prefix that contains a protected `range`.
std::optional<AddressRange> CeilingTable::find_enclosing_range(const AddressRange& range) const {
  std::optional<AddressRange> smallest;
  for (const uint32_t index : prefixes_->find_prefixes(range.first)) {
    const AddressRange& prefix = prefixes_->get_ranges()[index];
    if (prefix.contains(range) && (!smallest || smallest->contains(prefix))) smallest = prefix;
  }
  if (!smallest) return std::nullopt;
  if (range.first == range.last) return range;
  const auto narrow_to = [&](const AddressRange& part) {
    if (part.contains(range) && smallest->contains(part)) smallest = part;
  };
  narrow_to(get_subnet_range(range.first));
  if (is_ipv6_key(range.first)) narrow_to(get_network_range(range.first));
  return smallest;
}

// The peak of a prefix is at most the sum of its parts' peaks.
VectorRates CeilingTable::sum_ceilings(const AddressRange& range) const {
  const AddressRange subnet = get_subnet_range(range.first);
  const AddressRange network = get_network_range(range.first);
  const AddressRange part = !subnet.contains(range)    ? subnet
                            : !network.contains(range) ? network
                                                       : AddressRange{range.first, range.first};
  const Level level = get_level(part);
  const AddressKey part_size = part.last - part.first + 1;
  const AddressKey last_part = (range.last - range.first) / part_size;
  double default_count = double(last_part) + 1;
  VectorRates sums = Entry().bases;
  const auto add_parts = [&](const Entry& entry, double count) {
    const VectorRates ceilings = entry.get_ceilings();
    for (size_t vector = 0; vector < sums.size(); ++vector) {
      sums[vector] += float(std::min(
          count * std::max(ceilings[vector] - kCeilingMarginPps, 2 * kMaxNegligiblePps), 1e30));
    }
  };
  for (auto item = entries_.lower_bound({range.first, range.first});
       item != entries_.end() && item->first.first <= range.last; ++item) {
    if (item->first.last - item->first.first + 1 != part_size) continue;
    add_parts(item->second, 1);
    --default_count;
  }
  add_parts(defaults_[level], std::max(default_count, 0.0));
  return sums;
}

float CeilingTable::get_default_host_ceiling() const {
  return std::ranges::max(defaults_[kHost].get_ceilings());
}

std::vector<std::pair<AddressKey, float>> CeilingTable::list_host_ceilings() const {
  std::vector<std::pair<AddressKey, float>> ceilings;
  for (const auto& [range, entry] : entries_) {
    if (get_level(range) == kHost)
      ceilings.emplace_back(range.first, std::ranges::max(entry.get_ceilings()));
  }
  return ceilings;
}

std::optional<VectorRates> CeilingTable::find_ceilings(const Prefix& destination) const {
  return find_range_ceilings(to_address_range(destination));
}

std::optional<VectorRates> CeilingTable::find_range_ceilings(const AddressRange& range) const {
  if (!prefixes_ || unlearned_.overlaps(range)) return std::nullopt;
  const std::optional<AddressRange> enclosing = find_enclosing_range(range);
  if (!enclosing) return std::nullopt;
  if (enclosing == range) return get_entry(range).get_ceilings();
  VectorRates ceilings = sum_ceilings(range);
  if (!unlearned_.overlaps(*enclosing)) {
    std::ranges::transform(ceilings, get_entry(*enclosing).get_ceilings(), ceilings.begin(),
                           std::ranges::min);
  }
  return ceilings;
}

// Migrates a table of 0.4.0 or earlier, in which a /64 had the ceiling of its /48.
void CeilingTable::add_network_entries() {
  std::map<AddressRange, Entry> networks;
  for (const auto& [range, entry] : entries_) {
    if (!is_ipv6_key(range.first) || get_level(range) != kHost) continue;
    networks.try_emplace(get_network_range(range.first), get_entry(get_subnet_range(range.first)));
  }
  entries_.merge(networks);
  if (entries_.size() > kMaxEntryCount) evict_entries();
}

}  // namespace bifrost
