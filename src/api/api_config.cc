#include "api/api_config.h"

#include <algorithm>

#include "api/list_filter.h"
#include "catalog/alert.h"

namespace bifrost {
namespace {

TokenRole read_role(const TomlTable& table) {
  return table.get_choice("role", {"operator", "read_only"}) == "operator" ? TokenRole::kOperator
                                                                           : TokenRole::kReadOnly;
}

// Returns null unless `table` has `prefixes`, or a claim supplies other ones.
std::shared_ptr<const AccessScope> read_scope(const TomlTable& table, std::string holder,
                                              bool has_other_prefixes = false) {
  if (!table.contains("prefixes") && !has_other_prefixes) return nullptr;
  AccessScope scope{table.get_list("prefixes", parse_prefix)};
  if (scope.prefixes.empty() && !has_other_prefixes)
    table.reject_value("prefixes", "the list is empty; omit it for access to the whole member");
  scope.max_target_count =
      table.get_integer("max_targets", 1, kMaxScopedTargetCount, scope.max_target_count);
  // WallTime() stands for an absent setting.
  if (const auto time = table.get_optional("history_since", parse_absolute_time))
    scope.history_start_time = std::max(*time, WallTime(1ms));
  if (!scope.prefixes.empty()) scope.grants = {{std::move(holder), scope.prefixes}};
  return make_scope(std::move(scope));
}

std::vector<TokenConfig> read_tokens(const TomlTable& api) {
  std::vector<TokenConfig> tokens;
  for (const TomlTable& table : api.get_tables("tokens")) {
    const std::string name = table.get_name("name");
    TokenConfig token{{name, read_role(table), read_scope(table, "token/" + name)},
                      table.get_path("file")};
    // The name is the actor of the token's changes, which must differ from the manager's own.
    if (token.name == kSystemActor) token.name = "token:" + token.name;
    if (std::ranges::count(tokens, token.name, &TokenConfig::name) > 0) {
      table.reject_value("name", "another token has the same name");
    }
    tokens.push_back(std::move(token));
  }
  if (tokens.empty()) api.reject_value("tokens", "at least one [[api.tokens]] table is required");
  return tokens;
}

OidcGrant read_grant(const TomlTable& table) {
  const bool has_prefixes_claim = table.contains("prefixes_claim");
  if (has_prefixes_claim && table.get_string("prefixes_claim").empty())
    table.reject_value("prefixes_claim", "expected the name of a claim");
  const std::string claim = table.get_string("claim", "groups");
  const std::string value = table.get_string("value");
  return {.claim = claim,
          .value = value,
          .role = read_role(table),
          .scope = read_scope(table, fmt::format("grant/{}={}", claim, value), has_prefixes_claim),
          .prefixes_claim = has_prefixes_claim ? table.get_string("prefixes_claim") : ""};
}

OidcConfig read_oidc_config(const TomlTable& table) {
  OidcConfig config;
  OidcProviderConfig& provider = config.provider;
  provider.issuer = table.get("issuer", parse_secure_url);
  provider.client_id = table.get_string("client_id");
  if (table.contains("client_secret_file"))
    provider.client_secret_file = table.get_path("client_secret_file");
  if (table.contains("ca_file")) provider.ca_file = table.get_path("ca_file");
  provider.audience = table.get_string("audience", provider.client_id);
  provider.scope = table.get_string("scope", "openid email");
  if ((" " + provider.scope + " ").find(" openid ") == std::string::npos)
    table.reject_value("scope", "expected names separated by spaces, one of them openid");
  config.name_claim = table.get_string("name_claim", "email");
  config.session_lifetime =
      1s * table.get_integer("session_lifetime_s", 1, 7 * 24h / 1s, config.session_lifetime / 1s);
  for (const TomlTable& grant : table.get_tables("grants"))
    config.grants.push_back(read_grant(grant));
  if (config.grants.empty())
    table.reject_value("grants", "at least one [[api.oidc.grants]] table is required");
  return config;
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
  if (api.contains("oidc")) config.oidc = read_oidc_config(api.get_table("oidc"));
  return config;
}

}  // namespace bifrost
