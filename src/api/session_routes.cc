#include "api/resources.h"
#include "api/route.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

// Has what a client needs in place of the status, which a scoped token may not read.
Result<> get_session(Manager& manager, const ApiCall& call) {
  const Asn asn = manager.get_transport().get_local_node().asn;
  const Member* member = manager.get_roster()->find_member(asn);
  const Principal& token = call.token;
  call.reply.send_json(
      {{"name", token.name},
       {"role", to_string(token.role)},
       {"prefixes", token.scope ? convert_prefixes(token.scope->prefixes) : Json()},
       {"asn", asn.value},
       {"member_name", member ? member->name : ""},
       {"unix_s", to_unix_seconds(manager.get_loop().wall_now())}});
  return {};
}

}  // namespace

void add_session_routes(std::vector<Route>& routes) {
  routes.push_back({.method = "GET",
                    .path = "/v1/session",
                    .handle = get_session,
                    .access = Access::kReadOnly,
                    .scoped_access = ScopedAccess::kByHandler});
}

}  // namespace bifrost
