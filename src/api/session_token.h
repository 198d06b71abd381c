// The bearer token that a sign-in returns. The member's signing key signs it, so every replica
// accepts it at once, also after a restart and while the provider is down. It holds claims and not
// a role, so a change of the grants applies to existing sessions.
#pragma once

#include "api/oidc_grants.h"
#include "common/register_store.h"
#include "roster/signature.h"

namespace bifrost {

inline constexpr std::string_view kSessionTokenPrefix = "bfs1.";

struct Session {
  std::string issuer;
  OidcIdentity identity;
  uint64_t start_time_us = 0;  // That of a register version, to order it with the sign-outs.
  WallTime expiry_time;
};

// Fails with kForbidden if the claims do not fit a request's headers.
Result<std::string> sign_session(const Session& session, const Signer& signer);
// Checks only the signature, which must be by a key of `member`.
Result<Session> verify_session(std::string_view token, const Member& member);

// The registers whose versions end the earlier sessions of the person `name`: one for every
// spelling that the audit log's filter accepts, and one for this spelling, which 923a3717 reads.
std::set<std::string> list_sign_out_keys(const std::string& name);
bool has_signed_out(const RegisterStore& registers, const Principal& token);

}  // namespace bifrost
