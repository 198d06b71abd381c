#include "api/webhook_notifier.h"

#include "api/visible_incident.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

constexpr Duration kNotificationPollInterval = 1s;
// All open incidents may close themselves at once.
constexpr size_t kMaxNotifiedCloseCount = 2048;

size_t count_floods(const IncidentService& service, const std::string& incident_id) {
  size_t count = 0;
  for (const IncidentRecord* primary : service.get_catalog().get_open_primaries()) {
    if (primary->id != incident_id) continue;
    const IncidentView view = service.build_view(*primary, true);
    for (const auto& [destination, timeline] : view.timelines) {
      count = std::max<size_t>(count, std::ranges::count(timeline.transitions(),
                                                         TimelineTransition::STATE_FLOOD_DETECTED,
                                                         &TimelineTransition::state));
    }
  }
  return count;
}

}  // namespace

WebhookNotifier::WebhookNotifier(Manager& manager, std::unique_ptr<WebhookSender> sender)
    : manager_(manager),
      sender_(std::move(sender)),
      tracker_(manager.get_loop().wall_now(), [&manager](const std::string& incident_id) {
        return count_floods(manager.get_incidents(), incident_id);
      }) {
  send_notifications();
}

void WebhookNotifier::send_notifications() {
  EventLoop& loop = manager_.get_loop();
  timer_ = loop.schedule_coalesced(kNotificationPollInterval, [this] { send_notifications(); });
  if (manager_.get_log().get_state() == HistoryState::kCatchingUp) return;
  const NodeId& node = manager_.get_transport().get_local_node();
  std::vector<wire::LeaseStatus> leases = manager_.get_orders().list_leases();
  manager_.get_orders().get_decisions().describe_revocations(leases);
  const IncidentService& service = manager_.get_incidents();
  const IncidentCatalog& catalog = service.get_catalog();
  std::vector<IncidentView> incidents;
  for (const IncidentRecord* primary : catalog.get_open_primaries())
    incidents.push_back(service.build_view(*primary, false));
  for (const IncidentRecord* primary :
       tracker_.select_unreported_closes(catalog.get_closed_primaries(kMaxNotifiedCloseCount))) {
    set_first_opening(catalog, *primary,
                      incidents.emplace_back(service.build_view(*primary, true)));
  }
  for (Json& notification : tracker_.find_notifications(incidents, leases, loop.now())) {
    notification["asn"] = node.asn.value;
    notification["manager"] = node.name;
    notification["unix_s"] = to_unix_seconds(loop.wall_now());
    sender_->enqueue(serialize_json(notification));
  }
}

}  // namespace bifrost
