#include "api/oidc_grants.h"

#include <boost/algorithm/string.hpp>

#include "api/document.h"
#include "common/text.h"

namespace bifrost {
namespace {

constexpr size_t kMaxPersonNameBytes = 255;

const Json& find_claim(const Json& claims, const std::string& name) {
  static const Json kAbsent;
  // Some providers let anybody enter an address that is not theirs.
  if (const Json& is_verified = get_field(claims, "email_verified");
      name == "email" && (is_verified == false || is_verified == "false")) {
    return kAbsent;
  }
  const size_t separator = name.find('.');
  if (claims.contains(name) || separator == std::string::npos) return get_field(claims, name);
  return find_claim(get_field(claims, name.substr(0, separator)), name.substr(separator + 1));
}

// Splits each string of the claim at `separators`.
std::set<std::string> read_claim_values(const Json& claim, std::string_view separators) {
  std::set<std::string> values;
  for (const Json& element : claim.is_array() ? claim : Json::array({claim})) {
    if (!element.is_string()) continue;
    std::vector<std::string> parts;
    boost::split(parts, element.get<std::string>(), boost::is_any_of(separators));
    values.insert(parts.begin(), parts.end());
  }
  values.erase("");
  return values;
}

bool has_claim_value(const OidcIdentity& identity, const OidcGrant& grant) {
  const auto values = identity.claims.find(grant.claim);
  return values != identity.claims.end() && values->second.contains(grant.value);
}

Result<std::vector<Prefix>> list_claimed_prefixes(const OidcIdentity& identity,
                                                  const OidcGrant& grant) {
  std::vector<Prefix> prefixes;
  const auto values = identity.claims.find(grant.prefixes_claim);
  if (values == identity.claims.end()) return prefixes;
  for (const std::string& value : values->second) {
    const Result<Prefix> prefix = parse_prefix(value);
    if (!prefix) {
      return make_error(ErrorCode::kForbidden, "the claim {} of {}: {}", grant.prefixes_claim,
                        identity.name, prefix.error().message);
    }
    prefixes.push_back(*prefix);
  }
  return prefixes;
}

}  // namespace

Result<OidcIdentity> read_identity(const Json& claims, const std::string& name_claim,
                                   const std::vector<OidcGrant>& grants) {
  const Json& claim = find_claim(claims, name_claim);
  const bool has_name = claim.is_string() && !claim.get_ref<const std::string&>().empty();
  const std::string name = has_name ? claim : claims.at("sub");
  if (name.empty() || name.size() > kMaxPersonNameBytes || sanitize_text(name) != name) {
    return make_error(ErrorCode::kForbidden, "the name {} must be 1 to {} printable bytes",
                      quote_text(name), kMaxPersonNameBytes);
  }
  OidcIdentity identity{std::string(kOidcActorPrefix) + name};
  for (const OidcGrant& grant : grants) {
    // RFC 8693 separates scopes with spaces. A group's name may contain them.
    const bool is_scope_list = grant.claim == "scope" || grant.claim == "scp";
    if (!read_claim_values(find_claim(claims, grant.claim), is_scope_list ? " " : "")
             .contains(grant.value)) {
      continue;
    }
    identity.claims[grant.claim].insert(grant.value);
    if (grant.prefixes_claim.empty()) continue;
    identity.claims[grant.prefixes_claim].merge(
        read_claim_values(find_claim(claims, grant.prefixes_claim), " ,"));
  }
  return identity;
}

Result<Principal> apply_grants(const OidcIdentity& identity, const std::vector<OidcGrant>& grants) {
  std::optional<TokenRole> role;
  AccessScope scope{.max_target_count = 0};
  PrefixGrant claimed{std::string(kPersonHolderPrefix) + identity.name};
  for (const OidcGrant& grant : grants) {
    if (!has_claim_value(identity, grant) || grant.role < role) continue;
    if (!grant.scope) {
      if (role) continue;
      return Principal{identity.name, grant.role};
    }
    BIFROST_ASSIGN(const std::vector<Prefix> prefixes, list_claimed_prefixes(identity, grant));
    if (prefixes.empty() && grant.scope->prefixes.empty()) continue;
    role = role.value_or(grant.role);
    std::ranges::copy(prefixes, std::back_inserter(claimed.prefixes));
    std::ranges::copy(grant.scope->prefixes, std::back_inserter(scope.prefixes));
    std::ranges::copy(grant.scope->grants, std::back_inserter(scope.grants));
    scope.history_start_time = std::max(scope.history_start_time, grant.scope->history_start_time);
    scope.max_target_count = std::max(scope.max_target_count, grant.scope->max_target_count);
  }
  std::ranges::copy(claimed.prefixes, std::back_inserter(scope.prefixes));
  scope.grants.push_back(std::move(claimed));
  if (role) return Principal{identity.name, *role, make_scope(std::move(scope))};
  return make_error(ErrorCode::kForbidden,
                    "no [[api.oidc.grants]] entry of this manager gives {} a role", identity.name);
}

}  // namespace bifrost
