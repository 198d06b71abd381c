// Maps the claims of a verified OpenID token to a name, a role and a scope. A person without a
// matching grant gets no access.
#pragma once

#include <map>
#include <set>

#include "api/json.h"
#include "api/tokens.h"

namespace bifrost {

// Keeps a person's name apart from those of static tokens and of the daemons.
inline constexpr std::string_view kOidcActorPrefix = "oidc:";

// Starts the PrefixGrant::holder of the prefixes from a person's claims.
inline constexpr std::string_view kPersonHolderPrefix = "person/";

// One [[api.oidc.grants]] entry. It applies if `claim` is or contains `value`.
struct OidcGrant {
  std::string claim;
  std::string value;
  TokenRole role = TokenRole::kReadOnly;
  std::shared_ptr<const AccessScope> scope;  // Null: the whole member.
  std::string prefixes_claim;                // If set, it adds prefixes to `scope`.
};

// A person, with those values of their claims that some grant uses.
struct OidcIdentity {
  std::string name;
  std::map<std::string, std::set<std::string>> claims;
};

// The name is the claim `name_claim`, or else `sub`. A claim's name may be a dotted path.
Result<OidcIdentity> read_identity(const Json& claims, const std::string& name_claim,
                                   const std::vector<OidcGrant>& grants);

// The first grant that applies gives the role. If it has a scope, that is united with those of the
// other scoped grants that apply with at least that role. Fails with kForbidden if none applies.
Result<Principal> apply_grants(const OidcIdentity& identity, const std::vector<OidcGrant>& grants);

}  // namespace bifrost
