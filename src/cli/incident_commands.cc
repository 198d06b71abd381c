#include "cli/incident_commands.h"

#include "api/incident_report.h"
#include "api/route.h"
#include "api/timeline_report.h"
#include "cli/listings.h"
#include "common/enum_names.h"
#include "common/files.h"

namespace bifrost {
namespace {

Document describe_incident_with_warning(const Json& incident) {
  Document document = describe_incident(incident);
  document.push_back(describe_history(incident));
  return document;
}

Document describe_alert_outcome(const Json& incident) {
  const std::string id = incident.at("id");
  const std::string note =
      incident.at("new") ? ""
      : incident.value("shared", false)
          ? " It is part of a wider incident."
          : fmt::format(" The alert was merged into it; its tolerated rate is now {}.",
                        describe_rate(incident.at("tolerated_pps")));
  const char* warning = incident.value("confirmed", true)
                            ? ""
                            : " The alert is not confirmed: too few nodes have stored it, so a "
                              "failure can lose it.";
  return {{.paragraph = fmt::format("Incident {} is open: {}.{}{}", id, describe_traffic(incident),
                                    note, warning),
           .preformatted_lines = {
               fmt::format("Follow it with: bifrost incident show {} --watch", id)}}};
}

Document describe_closure(const Json& incident) {
  return {{.paragraph = fmt::format("Incident {} is closed, and its limits are being withdrawn.",
                                    incident.at("id").get<std::string>())}};
}

// With --watch, sends the alert once and then follows its incident.
Result<CommandOutput> submit_alert(const OperatorArgumentsPointer& arguments, ApiClient& client) {
  if (!arguments->id.empty()) {
    return make_request_command(arguments, "GET", "/v1/incidents/{id}",
                                describe_incident_with_warning)(client);
  }
  BIFROST_ASSIGN(CommandOutput output, make_request_command(arguments, "POST", "/v1/incidents",
                                                            describe_alert_outcome)(client));
  arguments->id = output.json.at("id");
  arguments->body.clear();
  return output;
}

Document describe_timeline(const Json& timeline) {
  return {describe_timeline_events(timeline), describe_volumes(timeline.at("volumes")),
          describe_history(timeline)};
}

Document describe_added_note(const Json& note) {
  return {{.paragraph = note.at("public") ? "The note is added. The customer can read it."
                                          : "The note is added. Scoped tokens cannot read it."}};
}

Result<CommandOutput> submit_note(const OperatorArgumentsPointer& arguments, ApiClient& client) {
  if (arguments->body["text"] == "-") {
    BIFROST_ASSIGN(arguments->body["text"], read_file("/dev/stdin", kMaxJsonBodyBytes));
  }
  return make_request_command(arguments, "POST", "/v1/incidents/{id}/notes",
                              describe_added_note)(client);
}

void add_history_commands(CLI::App& group, const OperatorArgumentsPointer& arguments) {
  CLI::App& timeline = add_api_command(
      group, "timeline", "Show what happened when, with the notes and volumes", arguments,
      make_request_command(arguments, "GET", "/v1/incidents/{id}/timeline", describe_timeline));
  CLI::App& note = add_api_command(group, "note", "Add a note, also after the close", arguments,
                                   std::bind_front(submit_note, arguments));
  CLI::App& export_command = add_report_command(
      group, "export", "Print the whole incident with its timeline and notes; csv has the rates",
      arguments, "/v1/incidents/{id}/export", {"json", "markdown", "csv"});
  add_query_option(export_command, "notes", "Default: public; all adds the internal ones",
                   *arguments)
      ->transform(make_choice_validator({"public", "all"}));
  for (CLI::App* command : {&timeline, &note, &export_command})
    command->add_option("id", arguments->id, "Incident identifier")->required();
  add_watch_options(timeline, arguments->common);
  add_body_option<std::string>(note, "text", "text", "The note, or - for standard input",
                               *arguments)
      ->required();
  note.add_flag_callback(
      "--public", [arguments] { arguments->body["public"] = true; },
      "Show it to the customer's scoped tokens too");
}

void add_list_options(CLI::App& list, OperatorArguments& arguments) {
  add_query_option(list, "state", "Default: all", arguments)
      ->transform(make_choice_validator({"all", "open", "closed"}));
  add_query_option(list, "destination", "Only incidents whose prefix overlaps this one", arguments)
      ->type_name("PREFIX");
  add_time_options(list, arguments);
  add_query_option(list, "limit", "Number of closed incidents; default 200, at most 1000",
                   arguments)
      ->type_name("COUNT");
  add_query_option(list, "before", "Continue an earlier listing", arguments)->type_name("CURSOR");
}

}  // namespace

void add_alert_command(CLI::App& app, const OperatorArgumentsPointer& arguments) {
  CLI::App& alert =
      add_api_command(app, "alert", "Open an incident: trace a flood and limit it where it enters",
                      arguments, std::bind_front(submit_alert, arguments));
  std::vector<std::string> vectors;
  for (int value = wire::Vector_MIN; value <= wire::Vector_MAX; ++value) {
    vectors.push_back(to_string(static_cast<Vector>(value)));
  }
  add_body_option<std::string>(alert, "destination,--destination", "destination",
                               "The victim's address or prefix", *arguments)
      ->required();
  add_body_option<std::string>(alert, "--vector", "vector", "Default: inferred from samples",
                               *arguments)
      ->transform(make_choice_validator(vectors));
  add_body_option<uint16_t>(alert, "--source-port", "source_port", "Match only this source port",
                            *arguments);
  add_body_option<uint16_t>(alert, "--destination-port", "destination_port",
                            "Match only this destination port", *arguments);
  add_body_option<double>(alert, "--observed-pps", "observed_pps", "The flood's rate, if known",
                          *arguments);
  add_body_option<double>(alert, "--observed-bps", "observed_bps", "The same in bit/s, for display",
                          *arguments);
  add_body_option<double>(alert, "--tolerated-pps", "tolerated_pps",
                          "Flood traffic that may remain", *arguments);
  add_watch_options(alert, arguments->common);
}

void add_incident_commands(CLI::App& app, const OperatorArgumentsPointer& arguments) {
  CLI::App& group = *app.add_subcommand("incident", "Inspect and change this member's incidents")
                         ->require_subcommand(1);
  const char* path = "/v1/incidents/{id}";
  CLI::App& list = add_api_command(
      group, "list", "List the open incidents, then the closed ones", arguments,
      make_request_command(arguments, "GET", "/v1/incidents", describe_incident_list));
  CLI::App& show =
      add_api_command(group, "show", "Show verdicts, limits, path and unreached members", arguments,
                      make_request_command(arguments, "GET", path, describe_incident_with_warning));
  CLI::App& update = add_api_command(
      group, "update", "Change the tolerated rate", arguments,
      make_request_command(arguments, "PATCH", path, describe_incident_with_warning));
  CLI::App& close =
      add_api_command(group, "close", "Close an incident and withdraw its limits", arguments,
                      make_request_command(arguments, "DELETE", path, describe_closure));
  CLI::App& report =
      add_report_command(group, "report", "Print a report to send to a peer", arguments,
                         "/v1/incidents/{id}/report", {"markdown", "json", "dot"});

  for (CLI::App* command : {&show, &update, &close, &report}) {
    command->add_option("id", arguments->id, "Incident identifier")->required();
  }
  add_list_options(list, *arguments);
  add_history_commands(group, arguments);
  add_watch_options(list, arguments->common);
  add_watch_options(show, arguments->common);
  auto* rate = update.add_option_group("Tolerated rate")->require_option(1);
  add_body_option<double>(*rate, "--tolerated-pps", "tolerated_pps",
                          "Flood traffic that may remain", *arguments);
  rate->add_flag_callback(
      "--automatic", [arguments] { arguments->body["tolerated_pps"] = "automatic"; },
      "Remove the rates that operators have set");
  close
      .add_option_function<std::string>(
          "--silence-s",
          [arguments](const std::string& value) { arguments->query["silence_s"] = value; },
          "Ignore the built-in detector for at least this long")
      ->type_name("SECONDS");
}

void add_limit_commands(CLI::App& app, const OperatorArgumentsPointer& arguments) {
  CLI::App& group = *app.add_subcommand("limit", "Override the verdict on one link of an incident")
                         ->require_subcommand(1);
  const ApiCommand send_override = make_request_command(
      arguments, "POST", "/v1/incidents/{id}/overrides", describe_incident_with_warning);
  for (const auto& [name, mode, has_rate, help] :
       {std::tuple{"order", "ordered", true, "Limit the link while its traffic exceeds the rate"},
        {"pin", "pinned", true, "Limit the link until the incident is closed"},
        {"lift", "lifted", false, "Do not limit the link"},
        {"reset", "automatic", false, "Follow the link's verdict again"}}) {
    CLI::App& command = add_api_command(group, name, help, arguments,
                                        [arguments, send_override, mode = mode](ApiClient& client) {
                                          arguments->body["mode"] = mode;
                                          return send_override(client);
                                        });
    command.add_option("id", arguments->id, "Incident identifier")->required();
    add_body_option<std::string>(command, "asn", "asn", "The link's member", *arguments)
        ->required();
    add_body_option<std::string>(command, "link", "link", "A confirmed entry", *arguments)
        ->required();
    add_body_option<std::string>(command, "--direction", "direction",
                                 "Default: in; out for an entry whose link is unknown", *arguments)
        ->transform(make_choice_validator({"in", "out"}));
    command.add_flag_callback(
        "--requests", [arguments] { arguments->body["requests"] = true; },
        "Apply to a reflection's requests from the victim's address");
    if (has_rate) {
      add_body_option<double>(command, "--rate-pps", "rate_pps", "Default: computed", *arguments);
      add_body_option<double>(command, "--rate-bps", "rate_bps", "The same in bit/s", *arguments);
    }
  }
}

}  // namespace bifrost
