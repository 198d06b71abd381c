#include <set>

#include "api/alert_request.h"
#include "api/override_request.h"
#include "api/resources.h"
#include "api/route.h"
#include "api/versions.h"
#include "api/visible_incident.h"
#include "capture/capture_file.h"
#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "common/recent_warnings.h"
#include "common/text.h"
#include "manager/ignored_alerts.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

Result<std::optional<Version>> read_version(Manager& manager, const ApiCall& call) {
  return read_request_version(manager.get_registers(), manager.get_loop(), call);
}

Result<const IncidentRecord*> find_changed_root(Manager& manager, const Principal& token,
                                                const IncidentChange& change) {
  const std::string& id = change.record_id.empty() ? change.incident.id : change.record_id;
  if (const auto root = find_visible_root(manager, token, id)) return root;
  return make_error(ErrorCode::kUnavailable, "the change has joined a wider incident");
}

// `subject` names the change in the error for an unconfirmed one. An alert has none, because its
// sender must not take the error for a refusal.
ChangeCallback make_change_callback(Manager& manager, const ApiCall& call,
                                    std::string_view subject = {}) {
  return
      [&manager, reply = call.reply, token = call.token, subject](Result<IncidentChange> result) {
        if (!result) return reply.send_error(result.error());
        VisibleIncident incident;
        if (token.scope) {
          const auto root = find_changed_root(manager, token, *result);
          if (!root) return reply.send_error(root.error());
          incident = IncidentReader(manager, token, false).read_incident(**root);
        } else {
          incident.view = std::move(result->incident);
          const IncidentCatalog& catalog = manager.get_incidents().get_catalog();
          if (const IncidentRecord* primary = catalog.find_primary(incident.view.id))
            set_first_opening(catalog, *primary, incident.view);
        }
        reply.send([converter = IncidentConverter(manager), incident = std::move(incident),
                    change = std::move(*result), subject] {
          const std::string& id = incident.view.id;
          if (!subject.empty() && !change.outcome.is_confirmed())
            return make_unconfirmed_response(fmt::format("{} of incident {}", subject, id),
                                             change.outcome);
          Json json = converter.convert(incident);
          json["copy_count"] = change.copy_count;
          json["confirmed"] = change.outcome.is_confirmed();
          json["new"] = change.is_new;
          HttpResponse response = make_json_response(json, change.is_new ? 201 : 200);
          if (change.is_new) response.headers["Location"] = "/v1/incidents/" + id;
          return response;
        });
      };
}

void set_sender(const Principal& token, Alert& alert) {
  alert.actor = token.name;
  alert.scope = token.scope;
  alert.is_scoped = token.scope != nullptr;
  // It would scale the limits while the probes count nothing.
  if (alert.is_scoped) alert.observed_rate.reset();
}

Result<> submit_alert(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(Alert alert, parse_alert_request(call.body));
  BIFROST_ASSIGN(alert.version, read_version(manager, call));
  set_sender(call.token, alert);
  manager.get_incidents().submit_alert(alert, make_change_callback(manager, call));
  return {};
}

Result<Duration> read_silence(const QueryParameters& query) {
  const auto parameter = query.find("silence_s");
  if (parameter == query.end()) return 0s;
  if (const auto seconds = parse_unsigned(parameter->second, kMaxSilenceDuration / 1s))
    return 1s * *seconds;
  return make_input_error("silence_s is {}; expected an integer from 0 to {}",
                          quote_text(parameter->second), kMaxSilenceDuration / 1s);
}

Result<> close_incident(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(std::optional<Duration> silence, read_silence(call.query));
  // The detector protects the member's own links too.
  if (call.token.scope) {
    if (silence > 0s)
      return make_error(ErrorCode::kForbidden, "a scoped token may not set silence_s");
    silence.reset();
    BIFROST_ASSIGN(const IncidentRecord* root, find_visible_root(manager, call.token, call.id));
    BIFROST_TRY(check_scoped_close(manager.get_incidents().get_catalog(), *root));
  }
  BIFROST_ASSIGN(const auto version, read_version(manager, call));
  manager.get_incidents().close_incident(
      call.id, call.token.name, make_change_callback(manager, call, "the close"), version, silence);
  return {};
}

Result<> set_tolerated_rate(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const auto rate, parse_tolerated_rate_request(call.body));
  BIFROST_ASSIGN(const auto version, read_version(manager, call));
  ChangeCallback on_done = make_change_callback(manager, call, "the tolerated rate");
  IncidentService& incidents = manager.get_incidents();
  if (rate) {
    incidents.set_tolerated_rate(call.id, *rate, call.token.name, std::move(on_done), version);
  } else {
    incidents.reset_tolerated_rate(call.id, call.token.name, std::move(on_done), version);
  }
  return {};
}

// P2: an operator may limit only a link that the trace has confirmed as an entry.
Result<> check_override_target(const IncidentView& incident, const LinkOverride& choice,
                               Asn local_asn, HistoryState history) {
  if (choice.mode() == LinkOverride::MODE_AUTOMATIC) return {};
  if (choice.mode() != LinkOverride::MODE_LIFTED &&
      incident.findings.requester_mode() == wire::REQUESTER_MODE_OBSERVE) {
    return make_input_error(
        "the destination of incident {} has mode = \"observe\" in [[prefixes]], so no limit can be "
        "ordered",
        incident.id);
  }
  const auto is_target = [&](uint32_t asn, const auto& link) {
    return asn == choice.asn() && link.link() == choice.link() &&
           link.direction() == choice.direction();
  };
  const auto is_target_entry = [&](const auto& entry) { return is_target(entry.asn(), entry); };
  const wire::IncidentFindings& findings = incident.findings;
  const bool applies_to_requests =
      choice.selects_requests() || choice.mode() == LinkOverride::MODE_LIFTED;
  for (const wire::Reflection& reflection : findings.reflections()) {
    if (applies_to_requests && std::ranges::any_of(reflection.entries(), is_target_entry))
      return {};
  }
  for (const auto* entries : {&findings.ingress(), &findings.reentries(), &findings.boundaries(),
                              &findings.minor_entries(), &findings.undecided_entries()}) {
    if (std::ranges::any_of(*entries, is_target_entry)) return {};
  }
  for (const wire::IncidentFindings::Lease& limit : findings.limits()) {
    if (is_target(limit.asn(), limit.status().limit())) return {};
  }
  // A scrubber's link is no entry.
  for (const wire::IncidentFindings::Proposal& proposal : findings.proposals()) {
    if (is_target(proposal.asn(), proposal.limit())) return {};
  }
  if (choice.asn() == local_asn.value && incident.scrubber_link == LinkId{choice.link()} &&
      choice.direction() == wire::DIRECTION_OUT) {
    return {};
  }
  const wire::IncidentFindings::Lease& redirect = findings.redirect().lease();
  if (is_target(redirect.asn(), redirect.status().limit())) return {};
  if (std::ranges::any_of(incident.link_overrides, is_target_entry)) return {};
  const std::string message =
      fmt::format("link {} of AS{}, direction {}, is not a confirmed entry of incident {}",
                  choice.link(), choice.asn(), to_string(choice.direction()), incident.id);
  if (history == HistoryState::kCurrent) return make_input_error("{}", message);
  return make_error(ErrorCode::kUnavailable,
                    "{} at this replica, but another replica may have confirmed it", message);
}

Result<> set_link_override(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const IncidentView incident, manager.get_incidents().get_incident(call.id));
  BIFROST_ASSIGN(const LinkOverride choice, parse_override_request(call.body));
  BIFROST_ASSIGN(const auto version, read_version(manager, call));
  BIFROST_TRY(check_override_target(
      incident, choice, manager.get_transport().get_local_node().asn,
      get_shown_history(manager.get_log().get_state(), incident.awaits_findings)));
  manager.get_incidents().set_link_override(call.id, choice, call.token.name,
                                            make_change_callback(manager, call, "the override"),
                                            version);
  return {};
}

Result<> add_samples(Manager& manager, const ApiCall& call) {
  constexpr size_t kMaxSetSize = 1 << 17;  // Bounds the memory that a large capture takes.
  const TimePoint now = manager.get_loop().now();
  const ClockReadings readings = manager.get_capture_clock().read_clocks();
  SampleSet set;
  size_t accepted_count = 0;
  const auto offer_set = [&] {
    return manager.get_incidents()
        .add_samples(call.id, std::exchange(set, {}))
        .map([&](size_t count) { accepted_count += count; });
  };
  const auto add_packet = [&](const CapturedPacket& packet) {
    const auto age = readings.get_age(packet.time.value_or(readings.local));
    if (!packet.input || !age) return;
    if (set.samples.size() == kMaxSetSize) std::ignore = offer_set();  // An error recurs below.
    set.samples.push_back({*packet.input, now - age->age});
    // A query round adds the path delay itself.
    set.error_before = std::max(set.error_before, age->window.before - kMaxPathDelay);
    set.error_after = std::max(set.error_after, age->window.after - kMaxPathDelay);
  };
  BIFROST_ASSIGN(const CaptureSummary summary,
                 read_capture_file(to_byte_span(call.body), add_packet));
  BIFROST_TRY(offer_set());
  Json body = {{"accepted_count", accepted_count},
               {"skipped_count", summary.packet_count - accepted_count}};
  if (summary.is_truncated) body["capture_truncated"] = true;
  call.reply.send_json(std::move(body));
  return {};
}

// Replies once every alert of an Alertmanager notification has an outcome.
class NotificationReply {
 public:
  NotificationReply(Manager& manager, const ApiCall& call, size_t alert_count)
      : manager_(manager), token_(call.token), reply_(call.reply), pending_count_(alert_count) {
    send_if_complete();
  }

  void add_outcome(const Result<IncidentChange>& change) {
    const auto root =
        change.and_then(std::bind_front(find_changed_root, std::ref(manager_), token_));
    if (root) {
      incident_ids_.insert((*root)->id);
      is_confirmed_ &= change->outcome.is_confirmed();
    } else {
      // A customer's mistake is not the member's to correct.
      if (!token_.scope)
        report_ignored_alert("alertmanager", "an Alertmanager alert", root.error());
      // Alertmanager repeats the notification only after a 5xx status, so the highest one wins.
      if (HttpResponse response = make_error_response(root.error());
          response.status > failure_.status) {
        failure_ = std::move(response);
      }
    }
    --pending_count_;
    send_if_complete();
  }

 private:
  void send_if_complete() {
    if (pending_count_ > 0) return;
    if (failure_.status == 200)
      return reply_.send_json({{"incident_ids", incident_ids_}, {"confirmed", is_confirmed_}});
    reply_.send([response = failure_] { return response; });
  }

  Manager& manager_;
  Principal token_;
  ApiReply reply_;
  size_t pending_count_;
  std::set<std::string> incident_ids_;
  bool is_confirmed_ = true;
  HttpResponse failure_;
};

Result<> handle_alertmanager_notification(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(auto alerts, parse_alertmanager_notification(call.body));
  BIFROST_ASSIGN(const auto version, read_version(manager, call));
  const auto reply = std::make_shared<NotificationReply>(manager, call, alerts.size());
  std::vector<Alert> valid_alerts;
  for (Result<AlertmanagerAlert>& element : alerts) {
    if (!element) {
      reply->add_outcome(tl::unexpected(element.error()));
      continue;
    }
    auto& [alert, ignored_fields] = *element;
    if (call.token.scope) {
      alert.tolerated_rate.reset();
    } else if (!ignored_fields.empty()) {
      get_counter("alertmanager_ignored_fields_total", "Malformed optional fields of alerts.")
          .Increment(double(ignored_fields.size()));
      record_warning("alertmanager_field",
                     fmt::format("ignored in the Alertmanager alert for {}: {}",
                                 alert.filter.destination, fmt::join(ignored_fields, "; ")));
    }
    set_sender(call.token, alert);
    alert.version = version;
    valid_alerts.push_back(std::move(alert));
  }
  manager.get_incidents().submit_alerts(
      std::move(valid_alerts),
      [reply](const Result<IncidentChange>& change) { reply->add_outcome(change); });
  return {};
}

}  // namespace

void add_incident_routes(std::vector<Route>& routes) {
  add_incident_list_route(routes);
  add_history_routes(routes);
  routes.push_back({.method = "POST",
                    .path = "/v1/incidents",
                    .handle = submit_alert,
                    .max_body_bytes = kMaxJsonBodyBytes,
                    .checks_later_changes = true,
                    .scoped_access = ScopedAccess::kByHandler});
  routes.push_back({.method = "PATCH",
                    .path = "/v1/incidents/{id}",
                    .handle = set_tolerated_rate,
                    .max_body_bytes = kMaxJsonBodyBytes,
                    .needs_history = true,
                    .checks_later_changes = true});
  routes.push_back({.method = "DELETE",
                    .path = "/v1/incidents/{id}",
                    .handle = close_incident,
                    .query_names = {"silence_s"},
                    .needs_history = true,
                    .checks_later_changes = true,
                    .scoped_access = ScopedAccess::kIncident});
  routes.push_back({.method = "POST",
                    .path = "/v1/incidents/{id}/overrides",
                    .handle = set_link_override,
                    .needs_history = true,
                    .checks_later_changes = true});
  routes.push_back({.method = "POST",
                    .path = "/v1/incidents/{id}/samples",
                    .handle = add_samples,
                    .max_body_bytes = kMaxCaptureBytes,
                    .needs_history = true,
                    .is_bulk = true});
  routes.push_back({.method = "POST",
                    .path = "/v1/webhooks/alertmanager",
                    .handle = handle_alertmanager_notification,
                    .max_body_bytes = 4 * kMaxJsonBodyBytes,
                    .checks_later_changes = true,
                    .scoped_access = ScopedAccess::kByHandler});
}

}  // namespace bifrost
