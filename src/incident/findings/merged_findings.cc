#include "incident/findings/merged_findings.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "evidence/round_result.h"
#include "incident/findings/lease_lists.h"
#include "incident/findings/limit_history.h"
#include "incident/planning/lease_set.h"
#include "lease/lease.h"
#include "packet/filter_algebra.h"
#include "reflection/reflection_findings.h"

namespace bifrost {
namespace {

using Findings = wire::IncidentFindings;

using EntryListAccessor = google::protobuf::RepeatedPtrField<Findings::Entry>* (Findings::*)();
// In the order of precedence: a link is listed once, in the first list that any record has it in.
constexpr std::array<EntryListAccessor, 5> kEntryLists = {
    &Findings::mutable_ingress, &Findings::mutable_reentries, &Findings::mutable_boundaries,
    &Findings::mutable_undecided_entries, &Findings::mutable_minor_entries};
constexpr size_t kBoundaryListIndex = 2;

struct UnitedEntry {
  size_t list_index = kEntryLists.size();
  Findings::Entry entry;
  // The primary's destination contains those of the parts, so these two are not added up.
  double primary_pps = 0;
  double part_pps = 0;
};

void remove_outdated_findings(IncidentView& view) {
  Findings& findings = view.findings;
  findings.clear_boundaries();
  findings.clear_undecided_entries();
  findings.clear_minor_entries();
  findings.clear_limits();
  findings.clear_offered_pps();
  findings.clear_delivered_pps();
  findings.clear_offered_bps();
  findings.clear_delivered_bps();
  findings.clear_is_offered_unknown();
  findings.clear_is_delivered_unknown();
  findings.clear_other_vector_pps();
  findings.clear_is_flooded();
  findings.clear_proposals();
  findings.clear_redirect();
  end_reflections(findings);
  findings.clear_overload_cause();
  findings.clear_capacity_fraction();
  for (auto* entries : {findings.mutable_ingress(), findings.mutable_reentries()}) {
    for (Findings::Entry& entry : *entries) {
      entry.clear_offered_pps();
      entry.set_limit_state(wire::LIMIT_STATE_NO_FLOOD);
    }
  }
  view.unreached.clear();
  view.driver_name.clear();
}

// Returns the rate to which the shares of `findings` refer.
double get_total_pps(const Findings& findings) {
  double total_pps = 0;
  for (const Findings::Entry& entry : findings.ingress()) {
    if (entry.share() > 0) total_pps = std::max(total_pps, entry.unlimited_pps() / entry.share());
  }
  return total_pps;
}

// Moves the entries of `findings` to `entries`.
void take_entries(Findings& findings, double UnitedEntry::* rate,
                  std::map<DirectedLink, UnitedEntry>& entries) {
  for (size_t index = 0; index < kEntryLists.size(); ++index) {
    auto& list = *(findings.*kEntryLists[index])();
    for (Findings::Entry& entry : list) {
      UnitedEntry& united = entries[get_directed_link(entry)];
      united.*rate += entry.unlimited_pps();
      entry.set_offered_pps(std::max(entry.offered_pps(), united.entry.offered_pps()));
      entry.set_offered_bps(std::max(entry.offered_bps(), united.entry.offered_bps()));
      united.entry.set_offered_pps(entry.offered_pps());
      united.entry.set_offered_bps(entry.offered_bps());
      entry.set_limit_state(std::max(entry.limit_state(), united.entry.limit_state()));
      united.entry.set_limit_state(entry.limit_state());
      if (index >= united.list_index) continue;
      united.list_index = index;
      united.entry = std::move(entry);
    }
    list.Clear();
  }
}

// `min_total_pps` also covers the traffic that has no listed entry.
void list_entries(std::map<DirectedLink, UnitedEntry> entries, double min_total_pps,
                  Findings& findings) {
  std::vector<UnitedEntry*> sorted;
  double total_pps = 0;
  for (UnitedEntry& united : entries | std::views::values) {
    united.entry.set_unlimited_pps(std::max(united.primary_pps, united.part_pps));
    const bool is_first_entry = united.list_index == 0 || united.list_index > kBoundaryListIndex;
    if (is_first_entry) total_pps += united.entry.unlimited_pps();
    sorted.push_back(&united);
  }
  std::ranges::stable_sort(sorted, std::greater<>{},
                           [](const UnitedEntry* united) { return united->entry.unlimited_pps(); });
  for (UnitedEntry* united : sorted) {
    const double pps = united->entry.unlimited_pps();
    united->entry.set_share(pps > 0 ? pps / std::max({pps, total_pps, min_total_pps}) : 0);
    *(findings.*kEntryLists[united->list_index])()->Add() = std::move(united->entry);
  }
}

// Appends the elements of `source` whose key is not in `destination`.
void append_missing(const auto& source, auto& destination, auto get_key) {
  std::set<decltype(get_key(*source.begin()))> keys;
  for (const auto& element : destination) keys.insert(get_key(element));
  for (const auto& element : source) {
    if (keys.insert(get_key(element)).second) *destination.Add() = element;
  }
}

void add_missing_details(const Findings& other, Findings& findings) {
  append_missing(other.path(), *findings.mutable_path(), get_directed_link<Findings::PathLink>);
  append_missing(other.vectors(), *findings.mutable_vectors(), [](int vector) { return vector; });
  if (findings.sample_inputs().empty()) *findings.mutable_sample_inputs() = other.sample_inputs();
}

// The chart before a record's first point is that of the records which had a driver then.
void extend_rate_history(const std::vector<RatePoint>& other, std::vector<RatePoint>& history) {
  if (history.empty()) {
    history = other;
    return;
  }
  const auto begin = std::ranges::find_if(
      other, [&](const RatePoint& point) { return point.time >= history.front().time; });
  const auto end = std::find_if(
      begin, other.end(), [&](const RatePoint& point) { return point.time > history.back().time; });
  auto overlapping = begin;
  for (RatePoint& point : history) {
    for (; overlapping != end && overlapping->time <= point.time; ++overlapping) {
      point.offered.pps = std::max(point.offered.pps, overlapping->offered.pps);
    }
  }
  history.insert(history.end(), end, other.end());
  history.insert(history.begin(), other.begin(), begin);
}

// Adds the points of `other` for the times at which `history` has none.
void fill_rate_history_gaps(const std::vector<RatePoint>& other, std::vector<RatePoint>& history) {
  // Points are about 1 s apart.
  constexpr Duration kMinRatePointDistance = 800ms;
  if (other.empty()) return;
  std::set<WallTime> times;
  for (const RatePoint& point : history) times.insert(point.time);
  std::vector<RatePoint> missing = other;
  std::erase_if(missing, [&](const RatePoint& point) {
    const auto next = times.upper_bound(point.time - kMinRatePointDistance);
    return next != times.end() && *next < point.time + kMinRatePointDistance;
  });
  // After a step of the wall clock the points are not sorted, and keep their order.
  std::vector<RatePoint> points;
  auto next = missing.begin();
  for (const RatePoint& point : history) {
    for (; next != missing.end() && next->time < point.time; ++next) points.push_back(*next);
    points.push_back(point);
  }
  points.insert(points.end(), next, missing.end());
  history = std::move(points);
}

void add_missing_names(const Findings& earlier, Findings& findings) {
  std::set<DirectedLink> named_links;
  for (const auto* list : {&findings.ingress(), &findings.reentries()}) {
    for (const Findings::Entry& entry : *list) named_links.insert(get_directed_link(entry));
  }
  Findings missing;
  for (const auto& [source, destination] :
       {std::pair(&earlier.ingress(), missing.mutable_ingress()),
        {&earlier.reentries(), missing.mutable_reentries()}}) {
    for (const Findings::Entry& entry : *source) {
      if (named_links.contains(get_directed_link(entry))) continue;
      Findings::Entry& name = *destination->Add() = entry;
      name.clear_offered_pps();
      name.clear_limit_state();
    }
  }
  if (!has_named_entry(missing)) return;
  const double total_pps = std::max(get_total_pps(earlier), get_total_pps(findings));
  std::map<DirectedLink, UnitedEntry> entries;
  take_entries(findings, &UnitedEntry::primary_pps, entries);
  take_entries(missing, &UnitedEntry::part_pps, entries);
  list_entries(std::move(entries), total_pps, findings);
}

// Probes count before the limits, so two targets whose rules match one flood both count its drops.
class SharedDropCounter {
 public:
  // A closed incident lists the rules behind its final figures as withdrawn.
  explicit SharedDropCounter(bool is_closed) : is_closed_(is_closed) {}

  // Adds the rules of one target, after those of the wider targets. Returns the part of their drops
  // that these have counted.
  double add_target(const Findings& findings) {
    const size_t earlier_count = drops_.size();
    double shared_pps = 0;
    for (const Findings::Lease& lease : findings.limits()) {
      std::optional<LimitKey> key = parse_limit_key(lease);
      const wire::LeaseState state = lease.status().state();
      if (!key || !(is_closed_ ? state == wire::LEASE_STATE_WITHDRAWN : has_rule(state))) continue;
      const double dropped_pps =
          std::max(0.0, lease.matched_pps() - lease.status().limit().rate_pps());
      double own_pps = dropped_pps;
      for (auto& [earlier, unassigned_pps] :
           drops_ | std::views::take(earlier_count) | std::views::reverse) {
        if (earlier.link != key->link || !intersects_by_vector(earlier.rule, key->rule)) continue;
        const double pps = std::min(own_pps, unassigned_pps);
        unassigned_pps -= pps;
        own_pps -= pps;
      }
      shared_pps += dropped_pps - own_pps;
      drops_.emplace_back(std::move(*key), dropped_pps);
    }
    return shared_pps;
  }

 private:
  bool is_closed_;
  std::vector<std::pair<LimitKey, double>> drops_;  // The pps that no later rule shares.
};

// A failure or a gap says more than that another target's answer is pending.
void add_unreached_members(std::span<const UnreachedMember> added,
                           std::vector<UnreachedMember>& members) {
  if (added.empty()) return;
  std::map<Asn, size_t> indexes;
  for (size_t index = 0; index < members.size(); ++index) indexes[members[index].asn] = index;
  for (const UnreachedMember& member : added) {
    const auto [index, is_new] = indexes.try_emplace(member.asn, members.size());
    if (is_new) members.push_back(member);
    if (members[index->second].is_pending) members[index->second] = member;
  }
}

}  // namespace

bool has_named_entry(const wire::IncidentFindings& findings) {
  return !findings.ingress().empty() || !findings.reentries().empty();
}

bool has_pending_or_held_limit(const wire::IncidentFindings& findings) {
  return std::ranges::any_of(list_all_leases(findings), [](const Findings::Lease* lease) {
    return lease->status().state() < wire::LEASE_STATE_WITHDRAWN;
  });
}

void add_missing_limits(const wire::IncidentFindings& other, wire::IncidentFindings& findings) {
  const int earlier_count = findings.limits_size();
  for (const Findings::Lease& lease : other.limits()) {
    const std::string& id = lease.status().lease_id();
    const auto is_same_lease = [&](const Findings::Lease& listed) {
      return listed.asn() == lease.asn() && listed.status().lease_id() == id;
    };
    if (id.empty() || std::none_of(findings.limits().begin(),
                                   findings.limits().begin() + earlier_count, is_same_lease)) {
      *findings.add_limits() = lease;
    }
  }
}

void add_earlier_findings(const IncidentView& earlier, IncidentView& view) {
  Findings& findings = view.findings;
  add_missing_names(earlier.findings, findings);
  add_missing_details(earlier.findings, findings);
  add_earlier_reflections(earlier.findings, findings);
  if (!earlier.findings.limit_history().empty()) {
    LimitHistory history;
    history.merge_history(earlier.findings);
    history.merge_history(findings);
    history.write_history(findings);
  }
  view.peak_rate = std::max(view.peak_rate, earlier.peak_rate);
  merge_timelines(earlier.timelines, view.timelines);
  fill_rate_history_gaps(earlier.rate_history, view.rate_history);
}

void merge_target_views(std::span<TargetView> parts, bool is_primary_current, IncidentView& view) {
  if (parts.empty()) return;
  if (!is_primary_current) remove_outdated_findings(view);
  Findings& findings = view.findings;
  const double primary_total_pps = get_total_pps(findings);
  double part_total_pps = 0;
  std::map<DirectedLink, UnitedEntry> entries;
  take_entries(findings, &UnitedEntry::primary_pps, entries);
  SharedDropCounter shared_drops(!view.is_open());
  shared_drops.add_target(findings);
  for (auto& [part_view, is_current] : parts) {
    if (!is_current) remove_outdated_findings(part_view);
    Findings& part = part_view.findings;
    part_total_pps += get_total_pps(part);
    take_entries(part, &UnitedEntry::part_pps, entries);
    add_missing_details(part, findings);
    add_missing_limits(part, findings);
    add_missing_reflections(part, findings);
    if (part.has_redirect() && !findings.has_redirect())
      *findings.mutable_redirect() = part.redirect();
    findings.mutable_proposals()->MergeFrom(part.proposals());
    if (part.capacity_fraction() > findings.capacity_fraction()) {
      findings.set_capacity_fraction(part.capacity_fraction());
      findings.set_overload_cause(part.overload_cause());
    }
    findings.mutable_limit_history()->MergeFrom(part.limit_history());
    findings.set_is_flooded(findings.is_flooded() || part.is_flooded());
    if (part.is_offered_unknown()) findings.set_is_offered_unknown(true);
    if (part.is_delivered_unknown()) findings.set_is_delivered_unknown(true);
    findings.set_round_count(findings.round_count() + part.round_count());
    findings.set_used_sample_count(findings.used_sample_count() + part.used_sample_count());
    // The primary's driver counts what a part receives, but not what the part's limits drop.
    const double counted_pps = is_primary_current ? part.delivered_pps() : 0;
    const double counted_bps = is_primary_current ? part.delivered_bps() : 0;
    const double uncounted_pps = part.offered_pps() - counted_pps;
    const double added_pps = std::max(0.0, uncounted_pps - shared_drops.add_target(part));
    findings.set_offered_pps(findings.offered_pps() + added_pps);
    findings.set_offered_bps(findings.offered_bps() +
                             std::max(0.0, part.offered_bps() - counted_bps) * added_pps /
                                 std::max(uncounted_pps, 1.0));
    findings.set_delivered_bps(findings.delivered_bps() + part.delivered_bps() - counted_bps);
    findings.set_delivered_pps(findings.delivered_pps() + part.delivered_pps() - counted_pps);

    add_unreached_members(part_view.unreached, view.unreached);
    if (view.driver_name.empty()) view.driver_name = part_view.driver_name;
    view.peak_rate = std::max(view.peak_rate, part_view.peak_rate);
    merge_timelines(part_view.timelines, view.timelines);
    extend_rate_history(part_view.rate_history, view.rate_history);
  }
  list_entries(std::move(entries), std::max(primary_total_pps, part_total_pps), findings);
  if (findings.offered_pps() > view.peak_rate.value_or(PacketRate{}).pps) {
    view.peak_rate = PacketRate{findings.offered_pps()};
  }
}

}  // namespace bifrost
