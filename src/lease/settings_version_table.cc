#include "lease/settings_version_table.h"

#include <algorithm>
#include <ranges>

#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// They bound the memory that a requester can use for one destination.
constexpr size_t kMaxLiftFilterCount = 8;
constexpr int kMaxLiftedLinkCount = 64;

// Any setting of a sender without that field may be an override.
uint64_t get_override_time_us(const wire::SettingsVersion& version) {
  return version.override_time_us() != 0 ? version.override_time_us() : version.time_us();
}

// If the stored times are equal, both may be that of a rate, which only `time_us` covers.
bool lacks_override(const wire::SettingsVersion& version, uint64_t stored_time_us,
                    uint64_t stored_override_time_us) {
  const bool is_latest = stored_override_time_us == stored_time_us;
  return (is_latest ? version.time_us() : get_override_time_us(version)) < stored_override_time_us;
}

}  // namespace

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
  const bool has_new_override = get_override_time_us(version) > entry.override_time_us;
  if (has_new_override) {
    entry.override_time_us = get_override_time_us(version);
    entry.withdrawn_links.clear();
  }
  if (version.time_us() <= entry.time_us) return has_new_override;
  entry.time_us = version.time_us();
  return true;
}

const SettingsVersionTable::Entry* SettingsVersionTable::find_entry(
    Asn requester, const wire::SettingsVersion& version) const {
  const auto versions = requesters_.find(requester);
  if (!version.has_destination() || versions == requesters_.end()) return nullptr;
  const Result<Prefix> destination = from_wire(version.destination());
  if (!destination) return nullptr;
  const auto entry = versions->second.entries.find(*destination);
  return entry != versions->second.entries.end() ? &entry->second : nullptr;
}

bool SettingsVersionTable::is_outdated(Asn requester, const wire::SettingsVersion& version) const {
  const Entry* entry = version.has_quorum() ? nullptr : find_entry(requester, version);
  return entry != nullptr && (version.time_us() < entry->time_us ||
                              lacks_override(version, entry->time_us, entry->override_time_us));
}

std::vector<std::pair<Asn, wire::SettingsVersion>> SettingsVersionTable::list_recent_versions(
    size_t max_count) const {
  std::vector<std::pair<Asn, wire::SettingsVersion>> versions;
  for (const auto& [requester, stored] : requesters_) {
    for (const auto& [number, destination] : stored.destinations | std::views::reverse |
                                                 std::views::take(max_count / requesters_.size())) {
      const Entry& entry = stored.entries.at(destination);
      wire::SettingsVersion version;
      *version.mutable_destination() = to_wire(destination);
      version.set_time_us(entry.time_us);
      version.set_override_time_us(entry.override_time_us);
      version.set_has_quorum(true);
      versions.emplace_back(requester, std::move(version));
    }
  }
  return versions;
}

void SettingsVersionTable::record_lifts(Asn requester, const wire::SettingsVersion& version,
                                        TimePoint now) {
  if (!version.has_quorum() || version.lifted_links().empty()) return;
  Entry* entry = find_entry(requester, version);
  const Result<TrafficFilter> filter = from_wire(version.filter());
  if (entry == nullptr || !filter) return;
  std::erase_if(entry->lifts, [&](const Lift& lift) {
    return lift.expiry_time <= now || lift.filter == *filter;
  });
  if (entry->lifts.size() == kMaxLiftFilterCount) return;
  Lift lift{.filter = *filter, .expiry_time = now + kLiftReportLifetime};
  for (const std::string& link : version.lifted_links() | std::views::take(kMaxLiftedLinkCount)) {
    if (validate_name(link)) lift.links.insert(LinkId{link});
  }
  entry->lifts.push_back(std::move(lift));
}

void SettingsVersionTable::record_withdrawal(Asn requester, const wire::SettingsVersion& version,
                                             const LinkId& link) {
  if (Entry* entry = find_entry(requester, version); entry != nullptr && version.has_quorum())
    entry->withdrawn_links.insert(link);
}

bool SettingsVersionTable::may_create_lease(Asn requester, const wire::SettingsVersion& version,
                                            const LinkId& link, const TrafficFilter& filter,
                                            TimePoint now) const {
  const Entry* entry = version.has_quorum() ? nullptr : find_entry(requester, version);
  if (entry == nullptr) return true;
  const auto is_lifted = [&](const Lift& lift) {
    return now < lift.expiry_time && lift.links.contains(link) &&
           intersects_by_vector(lift.filter, filter);
  };
  return !lacks_override(version, entry->time_us, entry->override_time_us) &&
         (version.time_us() >= entry->time_us || !entry->withdrawn_links.contains(link)) &&
         std::ranges::none_of(entry->lifts, is_lifted);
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
