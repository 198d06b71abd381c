#include "api/list_filter.h"
#include "api/merged_incident_search.h"
#include "api/record_order.h"
#include "api/resources.h"
#include "api/route.h"
#include "common/protocol_limits.h"
#include "common/text.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

constexpr size_t kDefaultPageSize = 100;
constexpr auto kAuditActions = std::to_array<std::string_view>(
    {"incident_opened",    "alert_repeated",    "incident_closed",  "incident_changed",
     "tolerated_rate_set", "link_override_set", "vector_inferred",  "flood_measured",
     "lease_requested",    "lease_accepted",    "lease_refused",    "lease_approved",
     "lease_revoked",      "lease_revoked_all", "lease_ended",      "lease_incident_closed",
     "roster_changed",     "keys_changed",      "prefixes_changed", "note_added",
     "policy_changed",     "access_changed",    "sessions_ended",   "detector_silenced"});

std::string format_cursor(const wire::Event& event) {
  return fmt::format("{}-{}", event.logical_time(), event.writer_id());
}

Result<EventOrder> read_cursor(const QueryParameters& query) {
  if (!query.contains("before")) return EventOrder{};
  const std::string& text = query.at("before");
  const size_t separator = text.find('-');
  const auto logical_time = parse_unsigned(text.substr(0, separator), INT64_MAX);
  const auto writer_id = parse_unsigned(text.substr(separator + 1), UINT64_MAX);
  if (separator == std::string::npos || !logical_time || !writer_id) {
    return make_input_error("before is {}; expected the \"next\" field of an earlier response",
                            quote_text(text));
  }
  return EventOrder{*logical_time, static_cast<int64_t>(*writer_id)};
}

bool concerns_incident(const wire::Event& event, const std::set<std::string>& ids) {
  const auto is_selected = [&](const std::string& id) { return ids.contains(id); };
  return is_selected(event.incident().incident_id()) ||
         std::ranges::any_of(event.incident().closed().merged_incident_ids(), is_selected) ||
         std::ranges::any_of(event.lease().leases(), is_selected, &wire::LeaseStatus::incident_id);
}

// A change is stored under the primary id, whichever id its request named.
std::set<std::string> list_incident_ids(const IncidentService& incidents, const std::string& id) {
  if (id.empty()) return {};
  std::set<std::string> ids{id};
  if (const Result<IncidentView> incident = incidents.get_incident(id)) {
    ids.insert(incident->id);
    ids.insert(incident->merged_ids.begin(), incident->merged_ids.end());
  }
  return ids;
}

// The query parameters that select records. An empty value selects every record.
class AuditFilter {
 public:
  static Result<AuditFilter> create(QueryParameters query, Manager& manager) {
    AuditFilter filter;
    filter.redundant_copies_ = manager.get_orders().list_redundant_records();
    filter.incident_ids_ = list_incident_ids(manager.get_incidents(), query["incident"]);
    filter.actor_ = normalize_text(query["actor"]);
    filter.action_ = normalize_text(query["action"]);
    if (!filter.action_.empty() && std::ranges::count(kAuditActions, filter.action_) == 0) {
      return make_input_error("action is {}; expected one of {}", quote_text(filter.action_),
                              fmt::join(kAuditActions, ", "));
    }
    BIFROST_ASSIGN(filter.list_filter_, read_list_filter(query, manager.get_loop().wall_now()));
    return filter;
  }

  void add_merged_ids(const std::set<std::string>& ids) {
    incident_ids_.insert(ids.begin(), ids.end());
  }

  WallTime get_end_time() const { return list_filter_.end_time; }

  // True if collect_incident_ids() must see every event first.
  bool needs_incident_ids() const { return list_filter_.destination.has_value(); }

  // Only the opening of an incident names its destination, and the log is read newest first.
  void collect_incident_ids(const wire::Event& event) {
    if (event.incident().has_opened() && overlaps_destination(event.incident().opened().filter())) {
      destination_incident_ids_.insert(event.incident().incident_id());
    }
  }

  // An event's logical time is never behind its wall time, so no earlier event is selected either.
  bool precedes_start(const wire::Event& event) const {
    return from_unix_ms(event.logical_time()) + kMaxClockSkew < list_filter_.start_time;
  }

  bool operator()(const wire::Event& event) const {
    const WallTime time = from_unix_ms(get_record_unix_ms(event));
    return list_filter_.selects_interval(time, time) && !event.has_lease_samples() &&
           !event.incident().has_snapshot() && !event.has_incident_merge() &&
           !redundant_copies_.contains({event.writer_id(), event.sequence()}) &&
           (incident_ids_.empty() || concerns_incident(event, incident_ids_)) &&
           (actor_.empty() || normalize_text(event.actor()) == actor_) &&
           (!list_filter_.destination || concerns_destination(event)) &&
           (action_.empty() || convert_audit_record(event).at("action") == action_);
  }

 private:
  bool overlaps_destination(const wire::TrafficFilter& message) const {
    const Result<TrafficFilter> filter = from_wire(message);
    return filter && list_filter_.selects_destination(get_owned_prefix(*filter));
  }

  // A prefix is a whole value, an element of a list, or the key in a name such as "prefixes[KEY]".
  bool names_destination(std::string_view text) const {
    while (!text.empty()) {
      const std::string_view word = text.substr(0, text.find_first_of("[]\"', "));
      text.remove_prefix(std::min(word.size() + 1, text.size()));
      const Result<Prefix> prefix = parse_prefix(word);
      if (prefix && list_filter_.selects_destination(*prefix)) return true;
    }
    return false;
  }

  bool changes_destination(const wire::ConfigurationEvent& record) const {
    return std::ranges::any_of(record.changes(), [&](const auto& change) {
      // A large change has a count in place of prefixes, which may include the destination.
      return (record.action() == "prefixes_changed" && change.name().ends_with("_count")) ||
             names_destination(change.name()) || names_destination(change.old_value()) ||
             names_destination(change.new_value());
    });
  }

  bool concerns_destination(const wire::Event& event) const {
    return destination_incident_ids_.contains(event.incident().incident_id()) ||
           changes_destination(event.configuration()) ||
           event.lease().action() == wire::LEASE_ACTION_REVOKED_ALL ||
           std::ranges::any_of(event.lease().leases(), [&](const wire::LeaseStatus& lease) {
             return overlaps_destination(lease.limit().filter());
           });
  }

  std::set<std::string> incident_ids_;
  std::set<std::string> destination_incident_ids_;
  std::set<EventId> redundant_copies_;
  std::string actor_;
  std::string action_;
  ListFilter list_filter_;
};

HttpResponse make_audit_page(std::vector<wire::Event> events, size_t page_size,
                             HistoryState history) {
  const Json next = events.size() == page_size ? Json(format_cursor(events.back())) : Json();
  remove_repeated_notes(events);
  std::vector<wire::Event*> pointers;
  pointers.reserve(events.size());
  for (wire::Event& event : events) pointers.push_back(&event);
  sort_settings_by_version(pointers, /*adjusts_times=*/false);
  return make_json_response({{"records", convert_all(events, convert_audit_record)},
                             {"next", next},
                             {"history", to_string(history)}});
}

void send_audit_page(Manager& manager, const AuditFilter& is_selected, EventOrder end,
                     size_t page_size, const ApiReply& reply) {
  const auto send_page = [reply, page_size, is_selected, history = manager.get_log().get_state()](
                             Result<std::vector<wire::Event>> result) {
    if (!result) return reply.send_error(result.error());
    std::erase_if(*result, std::bind_front(&AuditFilter::precedes_start, std::cref(is_selected)));
    reply.send([events = std::move(*result), page_size, history]() mutable {
      return make_audit_page(std::move(events), page_size, history);
    });
  };
  auto& log = manager.get_log();
  const auto filter = std::make_shared<AuditFilter>(is_selected);
  // The events before the start fill the page, which ends the scan.
  const auto fills_page = [filter](const wire::Event& event) {
    return filter->precedes_start(event) || (*filter)(event);
  };
  const auto read_page = [=, &log] {
    const WallTime end_time = filter->get_end_time();
    if (end_time == WallTime::max())
      return log.read_backward(end, page_size, fills_page, send_page);
    log.find_search_end(to_unix_ms(end_time), [=, &log](const Result<EventOrder>& search_end) {
      if (!search_end) return send_page(tl::unexpected(search_end.error()));
      log.read_backward(std::min(end, *search_end), page_size, fills_page, send_page);
    });
  };
  if (!filter->needs_incident_ids()) return read_page();
  const auto collect_ids = [filter](const wire::Event& event) {
    filter->collect_incident_ids(event);
    return false;
  };
  log.read_backward(end, 1, collect_ids, [=](Result<std::vector<wire::Event>> result) {
    result ? read_page() : send_page(std::move(result));
  });
}

Result<> list_audit_records(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const EventOrder end, read_cursor(call.query));
  BIFROST_ASSIGN(const size_t page_size, read_page_size(call.query, kDefaultPageSize));
  BIFROST_ASSIGN(const AuditFilter is_selected, AuditFilter::create(call.query, manager));
  const auto id = call.query.find("incident");
  if (id == call.query.end() || id->second.empty() ||
      manager.get_incidents().get_incident(id->second)) {
    send_audit_page(manager, is_selected, end, page_size, call.reply);
    return {};
  }
  find_merged_incident_ids(
      manager.get_log(), id->second, std::nullopt,
      [=, &manager, reply = call.reply](const Result<std::set<std::string>>& ids) {
        if (!ids) return reply.send_error(ids.error());
        AuditFilter filter = is_selected;
        filter.add_merged_ids(*ids);
        send_audit_page(manager, filter, end, page_size, reply);
      });
  return {};
}

}  // namespace

void add_audit_routes(std::vector<Route>& routes) {
  routes.push_back({.method = "GET",
                    .path = "/v1/audit",
                    .handle = list_audit_records,
                    .access = Access::kReadOnly,
                    .query_names = {"action", "actor", "before", "destination", "incident", "limit",
                                    "since", "until"},
                    .needs_history = true});
}

}  // namespace bifrost
