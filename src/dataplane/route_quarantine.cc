#include "dataplane/route_quarantine.h"

#include <algorithm>
#include <ranges>

namespace bifrost {
namespace {

// The end of the last session removes all rules until the enforcer sets them again.
constexpr Duration kUnrequestedRouteRetention = 60s;
constexpr Duration kMaxAcceptanceDelay = 16s;

}  // namespace

FlowSpecTable RouteQuarantine::select_routes(const FlowSpecTable& requested, TimePoint now) {
  accept_announced_routes(now);
  for (Entry& entry : entries_ | std::views::values) {
    if (std::exchange(entry.is_requested, false)) entry.request_time = now;
  }
  std::erase_if(entries_, [&](const auto& element) {
    return element.second.request_time < now - kUnrequestedRouteRetention;
  });
  for (const auto& [path, attributes] : requested) {
    Entry& entry = entries_[path];
    if (entry.communities != attributes.communities)
      entry = {.communities = attributes.communities};
    entry.is_requested = true;
  }
  for (Entry& entry : entries_ | std::views::values) {
    if (!entry.is_requested && entry.state == State::kAnnounced) entry.state = State::kNew;
  }
  if (list_entries(State::kAnnounced).empty()) release_suspects();
  std::set<Prefix> unexempted_destinations;
  FlowSpecTable selected;
  for (const bool is_limit : {false, true}) {
    for (const auto& [path, attributes] : requested) {
      if (attributes.rate.has_value() != is_limit) continue;
      Entry& entry = entries_.at(path);
      if (!is_limit && entry.is_in_doubt()) unexempted_destinations.insert(path.nlri.destination);
      if (entry.state == State::kSuspect || entry.state == State::kRejected) continue;
      if (is_limit && unexempted_destinations.contains(path.nlri.destination)) continue;
      selected.emplace(path, attributes);
      if (entry.state != State::kNew) continue;
      entry.state = State::kAnnounced;
      entry.announcement_time = now;
    }
  }
  return selected;
}

std::optional<Duration> RouteQuarantine::get_retry_delay() const {
  const bool has_suspect =
      std::ranges::any_of(entries_ | std::views::values, [](const Entry& each) {
        return each.is_requested && each.is_in_doubt() && each.state != State::kRejected;
      });
  return has_suspect ? std::optional(acceptance_delay_) : std::nullopt;
}

void RouteQuarantine::record_update_error(TimePoint now) {
  accept_announced_routes(now);
  std::vector<Entry*> suspects = list_entries(State::kAnnounced);
  if (suspects.empty()) {
    // The router takes longer to process a route.
    acceptance_delay_ = std::min(2 * acceptance_delay_, kMaxAcceptanceDelay);
    suspects = list_entries(State::kAccepted);
  }
  for (size_t index = 0; index < suspects.size(); ++index) {
    suspects[index]->state = suspects.size() == 1 ? State::kRejected : State::kSuspect;
    suspects[index]->group = group_count_ + (index < suspects.size() / 2 ? 2 : 1);
  }
  group_count_ += 2;
}

std::set<Prefix> RouteQuarantine::list_rejected_destinations() const {
  std::set<Prefix> destinations;
  for (const auto& [path, entry] : entries_) {
    if (entry.is_requested && entry.state == State::kRejected)
      destinations.insert(path.nlri.destination);
  }
  return destinations;
}

void RouteQuarantine::accept_announced_routes(TimePoint now) {
  for (Entry* entry : list_entries(State::kAnnounced)) {
    if (entry->announcement_time + acceptance_delay_ <= now) entry->state = State::kAccepted;
  }
}

void RouteQuarantine::release_suspects() {
  const std::vector<Entry*> suspects = list_entries(State::kSuspect);
  if (suspects.empty()) return;
  const uint64_t group = std::ranges::max(suspects, {}, &Entry::group)->group;
  for (Entry* entry : suspects) {
    if (entry->group == group) entry->state = State::kNew;
  }
}

std::vector<RouteQuarantine::Entry*> RouteQuarantine::list_entries(State state) {
  std::vector<Entry*> entries;
  for (Entry& entry : entries_ | std::views::values) {
    if (entry.is_requested && entry.state == state) entries.push_back(&entry);
  }
  return entries;
}

}  // namespace bifrost
