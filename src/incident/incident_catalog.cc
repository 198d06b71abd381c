#include "incident/incident_catalog.h"

#include <algorithm>
#include <tuple>

#include "incident/driver_report.h"

namespace bifrost {
namespace {

template <typename T>
void keep_earliest(std::optional<Ordered<T>>& field, EventRank order, T value) {
  if (!field || order < field->order) field = Ordered<T>{order, std::move(value)};
}

template <typename T>
void keep_latest(std::optional<Ordered<T>>& field, EventRank order, T value) {
  if (!field || order > field->order) field = Ordered<T>{order, std::move(value)};
}

void apply_profile(const wire::IncidentEvent::Profile& profile, EventRank order,
                   IncidentRecord& record) {
  record.peak_pps = std::max(record.peak_pps, profile.peak_pps());
  if (record.profile) {
    const FloodProfile previous = decode_profile_rates(record.profile->value);
    const FloodProfile next = decode_profile_rates(profile);
    if (supersedes(previous, next)) return;
    if (supersedes(next, previous)) {
      record.profile.reset();
      record.baseline_pps = 0;
    }
  }
  keep_earliest(record.profile, order, profile);
  record.baseline_pps = std::max(record.baseline_pps, profile.baseline_pps());
}

// True if an operator made `closure` after `record` was opened. A close that the opener knew of
// never counts, however the clocks were stepped.
bool precedes_close(const IncidentRecord& record, const Closure& closure,
                    const ReplicaClocks& clocks) {
  const ReplicaTime opening{record.opened_at, record.opener_clock};
  const ReplicaTime closing{closure.time, closure.writer_clock};
  return record.latest_close_time && closure.time > *record.latest_close_time &&
         closure.actor != kSystemActor &&
         (clocks.is_before(opening, closing) ||
          (!record.is_local && clocks.has_restart_between(opening, closing)));
}

// An incident whose vector is pending stands for any vector.
bool covers_flood(const IncidentRecord& closed, const IncidentRecord& record) {
  if (!closed.alert) return false;
  TrafficFilter filter = record.get_filter();
  const bool is_same_alert = closed.is_vector_pending() && record.alert->value.infers_vector &&
                             closed.get_filter() == record.alert->value.filter;
  if (record.is_vector_pending() || is_same_alert) {
    filter.vector = closed.get_filter().vector;
  }
  return closed.covers(filter, closed.is_vector_pending());
}

}  // namespace

TrafficFilter IncidentRecord::get_filter() const {
  TrafficFilter filter = alert->value.filter;
  if (inferred_vector) filter.vector = inferred_vector->value;
  return filter;
}

bool IncidentRecord::covers(const TrafficFilter& filter, bool is_filter_vector_pending) const {
  const TrafficFilter own = get_filter();
  const auto covers_field = [&](auto field) {
    return !(own.*field) || own.*field == filter.*field;
  };
  return is_vector_pending() == is_filter_vector_pending && own.vector == filter.vector &&
         own.destination.contains(filter.destination) &&
         covers_field(&TrafficFilter::source_port) &&
         covers_field(&TrafficFilter::destination_port) &&
         covers_field(&TrafficFilter::upper_layer_length);
}

void IncidentCatalog::apply_event(const wire::Event& event) {
  const wire::IncidentEvent& change = event.incident();
  if (!event.has_incident() || !validate_name(change.incident_id())) return;
  const EventRank order{event.logical_time() == 0 ? UINT64_MAX : event.logical_time(),
                        event.writer_id()};
  IncidentRecord& record = get_record(change.incident_id());
  if (change.has_opened()) {
    apply_opened(event, order, record);
  } else if (change.has_closed()) {
    apply_closed(event, order, record);
  } else if (change.has_tolerated_pps()) {
    keep_latest(record.tolerated_rate, order, PacketRate{change.tolerated_pps()});
  } else if (change.has_inferred_vector() && wire::Vector_IsValid(change.inferred_vector())) {
    keep_earliest(record.inferred_vector, order, change.inferred_vector());
    record.is_flood_dated |= change.is_flood_dated();
    groups_.reset();
  } else if (change.is_refused()) {
    record.is_refused = true;
    groups_.reset();
  } else if (change.has_duplicate_of_id()) {
    record.duplicate_of_id = change.duplicate_of_id();
  } else if (change.covers_all_vectors()) {
    record.covers_all_vectors = true;
  } else if (change.has_profile()) {
    apply_profile(change.profile(), order, record);
  }
}

void IncidentCatalog::apply_opened(const wire::Event& event, EventRank order,
                                   IncidentRecord& record) {
  const wire::IncidentEvent::Opened& opened = event.incident().opened();
  const auto filter = from_wire(opened.filter());
  if (!filter) return;
  Alert alert{.filter = *filter, .infers_vector = opened.infers_vector(), .actor = event.actor()};
  if (opened.has_observed_pps()) alert.observed_rate = PacketRate{opened.observed_pps()};
  if (opened.has_tolerated_pps()) alert.tolerated_rate = PacketRate{opened.tolerated_pps()};
  if (validate_name(opened.parent_id())) {
    alert.parent_id = opened.parent_id();
    get_record(alert.parent_id).sibling_ids.insert(record.id);
  }
  record.covers_all_vectors |= alert.infers_vector;
  keep_earliest(record.alert, order, std::move(alert));
  record.opened_at = from_unix_ms(event.unix_ms());
  record.opener_clock = event.incident().writer_clock();
  if (opened.has_latest_close_unix_ms()) {
    record.latest_close_time = from_unix_ms(opened.latest_close_unix_ms());
  }
  record.is_aggregate = opened.is_aggregate();
  record.is_local |= event.logical_time() == 0;
  if (!record.closure) open_ids_.insert(record.id);
  groups_.reset();
}

void IncidentCatalog::apply_closed(const wire::Event& event, EventRank order,
                                   IncidentRecord& primary) {
  const auto close_record = [&](IncidentRecord& record) {
    keep_earliest(record.closure, order,
                  Closure{from_unix_ms(event.unix_ms()), event.actor(), primary.id,
                          event.incident().writer_clock()});
    open_ids_.erase(record.id);
  };
  close_record(primary);
  for (const std::string& id : event.incident().closed().merged_incident_ids()) {
    close_record(get_record(id));
    primary.closed_merged_ids.insert(id);
  }
  latest_close_time_ = std::max(latest_close_time_, from_unix_ms(event.unix_ms()));
  closings_.emplace(order, primary.id);
  final_findings_[order] = event.incident().closed().findings();
  if (final_findings_.size() > kMaxListedClosedIncidents) {
    final_findings_.erase(final_findings_.begin());
  }
  groups_.reset();
}

IncidentRecord& IncidentCatalog::get_record(const std::string& id) {
  return records_.try_emplace(id, IncidentRecord{.id = id}).first->second;
}

void IncidentCatalog::mark_history_verified() {
  if (!std::exchange(is_history_verified_, true)) groups_.reset();
}

const IncidentCatalog::Groups& IncidentCatalog::get_groups() const {
  if (groups_) return *groups_;
  std::vector<const IncidentRecord*> records;
  records.reserve(open_ids_.size());
  for (const std::string& id : open_ids_) records.push_back(&records_.at(id));
  // A filter sorts before those that it covers. Orders carry the primary's id, and a close at
  // another replica may not list the id of a refused alert.
  std::ranges::stable_sort(records, {}, [&](const IncidentRecord* record) {
    return std::tuple(record->get_filter(), !is_verified(*record), record->is_refused,
                      !record->alert->value.parent_id.empty(), record->alert->order);
  });

  Groups& groups = groups_.emplace();
  std::vector<const IncidentRecord*> enclosing;
  for (const IncidentRecord* record : records) {
    const TrafficFilter filter = record->get_filter();
    std::erase_if(enclosing, [&](const IncidentRecord* primary) {
      return !primary->get_filter().destination.contains(filter.destination);
    });
    const auto primary = std::ranges::find_if(enclosing, [&](const IncidentRecord* candidate) {
      return candidate->covers(filter, record->is_vector_pending()) &&
             (is_verified(*candidate) || !is_verified(*record));
    });
    if (primary == enclosing.end()) {
      enclosing.push_back(record);
      groups.primaries.push_back(record);
      groups.primaries_by_id[record->id] = record;
    } else {
      groups.primaries_by_id[record->id] = *primary;
      groups.merged_ids[(*primary)->id].insert(record->id);
    }
  }
  return groups;
}

const IncidentRecord* IncidentCatalog::find_primary(const std::string& id) const {
  const auto found = records_.find(id);
  if (found == records_.end() || !found->second.alert) return nullptr;
  const IncidentRecord& record = found->second;
  if (!record.closure) return get_groups().primaries_by_id.at(id);
  const IncidentRecord& primary = records_.at(record.closure->value.primary_id);
  return primary.alert ? &primary : &record;
}

const std::vector<const IncidentRecord*>& IncidentCatalog::get_open_primaries() const {
  return get_groups().primaries;
}

std::vector<const IncidentRecord*> IncidentCatalog::get_closed_primaries(size_t max_count) const {
  std::vector<const IncidentRecord*> primaries;
  for (auto closing = closings_.rbegin();
       closing != closings_.rend() && primaries.size() < max_count; ++closing) {
    const IncidentRecord& record = records_.at(closing->second);
    if (record.alert && record.closure->order == closing->first) primaries.push_back(&record);
  }
  return primaries;
}

std::set<std::string> IncidentCatalog::get_merged_ids(const IncidentRecord& primary) const {
  if (primary.closure) return primary.closed_merged_ids;
  const auto& merged_ids = get_groups().merged_ids;
  const auto found = merged_ids.find(primary.id);
  return found == merged_ids.end() ? std::set<std::string>{} : found->second;
}

const IncidentRecord& IncidentCatalog::get_root(const IncidentRecord& primary) const {
  const IncidentRecord* parent = find_primary(primary.alert->value.parent_id);
  const bool has_parent = parent != nullptr && !parent->closure && !primary.closure &&
                          parent->alert->value.parent_id.empty();
  return has_parent ? *parent : primary;
}

std::vector<const IncidentRecord*> IncidentCatalog::find_siblings(
    const IncidentRecord& primary) const {
  std::vector<const IncidentRecord*> siblings;
  const auto add_siblings = [&](const IncidentRecord& parent) {
    for (const std::string& id : parent.sibling_ids) {
      const IncidentRecord& sibling = records_.at(id);
      if (primary.closure ? primary.closed_merged_ids.contains(id) : !sibling.closure) {
        siblings.push_back(&sibling);
      }
    }
  };
  add_siblings(primary);
  for (const std::string& id : get_merged_ids(primary)) add_siblings(records_.at(id));
  return siblings;
}

std::vector<const IncidentRecord*> IncidentCatalog::find_sibling_primaries(
    const IncidentRecord& primary) const {
  std::vector<const IncidentRecord*> primaries;
  for (const IncidentRecord* sibling : find_siblings(primary)) {
    const IncidentRecord* other = find_primary(sibling->id);
    if (other != &primary && !other->closure && std::ranges::count(primaries, other) == 0) {
      primaries.push_back(other);
    }
  }
  return primaries;
}

std::set<std::string> IncidentCatalog::find_dependent_ids(const IncidentRecord& primary) const {
  std::set<std::string> ids = get_merged_ids(primary);
  for (const IncidentRecord* sibling : find_siblings(primary)) {
    ids.insert(sibling->id);
    // An independent incident for a shorter prefix protects other hosts too.
    const IncidentRecord& other = *find_primary(sibling->id);
    if (!primary.get_filter().destination.contains(other.get_filter().destination)) continue;
    ids.insert(other.id);
    ids.merge(get_merged_ids(other));
  }
  ids.erase(primary.id);
  return ids;
}

bool IncidentCatalog::covers_all_vectors(const IncidentRecord& primary) const {
  return primary.covers_all_vectors ||
         std::ranges::any_of(get_merged_ids(primary), [&](const std::string& id) {
           return records_.at(id).covers_all_vectors;
         });
}

std::optional<FloodProfile> IncidentCatalog::find_profile(const IncidentRecord& primary) const {
  std::optional<FloodProfile> best;
  const auto consider_record = [&](const IncidentRecord& record) {
    if (!record.alert || !record.profile || record.get_filter() != primary.get_filter()) return;
    FloodProfile profile = decode_profile_rates(record.profile->value);
    profile.baseline_pps = record.baseline_pps;
    profile.peak_pps = record.peak_pps;
    if (!best || supersedes(profile, *best)) best = profile;
  };
  consider_record(primary);
  for (const std::string& id : get_merged_ids(primary)) consider_record(records_.at(id));
  return best;
}

bool IncidentCatalog::has_only_refused_alerts(const IncidentRecord& primary) const {
  return primary.is_refused &&
         std::ranges::all_of(get_merged_ids(primary),
                             [&](const std::string& id) { return records_.at(id).is_refused; });
}

std::vector<const IncidentRecord*> IncidentCatalog::find_duplicates_of_closed(
    const ReplicaClocks& clocks) const {
  const auto closed_primaries =
      get_closed_primaries(is_history_verified_ ? kMaxListedClosedIncidents : 0);
  const auto is_superseded = [&](const std::string& id) {
    const IncidentRecord& record = records_.at(id);
    const auto follows_opening = [&](const IncidentRecord* closed) {
      return precedes_close(record, closed->closure->value, clocks) &&
             covers_flood(*closed, record);
    };
    if (std::ranges::any_of(closed_primaries, follows_opening)) return true;
    const IncidentRecord* parent = find_primary(record.alert->value.parent_id);
    if (parent != nullptr && parent->closure) return true;
    if (record.is_refused) return has_closed_duplicate(record);
    const auto original = records_.find(record.duplicate_of_id);
    return original != records_.end() && original->second.closure.has_value();
  };
  std::vector<const IncidentRecord*> duplicates = get_open_primaries();
  std::erase_if(duplicates, [&](const IncidentRecord* primary) {
    return !is_superseded(primary->id) ||
           !std::ranges::all_of(get_merged_ids(*primary), is_superseded);
  });
  return duplicates;
}

bool IncidentCatalog::has_closed_duplicate(const IncidentRecord& primary) const {
  return std::any_of(
      closings_.lower_bound({primary.alert->order, ""}), closings_.end(),
      [&](const auto& closing) { return covers_flood(records_.at(closing.second), primary); });
}

std::vector<const IncidentRecord*> IncidentCatalog::find_predecessors(
    const IncidentRecord& primary, size_t max_closed_count) const {
  const TrafficFilter filter = primary.get_filter();
  std::vector<const IncidentRecord*> records = get_closed_primaries(max_closed_count);
  std::erase_if(records, [&](const IncidentRecord* record) {
    const TrafficFilter other = record->get_filter();
    return other.vector != filter.vector || !other.destination.overlaps(filter.destination);
  });
  for (const std::string& id : get_merged_ids(primary)) records.push_back(&records_.at(id));
  return records;
}

std::optional<PacketRate> IncidentCatalog::get_tolerated_rate(const IncidentRecord& primary) const {
  std::optional<Ordered<PacketRate>> latest;
  const auto consider_record = [&](const IncidentRecord& record) {
    if (!record.alert || record.get_filter() != primary.get_filter()) return;
    if (const auto& rate = record.tolerated_rate) {
      keep_latest(latest, rate->order, rate->value);
    } else if (const auto& alert_rate = record.alert->value.tolerated_rate) {
      keep_latest(latest, record.alert->order, *alert_rate);
    }
  };
  consider_record(primary);
  for (const std::string& id : get_merged_ids(primary)) consider_record(records_.at(id));
  if (latest) return latest->value;
  const IncidentRecord& root = get_root(primary);
  return &root == &primary ? std::nullopt : get_tolerated_rate(root);
}

IncidentView IncidentCatalog::build_view(const IncidentRecord& primary) const {
  const std::set<std::string> merged_ids = find_dependent_ids(primary);
  IncidentView view{.id = primary.id,
                    .merged_ids = {merged_ids.begin(), merged_ids.end()},
                    .filter = primary.get_filter(),
                    .is_vector_pending = primary.is_vector_pending(),
                    .opened_at = primary.opened_at,
                    .opened_by = primary.alert->value.actor,
                    .observed_rate = primary.alert->value.observed_rate};
  if (primary.closure) {
    view.closed_at = primary.closure->value.time;
    view.closed_by = primary.closure->value.actor;
    const auto findings = final_findings_.find(primary.closure->order);
    if (findings != final_findings_.end()) view.findings.ParseFromString(findings->second);
  }
  if (primary.profile) {
    const wire::IncidentEvent::Profile& profile = primary.profile->value;
    if (profile.has_onset_unix_ms()) view.onset = from_unix_ms(profile.onset_unix_ms());
    view.baseline_rate = PacketRate{primary.baseline_pps};
    view.peak_rate = PacketRate{primary.peak_pps};
  }
  std::set<TrafficFilter> filters{view.filter};
  for (const IncidentRecord* sibling : find_siblings(primary)) {
    if (!filters.insert(sibling->get_filter()).second) continue;
    view.filter = {view.filter.destination};
    if (!primary.profile) continue;
    view.baseline_rate->pps += sibling->baseline_pps;
    view.peak_rate->pps += sibling->peak_pps;
  }
  return view;
}

}  // namespace bifrost
