#include "lease/settings_version_table.h"

#include <utility>

#include "packet/traffic_filter.h"

namespace bifrost {

bool SettingsVersionTable::raise_version(Asn requester, const wire::SettingsVersion& version) {
  if (!version.has_quorum()) return false;
  const Result<Prefix> destination = from_wire(version.destination());
  if (!destination) return false;
  auto& [entries, destinations] = requesters_[requester];
  Entry& entry = entries[*destination];
  destinations.erase(std::exchange(entry.report_number, ++report_count_));
  destinations.emplace(entry.report_number, *destination);
  if (entries.size() > kMaxSettingsVersionCount)
    entries.erase(destinations.extract(destinations.begin()).mapped());
  if (version.time_us() <= entry.time_us) return false;
  entry.time_us = version.time_us();
  return true;
}

bool SettingsVersionTable::is_outdated(Asn requester, const wire::SettingsVersion& version) const {
  const auto versions = requesters_.find(requester);
  if (version.has_quorum() || !version.has_destination() || versions == requesters_.end())
    return false;
  const Result<Prefix> destination = from_wire(version.destination());
  if (!destination) return false;
  const auto entry = versions->second.entries.find(*destination);
  return entry != versions->second.entries.end() && version.time_us() < entry->second.time_us;
}

void set_settings_version(Asn requester, const wire::SettingsVersion& version,
                          wire::LeaseCommand& command) {
  if (!version.has_destination()) return;
  *command.mutable_settings_version() = version;
  command.set_requester_asn(requester.value);
}

wire::LeaseStatus mark_outdated(wire::LeaseStatus refusal) {
  refusal.set_refusal(wire::REFUSAL_STALE_NONCE);
  refusal.set_cause(wire::CAUSE_OUTDATED_SETTINGS);
  refusal.set_detail(
      "another replica of the requester has later settings for the destination; start that "
      "replica, or close the incident and alert again");
  return refusal;
}

}  // namespace bifrost
