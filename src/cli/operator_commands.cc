#include "cli/operator_commands.h"

#include "api/reflection_report.h"
#include "cli/api_commands.h"
#include "cli/doctor.h"
#include "cli/incident_commands.h"
#include "cli/listings.h"
#include "cli/trace_command.h"
#include "common/command.h"

namespace bifrost {
namespace {

Result<CommandOutput> revoke_leases(const OperatorArgumentsPointer& arguments, ApiClient& client) {
  if (arguments->id.empty() && !arguments->revokes_all)
    return make_input_error("a lease identifier or --all is required");
  return make_request_command(arguments, "DELETE",
                              arguments->revokes_all ? "/v1/leases" : "/v1/leases/{id}",
                              describe_decision)(client);
}

void add_trace_command(CLI::App& app, const OperatorArgumentsPointer& arguments) {
  CLI::App& trace = add_api_command(
      app, "trace", "Show the links that carried a capture's packets; places no limit", arguments,
      [arguments](ApiClient& client) {
        return trace_file(client, arguments->file, arguments->trace_time, arguments->trace_source);
      });
  trace.add_option("file", arguments->file, "A pcap or pcapng file, or - for standard input")
      ->type_name("FILE")
      ->required();
  trace
      .add_option("--time", arguments->trace_time,
                  "Search at the capture's timestamps, in the whole retention window, or both")
      ->transform(make_choice_validator({"capture", "any", "auto"}))
      ->capture_default_str();
  trace.add_option("--source", arguments->trace_source, "Trace the packets from this own prefix")
      ->type_name("PREFIX");
}

void add_spoofing_commands(CLI::App& app, const OperatorArgumentsPointer& arguments) {
  CLI::App& group =
      *app.add_subcommand("spoofing", "Find forged source addresses")->require_subcommand(1);
  add_api_command(group, "list", "List this member's links with proven spoofing", arguments,
                  make_request_command(arguments, "GET", "/v1/spoofing", describe_spoofing_links));
  CLI::App& trace = add_api_command(
      group, "trace", "Sample and trace the UDP packets from an own source; places no limit",
      arguments,
      make_request_command(arguments, "POST", "/v1/source-traces", describe_source_trace));
  add_body_option<std::string>(trace, "source", "source", "An own address or prefix", *arguments)
      ->required();
  add_body_option<uint16_t>(trace, "port", "destination_port", "The destination port", *arguments)
      ->required();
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
  add_query_option(list, "destination", "Only leases whose prefix overlaps this one", *arguments)
      ->type_name("PREFIX");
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

  add_report_command(group, "report",
                     "Print the rules, drops and sample headers of a lease's incident", arguments,
                     "/v1/leases/{id}/report", {"markdown", "json"})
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
  add_query_option(audit, "actor", "Only this token, person, member or component", *arguments);
  add_query_option(audit, "destination", "Only records that name an overlapping prefix", *arguments)
      ->type_name("PREFIX");
  add_time_options(audit, *arguments);
  add_query_option(audit, "limit", "Number of records; default 100, at most 1000", *arguments)
      ->type_name("COUNT");
  add_query_option(audit, "before", "Continue an earlier listing", *arguments)->type_name("CURSOR");
  add_watch_options(audit, arguments->common);
}

void add_session_commands(CLI::App& app, const OperatorArgumentsPointer& arguments) {
  add_api_command(app, "whoami", "Show the token's name, role and prefixes", arguments,
                  make_request_command(arguments, "GET", "/v1/session", describe_session));
  const auto sign_out = [arguments](ApiClient& client) {
    const char* path = arguments->query.contains("name") ? "/v1/sessions" : "/v1/session";
    return make_request_command(arguments, "DELETE", path, describe_sign_out)(client);
  };
  add_api_command(app, "sign-out", "End your own sessions, or another person's", arguments,
                  sign_out)
      .add_option_function<std::string>(
          "name", [arguments](const std::string& name) { arguments->query["name"] = name; },
          "As in the audit log: oidc:alice@example.net");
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
  add_spoofing_commands(app, arguments);
  add_status_commands(app, arguments);
  add_session_commands(app, arguments);
  add_doctor_command(app, arguments);
}

}  // namespace bifrost
