#include "api/timeline.h"

#include <ranges>

#include "api/incident_report.h"
#include "api/resources.h"
#include "common/protocol_limits.h"
#include "incident/findings/limit_history.h"
#include "lease/decision_service.h"

namespace bifrost {
namespace {

// From the alert to the first report, and from the last report to the close.
constexpr Duration kMaxUnmeasuredDuration = 5s;

Json make_timeline_event(WallTime time, std::string_view name, const std::string& text) {
  return {{"unix_s", to_unix_seconds(time)}, {"event", name}, {"text", text}};
}

Json make_actor_event(WallTime time, std::string_view name, const std::string& actor,
                      const std::string& text) {
  Json json = make_timeline_event(time, name, text);
  json["actor"] = actor;
  return json;
}

Json convert_opening(const IncidentOpening& opening, bool is_first) {
  const Alert& alert = opening.alert;
  std::string match = to_string(alert.filter);
  if (alert.infers_vector) match = "traffic" + match.substr(match.find(' '));
  const char* name = opening.is_aggregate ? "alerts_aggregated"
                     : is_first           ? "incident_opened"
                                          : "alert_merged";
  std::string text = (opening.is_aggregate ? "Aggregated the alerts for " : "Alert for ") + match;
  if (alert.tolerated_rate) text += ", tolerating " + format_rate(alert.tolerated_rate->pps);
  Json json = make_actor_event(opening.time, name, alert.actor, text + ".");
  json["incident_id"] = opening.id;
  json["destination"] = to_string(alert.filter.destination);
  return json;
}

Json convert_command(const IncidentCommand& command) {
  const wire::IncidentEvent& change = command.event.incident();
  const Json record = convert_audit_record(command.event);
  const std::string name = record.at("action");
  std::string text;
  if (change.has_repeated_alert()) {
    text = "Alert repeated for " + describe_traffic(record);
    if (command.count > 1) {
      text += fmt::format(", {} times until {}", command.count,
                          format_unix_time(to_unix_seconds(command.last_time)));
    }
  } else if (change.has_link_override()) {
    const Json& choice = record.at("override");
    text = fmt::format("Override for link {} of AS{}: {}", bifrost::describe_link(choice),
                       change.link_override().asn(), describe_override(choice));
  } else if (change.has_silence_s()) {
    text = fmt::format("Detector silenced for {} s", change.silence_s());
  } else {
    text = "Tolerated rate set to " +
           (change.has_tolerated_pps() ? format_rate(change.tolerated_pps()) : "automatic");
  }
  Json json = make_actor_event(from_unix_ms(get_record_unix_ms(command.event)), name,
                               command.event.actor(), text + ".");
  if (change.has_repeated_alert()) json["count"] = command.count;
  return json;
}

std::pair<std::string, std::string> describe_limit_state(const TimelineTransition& transition) {
  switch (transition.state()) {
    case TimelineTransition::STATE_LIMIT_PLACED:
      return {"limit_placed", "is in force"};
    case TimelineTransition::STATE_LIMIT_AWAITING_APPROVAL:
      return {"limit_awaiting_approval", "awaits approval"};
    case TimelineTransition::STATE_LIMIT_DRY_RUN:
      return {"limit_dry_run", "is a dry run"};
    case TimelineTransition::STATE_LIMIT_REFUSED:
      return {"limit_refused", fmt::format("was refused ({})", to_string(transition.refusal()))};
    case TimelineTransition::STATE_LIMIT_REVOKED:
      return {"limit_revoked", "was revoked"};
    default:
      return {"limit_ended", "has ended"};
  }
}

Json convert_transition(const Prefix& destination, const TimelineTransition& transition,
                        WallTime time) {
  const Json rule = convert_rule(transition.limit());
  const std::string link =
      fmt::format("link {} of AS{}", bifrost::describe_link(rule), transition.asn());
  Json json;
  if (transition.state() == TimelineTransition::STATE_FLOOD_DETECTED) {
    json = make_timeline_event(time, "flood_detected", fmt::format("{} is flooded.", destination));
  } else if (transition.state() == TimelineTransition::STATE_FLOOD_ENDED) {
    json = make_timeline_event(time, "flood_ended",
                               fmt::format("{} is no longer flooded.", destination));
  } else if (transition.state() == TimelineTransition::STATE_ENTRY_NAMED) {
    json = make_timeline_event(time, "entry_named",
                               fmt::format("The flood of {} enters at {}.", destination, link));
  } else {
    const auto [name, predicate] = describe_limit_state(transition);
    std::string text =
        fmt::format("The limit on {} {}: {}", link, predicate, describe_traffic(rule));
    if (name != "limit_ended") text += ", " + describe_lease_rate(rule);
    json = make_timeline_event(time, name, text + ".");
    json["lease_id"] = transition.lease_id();
  }
  json["destination"] = to_string(destination);
  if (!transition.has_limit()) return json;
  json["asn"] = transition.asn();
  json["link"] = rule.at("link");
  json["direction"] = rule.at("direction");
  return json;
}

wire::IncidentFindings list_limit_totals(const wire::IncidentFindings& findings) {
  LimitHistory history;
  history.merge_history(findings);
  wire::IncidentFindings totals;
  history.write_totals(totals);
  return totals;
}

// Adds the drops of `limits` to `sum`, which stays absent if no rule has a counter.
std::optional<uint64_t> sum_dropped_packets(const auto& limits, std::optional<uint64_t> sum = {}) {
  for (const wire::IncidentFindings::Lease& limit : limits) {
    if (limit.status().has_dropped_packet_count())
      sum = sum.value_or(0) + limit.status().dropped_packet_count();
  }
  return sum;
}

}  // namespace

Json convert_volumes(const IncidentView& incident) {
  const wire::TargetTimeline::Volumes volumes = sum_volumes(incident.timelines);
  if (volumes.measured_s() == 0) return nullptr;
  const WallTime end_time = incident.closed_at.value_or(
      incident.rate_history.empty() ? incident.opened_at : incident.rate_history.back().time);
  const bool has_gap =
      end_time - incident.opened_at > from_seconds(volumes.measured_s()) + kMaxUnmeasuredDuration;
  const wire::IncidentFindings totals = list_limit_totals(incident.findings);
  const std::optional<uint64_t> inbound_drop_count = sum_dropped_packets(totals.limits());
  const auto drop_count = sum_dropped_packets(totals.request_limits(), inbound_drop_count);
  // The counters also cover the time before the first report and after the last one.
  const bool lacks_packets =
      static_cast<double>(inbound_drop_count.value_or(0)) > volumes.offered_packets();
  return {{"offered_packets", std::round(volumes.offered_packets())},
          {"delivered_packets", std::round(volumes.delivered_packets())},
          {"offered_bytes", std::round(volumes.offered_bytes())},
          {"delivered_bytes", std::round(volumes.delivered_bytes())},
          {"dropped_packets", drop_count ? Json(*drop_count) : Json()},
          {"measured_s", std::round(volumes.measured_s() * 10) / 10},
          {"lower_bound", has_gap || lacks_packets || volumes.has_unknown_rate() ||
                              incident.timelines.size() > 1}};
}

Json convert_note(const wire::IncidentNote& note) {
  return {{"id", note.id()},
          {"unix_s", note.unix_ms() / 1e3},
          {"actor", note.actor()},
          {"text", note.text()},
          {"public", note.is_public()}};
}

Json convert_timeline(const IncidentHistory& history) {
  const IncidentView& view = history.incident.view;
  std::vector<Json> events;
  events.reserve(history.openings.size() + history.commands.size());
  const IncidentOpening& first =
      *std::ranges::min_element(history.openings, {}, &IncidentOpening::time);
  for (const IncidentOpening& opening : history.openings)
    events.push_back(convert_opening(opening, &opening == &first));
  for (const IncidentCommand& command : history.commands | std::views::reverse)
    events.push_back(convert_command(command));
  bool is_truncated = history.is_truncated;
  for (const auto& [destination, timeline] : view.timelines) {
    is_truncated |= timeline.is_truncated();
    WallTime detection_time = WallTime::min();
    for (const TimelineTransition& transition : timeline.transitions()) {
      WallTime time = from_unix_ms(transition.unix_ms());
      // A replica that lacked the close has continued its timeline.
      if (view.closed_at && time >= *view.closed_at + kMaxClockSkew) continue;
      if (transition.state() == TimelineTransition::STATE_FLOOD_DETECTED) detection_time = time;
      // The stored time is when the flood had shown no sign for kEvidenceWindow.
      if (transition.state() == TimelineTransition::STATE_FLOOD_ENDED)
        time = std::max<WallTime>(time - kEvidenceWindow, detection_time);
      events.push_back(convert_transition(destination, transition, time));
    }
  }
  if (view.closed_at) {
    events.push_back(make_actor_event(*view.closed_at, "incident_closed", view.closed_by,
                                      "The incident is closed, and its limits are withdrawn."));
  }
  for (const wire::IncidentNote& note : history.notes) {
    events.push_back(
        make_actor_event(from_unix_ms(note.unix_ms()), "note", note.actor(), note.text()));
    events.back()["public"] = note.is_public();
  }
  std::ranges::stable_sort(events, {},
                           [](const Json& event) { return event.at("unix_s").get<double>(); });
  return {{"incident_id", view.id},
          {"events", std::move(events)},
          {"truncated", is_truncated},
          {"volumes", convert_volumes(view)}};
}

}  // namespace bifrost
