// Connects commands that return a Result to CLI11, for all of the project's programs.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <iostream>
#include <map>

#include "common/decimal_text.h"
#include "common/result.h"

namespace bifrost {

// Runs `action` when `command` is selected. An error is printed and gives exit status 1.
inline void set_command_action(CLI::App& command, std::function<Result<>()> action) {
  command.callback([action = std::move(action)] {
    if (const Result<> result = action(); !result) {
      // fmt::print would throw if the log's disk is full, and abort the process.
      std::cerr << fmt::format("error: {}\n", result.error().message);
      throw CLI::RuntimeError(1);
    }
  });
}

// Makes every numeric option of `command` and its subcommands decimal. CLI11 tells an option's type
// only by its name, so a numeric option keeps its default type name or takes one from this table.
inline void require_decimal_numbers(CLI::App& command) {
  static const std::map<std::string, NumberType> kTypesByName = {{"UINT", NumberType::kUnsigned},
                                                                 {"COUNT", NumberType::kUnsigned},
                                                                 {"INT", NumberType::kSigned},
                                                                 {"FLOAT", NumberType::kReal},
                                                                 {"SECONDS", NumberType::kReal}};
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    const auto type = kTypesByName.find(type_name.substr(0, type_name.find(':')));
    const bool is_flag = option->get_items_expected_max() == 0;
    if (is_flag || type == kTypesByName.end()) continue;
    const auto normalize = [type = type->second](std::string& text) -> std::string {
      const Result<std::string> decimal_text = normalize_decimal(text, type);
      if (!decimal_text) return decimal_text.error().message;
      text = *decimal_text;
      return "";
    };
    option->transform(CLI::Validator(normalize, ""));
  }
  for (CLI::App* subcommand : command.get_subcommands({})) require_decimal_numbers(*subcommand);
}

// Returns the exit status: 0 for success, 1 for a failed action and 2 for a usage error.
inline int run_command_line(CLI::App& app, int argc, char** argv) {
  require_decimal_numbers(app);
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    // CLI11 reports a misspelled subcommand only as a missing one.
    if (error.get_exit_code() != 0 && app.remaining_size(true) > 0) {
      app.exit(CLI::ExtrasError(app.remaining_for_passthrough(true)));
      return 2;
    }
    return app.exit(error) == 0 ? 0 : 2;
  }
}

}  // namespace bifrost
