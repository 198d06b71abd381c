#include "incident/entry_findings.h"

#include <ranges>

#include "evidence/link_map.h"

namespace bifrost {
namespace {

// Keeps a report linear in the entry count. The next driver finds the others again.
constexpr size_t kMaxSharedFirstEntryCount = 16;

template <typename Message>
void set_link(const DirectedLink& link, Message& message) {
  message.set_asn(link.asn.value);
  message.set_link(link.id.value);
  message.set_direction(link.direction);
}

template <typename Message>
void set_link(const DirectedLink& link, const Confirmation& confirmation, Message& message) {
  set_link(link, message);
  message.set_match_count(confirmation.match_count);
  message.set_false_match_bound(confirmation.false_match_bound);
}

// Continues the entry's hold time, unless a pulse may have gone unobserved during the takeover.
void inherit_flood_time(const EntryMessage& message, TimePoint report_time, TimePoint now,
                        Entry& entry) {
  constexpr Duration kMaxRateAge = 8s;  // The longest status interval plus a round's timeout.
  const TimePoint rate_time = report_time - std::chrono::milliseconds(message.rate_age_ms());
  if (!message.has_flood_age_ms() || rate_time < now - kMaxRateAge) return;
  entry.rate_time = rate_time;
  entry.last_flood_time = report_time - std::chrono::milliseconds(message.flood_age_ms());
}

}  // namespace

EntryMessage encode_entry(const DirectedLink& link, const Entry& entry, TimePoint now) {
  const auto get_age_ms = [&](TimePoint time) {
    return std::clamp<int64_t>(to_milliseconds(now - time), 0, UINT32_MAX);
  };
  EntryMessage message;
  set_link(link, entry.confirmation, message);
  message.set_share(entry.share);
  message.set_offered_pps(entry.get_offered_pps());
  message.set_boundary_asn(entry.upstream_asn.value);
  for (const DirectedLink& first :
       entry.first_entries | std::views::take(kMaxSharedFirstEntryCount)) {
    set_link(first, *message.add_first_entries());
  }
  message.set_has_own_flood(entry.has_own_flood);
  if (entry.hold_start_time) message.set_hold_age_ms(get_age_ms(*entry.hold_start_time));
  if (entry.max_baseline_pps) message.set_max_baseline_pps(*entry.max_baseline_pps);
  if (entry.last_flood_time) {
    message.set_flood_age_ms(get_age_ms(*entry.last_flood_time));
    message.set_rate_age_ms(get_age_ms(entry.rate_time));
  }
  return message;
}

Entry decode_entry(const EntryMessage& message, EntryKind kind, TimePoint report_time,
                   TimePoint now) {
  Entry entry{.kind = kind,
              .upstream_asn = Asn{message.boundary_asn()},
              .confirmation = {message.match_count(), message.false_match_bound()},
              .link_pps = message.offered_pps(),
              .share = message.share()};
  for (const auto& first : message.first_entries())
    entry.first_entries.insert(get_directed_link(first));
  entry.has_own_flood = message.has_own_flood();
  if (message.has_hold_age_ms()) entry.hold_start_time = report_time - 1ms * message.hold_age_ms();
  if (message.has_max_baseline_pps()) entry.max_baseline_pps = message.max_baseline_pps();
  inherit_flood_time(message, report_time, now, entry);
  return entry;
}

void update_path(const EntryMap& entries, const Tally& tally, FloodPath& path) {
  std::set<EntryKey> keys;
  for (const auto& [link, entry] : entries) keys.insert({link, entry.kind});
  for (const auto& [observation, confirmation] : tally.get_confirmed_path(keys)) {
    if (!has_capacity_for(path, observation->link)) continue;
    wire::IncidentFindings::PathLink& message = path[observation->link];
    if (confirmation.match_count < message.match_count()) continue;
    set_link(observation->link, confirmation, message);
    message.set_kind(observation->kind);
    message.set_peer_asn(observation->peer_asn.value);
    if (observation->rates) {
      message.set_offered_pps(std::max(message.offered_pps(), observation->rates->offered_pps()));
    }
  }
}

double get_peak_pps(const FloodPath& path, const DirectedLink& link) {
  const auto path_link = path.find(link);
  return path_link != path.end() ? path_link->second.offered_pps() : 0;
}

}  // namespace bifrost
