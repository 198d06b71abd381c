#include "incident/entry_kinds.h"

#include <algorithm>

#include "evidence/link_map.h"
#include "evidence/own_traffic.h"
#include "incident/first_entries.h"

namespace bifrost {
namespace {

// A probe averages a link's rate over 2 s.
constexpr Duration kMaxRateLag = 2250ms;

// Such a limit changes the mix of a link's own and reentering packets in the victim's samples.
bool has_downstream_limit(const EntryMap& entries) {
  return std::ranges::any_of(entries, [](const auto& named) {
    const auto& [link, entry] = named;
    return entry.is_limited() &&
           (entry.kind != EntryKind::kIngress || !entry.first_entries.empty() ||
            link.direction == wire::DIRECTION_OUT);
  });
}

class KindUpdater {
 public:
  KindUpdater(const KindEvidence& evidence, EntryMap& entries)
      : evidence_(evidence), entries_(entries) {}

  void update_kinds() {
    for (auto& [link, entry] : entries_) extend_detour(link, entry);
    is_mix_distorted_ = !evidence_.precedes_limits && has_downstream_limit(entries_);
    for (auto& [link, entry] : entries_) {
      if (entry.kind <= EntryKind::kReentry) {
        update_entry_kind(link, entry);
      } else if (entry.kind == EntryKind::kBoundary && is_boundary_explained(link, entry)) {
        entry.kind = EntryKind::kAdjacent;
      }
    }
  }

 private:
  size_t count_confirmed_samples(const EntryKey& key) const {
    const auto found =
        std::ranges::equal_range(evidence_.confirmed_entries, key, {}, &ConfirmedEntry::key);
    return found.empty() ? 0 : found.front().samples.samples.size();
  }

  // Returns when packets of `first_link` began to reenter on the link of `entry`, or nullopt if the
  // link may have been named for them.
  std::optional<TimePoint> find_detour_start(const DirectedLink& first_link,
                                             const Entry& entry) const {
    const TimePoint naming_time = std::max(entry.naming_time, entries_.at(first_link).naming_time);
    if (evidence_.round_time > naming_time + kGracePeriod) return evidence_.round_time;
    const LinkObservation* first = evidence_.round.find_link(first_link);
    if (first == nullptr || !first->rates || !first->rates->has_onset_age_ms()) return std::nullopt;
    const TimePoint onset = evidence_.round_time - 1ms * first->rates->onset_age_ms();
    return onset > entry.naming_time ? std::optional(onset) : std::nullopt;
  }

  void record_earlier_flood(const DirectedLink& first_link, Entry& entry) const {
    const std::optional<TimePoint> start_time = find_detour_start(first_link, entry);
    if (!start_time) return;
    const bool was_flooding =
        entry.has_excess &&
        (!entry.excess_end_time || entry.excess_start_time + kGracePeriod < *start_time);
    entry.hold_start_time =
        std::max(entry.hold_start_time, was_flooding ? start_time : entry.excess_end_time);
  }

  void extend_detour(const DirectedLink& link, Entry& entry) const {
    const size_t known_count = entry.first_entries.size() + entry.exit_rates.size();
    for (const DirectedLink& first_entry : evidence_.tally.find_first_entries({link, entry.kind})) {
      if (!entries_.contains(first_entry)) continue;
      if (entry.first_entries.empty() && entry.kind <= EntryKind::kReentry) {
        record_earlier_flood(first_entry, entry);
      }
      entry.first_entries.insert(first_entry);
    }
    for (const DirectedLink& exit : find_exits_of_copies(evidence_.tally, link)) {
      if (has_capacity_for(entry.exit_rates, exit)) entry.exit_rates.try_emplace(exit);
    }
    // What seemed to be the link's own flood may have come by a way that was not known.
    if (entry.first_entries.empty() ||
        entry.first_entries.size() + entry.exit_rates.size() > known_count) {
      entry.has_own_flood = false;
    }
  }

  Detour get_detour(const DirectedLink& link, const Entry& entry) const {
    Detour detour{entry.first_entries};
    for (const auto& [exit, rate] : entry.exit_rates) detour.exits.insert(exit);
    if (!detour.first_entries.empty()) return detour;
    // A reentry that was adopted has no known first entries, so any ingress may be one.
    for (const auto& [other_link, other] : entries_) {
      if (other.kind == EntryKind::kIngress && other_link != link) {
        detour.first_entries.insert(other_link);
      }
    }
    return detour;
  }

  void update_entry_kind(const DirectedLink& link, Entry& entry) const {
    const size_t reentered_count = count_confirmed_samples({link, EntryKind::kReentry});
    if (entry.kind == EntryKind::kIngress && reentered_count == 0 && entry.first_entries.empty()) {
      return;
    }
    const Detour detour = get_detour(link, entry);
    const UpstreamState upstream = get_upstream_state(entries_, entry);
    const bool is_rate_settled = get_steady_duration(entry, upstream) >= kMaxRateLag;
    const auto [delivered_rate, offered_rate] =
        measure_own_traffic(evidence_.tally, link, is_mix_distorted_ ? entry.rule : std::nullopt,
                            detour, is_rate_settled);
    record_own_rate(link, delivered_rate, entry);
    // A limit that favors some packets can at most make the first entries' remainder look like the
    // link's own.
    if (is_rate_settled && (!is_mix_distorted_ || upstream.is_limited())) {
      record_own_rate(link, offered_rate, entry);
    }
    const EntryKey ingress{link, EntryKind::kIngress};
    if (entry.has_own_flood) {
      if (entry.kind == EntryKind::kReentry && link.direction == wire::DIRECTION_IN &&
          count_confirmed_samples(ingress) > 0 &&
          has_own_excess(evidence_.tally, link, evidence_.get_threshold_pps(link))) {
        entry.kind = EntryKind::kIngress;
      }
    } else if (reentered_count > 0 && is_rate_settled &&
               !(entry.has_excess && upstream.is_limited())) {
      const size_t sample_count =
          reentered_count + evidence_.tally.count_observed_samples(ingress, detour.first_entries);
      if (reentered_count >= kMinExclusiveFraction * sample_count) entry.kind = EntryKind::kReentry;
    }
  }

  // An own flood starts on significant evidence, and continues on much less.
  void record_own_rate(const DirectedLink& link, const RateEstimate& rate, Entry& entry) const {
    const double threshold_pps = evidence_.get_threshold_pps(link);
    const bool is_significant = rate.get_lower_bound() > threshold_pps + evidence_.tolerated_pps;
    entry.has_own_flood |= is_significant;
    // The samples may be those of a first entry that was unobserved and is about to be named.
    if (entry.first_entries.empty()) return;
    if (is_significant ||
        (entry.is_in_hold_time() && rate.pps > threshold_pps + evidence_.tolerated_pps / 2)) {
      entry.hold_start_time = entry.rate_time;
    }
  }

  bool is_boundary_explained(const DirectedLink& link, const Entry& entry) const {
    return !entry.first_entries.empty() &&
           evidence_.round.get_members().contains(entry.upstream_asn) &&
           count_confirmed_samples({link, entry.kind}) == 0 &&
           // Samples from other links say nothing about this one.
           (!entry.is_flooding() ||
            !evidence_.tally.find_first_entries({link, entry.kind}).empty());
  }

  const KindEvidence& evidence_;
  EntryMap& entries_;
  bool is_mix_distorted_ = false;
};

}  // namespace

void update_kinds_from_samples(const KindEvidence& evidence, EntryMap& entries) {
  KindUpdater(evidence, entries).update_kinds();
}

void update_kinds_from_rates(EntryMap& entries) {
  for (auto& [link, entry] : entries) {
    if (entry.kind > EntryKind::kReentry) continue;
    entry.has_own_flood &= entry.is_in_hold_time();
    const UpstreamState upstream = get_upstream_state(entries, entry);
    const bool has_outlasted_limits =
        upstream.is_limited() && get_steady_duration(entry, upstream) >= kGracePeriod;
    if (entry.has_excess && (entry.has_own_flood || has_outlasted_limits)) {
      entry.hold_start_time = entry.rate_time;
    }
    if (entry.kind == EntryKind::kIngress && is_relieved(entry, upstream)) {
      entry.kind = EntryKind::kReentry;
    }
  }
}

}  // namespace bifrost
