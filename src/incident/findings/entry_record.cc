#include "incident/findings/entry_record.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "evidence/confirmed_path.h"
#include "evidence/link_map.h"

namespace bifrost {
namespace {

using EntryMessage = wire::IncidentFindings::Entry;

constexpr size_t kMaxSampleInputCount = 16;
// A probe's count reaches a new rate within this time, and each one at a different instant.
constexpr Duration kCountSettlingTime = 2s;
constexpr double kMinCountedFraction = 0.75;

bool is_named(const EntryVerdict& entry) {
  return entry.verdict == wire::VERDICT_FLOOD && entry.kind <= EntryKind::kReentry;
}

bool is_suspect(const EntryVerdict& entry) {
  return entry.reason == wire::VERDICT_REASON_SUSPECT;
}

template <typename Message>
void set_link(const DirectedLink& link, const Confirmation& confirmation, Message& message) {
  message.set_asn(link.asn.value);
  message.set_link(link.id.value);
  message.set_direction(link.direction);
  message.set_match_count(confirmation.match_count);
  message.set_false_match_bound(confirmation.false_match_bound);
}

EntryMessage encode_entry(const DirectedLink& link, const EntryVerdict& entry) {
  EntryMessage message;
  set_link(link, entry.confirmation, message);
  message.set_boundary_asn(entry.upstream_asn.value);
  message.set_verdict(entry.verdict);
  message.set_evidence_grade(entry.confirmation.grade);
  message.set_reason(entry.reason);
  if (entry.ceiling_pps) message.set_ceiling_pps(*entry.ceiling_pps);
  message.set_suspect_count(entry.suspect_count);
  message.set_normal_count(entry.normal_count);
  if (entry.judged_pps > 0) message.set_judged_pps(entry.judged_pps);
  return message;
}

EntryVerdict decode_named_entry(const EntryMessage& message, EntryKind kind) {
  const bool has_verdict = message.verdict() == wire::VERDICT_FLOOD;
  return {.kind = kind,
          .confirmation = {message.match_count(), message.false_match_bound(),
                           message.evidence_grade()},
          .verdict = wire::VERDICT_FLOOD,
          .reason = has_verdict ? message.reason() : wire::VERDICT_REASON_LIMIT_EXCEEDED,
          .ceiling_pps =
              message.has_ceiling_pps() ? std::optional(message.ceiling_pps()) : std::nullopt,
          .suspect_count = message.suspect_count(),
          .normal_count = message.normal_count(),
          .judged_pps = message.judged_pps()};
}

// True if the traffic that leaves the victim's member has fallen while it still enters the
// alliance, as it does behind a limit.
bool has_fallen(const RoundResult& round) {
  const MemberObservation* origin = round.find_member(round.get_origin());
  if (origin == nullptr) return false;
  double offered_pps = 0;
  double peak_pps = 0;
  for (const LinkObservation& link : origin->links) {
    if (!link.is_edge() || link.is_inbound() || link.rates.empty()) continue;
    offered_pps += link.get_offered_pps();
    peak_pps += link.rates.front().peak_pps();
  }
  double entering_pps = 0;
  for (const MemberObservation& member : round.get_members() | std::views::values) {
    for (const LinkObservation& link : member.links) {
      if (link.is_edge() && link.is_inbound()) entering_pps += link.get_offered_pps();
    }
  }
  const double min_pps = kMinCountedFraction * peak_pps;
  return offered_pps < min_pps && entering_pps >= min_pps;
}

// True if `link` has only the mean of a second that began before its probe counted the filter.
bool may_dilute_new_flood(const LinkObservation* link) {
  return link != nullptr && !link->rates.empty() && !link->rates.front().is_exact() &&
         !link->rates.front().has_watched_pps();
}

void report_verdict(const std::string& incident_id, const DirectedLink& link,
                    const EntryVerdict& entry) {
  const std::string verdict = to_string(entry.verdict);
  const std::string reason = to_string(entry.reason);
  get_counter("incident_verdicts_total", "Verdicts on entries, counted when they change.",
              {{"verdict", verdict}, {"reason", reason}})
      .Increment();
  spdlog::info("incident {}: {} link {} is {} ({}): {} matches, {} suspect, {} normal", incident_id,
               link.asn, link.id, verdict, reason, entry.confirmation.match_count,
               entry.suspect_count, entry.normal_count);
}

auto& select_list(const EntryVerdict& entry, wire::IncidentFindings& findings) {
  if (entry.kind == EntryKind::kBoundary) return *findings.mutable_boundaries();
  if (entry.verdict == wire::VERDICT_LEGITIMATE) return *findings.mutable_minor_entries();
  if (entry.verdict == wire::VERDICT_UNDECIDED) return *findings.mutable_undecided_entries();
  return entry.kind == EntryKind::kReentry ? *findings.mutable_reentries()
                                           : *findings.mutable_ingress();
}

// Another incident's rules may hide a part of the flood even from the first round.
bool has_dropping_rule(const RoundOutcome& outcome) {
  return std::ranges::any_of(outcome.reports | std::views::values, [](const auto& report) {
    return std::ranges::any_of(report.leases(), [](const wire::LeaseStatus& lease) {
      return lease.dropped_packet_count() > 0;
    });
  });
}

}  // namespace

void EntryRecord::inherit_findings(const wire::IncidentFindings& findings) {
  const auto get_pps = [](const EntryMessage& message) {
    return message.verdict() == wire::VERDICT_FLOOD ? message.unlimited_pps()
                                                    : message.offered_pps();
  };
  std::map<DirectedLink, EntryRate> rates;
  for (const EntryMessage& message : findings.ingress()) {
    rates[get_directed_link(message)] = {get_pps(message), get_pps(message)};
    entries_[get_directed_link(message)] = decode_named_entry(message, EntryKind::kIngress);
  }
  for (const EntryMessage& message : findings.reentries()) {
    entries_[get_directed_link(message)] = decode_named_entry(message, EntryKind::kReentry);
    rates[get_directed_link(message)] = {get_pps(message), 0};
  }
  for (const EntryMessage& message : findings.undecided_entries()) {
    if (message.reason() != wire::VERDICT_REASON_SUSPECT) continue;
    EntryVerdict& entry = entries_[get_directed_link(message)] =
        decode_named_entry(message, EntryKind::kIngress);
    std::tie(entry.verdict, entry.reason) = std::pair(message.verdict(), message.reason());
    peers_[get_directed_link(message)] = message.peers();
  }
  for (const auto* list : {&findings.ingress(), &findings.reentries()}) {
    for (const EntryMessage& message : *list) peers_[get_directed_link(message)] = message.peers();
  }
  if (!rates.empty()) first_name_time_ = TimePoint::min();
  const bool has_share = !findings.ingress().empty() && findings.ingress(0).share() > 0;
  rates_.inherit_rates(rates,
                       has_share ? get_pps(findings.ingress(0)) / findings.ingress(0).share() : 0);
  for (const auto& link : findings.path()) path_[get_directed_link(link)] = link;
  for (const int vector : findings.vectors()) vectors_.insert(static_cast<Vector>(vector));
  sample_inputs_.assign(findings.sample_inputs().begin(), findings.sample_inputs().end());
}

// A limit hides its entry from a driver that did not order it.
void EntryRecord::add_limited_entries(const LimitPlan& plan, const LeaseSet& leases,
                                      std::map<DirectedLink, EntryVerdict>& entries) {
  for (const auto& [key, lease] : leases.get_leases()) {
    const auto desired = plan.limits.find({key.link, key.rule});
    if (!lease.is_held() || desired == plan.limits.end() ||
        (desired->second.is_manual && !desired->second.hides_flood) ||
        lease.requested.placement() == wire::PLACEMENT_FALLBACK) {
      continue;
    }
    EntryVerdict& entry = entries[key.link];
    if (is_named(entry)) continue;
    entry = {.kind = lease.requested.placement() == wire::PLACEMENT_REENTRY ? EntryKind::kReentry
                                                                            : EntryKind::kIngress,
             .confirmation = {lease.status->match_count(), lease.status->false_match_bound()},
             .verdict = wire::VERDICT_FLOOD,
             .reason = wire::VERDICT_REASON_LIMIT_EXCEEDED,
             .ceiling_pps = entry.ceiling_pps};
    if (plan.entries.contains(key.link)) continue;
    const double pps = std::max(desired->second.get_peak_pps(), lease.requested.rate_pps());
    rates_.add_hidden_entry(key.link, {pps, entry.kind == EntryKind::kReentry ? 0 : pps});
    uncounted_links_.insert(key.link);
    first_name_time_ = TimePoint::min();
  }
}

// The filter of another driver's rule has no count yet, but the incident's filter does.
void EntryRecord::add_hidden_rates(const CountFinder& find_count) {
  const CountFinder find_sampled_count = [&, hidden = uncounted_links_](const DirectedLink& link) {
    return hidden.contains(link) ? std::nullopt : find_count(link);
  };
  std::erase_if(uncounted_links_, [&](const DirectedLink& link) {
    const double counted_pps = find_count(link).value_or(LinkCount{}).offered_pps;
    if (counted_pps <= 0) return false;
    const EntryRate rate = rates_.get_rate(link);
    // The other entries' means may include a time before the flood.
    const double pps = rates_.convert_count(std::max(counted_pps, rate.pps), find_sampled_count);
    if (pps != rate.pps) rates_.add_hidden_entry(link, {pps, rate.first_entry_pps > 0 ? pps : 0});
    return true;
  });
}

// The peers that flood now come first. Those that the flood has left stay, with a share of 0.
Peers EntryRecord::list_peers(const DirectedLink& link, const CountFinder& find_count) const {
  const auto recorded = peers_.find(link);
  Peers earlier = recorded == peers_.end() ? Peers() : recorded->second;
  const std::shared_ptr<const Peers> current = find_count(link).value_or(LinkCount{}).peers;
  if (!current) return earlier;
  Peers peers = *current;
  for (wire::Peer& peer : earlier) {
    peer.clear_share();
    merge_peer(peer, peers);
  }
  keep_largest_peers(peers);
  return peers;
}

void EntryRecord::record_peers(const CountFinder& find_count) {
  for (const auto& [link, entry] : entries_) {
    if (is_named(entry) || is_suspect(entry)) peers_[link] = list_peers(link, find_count);
  }
}

bool EntryRecord::record_plan(const std::string& incident_id, const LimitPlan& plan,
                              const LeaseSet& leases) {
  for (const auto& [link, state] : plan.limit_states) {
    if (state == wire::LIMIT_STATE_INEFFECTIVE && limit_states_[link] != state) {
      spdlog::warn("incident {}: the flood still arrives despite the rule at {} link {}",
                   incident_id, link.asn, link.id);
    }
  }
  limit_states_ = plan.limit_states;
  proposals_ = plan.proposals;
  flooded_links_.clear();
  for (const auto& [link, entry] : plan.entries) {
    if (is_named(entry) || is_suspect(entry)) flooded_links_.insert(link);
  }
  for (const LimitKey& key : plan.limits | std::views::keys) flooded_links_.insert(key.link);
  std::map<DirectedLink, EntryVerdict> entries = plan.entries;
  for (const auto& [link, previous] : entries_) {
    if ((!is_named(previous) && !is_suspect(previous)) || !has_capacity_for(entries, link))
      continue;
    EntryVerdict& entry = entries[link];
    if (!is_named(entry) && (is_named(previous) || !is_suspect(entry))) entry = previous;
  }
  add_limited_entries(plan, leases, entries);
  bool has_new_name = false;
  for (const auto& [link, entry] : entries) {
    const auto previous = entries_.find(link);
    const bool is_known = previous != entries_.end();
    has_new_name |= is_named(entry) && !(is_known && is_named(previous->second));
    if (!is_known || previous->second.verdict != entry.verdict) {
      report_verdict(incident_id, link, entry);
    }
  }
  entries_ = std::move(entries);
  vectors_.insert(plan.vectors.begin(), plan.vectors.end());
  for (const LimitKey& key : plan.limits | std::views::keys) vectors_.insert(key.rule.vector);
  return has_new_name;
}

void EntryRecord::record_path(const SampleStream& stream) {
  std::set<DirectedLink> keys;
  for (const ConfirmedEntry& entry : stream.found.entries) {
    const auto judged = entries_.find(entry.key.link);
    if (judged == entries_.end() || judged->second.verdict != wire::VERDICT_FLOOD) continue;
    keys.insert(entry.key.link);
    if (!sample_inputs_.empty() || entry.groups.empty()) continue;
    const auto largest = std::ranges::max_element(
        entry.groups, {}, [](const GroupEvidence& group) { return group.samples.samples.size(); });
    for (const Sample& sample : select_evenly(largest->samples.samples, kMaxSampleInputCount)) {
      sample_inputs_.emplace_back(sample.input.get_bytes().begin(), sample.input.get_bytes().end());
    }
  }
  if (keys.empty()) return;
  for (const auto& [observation, confirmation] : find_path(stream.window, keys)) {
    if (!has_capacity_for(path_, observation->link)) continue;
    wire::IncidentFindings::PathLink& message = path_[observation->link];
    if (confirmation.match_count < message.match_count()) continue;
    set_link(observation->link, confirmation, message);
    message.set_kind(observation->kind);
    message.set_peer_asn(observation->peer_asn.value);
    message.set_offered_pps(std::max(message.offered_pps(), observation->get_offered_pps()));
  }
}

void EntryRecord::record_rates(const SampleStream& stream, const RoundOutcome& outcome,
                               const CountFinder& find_count, const FloodState& flood) {
  if (!outcome.is_update) {
    if (settled_rates_) rates_ = *std::exchange(settled_rates_, std::nullopt);
    if (outcome.is_preliminary) settled_rates_ = rates_;
  }
  add_hidden_rates(find_count);
  record_peers(find_count);
  if (has_named_entry()) first_name_time_ = std::min(first_name_time_, outcome.start_time);
  const bool may_be_limited = first_name_time_ < outcome.start_time;
  // The traffic before and after a flood does not dilute its entries' shares.
  const bool needs_uploads =
      stream.source == SampleSource::kOffered && !(flood.is_current && flood.is_fully_sampled);
  const auto shows_flood = [&](const ConfirmedEntry& found) {
    const auto entry = entries_.find(found.key.link);
    return entry != entries_.end() && is_named(entry->second) &&
           entry->second.reason != wire::VERDICT_REASON_LIMIT_EXCEEDED;
  };
  const bool needs_counts =
      may_be_limited || has_dropping_rule(outcome) ||
      (stream.source == SampleSource::kVictim &&
       (has_fallen(*outcome.result) || lacks_counted_packets(*outcome.result)));
  // A new name may have no limit yet to date its flood, but the counts show that it lasts.
  const bool is_current =
      flood.is_current ||
      (flood.has_new_name && stream.source == SampleSource::kVictim &&
       !outcome.result->get_samples().is_partial && lacks_counted_packets(*outcome.result));
  if (is_current && needs_counts && (stream.source == SampleSource::kVictim || needs_uploads)) {
    std::map<DirectedLink, double> counted_pps;
    double total_pps = 0;
    bool has_diluted_count = false;
    for (const auto& [link, entry] : entries_) {
      const std::optional<LinkCount> count = find_count(link);
      // The victim's samples already have a sampled link's packets, as untraced ones.
      const bool is_untraced =
          entry.confirmation.grade != wire::EVIDENCE_GRADE_DIGEST &&
          !(limit_states_.contains(link) && limit_states_.at(link) == wire::LIMIT_STATE_LIMITED);
      if (!count || is_untraced) continue;
      counted_pps[link] = count->offered_pps;
      if (entry.kind != EntryKind::kReentry) total_pps += count->offered_pps;
      has_diluted_count |= is_named(entry) && may_dilute_new_flood(outcome.result->find_link(link));
    }
    // The samples from before the limits give better shares than counts that lag behind the flood.
    const bool are_counts_late = outcome.start_time - kCountSettlingTime < first_name_time_ &&
                                 (has_diluted_count || total_pps < kMinCountedFraction * flood.pps);
    if (flood.has_new_name || !are_counts_late)
      rates_.add_round(stream.window, outcome, counted_pps);
  } else if (stream.source == SampleSource::kVictim) {
    if (flood.has_new_name || flood.is_current || !has_named_entry())
      rates_.add_round(stream.window, outcome, {});
  } else if (flood.has_new_name && (stream.source == SampleSource::kHistory || needs_uploads) &&
             std::ranges::any_of(stream.found.entries, shows_flood)) {
    if (!may_be_limited) rates_.discount_rounds();
    rates_.add_stream(stream, find_count, flood.pps, outcome.unreached);
  }
  add_missing_rates(stream, outcome, find_count, flood.pps);
  if (has_named_entry()) add_unnamed_rates(outcome, find_count);
}

// Another incident's rule can hide an entry's flood from the samples. That flood is still a part of
// the total.
void EntryRecord::add_unnamed_rates(const RoundOutcome& outcome, const CountFinder& find_count) {
  for (const auto& [asn, report] : outcome.reports) {
    for (const wire::LeaseStatus& lease : report.leases()) {
      const DirectedLink link{asn, LinkId{lease.limit().link()}, lease.limit().direction()};
      const std::optional<LinkCount> count = find_count(link);
      const auto entry = entries_.find(link);
      if (!count || (entry != entries_.end() && is_named(entry->second)) ||
          lease.dropped_packet_count() == 0 ||
          lease.limit().placement() != wire::PLACEMENT_INGRESS ||
          link.direction != wire::DIRECTION_IN) {
        continue;
      }
      const double pps = rates_.convert_count(count->offered_pps, find_count);
      if (rates_.get_rate(link).pps < pps / 2) rates_.add_hidden_entry(link, {pps, pps});
    }
  }
}

// The other entries' rates stay, because `stream` may lack them or the answers that locate them.
void EntryRecord::add_missing_rates(const SampleStream& stream, const RoundOutcome& outcome,
                                    const CountFinder& find_count, double flood_pps) {
  for (const ConfirmedEntry& entry : stream.found.entries) {
    const DirectedLink& link = entry.key.link;
    if (entry.key.kind == EntryKind::kAdjacent || !entries_.contains(link) ||
        entry.confirmation.grade != wire::EVIDENCE_GRADE_DIGEST) {
      continue;
    }
    const double first_entry_fraction =
        entry.key.kind == EntryKind::kBoundary ? 0 : 1 - entry.reentry_fraction;
    const std::optional<LinkCount> count = find_count(link);
    const bool is_counted =
        stream.source == SampleSource::kLinks && count && count->offered_pps > 0;
    if (rates_.get_rate(link).pps > 0) {
      // Uploads can name a flood that began after the victim's rounds.
      const bool is_uploaded =
          stream.source == SampleSource::kOffered && count &&
          link.direction == wire::DIRECTION_IN &&
          rates_.get_rate(link).pps < entry.sample_fraction * rates_.get_total_pps() / 2;
      if ((is_counted || is_uploaded) && is_named(entries_.at(link))) {
        // `stream` may span more time than the victim's rounds, so `count` bounds the rate.
        rates_.raise_packet_count(link, entry.confirmation.match_count, first_entry_fraction,
                                  rates_.convert_count(count->offered_pps, find_count));
      }
    } else if (is_counted || rates_.get_total_pps() > 0) {
      const double counted_pps = count ? rates_.convert_count(count->offered_pps, find_count) : 0;
      double pps = is_counted ? counted_pps : entry.sample_fraction * rates_.get_total_pps();
      // The window may have rounds in which the link was unobserved or limited.
      if (count && link.direction == wire::DIRECTION_IN && entry.key.kind == EntryKind::kIngress)
        pps = std::max(pps, counted_pps);
      rates_.add_hidden_entry(link, {pps, first_entry_fraction * pps});
    } else {
      rates_.add_stream(stream, find_count, flood_pps, outcome.unreached);
    }
  }
}

bool EntryRecord::has_named_entry() const {
  return std::ranges::any_of(entries_ | std::views::values, is_named);
}

void EntryRecord::add_to_findings(const CountFinder& find_count,
                                  wire::IncidentFindings& findings) const {
  double listed_pps = 0;
  std::vector<std::pair<double, const DirectedLink*>> sorted;
  for (const auto& [link, entry] : entries_) {
    const EntryRate rate = rates_.get_rate(link);
    const bool is_boundary = entry.kind == EntryKind::kBoundary;
    if (!is_boundary) listed_pps += rate.first_entry_pps;
    if (!is_boundary || entry.verdict != wire::VERDICT_LEGITIMATE)
      sorted.emplace_back(rate.pps, &link);
  }
  // The rounds' total lacks what the limits of a silent member drop.
  const double total_pps = std::max(listed_pps, rates_.get_total_pps());
  std::ranges::stable_sort(sorted, std::greater{},
                           [](const auto& element) { return element.first; });
  for (const auto& [pps, link] : sorted) {
    const EntryVerdict& entry = entries_.at(*link);
    EntryMessage& message = *select_list(entry, findings).Add() = encode_entry(*link, entry);
    message.set_unlimited_pps(pps);
    if (entry.verdict != wire::VERDICT_LEGITIMATE)
      *message.mutable_peers() = list_peers(*link, find_count);
    const auto state = limit_states_.find(*link);
    message.set_limit_state(state == limit_states_.end() ? wire::LIMIT_STATE_NO_FLOOD
                                                         : state->second);
    message.set_has_flood_ended((is_named(entry) || is_suspect(entry)) &&
                                !flooded_links_.contains(*link));
    message.set_share(pps > 0 ? pps / std::max(pps, total_pps) : 0);
    message.set_offered_pps(find_count(*link).value_or(LinkCount{}).offered_pps);
  }
  for (const auto& link : path_ | std::views::values) *findings.add_path() = link;
  for (const auto& proposal : proposals_ | std::views::values) *findings.add_proposals() = proposal;
  for (const Vector vector : vectors_) findings.add_vectors(vector);
  findings.mutable_sample_inputs()->Add(sample_inputs_.begin(), sample_inputs_.end());
}

}  // namespace bifrost
