#include "incident/findings/limit_history.h"

#include "incident/findings/incident_view.h"
#include "lease/lease.h"

namespace bifrost {
namespace {

using ReportedLimit = wire::IncidentFindings::Lease;

// A member can invent leases.
constexpr size_t kMaxHistoryEntriesPerMember = 128;
// A member's replicas may report counts that are one listing apart. After this long, that no longer
// explains a count that has fallen by half.
constexpr Duration kMinResettableCounterAge = 15s;

uint64_t get_drop_count(const ReportedLimit& limit) {
  return limit.status().dropped_packet_count();
}

auto get_progress(const ReportedLimit& limit) {
  return std::tuple(limit.earlier_dropped_packet_count(), get_drop_count(limit),
                    limit.status().state());
}

std::vector<const ReportedLimit*> list_all_limits(const wire::IncidentFindings& findings) {
  std::vector<const ReportedLimit*> limits;
  for (const auto* list : {&findings.limits(), &findings.request_limits()})
    limits.insert(limits.end(), list->pointer_begin(), list->pointer_end());
  return limits;
}

}  // namespace

std::optional<LimitKey> find_limit_key(const ReportedLimit& limit) {
  const wire::Limit& message = limit.status().limit();
  const Result<TrafficFilter> rule = from_wire(message.filter());
  if (!rule) return std::nullopt;
  return LimitKey{{Asn{limit.asn()}, LinkId{message.link()}, message.direction()}, *rule};
}

LimitHistory::Entry* LimitHistory::find_or_add_entry(const LimitKey& key,
                                                     TimePoint installation_time) {
  if (const auto entry = entries_.find(key); entry != entries_.end()) return &entry->second;
  size_t& entry_count = entry_counts_[key.link.asn];
  if (entry_count == kMaxHistoryEntriesPerMember) return nullptr;
  ++entry_count;
  return &(entries_[key] = {.installation_time = installation_time});
}

void LimitHistory::record_limits(const wire::IncidentFindings& findings, TimePoint now) {
  // The leases of merged incidents share a rule and its counter.
  std::map<LimitKey, const ReportedLimit*> current;
  const auto get_rank = [](const ReportedLimit* limit) {
    return std::pair(has_rule(limit->status().state()), get_drop_count(*limit));
  };
  for (const ReportedLimit* limit : list_all_limits(findings)) {
    const std::optional<LimitKey> key = find_limit_key(*limit);
    const bool has_ended = limit->status().state() >= wire::LEASE_STATE_REVOKED;
    if (!key || (limit->status().expires_in_ms() == 0 && !(has_ended && entries_.contains(*key)))) {
      continue;
    }
    const ReportedLimit*& selected = current.try_emplace(*key, limit).first->second;
    selected = std::ranges::max(selected, limit, {}, get_rank);
  }
  for (auto& [key, entry] : entries_) {
    if (!current.contains(key)) mark_withdrawn(*entry.limit.mutable_status());
  }
  for (const auto& [key, limit] : current) {
    if (Entry* entry = find_or_add_entry(key, now)) update_entry(*limit, now, *entry);
  }
}

void LimitHistory::update_entry(ReportedLimit limit, TimePoint now, Entry& entry) {
  const wire::LeaseStatus& previous = entry.limit.status();
  const uint64_t previous_count = previous.dropped_packet_count();
  const uint64_t count = get_drop_count(limit);
  const bool has_router_lost_rule = limit.status().has_dropped_packet_count() &&
                                    count < previous_count / 2 &&
                                    entry.installation_time < now - kMinResettableCounterAge;
  const uint64_t counter_id = limit.status().drop_counter_id();
  if (counter_id != 0 && counter_id == entry.previous_counter_id) return;
  const bool is_new_counter = counter_id != 0 && previous.drop_counter_id() != 0
                                  ? counter_id != previous.drop_counter_id()
                                  : has_rule(limit.status().state()) && count < previous_count &&
                                        (!has_rule(previous.state()) || has_router_lost_rule);
  if (counter_id == 0 && !is_new_counter)
    limit.mutable_status()->set_drop_counter_id(previous.drop_counter_id());
  limit.set_earlier_dropped_packet_count(entry.limit.earlier_dropped_packet_count());
  if (is_new_counter) entry.previous_counter_id = previous.drop_counter_id();
  if (is_new_counter && previous.has_dropped_packet_count()) {
    limit.set_earlier_dropped_packet_count(limit.earlier_dropped_packet_count() + previous_count);
    limit.mutable_status()->set_dropped_packet_count(count);
    entry.installation_time = now;
  } else if (previous.has_dropped_packet_count()) {
    limit.mutable_status()->set_dropped_packet_count(std::max(count, previous_count));
  }
  entry.limit = std::move(limit);
}

void LimitHistory::merge_history(const wire::IncidentFindings& findings) {
  for (const ReportedLimit& limit : findings.limit_history()) {
    const std::optional<LimitKey> key = find_limit_key(limit);
    Entry* entry = key ? find_or_add_entry(*key, TimePoint::min()) : nullptr;
    if (entry != nullptr && get_progress(limit) >= get_progress(entry->limit)) entry->limit = limit;
  }
}

bool LimitHistory::raise_drop_counts(Asn asn, const wire::OrderAnswer& answer) {
  bool has_changed = false;
  ReportedLimit limit;
  limit.set_asn(asn.value);
  for (const wire::LeaseStatus& status : answer.leases()) {
    *limit.mutable_status() = status;
    const std::optional<LimitKey> key = find_limit_key(limit);
    const auto entry = key ? entries_.find(*key) : entries_.end();
    if (entry == entries_.end() || get_drop_count(limit) <= get_drop_count(entry->second.limit))
      continue;
    entry->second.limit.mutable_status()->set_dropped_packet_count(get_drop_count(limit));
    has_changed = true;
  }
  return has_changed;
}

void LimitHistory::write_history(wire::IncidentFindings& findings) const {
  findings.clear_limit_history();
  for (const Entry& entry : entries_ | std::views::values) {
    *findings.add_limit_history() = entry.limit;
  }
}

void LimitHistory::write_totals(wire::IncidentFindings& findings) const {
  std::set<std::optional<LimitKey>> listed_keys;
  for (const ReportedLimit* limit : list_all_limits(findings))
    listed_keys.insert(find_limit_key(*limit));
  for (const auto& [key, entry] : entries_) {
    if (listed_keys.contains(key)) continue;
    ReportedLimit& limit =
        is_source_keyed(key.rule) ? *findings.add_request_limits() : *findings.add_limits();
    mark_withdrawn(*(limit = entry.limit).mutable_status());
  }
  const auto write_total = [&](ReportedLimit& limit) {
    const std::optional<LimitKey> key = find_limit_key(limit);
    if (!key || !entries_.contains(*key)) return;
    const ReportedLimit& latest = entries_.at(*key).limit;
    if (!latest.status().has_dropped_packet_count()) return;
    limit.mutable_status()->set_dropped_packet_count(std::max(
        get_drop_count(limit), latest.earlier_dropped_packet_count() + get_drop_count(latest)));
  };
  std::ranges::for_each(*findings.mutable_limits(), write_total);
  std::ranges::for_each(*findings.mutable_request_limits(), write_total);
}

}  // namespace bifrost
