#include "incident/entry_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "common/protocol_limits.h"
#include "evidence/link_histories.h"
#include "evidence/link_map.h"
#include "evidence/rule_narrowing.h"
#include "incident/entry_kinds.h"
#include "incident/first_entries.h"
#include "incident/rule_evasion.h"

namespace bifrost {
namespace {

constexpr size_t kMaxEvidenceCount = 1024;
constexpr size_t kMinExplainingSampleCount = 3000;
constexpr double kMinExplainedFraction = 0.994;
constexpr double kMaxRemainderFraction = 0.1;  // Of the link's highest rate.

// The link's member counts only the samples that match the rule.
SampleSet select_evidence(const ConfirmedEntry& confirmed, const TrafficFilter& rule) {
  std::vector<Sample> samples = confirmed.samples.samples;
  std::erase_if(samples, [&](const Sample& sample) { return !rule.matches(sample.input); });
  SampleSet evidence{select_evenly(samples, kMaxEvidenceCount)};
  evidence.widen_errors(confirmed.samples);
  return evidence;
}

EntryKind get_entry_kind(wire::Placement placement) {
  if (placement == wire::PLACEMENT_INGRESS) return EntryKind::kIngress;
  return placement == wire::PLACEMENT_REENTRY ? EntryKind::kReentry : EntryKind::kAdjacent;
}

}  // namespace

void EntryTable::inherit_findings(const wire::IncidentFindings& findings, TimePoint report_time,
                                  TimePoint now) {
  const auto inherit_entries = [&](const auto& messages, EntryKind kind, EntryMap& entries) {
    for (const EntryMessage& message : messages) {
      entries[get_directed_link(message)] = decode_entry(message, kind, report_time, now);
      if (message.has_baseline_pps() && &entries == &entries_) {
        baselines_.inherit_baseline(get_directed_link(message), message.baseline_pps());
      } else if (message.has_baseline_pps() && message.direction() == wire::DIRECTION_IN) {
        baselines_.inherit_minor_entry(get_directed_link(message), message.baseline_pps());
      }
    }
  };
  inherit_entries(findings.ingress(), EntryKind::kIngress, entries_);
  inherit_entries(findings.reentries(), EntryKind::kReentry, entries_);
  inherit_entries(findings.boundaries(), EntryKind::kBoundary, entries_);
  inherit_entries(findings.minor_entries(), EntryKind::kIngress, minor_entries_);
  for (auto& [link, entry] : entries_) {
    std::erase_if(entry.first_entries,
                  [&](const auto& first) { return !entries_.contains(first); });
  }
  for (const auto& link : findings.path()) path_[get_directed_link(link)] = link;
  if (!entries_.empty()) first_naming_time_ = TimePoint::min();
}

void EntryTable::adopt_lease(const DirectedLink& link, const TrafficFilter& rule,
                             const wire::LeaseStatus& status, TimePoint now) {
  if (!has_capacity_for(entries_, link)) return;
  const auto [element, is_new] = entries_.try_emplace(link);
  Entry& entry = element->second;
  if (is_new) {
    const double bound = status.false_match_bound();
    entry.kind = get_entry_kind(status.limit().placement());
    entry.confirmation = {status.match_count(), bound >= 0 && bound < 1 ? bound : 1};
    minor_entries_.erase(link);
    first_naming_time_ = TimePoint::min();
  }
  // Another driver has located the entry behind an inherited boundary.
  if (const EntryKind kind = get_entry_kind(status.limit().placement());
      entry.kind > EntryKind::kReentry && kind <= EntryKind::kReentry) {
    entry.kind = kind;
    entry.first_entries.clear();
  }
  // Another driver has renewed the lease while this one was cut off from the link's rates.
  const bool has_missed_renewals =
      (entry.state == LimitState::kIdle || entry.state == LimitState::kRetired) &&
      now > entry.rate_time + kEvidenceWindow;
  if (!entry.last_flood_time || has_missed_renewals) entry.last_flood_time = now;
  if (rule.destination == filter_.destination && (!entry.rule || rule < *entry.rule)) {
    entry.rule = rule;
    entry.limit_pps = status.limit().rate_pps();
  }
}

bool EntryTable::exceeds_limit(const DirectedLink& link, const Entry& entry, double pps) const {
  const double threshold_pps = get_threshold_pps(link);
  // A link behind an unobserved exit keeps carrying what the first entry's limit passes.
  const double peak_pps = std::max(entry.peak_pps, get_peak_pps(path_, link));
  const bool is_remainder = !(entry.is_in_hold_time() && link.direction == wire::DIRECTION_IN) &&
                            pps < kMaxRemainderFraction * peak_pps &&
                            pps < threshold_pps + 2 * victim_.tolerated_pps;
  return !is_remainder && pps > std::max(entry.limit_pps, threshold_pps);
}

void EntryTable::record_link_rate(const DirectedLink& link, const LinkObservation* observation,
                                  TimePoint time) {
  Entry& entry = entries_.at(link);
  const wire::RateReport& rates = observation && observation->rates
                                      ? *observation->rates
                                      : wire::RateReport::default_instance();
  const double pps = rates.offered_pps();
  const bool follows_outage = entry.is_rate_unknown || time > entry.rate_time + kEvidenceWindow;
  entry.is_rate_unknown = observation && observation->has_gap && !exceeds_limit(link, entry, pps);
  if (entry.is_rate_unknown) return;
  if (follows_outage) {
    entry.rate_recovery_time = time;
    // Nothing shows that the flood ended before the outage did. A round follows that within 5 s.
    if (entry.is_limited() && entry.is_flooding()) {
      entry.last_flood_time = std::max(*entry.last_flood_time, time - kGracePeriod);
    }
  }
  entry.link_pps = pps;
  entry.link_error_pps = pps / std::sqrt(rates.observed_packet_count() + 1.0);
  if (pps > 0) entry.peak_pps = std::max(entry.peak_pps, rates.peak_pps());
  entry.rate_time = time;
}

void EntryTable::record_rates(const RoundResult& round, TimePoint time) {
  baselines_.record_round(round, time);
  for (auto& [link, entry] : entries_) {
    if (!round.get_members().contains(link.asn) || time <= entry.rate_time) continue;
    record_link_rate(link, round.find_link(link), time);
    record_exit_rates(round, path_, entry);
  }
  if (!is_flood_rate(std::max(get_flood_pps(), estimate_unlimited_flood_pps()))) return;
  for (auto& [link, entry] : entries_) {
    if (entry.rate_time == time && entry.state != LimitState::kRetired &&
        exceeds_limit(link, entry, entry.link_pps)) {
      entry.last_flood_time = std::max(entry.last_flood_time, std::optional(time));
    }
  }
  update_shares();
}

EvidenceOutcome EntryTable::record_evidence(const Tally& tally, const RoundResult& round,
                                            TimePoint time, SampleSource source) {
  const std::vector<ConfirmedEntry> confirmed_entries = tally.get_confirmed_entries();
  const KindEvidence kind_evidence{
      tally,
      round,
      time,
      confirmed_entries,
      source == SampleSource::kLinks,
      [this](const DirectedLink& link) { return get_threshold_pps(link); },
      victim_.tolerated_pps};
  update_kinds_from_samples(kind_evidence, entries_);
  const double named_fraction = measure_named_fraction(tally);
  const CandidateEvaluator evaluator(
      {victim_, baselines_, entries_, minor_entries_, first_naming_time_}, tally, round, time);
  std::vector<Candidate> candidates;
  bool has_changed = false;
  for (const ConfirmedEntry& confirmed : confirmed_entries) {
    const auto& [link, kind] = confirmed.key;
    const auto named = entries_.find(link);
    const bool is_named =
        named != entries_.end() &&
        !(named->second.state == LimitState::kRetired && kind == EntryKind::kIngress);
    if (is_named && kind >= named->second.kind) {
      // The member that chose the samples must not widen the rule of another member's limit.
      const bool keeps_rule =
          source == SampleSource::kLinks && named->second.is_limited() && named->second.rule;
      if (kind == named->second.kind && !keeps_rule)
        has_changed |= refresh_entry(named->second, confirmed);
      // The link's member tests only that the samples crossed the link, whatever their kind.
      if (link.direction == wire::DIRECTION_IN && kind == EntryKind::kReentry &&
          named->second.awaits_limit() && !named->second.evidence.samples.empty() &&
          confirmed.samples.get_newest_time() > named->second.evidence.get_newest_time()) {
        named->second.evidence = select_evidence(confirmed, named->second.rule.value_or(filter_));
      }
    } else if (!is_named || named->second.kind != EntryKind::kReentry ||
               (named->second.has_own_flood && link.direction == wire::DIRECTION_OUT)) {
      candidates.push_back(evaluator.measure_candidate(confirmed, named_fraction));
    }
  }
  defer_possible_reentries(candidates, tally, time);
  has_changed |= remove_possible_transit(candidates, time);
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return candidate.confirmed->key.kind == EntryKind::kAdjacent &&
           std::ranges::none_of(entries_, [&](const auto& named) {
             return named.second.kind == EntryKind::kIngress &&
                    named.second.state == LimitState::kBlocked &&
                    named.first.asn == candidate.confirmed->upstream_asn;
           });
  });
  if (name_candidates(candidates, time)) {
    has_changed = true;
    update_kinds_from_samples(kind_evidence, entries_);
  }
  infer_missing_baselines(evaluator);
  has_changed |= apply_recent_samples(tally, round);
  update_path(entries_, tally, path_);
  const double explained_fraction =
      measure_named_fraction(tally) +
      victim_.profile.baseline_pps / std::max(victim_.profile.peak_pps, 1.0);
  return {has_changed, tally.get_sample_count() >= kMinExplainingSampleCount &&
                           explained_fraction >= kMinExplainedFraction};
}

double EntryTable::measure_named_fraction(const Tally& tally) const {
  std::set<EntryKey> keys;
  for (const auto& [link, entry] : entries_) keys.insert(keys.end(), {link, EntryKind::kIngress});
  return tally.measure_sample_fraction(keys);
}

bool EntryTable::name_candidates(const std::vector<Candidate>& candidates, TimePoint time) {
  std::vector<double> excess_pps;
  double flood_pps = get_flood_pps();
  for (const Candidate& candidate : candidates) {
    const ExcessMeasurement& measurement = candidate.measurement;
    excess_pps.push_back(measurement.excess_pps);
    if (measurement.excess_pps > 0) {
      flood_pps += measurement.offered_pps - get_baseline_pps(candidate.confirmed->key.link);
    }
  }
  // Legitimate traffic that is missing on some links may have been rerouted to others.
  const double rerouted_pps = baselines_.get_missing_pps();
  const std::vector<bool> is_minor =
      select_minor_entries(excess_pps, victim_.tolerated_pps + 2 * rerouted_pps);
  const std::vector<bool> is_undated = find_undated_candidates(candidates, entries_, victim_);
  bool has_named = false;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const Candidate& candidate = candidates[index];
    const auto& [link, kind] = candidate.confirmed->key;
    if (!is_minor[index] && is_flood_rate(flood_pps) && !is_undated[index]) {
      has_named |= name_entry(candidate);
    } else if (kind == EntryKind::kIngress && !entries_.contains(link) &&
               has_capacity_for(minor_entries_, link)) {
      minor_entries_[link] = {.confirmation = candidate.confirmed->confirmation,
                              .link_pps = candidate.measurement.offered_pps};
    }
  }
  if (has_named) {
    first_naming_time_ = first_naming_time_.value_or(time);
    update_shares();
  }
  return has_named;
}

bool EntryTable::name_entry(const Candidate& candidate) {
  const auto& [link, kind] = candidate.confirmed->key;
  if (!has_capacity_for(entries_, link)) return false;
  const auto [element, is_new] = entries_.try_emplace(link);
  Entry& entry = element->second;
  // What upstream limits let through does not change an entry's kind.
  if (!is_new && entry.state != LimitState::kRetired &&
      (entry.kind <= kind || (entry.kind > EntryKind::kReentry &&
                              candidate.measurement.excess_pps <= 2 * victim_.tolerated_pps))) {
    return false;
  }
  minor_entries_.erase(link);
  // The first entries of a boundary are those of its transit, which does not reenter there.
  if (entry.kind > EntryKind::kReentry && kind <= EntryKind::kReentry) entry.first_entries.clear();
  entry.kind = kind;
  if (entry.state == LimitState::kRetired) entry.state = LimitState::kIdle;
  spdlog::info("{}: {} link {} is an entry with an excess of {:.0f} pps and {} matches", filter_,
               link.asn, link.id, candidate.measurement.excess_pps,
               candidate.confirmed->confirmation.match_count);
  // The rate of an entry that changes its kind is already known, and may be newer.
  entry.link_pps = std::max(entry.link_pps,
                            candidate.measurement.offered_pps / candidate.confirmed->link_fraction);
  entry.max_baseline_pps = candidate.max_baseline_pps;
  entry.rate_time = is_new ? candidate.flood_time : std::max(entry.rate_time, candidate.flood_time);
  entry.last_flood_time = std::max(entry.last_flood_time, std::optional(candidate.flood_time));
  if (is_new) entry.naming_time = entry.rate_time;
  refresh_entry(entry, *candidate.confirmed);
  return true;
}

bool EntryTable::refresh_entry(Entry& entry, const ConfirmedEntry& confirmed) const {
  entry.upstream_asn = confirmed.upstream_asn;
  entry.link_fraction = confirmed.link_fraction;
  if (confirmed.confirmation.match_count > entry.confirmation.match_count) {
    entry.confirmation = confirmed.confirmation;
  }
  const std::optional<TrafficFilter> previous_rule = entry.rule;
  if (!entry.rule) {
    const double baseline_fraction =
        get_baseline_pps(confirmed.key.link) / std::max(entry.link_pps, 1.0);
    entry.rule = narrow_rule(filter_, confirmed.samples, baseline_fraction);
  } else if (entry.state != LimitState::kBlocked &&
             evades_rule(entry, confirmed, get_threshold_pps(confirmed.key.link))) {
    entry.rule = filter_;
  }
  entry.evidence = select_evidence(confirmed, *entry.rule);
  return entry.rule != previous_rule;
}

// Returns true if a rule was widened.
bool EntryTable::apply_recent_samples(const Tally& tally, const RoundResult& round) {
  bool has_widened = false;
  for (auto& [link, entry] : entries_) {
    const std::optional<RecentShare> share = tally.measure_recent_share({link, entry.kind});
    if (!share) continue;
    if (entry.kind == EntryKind::kReentry && link.direction == wire::DIRECTION_OUT) {
      entry.link_fraction = share->link_fraction;
    }
    if (entry.rule && entry.rule != filter_ &&
        passes_limit(entries_, link, *share, round, get_threshold_pps(link))) {
      spdlog::warn("{}: the flood passes the limit at {} link {}; removing the rule's narrowing",
                   filter_, link.asn, link.id);
      entry.rule = filter_;
      has_widened = true;
    }
  }
  return has_widened;
}

// A reentering flood starts and is limited faster than a tally's mix follows, so the link's other
// samples can be credited with its rate. Another tally may hold only those samples.
void EntryTable::defer_possible_reentries(std::vector<Candidate>& candidates, const Tally& tally,
                                          TimePoint time) {
  std::erase_if(reentry_times_,
                [&](const auto& reentry) { return reentry.second < time - kEvidenceWindow; });
  for (const Candidate& candidate : candidates) {
    const auto& [link, kind] = candidate.confirmed->key;
    if (kind == EntryKind::kReentry && link.direction == wire::DIRECTION_IN &&
        has_capacity_for(reentry_times_, link)) {
      reentry_times_[link] = time;
    }
  }
  for (Candidate& candidate : candidates) {
    const auto& [link, kind] = candidate.confirmed->key;
    const ExcessMeasurement& measurement = candidate.measurement;
    if (kind == EntryKind::kIngress && reentry_times_.contains(link) &&
        measurement.excess_pps > 0 && candidate.flood_time == time &&
        !has_own_excess(tally, link, measurement.offered_pps - measurement.excess_pps)) {
      candidate.transit = TransitResult::kDeferred;
    }
  }
}

// Returns true if a candidate starts to wait for further samples.
bool EntryTable::remove_possible_transit(std::vector<Candidate>& candidates, TimePoint time) {
  bool has_deferred = false;
  std::erase_if(candidates, [&](const Candidate& candidate) {
    const TransitResult result = candidate.transit;
    has_deferred |=
        result == TransitResult::kDeferred && candidate.confirmed->key.kind == EntryKind::kIngress;
    return result != TransitResult::kOwnTraffic;
  });
  return has_deferred && std::exchange(last_deferral_time_, time) < time - kEvidenceWindow;
}

void EntryTable::infer_missing_baselines(const CandidateEvaluator& evaluator) {
  for (auto& [link, entry] : entries_) {
    if (entry.kind != EntryKind::kIngress || baselines_.find_baseline(link)) continue;
    entry.inferred_baseline_pps = evaluator.infer_baseline_pps(link);
  }
}

void EntryTable::update_shares() {
  double total_pps = get_flood_pps();
  for (const auto& [link, entry] : minor_entries_) total_pps += get_flood_pps(link, entry);
  if (total_pps <= 0) return;
  for (auto* entries : {&entries_, &minor_entries_}) {
    for (auto& [link, entry] : *entries) {
      entry.share = std::min(1.0, get_flood_pps(link, entry) / total_pps);
    }
  }
}

double EntryTable::get_baseline_pps(const DirectedLink& link) const {
  return baselines_.get_legitimate_pps(link);
}

double EntryTable::get_threshold_pps(const DirectedLink& link) const {
  if (!baselines_.find_baseline(link) || baselines_.includes_dropped_flood(link)) {
    // An inherited entry was named with a bound of at least this.
    const double min_bound_pps =
        (may_carry_transit({link, entries_.at(link).kind}) ? 1 : kMinResidualFraction) *
        victim_.profile.baseline_pps;
    double bound_pps = entries_.at(link).max_baseline_pps.value_or(min_bound_pps);
    if (const std::optional<double> inferred_pps = entries_.at(link).inferred_baseline_pps) {
      const double residual_pps = kMinResidualFraction * victim_.profile.baseline_pps;
      bound_pps = std::min(bound_pps, std::max(*inferred_pps, residual_pps));
    }
    return get_excess_threshold(std::nullopt, {.baseline_pps = bound_pps});
  }
  return std::min(
      get_excess_threshold(baselines_.find_baseline(link), victim_.profile),
      std::max(get_excess_threshold(std::nullopt, victim_.profile), 2 * get_baseline_pps(link)));
}

bool EntryTable::is_flood_rate(double flood_pps) const {
  const double baseline_pps = victim_.profile.baseline_pps;
  return std::max(baseline_pps + flood_pps, victim_.delivered_pps) >
         2 * baseline_pps + victim_.tolerated_pps;
}

double EntryTable::get_flood_pps(const DirectedLink& link, const Entry& entry) const {
  return std::max(0.0, entry.get_offered_pps() - get_baseline_pps(link));
}

double EntryTable::get_flood_pps() const {
  std::map<EntryKind, double> sums;
  for (const auto& [link, entry] : entries_) sums[entry.kind] += get_flood_pps(link, entry);
  // Reentries and adjacent links carry packets that another entry has counted, if it is known.
  return std::max({sums[EntryKind::kIngress] + sums[EntryKind::kBoundary],
                   sums[EntryKind::kReentry], sums[EntryKind::kAdjacent]});
}

// Returns what the victim would receive beyond its baseline if the limits ended. Unlike the
// entries' sum, this includes unnamed floods and needs no samples from behind a limit.
double EntryTable::estimate_unlimited_flood_pps() const {
  double flood_pps = std::max(0.0, victim_.delivered_pps - victim_.profile.baseline_pps);
  for (const auto& [link, entry] : entries_) {
    if (entry.is_limited()) flood_pps += std::max(0.0, entry.link_pps - entry.limit_pps);
  }
  return flood_pps;
}

double EntryTable::get_corroborated_flood_pps() const {
  std::map<Asn, double> sums;
  for (const auto& [link, entry] : entries_) {
    if (entry.kind == EntryKind::kIngress) sums[link.asn] += get_flood_pps(link, entry);
  }
  return sum_without_largest(sums);
}

void EntryTable::add_entries(wire::IncidentFindings& findings, TimePoint now) const {
  const auto add_kind = [&](const auto& entries, EntryKind kind, auto* messages) {
    for (const auto& [link, entry] : entries) {
      if (entry.kind != kind) continue;
      EntryMessage& message = *messages->Add() = encode_entry(link, entry, now);
      if (const auto baseline = baselines_.find_baseline(link)) {
        message.set_baseline_pps(baseline->pps);
      }
    }
    std::stable_sort(
        messages->pointer_begin(), messages->pointer_end(),
        [](const auto* left, const auto* right) { return left->share() > right->share(); });
  };
  add_kind(entries_, EntryKind::kIngress, findings.mutable_ingress());
  add_kind(entries_, EntryKind::kReentry, findings.mutable_reentries());
  add_kind(entries_, EntryKind::kBoundary, findings.mutable_boundaries());
  add_kind(minor_entries_, EntryKind::kIngress, findings.mutable_minor_entries());
  for (const auto& [link, message] : path_) *findings.add_path() = message;
}

}  // namespace bifrost
