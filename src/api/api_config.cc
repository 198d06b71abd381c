#include "api/api_config.h"

#include <algorithm>

namespace bifrost {
namespace {

TokenRole read_role(const TomlTable& table) {
  return table.get_choice("role", {"operator", "read_only"}) == "operator" ? TokenRole::kOperator
                                                                           : TokenRole::kReadOnly;
}

// Returns null unless `table` has `prefixes`.
std::shared_ptr<const AccessScope> read_scope(const TomlTable& table) {
  if (!table.contains("prefixes")) return nullptr;
  AccessScope scope{table.get_list("prefixes", parse_prefix)};
  if (scope.prefixes.empty())
    table.reject_value("prefixes", "the list is empty; omit it for access to the whole member");
  scope.max_target_count =
      table.get_integer("max_targets", 1, kMaxScopedTargetCount, scope.max_target_count);
  return make_scope(std::move(scope));
}

std::vector<TokenConfig> read_tokens(const TomlTable& api) {
  std::vector<TokenConfig> tokens;
  for (const TomlTable& table : api.get_tables("tokens")) {
    TokenConfig token{{table.get_name("name"), read_role(table), read_scope(table)},
                      table.get_path("file")};
    if (std::ranges::count(tokens, token.name, &TokenConfig::name) > 0) {
      table.reject_value("name", "another token has the same name");
    }
    tokens.push_back(std::move(token));
  }
  if (tokens.empty()) api.reject_value("tokens", "at least one [[api.tokens]] table is required");
  return tokens;
}

}  // namespace

ApiConfig read_api_config(const TomlTable& root) {
  const TomlTable api = root.get_table("api");
  ApiConfig config;
  config.listen = api.get_optional("listen", parse_endpoint).value_or(config.listen);
  if (api.contains("certificate_file") || api.contains("key_file")) {
    config.tls = {api.get_path("certificate_file"), api.get_path("key_file")};
  }
  if (!api.get_bool("allow_plaintext", false) && !config.tls && !is_loopback(config.listen.host)) {
    api.reject_value("listen",
                     "tokens would cross the network unencrypted; set certificate_file and "
                     "key_file in [api], or allow_plaintext = true behind a TLS proxy");
  }
  config.tokens = read_tokens(api);
  return config;
}

}  // namespace bifrost
