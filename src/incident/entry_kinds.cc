#include "incident/entry_kinds.h"

#include <algorithm>

namespace bifrost {
namespace {

// A reentry that was inherited or adopted has no known first entries, so any ingress may be one.
std::set<DirectedLink> get_possible_first_entries(const EntryMap& entries,
                                                  const DirectedLink& link) {
  std::set<DirectedLink> links = entries.at(link).first_entries;
  if (!links.empty()) return links;
  for (const auto& [other_link, entry] : entries) {
    if (entry.kind == EntryKind::kIngress && other_link != link) links.insert(other_link);
  }
  return links;
}

size_t count_own_samples(const EntryMap& entries, const Tally& tally, const DirectedLink& link) {
  return tally.count_observed_samples({link, EntryKind::kIngress},
                                      get_possible_first_entries(entries, link));
}

// A limit on the link may pass the reentering packets and drop those of the link's own flood.
bool exceeds_first_entries(const EntryMap& entries, const Entry& entry) {
  double passed_pps = 0;
  for (const DirectedLink& link : entry.first_entries) {
    const Entry& first_entry = entries.at(link);
    passed_pps += first_entry.limited_since ? first_entry.granted_pps : first_entry.link_pps;
  }
  return !entry.first_entries.empty() && entry.link_pps > 2 * passed_pps;
}

// The limits of the first entries pass this rate. By default a member grants at least 100 pps.
double sum_granted_rates(const EntryMap& entries, const Entry& entry) {
  double granted_pps = 0;
  for (const DirectedLink& link : entry.first_entries) granted_pps += entries.at(link).granted_pps;
  return granted_pps;
}

}  // namespace

bool has_own_flood(const EntryMap& entries, const Tally& tally, const ConfirmedEntry& ingress) {
  const Entry& entry = entries.at(ingress.key.link);
  return entry.is_flooding() && entry.link_pps > 2 * sum_granted_rates(entries, entry) &&
         count_own_samples(entries, tally, ingress.key.link) >=
             kMinExclusiveFraction * ingress.samples.samples.size();
}

void update_kinds_from_samples(
    EntryMap& entries, const Tally& tally, const RoundResult& round,
    const std::vector<ConfirmedEntry>& confirmed_entries,
    const std::function<double(const DirectedLink&)>& get_flood_threshold_pps) {
  const auto count_confirmed_samples = [&](const EntryKey& key) -> size_t {
    const auto found = std::ranges::equal_range(confirmed_entries, key, {}, &ConfirmedEntry::key);
    return found.empty() ? 0 : found.front().samples.samples.size();
  };
  for (auto& [link, entry] : entries) {
    for (const DirectedLink& first_entry : tally.find_first_entries({link, entry.kind})) {
      if (entries.contains(first_entry)) entry.first_entries.insert(first_entry);
    }
    if (entry.kind == EntryKind::kIngress) {
      const size_t count = count_confirmed_samples({link, EntryKind::kReentry});
      entry.has_own_excess &= entry.is_flooding();
      if (count == 0) continue;
      const double own_count = count_own_samples(entries, tally, link);
      if (count < kMinExclusiveFraction * (count + own_count)) continue;
      const RateEstimate own_rate{entry.link_pps * own_count / (count + own_count), own_count};
      entry.has_own_excess |= !entry.first_entries.empty() &&
                              own_rate.get_lower_bound() > get_flood_threshold_pps(link);
      if (!entry.has_own_excess && !exceeds_first_entries(entries, entry)) {
        entry.kind = EntryKind::kReentry;
      }
    } else if (entry.kind == EntryKind::kBoundary && !entry.first_entries.empty() &&
               round.get_members().contains(entry.upstream_asn) &&
               count_confirmed_samples({link, entry.kind}) == 0 &&
               // Samples from other links say nothing about this one.
               (!entry.is_flooding() || !tally.find_first_entries({link, entry.kind}).empty())) {
      entry.kind = EntryKind::kAdjacent;
    }
  }
}

bool is_relieved_by_first_entry(const EntryMap& entries, const Entry& entry, double threshold_pps) {
  if (entry.kind != EntryKind::kIngress ||
      (entry.is_flooding() &&
       (entry.has_own_excess ||
        entry.link_pps > threshold_pps + 1.25 * sum_granted_rates(entries, entry)))) {
    return false;
  }
  return std::ranges::any_of(entry.first_entries, [&](const DirectedLink& link) {
    const Entry& first_entry = entries.at(link);
    return first_entry.kind == EntryKind::kIngress && first_entry.limited_since &&
           first_entry.last_flood_time >= entry.rate_time &&
           *first_entry.limited_since < entry.rate_time;
  });
}

}  // namespace bifrost
