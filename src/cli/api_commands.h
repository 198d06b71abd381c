// The parts from which the commands that call a manager's API are built.
#pragma once

#include "api/document.h"
#include "cli/command_runner.h"
#include "common/command.h"

namespace bifrost {

// One command runs per process, so all commands share the variables that CLI11 fills.
struct OperatorArguments {
  CommonFlags common;
  std::string id;
  std::string file;
  std::string trace_time = "auto";
  std::string trace_source;
  std::string report_format;  // Empty: the command's default.
  Json body = Json::object();
  QueryParameters query;
  bool revokes_all = false;
};

using OperatorArgumentsPointer = std::shared_ptr<OperatorArguments>;
using Describer = Document (*)(const Json& response);

void add_common_options(CLI::App& command, CommonFlags& flags);
CLI::App& add_api_command(CLI::App& parent, const std::string& name, const std::string& description,
                          const OperatorArgumentsPointer& arguments, ApiCommand run);
void add_watch_options(CLI::App& command, CommonFlags& flags);
CLI::Option* add_query_option(CLI::App& command, const std::string& name, const std::string& help,
                              OperatorArguments& arguments);
// Adds --since and --until.
void add_time_options(CLI::App& command, OperatorArguments& arguments);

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

CLI::Validator make_choice_validator(std::vector<std::string> choices);

// Returns a command that makes one request. `path` may contain "{id}".
ApiCommand make_request_command(const OperatorArgumentsPointer& arguments, const char* method,
                                const char* path, Describer describe);
// Adds a command that prints the response in one of `formats`, by default the first.
CLI::App& add_report_command(CLI::App& group, const std::string& name,
                             const std::string& description,
                             const OperatorArgumentsPointer& arguments, const char* path,
                             const std::vector<std::string>& formats);

}  // namespace bifrost
