#include "enforcer/drop_ledger.h"

#include <algorithm>
#include <ranges>

namespace bifrost {
namespace {

constexpr size_t kMaxEndedLeaseCount = 1024;

}  // namespace

void DropCounter::record_count(uint64_t count) {
  if (count < listed_count) earlier_count += listed_count;
  listed_count = count;
}

void DropCounter::restore_count(uint64_t count) {
  earlier_count = std::max(get_total(), count) - count;
  listed_count = count;
}

void DropLedger::load_records(const wire::StoredDropCounters& stored) {
  std::map<DropCounter, Counter> counters;  // The leases of a shared rule have equal ones.
  std::set<std::pair<Duration, std::string>> ends;
  for (const auto& [lease_id, message] : stored.counters()) {
    const DropCounter value{message.id(), message.earlier_count(), message.listed_count()};
    Counter& counter = counters[value];
    if (!counter || value.id == 0) counter = std::make_shared<DropCounter>(value);
    Record& record = records_[lease_id] = {.counter = counter, .is_inherited = true};
    if (const Result<TrafficFilter> filter = from_wire(message.rule().filter())) {
      record.match = {{message.rule().link()}, message.rule().direction(), *filter};
    }
    if (message.has_ended_expiry_ns()) ends.emplace(Duration(message.ended_expiry_ns()), lease_id);
  }
  for (const auto& [expiry, lease_id] : ends) record_end(lease_id, TimePoint(expiry));
  for (Record& record : records_ | std::views::values) record.stored_counter = *record.counter;
}

bool DropLedger::has_changed_records() const {
  return std::ranges::any_of(records_ | std::views::values, [](const Record& record) {
    return record.stored_counter != *record.counter;
  });
}

wire::StoredDropCounters DropLedger::take_records(WriteMode mode) {
  wire::StoredDropCounters stored;
  for (auto& [lease_id, record] : records_) {
    if (mode == WriteMode::kAppend && record.stored_counter == *record.counter) continue;
    record.stored_counter = *record.counter;
    wire::StoredDropCounters::Counter& message = (*stored.mutable_counters())[lease_id];
    message.set_id(record.counter->id);
    message.set_earlier_count(record.counter->earlier_count);
    message.set_listed_count(record.counter->listed_count);
    if (record.ended_expiry) {
      message.set_ended_expiry_ns(record.ended_expiry->time_since_epoch().count());
    }
    if (!record.match) continue;
    message.mutable_rule()->set_link(record.match->link.value);
    message.mutable_rule()->set_direction(record.match->direction);
    *message.mutable_rule()->mutable_filter() = to_wire(record.match->filter);
  }
  return stored;
}

DropLedger::Counter DropLedger::find_counter(const std::set<std::string>& lease_ids) const {
  for (const std::string& lease_id : lease_ids) {
    if (const auto record = records_.find(lease_id); record != records_.end()) {
      return record->second.counter;
    }
  }
  return nullptr;
}

DropLedger::Counter DropLedger::find_inherited_counter(const RuleMatch& match) const {
  for (const auto& [lease_id, record] : records_) {
    if (record.is_inherited && record.match == match) return record.counter;
  }
  return nullptr;
}

std::map<std::string, uint64_t> DropLedger::list_inherited_counts() const {
  std::map<std::string, uint64_t> counts;
  for (const auto& [lease_id, record] : records_) {
    if (record.is_inherited) counts[lease_id] = record.counter->get_total();
  }
  return counts;
}

bool DropLedger::record_rule(const std::string& lease_id, const RuleMatch& match, Counter counter) {
  Record& record = records_[lease_id];
  const Record previous = std::exchange(record, {std::move(counter), match});
  if (previous.match == match) record.stored_counter = previous.stored_counter;
  if (previous.ended_expiry) std::erase(ended_ids_, lease_id);
  return previous.ended_expiry.has_value();
}

bool DropLedger::record_end(const std::string& lease_id, TimePoint rule_expiry) {
  const auto record = records_.find(lease_id);
  if (record == records_.end() || record->second.ended_expiry) return false;
  record->second.match.reset();
  record->second.stored_counter.reset();
  record->second.ended_expiry = rule_expiry;
  ended_ids_.push_back(lease_id);
  if (ended_ids_.size() > kMaxEndedLeaseCount) {
    records_.erase(ended_ids_.front());
    ended_ids_.pop_front();
  }
  return true;
}

void DropLedger::end_inherited_leases(TimePoint now) {
  for (const auto& [lease_id, count] : list_inherited_counts()) record_end(lease_id, now);
}

bool DropLedger::has_ended(const std::string& lease_id, TimePoint rule_expiry) const {
  const auto record = records_.find(lease_id);
  return record != records_.end() && record->second.ended_expiry >= rule_expiry;
}

}  // namespace bifrost
