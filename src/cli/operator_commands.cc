#include "cli/operator_commands.h"

#include "api/incident_report.h"
#include "cli/doctor.h"
#include "cli/listings.h"
#include "cli/trace_command.h"
#include "common/address.h"
#include "common/command.h"
#include "common/enum_names.h"
#include "common/identifiers.h"

namespace bifrost {
namespace {

// One command runs per process, so all commands share the variables that CLI11 fills.
struct OperatorArguments {
  CommonFlags common;
  std::string id;
  std::string file;
  std::string trace_time = "auto";
  std::string report_format = "markdown";
  Json body = Json::object();
  QueryParameters query;
  bool revokes_all = false;
};

using OperatorArgumentsPointer = std::shared_ptr<OperatorArguments>;
using Describer = Document (*)(const Json& response);

void add_common_options(CLI::App& command, CommonFlags& flags) {
  const auto add_option = [&](const char* name, auto& value, const char* type,
                              const std::string& help) {
    return command.add_option(name, value, help)->type_name(type)->group("Connection");
  };
  ConnectionFlags& connection = flags.connection;
  add_option(
      "-c,--config", connection.config_file, "FILE",
      fmt::format(
          "Manager configuration with the API address and token (BIFROST_CONFIG; default {})",
          kDefaultManagerConfigFile));
  add_option("--api,--api-url", connection.url, "URL", "API address (BIFROST_API)");
  add_option("--token-file", connection.token_file, "FILE", "Bearer token (BIFROST_TOKEN_FILE)");
  add_option("--token", connection.token, "TOKEN",
             "Bearer token (BIFROST_TOKEN); other users can see a command line")
      ->excludes("--token-file");
  add_option("--ca-file", connection.ca_file, "FILE", "CA for https (BIFROST_CA_FILE)");
  add_option("--timeout-s", connection.timeout_s, "SECONDS", "Timeout of one request")
      ->check(CLI::Range(0.1, 3600.0).description(""))
      ->capture_default_str();
  command.add_flag("--json", flags.prints_json, "Print the API's response as JSON");
}

CLI::App& add_api_command(CLI::App& parent, const std::string& name, const std::string& description,
                          const OperatorArgumentsPointer& arguments, ApiCommand run) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_common_options(command, arguments->common);
  set_command_action(command, [arguments, run = std::move(run)] {
    return run_api_command(arguments->common, run);
  });
  return command;
}

void add_watch_options(CLI::App& command, CommonFlags& flags) {
  command.add_flag("-w,--watch", flags.is_watching, "Print each change until interrupted");
  command.add_option("--interval-s", flags.watch_interval_s, "Polling interval of --watch")
      ->check(CLI::Range(0.1, 3600.0).description(""))
      ->capture_default_str();
}

CLI::Option* add_query_option(CLI::App& command, const std::string& name, const std::string& help,
                              OperatorArguments& arguments) {
  return command.add_option_function<std::string>(
      "--" + name, [name, &arguments](const std::string& value) { arguments.query[name] = value; },
      help);
}

template <typename T>
CLI::Option* add_body_option(CLI::App& command, const std::string& option_name,
                             const std::string& field, const std::string& help,
                             OperatorArguments& arguments) {
  return command.add_option_function<T>(
      option_name,
      [option_name, field, &arguments](const T& value) {
        // JSON would turn NaN and infinity into null, which the API reads as absent.
        if constexpr (std::is_floating_point_v<T>) {
          if (!std::isfinite(value)) throw CLI::ValidationError(option_name, "must be finite");
        }
        arguments.body[field] = value;
      },
      help);
}

CLI::Validator make_choice_validator(std::vector<std::string> choices) {
  return CLI::IsMember(std::move(choices), CLI::ignore_case, [](std::string value) {
    std::ranges::replace(value, '-', '_');
    return value;
  });
}

// Replaces "{id}" in `path` and appends the query.
Result<std::string> make_target(std::string path, const OperatorArguments& arguments) {
  if (const size_t offset = path.find("{id}"); offset != std::string::npos) {
    BIFROST_TRY(validate_name(arguments.id));
    path.replace(offset, 4, arguments.id);
  }
  char separator = '?';
  for (const auto& [name, value] : arguments.query) {
    if (name == "destination") BIFROST_TRY(parse_prefix(value));
    path +=
        fmt::format("{}{}={}", std::exchange(separator, '&'), name, encode_query_component(value));
  }
  return path;
}

// Returns a command that makes one request.
ApiCommand make_request_command(const OperatorArgumentsPointer& arguments, const char* method,
                                const char* path, Describer describe) {
  return [=](ApiClient& client) -> Result<CommandOutput> {
    BIFROST_ASSIGN(const std::string target, make_target(path, *arguments));
    const std::string body = arguments->body.empty() ? "" : serialize_json(arguments->body);
    BIFROST_ASSIGN(const Json response, client.fetch_json({method, target, body}));
    return CommandOutput{response, render_text(describe(response))};
  };
}

Document describe_incident_with_warning(const Json& incident) {
  Document document = describe_incident(incident);
  document.push_back(describe_history(incident));
  return document;
}

Document describe_alert_outcome(const Json& incident) {
  const std::string id = incident.at("id");
  const std::string note =
      incident.at("new")
          ? ""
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

Result<CommandOutput> fetch_report(const OperatorArgumentsPointer& arguments, const char* path,
                                   ApiClient& client) {
  const bool is_json = arguments->common.prints_json || arguments->report_format == "json";
  arguments->query["format"] = is_json ? "json" : arguments->report_format;
  BIFROST_ASSIGN(const std::string target, make_target(path, *arguments));
  CommandOutput output;
  if (is_json) {
    BIFROST_ASSIGN(output.json, client.fetch_json({"GET", target}));
    output.text = serialize_json(output.json, 2);
  } else {
    BIFROST_ASSIGN(output.text, client.fetch_text({"GET", target}));
  }
  return output;
}

Result<CommandOutput> revoke_leases(const OperatorArgumentsPointer& arguments, ApiClient& client) {
  if (arguments->id.empty() && !arguments->revokes_all)
    return make_input_error("a lease identifier or --all is required");
  return make_request_command(arguments, "DELETE",
                              arguments->revokes_all ? "/v1/leases" : "/v1/leases/{id}",
                              describe_decision)(client);
}

CLI::App& add_report_command(CLI::App& group, const std::string& description,
                             const OperatorArgumentsPointer& arguments, const char* path,
                             std::vector<std::string> formats) {
  CLI::App& command = add_api_command(group, "report", description, arguments,
                                      std::bind_front(fetch_report, arguments, path));
  command.add_option("--format", arguments->report_format)
      ->transform(make_choice_validator(std::move(formats)))
      ->capture_default_str()
      ->excludes("--json");
  return command;
}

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

void add_trace_command(CLI::App& app, const OperatorArgumentsPointer& arguments) {
  CLI::App& trace = add_api_command(
      app, "trace", "Show the links that carried a capture's packets; places no limit", arguments,
      [arguments](ApiClient& client) {
        return trace_file(client, arguments->file, arguments->trace_time);
      });
  trace.add_option("file", arguments->file, "A pcap or pcapng file, or - for standard input")
      ->type_name("FILE")
      ->required();
  trace
      .add_option("--time", arguments->trace_time,
                  "Search at the capture's timestamps, in the whole retention window, or both")
      ->transform(make_choice_validator({"capture", "any", "auto"}))
      ->capture_default_str();
}

void add_incident_commands(CLI::App& app, const OperatorArgumentsPointer& arguments) {
  CLI::App& group = *app.add_subcommand("incident", "Inspect and change this member's incidents")
                         ->require_subcommand(1);
  const char* path = "/v1/incidents/{id}";
  CLI::App& list = add_api_command(
      group, "list", "List open and recently closed incidents", arguments,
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
  CLI::App& report = add_report_command(group, "Print a report to send to a peer", arguments,
                                        "/v1/incidents/{id}/report", {"markdown", "json", "dot"});

  for (CLI::App* command : {&show, &update, &close, &report}) {
    command->add_option("id", arguments->id, "Incident identifier")->required();
  }
  add_query_option(list, "state", "Default: all", *arguments)
      ->transform(make_choice_validator({"all", "open", "closed"}));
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
    if (has_rate) {
      add_body_option<double>(command, "--rate-pps", "rate_pps", "Default: computed", *arguments);
      add_body_option<double>(command, "--rate-bps", "rate_bps", "The same in bit/s", *arguments);
    }
  }
}

void add_lease_commands(CLI::App& app, const OperatorArgumentsPointer& arguments) {
  CLI::App& group =
      *app.add_subcommand("lease", "Inspect and control the limits in this member's own network")
           ->require_subcommand(1);
  CLI::App& list =
      add_api_command(group, "list", "List the leases", arguments,
                      make_request_command(arguments, "GET", "/v1/leases", describe_lease_list));
  add_query_option(list, "state", "Default: current", *arguments)
      ->transform(make_choice_validator({"current", "ended"}));
  add_watch_options(list, arguments->common);

  CLI::App& approve = add_api_command(
      group, "approve", "Approve a lease, or lift its revocation", arguments,
      make_request_command(arguments, "POST", "/v1/leases/{id}/approval", describe_decision));
  approve.add_option("id", arguments->id, "Lease identifier")->required();
  approve.add_flag_callback(
      "--unless-revoked", [arguments] { arguments->query["expected_state"] = "awaiting_approval"; },
      "Fail if an operator has revoked the lease");
  approve.add_option_function<std::string>(
      "--revocation-id",
      [arguments](const std::string& value) { arguments->query["revocation_id"] = value; },
      "Lift only this revocation; required if it followed an approval of the lease");

  CLI::App& revoke = add_api_command(group, "revoke", "Remove a limit and refuse its renewal",
                                     arguments, std::bind_front(revoke_leases, arguments));
  CLI::Option* id = revoke.add_option("id", arguments->id, "Lease identifier");
  revoke.add_flag("--all", arguments->revokes_all, "Revoke every lease")->excludes(id);
  revoke.parse_complete_callback([id, arguments] {
    if (id->empty() && !arguments->revokes_all)
      throw CLI::RequiredError("a lease identifier or --all");
  });

  add_report_command(group, "Print the rules, drops and sample headers of a lease's incident",
                     arguments, "/v1/leases/{id}/report", {"markdown", "json"})
      .add_option("id", arguments->id, "Lease identifier")
      ->required();
}

void add_status_commands(CLI::App& app, const OperatorArgumentsPointer& arguments) {
  CLI::App& status = add_api_command(
      app, "status", "Show a manager's probes, enforcers, replicas and neighbors", arguments,
      make_request_command(arguments, "GET", "/v1/status", describe_status));
  add_watch_options(status, arguments->common);

  CLI::App& audit =
      add_api_command(app, "audit", "Show who asked for what, newest first", arguments,
                      make_request_command(arguments, "GET", "/v1/audit", describe_audit_log));
  add_query_option(audit, "incident", "Only the records of this incident", *arguments)
      ->type_name("ID");
  add_query_option(audit, "action", "Only this action, such as lease_revoked", *arguments);
  add_query_option(audit, "actor", "Only this token, member or component", *arguments);
  add_query_option(audit, "destination", "Only records that name an overlapping prefix", *arguments)
      ->type_name("PREFIX");
  add_query_option(audit, "limit", "Number of records; default 100, at most 1000", *arguments)
      ->type_name("COUNT");
  add_query_option(audit, "before", "Continue an earlier listing", *arguments)->type_name("CURSOR");
  add_watch_options(audit, arguments->common);
}

void add_doctor_command(CLI::App& app, const OperatorArgumentsPointer& arguments) {
  CLI::App& command = *app.add_subcommand(
      "doctor", "Check connections, clocks and certificates, and trace a live packet");
  add_common_options(command, arguments->common);
  add_query_option(command, "destination", "Prefix to sample the packet from", *arguments);
  set_command_action(command, [arguments] {
    return run_doctor(arguments->common, arguments->query["destination"]);
  });
}

}  // namespace

void add_operator_commands(CLI::App& app) {
  const auto arguments = std::make_shared<OperatorArguments>();
  add_alert_command(app, arguments);
  add_trace_command(app, arguments);
  add_incident_commands(app, arguments);
  add_limit_commands(app, arguments);
  add_lease_commands(app, arguments);
  add_status_commands(app, arguments);
  add_doctor_command(app, arguments);
}

}  // namespace bifrost
