// The routes that read one incident, and that of its notes.
#include "api/incident_report.h"
#include "api/note_request.h"
#include "api/resources.h"
#include "api/timeline.h"
#include "api/timeline_report.h"
#include "api/versions.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

// JSON may spell each byte of a note with six.
constexpr size_t kMaxNoteBodyBytes = 8 * kMaxNoteBytes;
constexpr const char* kMarkdownContentType = "text/markdown; charset=utf-8";

Result<> send_incident(Manager& manager, const ApiCall& call, std::string_view format) {
  return send_incident_history(
      manager, call, false,
      [format](const IncidentHistory& history, const IncidentConverter& converter) -> HttpResponse {
        const Json json = converter.convert(history.incident);
        if (format == "json") return make_json_response(json);
        if (format == "dot")
          return {200, draw_incident_dot(json), "text/vnd.graphviz; charset=utf-8"};
        return {200, render_markdown(describe_incident(json)), kMarkdownContentType};
      });
}

Result<> get_incident(Manager& manager, const ApiCall& call) {
  return send_incident(manager, call, "json");
}

Result<> get_report(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const auto format, call.get_choice("format", {"markdown", "json", "dot"}));
  return send_incident(manager, call, format);
}

Result<> get_timeline(Manager& manager, const ApiCall& call) {
  return send_incident_history(manager, call, true,
                               [state = manager.get_log().get_state()](
                                   const IncidentHistory& history, const IncidentConverter&) {
                                 Json json = convert_timeline(history);
                                 json["history"] = to_string(state);
                                 return make_json_response(json);
                               });
}

// An unknown rate is an empty field. No field holds a user's text.
std::string format_rate_csv(const Json& rate_history) {
  std::string text = "time,offered_pps,delivered_pps,offered_bps,delivered_bps\r\n";
  for (const Json& point : rate_history) {
    text += format_unix_time(point.at("unix_s")).replace(10, 1, "T").replace(19, 4, "Z");
    for (const char* unit : {"_pps", "_bps"}) {
      for (const std::string name : {"offered", "delivered"}) {
        const Json& rate = point.at(name + unit);
        const bool is_known = rate.is_number() && !point.at(name + "_unknown");
        text += is_known ? fmt::format(",{:.0f}", rate.get<double>()) : ",";
      }
    }
    text += "\r\n";
  }
  return text;
}

HttpResponse make_export_response(std::string_view format, bool includes_internal_notes,
                                  IncidentHistory history, const IncidentConverter& converter) {
  if (!includes_internal_notes)
    std::erase_if(history.notes, [](const wire::IncidentNote& note) { return !note.is_public(); });
  const Json incident = converter.convert(history.incident);
  if (format == "csv")
    return {200, format_rate_csv(incident.at("rate_history")), "text/csv; charset=utf-8"};
  const Json timeline = convert_timeline(history);
  if (format == "json") {
    return make_json_response({{"incident", incident},
                               {"timeline", timeline},
                               {"notes", convert_all(history.notes, convert_note)}});
  }
  Document document = describe_incident(incident);
  document.insert(document.begin() + 1, describe_timeline_events(timeline));
  return {200, render_markdown(document), kMarkdownContentType};
}

Result<> export_incident(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const auto format, call.get_choice("format", {"json", "markdown", "csv"}));
  BIFROST_ASSIGN(const auto notes, call.get_choice("notes", {"public", "all"}));
  return send_incident_history(manager, call, format != "csv",
                               std::bind_front(make_export_response, format, notes == "all"));
}

Result<> list_notes(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const IncidentRecord* root, find_visible_root(manager, call.token, call.id));
  call.reply.send(
      [notes = list_visible_notes(manager.get_incidents().get_catalog(), *root, call.token),
       history = manager.get_log().get_state()] {
        return make_json_response(
            {{"notes", convert_all(notes, convert_note)}, {"history", to_string(history)}});
      });
  return {};
}

Result<> add_note(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(wire::IncidentNote note, parse_note_request(call.body));
  BIFROST_ASSIGN(const std::optional<Version> version,
                 read_request_version(manager.get_registers(), manager.get_loop(), call));
  note.set_actor(call.token.name);
  if (call.token.scope) note.set_is_public(true);
  const auto send_note = [reply = call.reply](const wire::IncidentNote& stored,
                                              const Result<WriteOutcome>& outcome) {
    if (!outcome) return reply.send_error(outcome.error());
    reply.send([stored, outcome = *outcome] {
      return outcome.is_confirmed() ? make_json_response(convert_note(stored))
                                    : make_unconfirmed_response("the note", outcome);
    });
  };
  return manager.get_incidents().get_notes().add_note(call.id, std::move(note),
                                                      call.token.scope.get(), version, send_note);
}

}  // namespace

void add_history_routes(std::vector<Route>& routes) {
  const auto add_read_route = [&](std::string_view path, auto handle,
                                  const std::vector<std::string_view>& query_names = {}) {
    routes.push_back({.method = "GET",
                      .path = path,
                      .handle = handle,
                      .access = Access::kReadOnly,
                      .query_names = query_names,
                      .needs_history = true,
                      .scoped_access = ScopedAccess::kIncident});
  };
  add_read_route("/v1/incidents/{id}", get_incident);
  add_read_route("/v1/incidents/{id}/report", get_report, {"format"});
  add_read_route("/v1/incidents/{id}/timeline", get_timeline);
  add_read_route("/v1/incidents/{id}/export", export_incident, {"format", "notes"});
  add_read_route("/v1/incidents/{id}/notes", list_notes);
  routes.push_back({.method = "POST",
                    .path = "/v1/incidents/{id}/notes",
                    .handle = add_note,
                    .max_body_bytes = kMaxNoteBodyBytes,
                    .needs_history = true,
                    .scoped_access = ScopedAccess::kIncident});
}

}  // namespace bifrost
