#include "roster/roster_relay.h"

#include <algorithm>
#include <utility>

namespace bifrost {

RosterRelay::RosterRelay(Transport& transport) : transport_(transport) {
  transport.add_connection_handler(
      [this](const NodeId& node, bool /*is_connected*/) { managers_.erase(node); });
  transport.set_handler(wire::Envelope::kRosterSync,
                        std::bind_front(&RosterRelay::handle_message, this));
}

// A manager repeats a request whose response is lost.
void RosterRelay::handle_message(const NodeId& sender, const wire::Envelope& message) {
  const wire::RosterSync& sync = message.roster_sync();
  managers_[sender].has_pending_request |= sync.has_request();
  if (sync.has_newest_version()) managers_[sender].newest_version = sync.newest_version();
  const auto newest = std::ranges::max_element(
      managers_, {}, [](const auto& entry) { return entry.second.newest_version; });
  if (sync.has_request() && newest->first != sender) transport_.send(newest->first, message);

  wire::Envelope announcement;
  announcement.mutable_roster_sync()->set_newest_version(newest->second.newest_version);
  for (auto& [node, manager] : managers_) {
    if (sync.has_newest_version()) {
      transport_.send(node, announcement);
    } else if (sync.has_roster_file() && std::exchange(manager.has_pending_request, false)) {
      transport_.send(node, message);
    }
  }
}

}  // namespace bifrost
