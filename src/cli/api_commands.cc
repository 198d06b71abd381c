#include "cli/api_commands.h"

#include "common/address.h"
#include "common/identifiers.h"

namespace bifrost {
namespace {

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

Result<CommandOutput> fetch_report(const OperatorArgumentsPointer& arguments, const char* path,
                                   const std::string& default_format, ApiClient& client) {
  std::string format = arguments->report_format.empty() ? default_format : arguments->report_format;
  if (arguments->common.prints_json) format = "json";
  arguments->query["format"] = format;
  BIFROST_ASSIGN(const std::string target, make_target(path, *arguments));
  CommandOutput output;
  if (format == "json") {
    BIFROST_ASSIGN(output.json, client.fetch_json({"GET", target}));
    output.text = serialize_json(output.json, 2);
  } else {
    BIFROST_ASSIGN(output.text, client.fetch_text({"GET", target}));
  }
  return output;
}

}  // namespace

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

CLI::Validator make_choice_validator(std::vector<std::string> choices) {
  return CLI::IsMember(std::move(choices), CLI::ignore_case, [](std::string value) {
    std::ranges::replace(value, '-', '_');
    return value;
  });
}

ApiCommand make_request_command(const OperatorArgumentsPointer& arguments, const char* method,
                                const char* path, Describer describe) {
  return [=](ApiClient& client) -> Result<CommandOutput> {
    BIFROST_ASSIGN(const std::string target, make_target(path, *arguments));
    const std::string body = arguments->body.empty() ? "" : serialize_json(arguments->body);
    BIFROST_ASSIGN(const Json response, client.fetch_json({method, target, body}));
    return CommandOutput{response, render_text(describe(response))};
  };
}

void add_time_options(CLI::App& command, OperatorArguments& arguments) {
  add_query_option(command, "since", "A date, an RFC 3339 time, or an age such as 24h or 7d",
                   arguments)
      ->type_name("TIME");
  add_query_option(command, "until", "The same; a date includes that day", arguments)
      ->type_name("TIME");
}

CLI::App& add_report_command(CLI::App& group, const std::string& name,
                             const std::string& description,
                             const OperatorArgumentsPointer& arguments, const char* path,
                             const std::vector<std::string>& formats) {
  CLI::App& command =
      add_api_command(group, name, description, arguments,
                      std::bind_front(fetch_report, arguments, path, formats.front()));
  command.add_option("--format", arguments->report_format)
      ->default_str(formats.front())
      ->transform(make_choice_validator(formats))
      ->excludes("--json");
  return command;
}

}  // namespace bifrost
