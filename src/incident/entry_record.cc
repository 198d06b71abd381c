#include "incident/entry_record.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/metrics.h"
#include "evidence/link_map.h"

namespace bifrost {
namespace {

using EntryMessage = wire::IncidentFindings::Entry;

constexpr size_t kMaxSampleInputCount = 16;

bool is_named(const JudgedEntry& entry) {
  return entry.verdict == wire::VERDICT_FLOOD && entry.kind <= EntryKind::kReentry;
}

template <typename Message>
void set_link(const DirectedLink& link, const Confirmation& confirmation, Message& message) {
  message.set_asn(link.asn.value);
  message.set_link(link.id.value);
  message.set_direction(link.direction);
  message.set_match_count(confirmation.match_count);
  message.set_false_match_bound(confirmation.false_match_bound);
}

EntryMessage encode_entry(const DirectedLink& link, const JudgedEntry& entry) {
  EntryMessage message;
  set_link(link, entry.confirmation, message);
  message.set_boundary_asn(entry.upstream_asn.value);
  message.set_verdict(entry.verdict);
  message.set_reason(entry.reason);
  message.set_unlimited_pps(entry.rate_pps);
  if (entry.ceiling_pps) message.set_ceiling_pps(*entry.ceiling_pps);
  message.set_suspect_count(entry.suspect_count);
  message.set_normal_count(entry.normal_count);
  return message;
}

JudgedEntry decode_named_entry(const EntryMessage& message, EntryKind kind) {
  const bool has_verdict = message.verdict() == wire::VERDICT_FLOOD;
  return {.kind = kind,
          .confirmation = {message.match_count(), message.false_match_bound()},
          .verdict = wire::VERDICT_FLOOD,
          .reason = has_verdict ? message.reason() : wire::VERDICT_REASON_LIMIT_EXCEEDED,
          .rate_pps = has_verdict ? message.unlimited_pps() : message.offered_pps(),
          .ceiling_pps =
              message.has_ceiling_pps() ? std::optional(message.ceiling_pps()) : std::nullopt,
          .suspect_count = message.suspect_count(),
          .normal_count = message.normal_count()};
}

// A limit hides its entry from a driver that did not order it.
void add_limited_entries(const LimitPlan& plan, const LeaseController& leases,
                         std::map<DirectedLink, JudgedEntry>& entries) {
  for (const auto& [key, lease] : leases.get_leases()) {
    const auto desired = plan.limits.find({key.link, key.rule});
    if (!lease.is_held() || desired == plan.limits.end() || desired->second.is_manual ||
        lease.requested.placement() == wire::PLACEMENT_FALLBACK) {
      continue;
    }
    JudgedEntry& entry = entries[key.link];
    if (is_named(entry)) continue;
    entry = {.kind = lease.requested.placement() == wire::PLACEMENT_REENTRY ? EntryKind::kReentry
                                                                            : EntryKind::kIngress,
             .confirmation = {lease.status->match_count(), lease.status->false_match_bound()},
             .verdict = wire::VERDICT_FLOOD,
             .reason = wire::VERDICT_REASON_LIMIT_EXCEEDED,
             .rate_pps = std::max(
                 {entry.rate_pps, desired->second.get_peak_pps(), lease.requested.rate_pps()}),
             .ceiling_pps = entry.ceiling_pps};
  }
}

void report_verdict(const std::string& incident_id, const DirectedLink& link,
                    const JudgedEntry& entry) {
  const std::string verdict = to_string(entry.verdict);
  const std::string reason = to_string(entry.reason);
  get_counter("incident_verdicts_total", "Verdicts on entries, counted when they change.",
              {{"verdict", verdict}, {"reason", reason}})
      .Increment();
  spdlog::info("incident {}: {} link {} is {} ({}): {} matches, {} suspect, {} normal, {:.0f} pps",
               incident_id, link.asn, link.id, verdict, reason, entry.confirmation.match_count,
               entry.suspect_count, entry.normal_count, entry.rate_pps);
}

auto& select_list(const JudgedEntry& entry, wire::IncidentFindings& findings) {
  if (entry.kind == EntryKind::kBoundary) return *findings.mutable_boundaries();
  if (entry.verdict == wire::VERDICT_LEGITIMATE) return *findings.mutable_minor_entries();
  if (entry.verdict == wire::VERDICT_UNDECIDED) return *findings.mutable_undecided_entries();
  return entry.kind == EntryKind::kReentry ? *findings.mutable_reentries()
                                           : *findings.mutable_ingress();
}

}  // namespace

void EntryRecord::inherit_findings(const wire::IncidentFindings& findings) {
  for (const EntryMessage& message : findings.ingress()) {
    entries_[get_directed_link(message)] = decode_named_entry(message, EntryKind::kIngress);
  }
  for (const EntryMessage& message : findings.reentries()) {
    entries_[get_directed_link(message)] = decode_named_entry(message, EntryKind::kReentry);
  }
  for (const auto& link : findings.path()) path_[get_directed_link(link)] = link;
  for (const int vector : findings.vectors()) vectors_.insert(static_cast<Vector>(vector));
  sample_inputs_.assign(findings.sample_inputs().begin(), findings.sample_inputs().end());
}

bool EntryRecord::record_plan(const std::string& incident_id, const LimitPlan& plan,
                              const LeaseController& leases) {
  std::map<DirectedLink, JudgedEntry> entries = plan.entries;
  for (const auto& [link, previous] : entries_) {
    if (!is_named(previous) || !has_capacity_for(entries, link)) continue;
    JudgedEntry& entry = entries[link];
    const double rate_pps =
        std::max(entry.is_rate_measured ? entry.rate_pps : 0, previous.rate_pps);
    if (!is_named(entry)) entry = previous;
    entry.rate_pps = rate_pps;
    // The rate is a peak, from before the first entry's limit.
    if (previous.kind == EntryKind::kReentry)
      entry.own_fraction = std::min(entry.own_fraction, previous.own_fraction);
  }
  add_limited_entries(plan, leases, entries);
  for (const auto& [link, rate_pps] : plan.flooded_link_rates) {
    if (const auto entry = entries.find(link); entry != entries.end())
      entry->second.rate_pps = std::max(entry->second.rate_pps, rate_pps);
  }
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

bool EntryRecord::has_named_entry() const {
  return std::ranges::any_of(entries_ | std::views::values, is_named);
}

void EntryRecord::add_to_findings(const std::function<double(const DirectedLink&)>& get_offered_pps,
                                  const std::set<Asn>& silent_members,
                                  wire::IncidentFindings& findings) const {
  // The packets of a reentry are those of an earlier entry, and those of a boundary may be from a
  // named entry whose member has fallen silent.
  double total_pps = 0;
  double boundary_pps = 0;
  double silent_pps = 0;
  std::vector<const std::pair<const DirectedLink, JudgedEntry>*> sorted;
  for (const auto& element : entries_) {
    const JudgedEntry& entry = element.second;
    if (entry.kind == EntryKind::kBoundary) boundary_pps += entry.rate_pps;
    if (entry.kind == EntryKind::kReentry) total_pps += entry.own_fraction * entry.rate_pps;
    if (entry.kind == EntryKind::kIngress) {
      total_pps += entry.rate_pps;
      if (silent_members.contains(element.first.asn)) silent_pps += entry.rate_pps;
    }
    if (entry.kind != EntryKind::kBoundary || entry.verdict != wire::VERDICT_LEGITIMATE) {
      sorted.push_back(&element);
    }
  }
  total_pps += std::max(0.0, boundary_pps - silent_pps);
  std::ranges::stable_sort(sorted, std::greater{},
                           [](const auto* element) { return element->second.rate_pps; });
  for (const auto* element : sorted) {
    const auto& [link, entry] = *element;
    EntryMessage& message = *select_list(entry, findings).Add() = encode_entry(link, entry);
    message.set_share(total_pps > 0 ? std::min(1.0, entry.rate_pps / total_pps) : 0);
    message.set_offered_pps(get_offered_pps(link));
  }
  for (const auto& link : path_ | std::views::values) *findings.add_path() = link;
  for (const Vector vector : vectors_) findings.add_vectors(vector);
  findings.mutable_sample_inputs()->Add(sample_inputs_.begin(), sample_inputs_.end());
}

}  // namespace bifrost
