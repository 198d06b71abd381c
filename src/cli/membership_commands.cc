#include "cli/membership_commands.h"

#include <set>

#include "cli/api_commands.h"
#include "common/address.h"
#include "common/files.h"
#include "common/text.h"

namespace bifrost {
namespace {

std::string join_json_strings(const Json& list) {
  return list.empty() ? "-" : fmt::to_string(fmt::join(list.get<std::vector<std::string>>(), ", "));
}

std::string describe_rpki(const Json& rpki) {
  if (rpki.is_null()) return "no cache is configured";
  const Json& cache = rpki.at("connected_cache");
  const Json& time = rpki.at("sync_unix_s");
  return fmt::format(
      "{}; {}", cache.is_null() ? "NOT connected" : "connected to " + cache.get<std::string>(),
      time.is_null()
          ? "no data"
          : fmt::format("{} ROAs as of {}", rpki.at("roa_count").dump(), format_unix_time(time)));
}

Document describe_prefixes(const Json& response) {
  Section section{.properties = {{"Member", "AS" + response.at("asn").dump()},
                                 {"Prefixes", fmt::format("{} valid, {} not valid",
                                                          response.at("valid_count").dump(),
                                                          response.at("invalid_count").dump())},
                                 {"RPKI", describe_rpki(response.at("rpki"))}},
                  .column_names = {"Prefix", "Protected", "Validated by", "Sources"}};
  for (const Json& router : response.at("bmp_routers")) {
    section.properties.emplace_back("BMP " + router.at("address").get<std::string>(),
                                    router.at("connected") ? "connected" : "NOT connected");
  }
  for (const Json& entry : response.at("prefixes")) {
    const Json& basis = entry.at("validated_by");
    const char* absence = entry.at("sources").empty() ? "-" : "NOT VALID";
    section.rows.push_back({entry.at("prefix"), entry.at("protected") ? "yes" : "no",
                            basis.is_null() ? absence : basis.get<std::string>(),
                            join_json_strings(entry.at("sources"))});
  }
  Document document = {std::move(section)};
  if (const Json& next = response.at("next"); !next.is_null()) {
    document.push_back({.paragraph = "For more: bifrost prefix list --after " +
                                     next.get<std::string>() +
                                     ", with the same --asn and --state"});
  }
  if (response.at("invalid_count") > 0) {
    document.push_back(
        {.paragraph = "A prefix that is not valid gives no authority; `bifrost prefix list --state "
                      "invalid` shows them. It needs a ROA for the member or one of its "
                      "customer_asns, or one of its grants in the roster."});
  }
  return document;
}

Document describe_withdrawal(const Json& response) {
  const auto unpublished = response.value("not_published", std::set<std::string>());
  Document document = describe_prefixes(response);
  for (const Json& entry : response.at("prefixes")) {
    const std::string prefix = entry.at("prefix");
    std::string text = prefix + (unpublished.contains(prefix)
                                     ? " was not published by `add` or `set`, so nothing changed."
                                     : " is withdrawn.");
    if (entry.at("protected")) {
      text += entry.at("validated_by").is_null()
                  ? " It stays protected by a prefix that contains it; see `bifrost prefix list`."
                  : " It stays protected by: " + join_json_strings(entry.at("sources")) + ".";
    }
    document.push_back({.paragraph = std::move(text)});
  }
  return document;
}

// A line has one prefix, and "#" starts a comment.
Result<Json> read_prefix_file(const std::string& name) {
  BIFROST_ASSIGN(const std::string content, read_file(name == "-" ? "/dev/stdin" : name));
  Json prefixes = Json::array();
  size_t line_number = 0;
  for (std::string_view rest = content; !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find_first_of("\r\n"));
    rest.remove_prefix(line.size());
    rest.remove_prefix(std::min<size_t>(rest.starts_with("\r\n") ? 2 : 1, rest.size()));
    ++line_number;
    const std::string_view text = trim_file_text(line.substr(0, line.find('#')));
    if (text.empty()) continue;
    const Result<Prefix> prefix = parse_prefix(text);
    if (!prefix) return make_input_error("{}:{}: {}", name, line_number, prefix.error().message);
    prefixes.push_back(to_string(*prefix));
  }
  return prefixes;
}

Document describe_roster_status(const Json& response) {
  Section section{.properties = {{"Installed version", response.at("version").dump()},
                                 {"Newest version", response.at("newest_version").dump()},
                                 {"Auto-install", response.at("auto_install") ? "on" : "off"}},
                  .column_names = {"Member", "Name", "Roster", "Release", "Contact"}};
  for (const Json& member : response.at("members")) {
    const Json& version = member.at("roster_version");
    const Json& release = member.at("release");
    TableRow row = {"AS" + member.at("asn").dump(), member.at("name"),
                    fmt::format("unreached ({})", member.value("unreached_reason", "unknown")), "-",
                    member.at("contact")};
    if (!version.is_null()) {
      row[2] = version.dump() + (version < response.at("newest_version") ? " (BEHIND)" : "");
      row[3] = release.is_null() ? "3ceab89" : release.get<std::string>();
    }
    section.rows.push_back(std::move(row));
  }
  return {std::move(section)};
}

}  // namespace

void add_prefix_commands(CLI::App& app) {
  const auto arguments = std::make_shared<OperatorArguments>();
  CLI::App& group = *app.add_subcommand("prefix", "Publish the prefixes that this member protects")
                         ->require_subcommand(1);
  const char* path = "/v1/prefixes";
  for (const auto& [name, help, describe_response] :
       {std::tuple("add", "Publish prefixes", &describe_prefixes),
        {"withdraw", "Withdraw prefixes that `add` or `set` published", &describe_withdrawal}}) {
    CLI::App& command =
        add_api_command(group, name, help, arguments,
                        make_request_command(arguments, "PATCH", path, describe_response));
    add_body_option<std::vector<std::string>>(command, "prefixes", name, "Prefixes or addresses",
                                              *arguments)
        ->delimiter(',')
        ->required();
  }

  const auto allows_empty = std::make_shared<bool>();
  const auto replace = [=](ApiClient& client) -> Result<CommandOutput> {
    BIFROST_ASSIGN(arguments->body["prefixes"], read_prefix_file(arguments->file));
    if (arguments->body["prefixes"].empty() && !*allows_empty)
      return make_input_error("{} has no prefix; to withdraw all, add --allow-empty",
                              arguments->file);
    return make_request_command(arguments, "PUT", path, describe_prefixes)(client);
  };
  CLI::App& set = add_api_command(group, "set", "Replace what `add` and `set` have published",
                                  arguments, replace);
  set.add_option("file", arguments->file, "One prefix per line, or - for standard input")
      ->type_name("FILE")
      ->required();
  set.add_flag("--allow-empty", *allows_empty, "Accept a file without prefixes");

  CLI::App& list =
      add_api_command(group, "list", "Show a member's prefixes, as this manager validates them",
                      arguments, make_request_command(arguments, "GET", path, describe_prefixes));
  add_query_option(list, "asn", "Default: this member", *arguments)->type_name("ASN");
  add_query_option(list, "state", "Default: all", *arguments)
      ->transform(make_choice_validator({"all", "valid", "invalid"}));
  add_query_option(list, "limit", "Number of prefixes; default 1000, at most 100000", *arguments)
      ->type_name("COUNT");
  add_query_option(list, "after", "Continue an earlier listing", *arguments)->type_name("PREFIX");
  add_watch_options(list, arguments->common);
}

void add_roster_status_command(CLI::App& roster_group) {
  const auto arguments = std::make_shared<OperatorArguments>();
  add_watch_options(
      add_api_command(roster_group, "status", "Ask every member for its roster version and release",
                      arguments,
                      make_request_command(arguments, "GET", "/v1/roster", describe_roster_status)),
      arguments->common);
}

}  // namespace bifrost
