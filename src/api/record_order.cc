#include "api/record_order.h"

#include <map>
#include <ranges>

#include "catalog/incident_catalog.h"
#include "common/record_time.h"

namespace bifrost {
namespace {

// Null unless `event` records a setting with its register, which earlier releases omit.
const wire::Register* find_setting_register(const wire::Event& event) {
  const wire::IncidentEvent& change = event.incident();
  const bool is_setting = change.has_tolerated_pps() || change.has_clears_tolerated_rate() ||
                          change.has_link_override();
  const auto& copies = change.register_copies().registers();
  return is_setting && !copies.empty() ? &copies[0] : nullptr;
}

}  // namespace

void sort_settings_by_version(std::span<wire::Event* const> events, bool adjusts_times) {
  std::map<std::string, std::vector<wire::Event*>> events_by_key;
  for (wire::Event* event : events) {
    if (const wire::Register* entry = find_setting_register(*event))
      events_by_key[entry->key()].push_back(event);
  }
  for (const std::vector<wire::Event*>& slots : events_by_key | std::views::values) {
    std::vector<wire::Event> sorted;
    sorted.reserve(slots.size());
    for (wire::Event* event : slots) sorted.push_back(std::move(*event));
    std::ranges::stable_sort(sorted, std::greater(), [](const wire::Event& event) {
      return get_version(*find_setting_register(event));
    });
    int64_t unix_ms = INT64_MAX;
    for (size_t index = 0; index < slots.size(); ++index) {
      unix_ms = std::min(unix_ms, get_record_unix_ms(sorted[index]));
      if (adjusts_times) sorted[index].set_original_unix_ms(unix_ms);
      *slots[index] = std::move(sorted[index]);
    }
  }
}

void remove_repeated_notes(std::vector<wire::Event>& events) {
  std::map<std::string, std::vector<wire::IncidentNote>> notes_by_incident;
  std::vector<wire::Event> kept;
  for (wire::Event& event : events | std::views::reverse) {
    if (const wire::IncidentEvent& change = event.incident(); change.has_note()) {
      std::vector<wire::IncidentNote>& notes = notes_by_incident[change.incident_id()];
      if (std::ranges::any_of(notes, std::bind_front(is_repeated_note, std::cref(change.note()))))
        continue;
      notes.push_back(change.note());
    }
    kept.push_back(std::move(event));
  }
  std::ranges::reverse(kept);
  events = std::move(kept);
}

}  // namespace bifrost
