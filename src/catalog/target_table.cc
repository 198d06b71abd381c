#include "catalog/target_table.h"

#include <algorithm>
#include <ranges>

#include "catalog/alert.h"

namespace bifrost {
namespace {

RegisterKind get_register_kind(const wire::TargetRegister& value) {
  if (value.has_alert()) return RegisterKind::kAlert;
  if (value.has_close()) return RegisterKind::kClose;
  if (value.has_link_override()) return RegisterKind::kOverride;
  if (value.has_flood_silence() || value.has_timed_silence()) return RegisterKind::kSilence;
  return RegisterKind::kRate;
}

std::string get_register_name(const wire::TargetRegister& value) {
  switch (value.value_case()) {
    case wire::TargetRegister::kAlert:
      return "alert";
    case wire::TargetRegister::kClose:
      return "close";
    case wire::TargetRegister::kOperatorRate:
      return "operator_rate";
    case wire::TargetRegister::kAlertRate:
      return "alert_rate";
    case wire::TargetRegister::kWebhookRate:
      return "webhook_rate";
    case wire::TargetRegister::kLinkOverride:
      return fmt::format("override {} {} {}{}", value.link_override().asn(),
                         value.link_override().link(),
                         static_cast<int>(value.link_override().direction()),
                         value.link_override().selects_requests() ? " requests" : "");
    case wire::TargetRegister::kFloodSilence:
      return "flood_silence";
    case wire::TargetRegister::kTimedSilence:
      return "timed_silence";
    case wire::TargetRegister::VALUE_NOT_SET:
      break;
  }
  return {};
}

}  // namespace

RegisterWrite encode_target_register(const TargetKey& target, wire::TargetRegister value) {
  *value.mutable_filter() = to_wire(target.filter);
  value.set_sole_member_asn(target.sole_member.value_or(Asn{}).value);
  return {fmt::format("{}{}/{}/{}", kTargetKeyPrefix, target.filter, value.sole_member_asn(),
                      get_register_name(value)),
          value.SerializeAsString()};
}

const TargetEntry* TargetTable::apply_register(const wire::Register& change) {
  erase_entry(change.key());
  TargetEntry entry{change.key(), get_version(change)};
  if (!entry.value.ParseFromString(change.value()) ||
      entry.value.value_case() == wire::TargetRegister::VALUE_NOT_SET) {
    return nullptr;
  }
  const Result<TrafficFilter> filter = from_wire(entry.value.filter());
  if (!filter) return nullptr;
  entry.target.filter = *filter;
  // An earlier release has stored times that wrapped around.
  if (entry.value.close().ended_alert_time_us() > INT64_MAX)
    entry.value.mutable_close()->set_ended_alert_time_us(entry.version.time_us);
  if (const uint32_t asn = entry.value.sole_member_asn()) entry.target.sole_member = Asn{asn};
  const TargetEntry& stored = entries_[change.key()] = std::move(entry);
  index_[{get_register_kind(stored.value), filter->destination, stored.key}] = &stored;
  ++length_counts_[filter->destination.length];
  return &stored;
}

void TargetTable::erase_entry(const std::string& key) {
  const auto entry = entries_.extract(key);
  if (!entry) return;
  const Prefix& destination = entry.mapped().target.filter.destination;
  index_.erase({get_register_kind(entry.mapped().value), destination, key});
  if (--length_counts_[destination.length] == 0) length_counts_.erase(destination.length);
}

const TargetEntry* TargetTable::find_entry(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second;
}

TargetTable::Entries TargetTable::list_all(RegisterKind kind) const {
  Entries entries;
  for (auto next = index_.lower_bound({kind, {}, {}});
       next != index_.end() && std::get<RegisterKind>(next->first) == kind; ++next) {
    entries.push_back(next->second);
  }
  return entries;
}

TargetTable::Entries TargetTable::list_at(RegisterKind kind, const Prefix& destination) const {
  Entries entries;
  for (auto next = index_.lower_bound({kind, destination, {}});
       next != index_.end() && std::get<RegisterKind>(next->first) == kind &&
       std::get<Prefix>(next->first) == destination;
       ++next) {
    entries.push_back(next->second);
  }
  return entries;
}

// A prefix sorts directly before those that it contains.
TargetTable::Entries TargetTable::list_within(RegisterKind kind, const Prefix& destination) const {
  Entries entries;
  for (auto next = index_.lower_bound({kind, destination, {}});
       next != index_.end() && std::get<RegisterKind>(next->first) == kind &&
       destination.contains(std::get<Prefix>(next->first));
       ++next) {
    entries.push_back(next->second);
  }
  return entries;
}

TargetTable::Entries TargetTable::list_enclosing(RegisterKind kind,
                                                 const Prefix& destination) const {
  Entries entries;
  for (const int length : length_counts_ | std::views::keys) {
    if (length > destination.length) break;
    std::ranges::copy(list_at(kind, make_prefix(destination.address, length)),
                      std::back_inserter(entries));
  }
  return entries;
}

TargetTable::Entries TargetTable::list_overlapping(RegisterKind kind,
                                                   const Prefix& destination) const {
  Entries entries = list_enclosing(kind, destination);
  for (const TargetEntry* entry : list_within(kind, destination)) {
    if (entry->target.filter.destination != destination) entries.push_back(entry);
  }
  return entries;
}

const TargetEntry* TargetTable::find_close(const TargetKey& target) const {
  const Entries closes = list_at(RegisterKind::kClose, target.filter.destination);
  const auto close = std::ranges::find(closes, target, &TargetEntry::target);
  return close == closes.end() ? nullptr : *close;
}

const TargetEntry* TargetTable::find_covering_close(const TrafficFilter& filter) const {
  const TargetEntry* newest = nullptr;
  for (const TargetEntry* close : list_enclosing(RegisterKind::kClose, filter.destination)) {
    if (covers_target(close->target.filter, filter) &&
        (newest == nullptr || close->version > newest->version)) {
      newest = close;
    }
  }
  return newest;
}

bool TargetTable::is_ended(const TrafficFilter& filter, Version version) const {
  return std::ranges::any_of(
      list_enclosing(RegisterKind::kClose, filter.destination), [&](const TargetEntry* close) {
        return version.time_us <= close->value.close().ended_alert_time_us() &&
               covers_target(close->target.filter, filter);
      });
}

bool TargetTable::has_external_alert_after(const Prefix& destination, uint64_t time_us) const {
  return std::ranges::any_of(
      list_overlapping(RegisterKind::kAlert, destination), [&](const TargetEntry* alert) {
        return alert->version.time_us > time_us && !is_detector(alert->value.alert().actor());
      });
}

}  // namespace bifrost
