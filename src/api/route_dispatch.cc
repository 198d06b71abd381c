#include "api/route_dispatch.h"

#include "api/authenticator.h"
#include "api/session_token.h"
#include "api/versions.h"
#include "api/visible_incident.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

ApiReply add_entity_tag(ApiReply reply, Version version) {
  return ApiReply([reply = std::move(reply), version](ResponseBuilder build) {
    reply.send([build = std::move(build), version] {
      HttpResponse response = build();
      if (response.status == 200) response.headers.emplace("ETag", format_entity_tag(version));
      return response;
    });
  });
}

// The services explain a conflict or a failure with the member's counts, paths and identifiers.
ApiReply conceal_error_details(ApiReply reply) {
  return ApiReply([reply = std::move(reply)](ResponseBuilder build) {
    reply.send([build = std::move(build)] {
      HttpResponse response = build();
      if (response.status != 409 && response.status < 500) return response;
      const std::string code = Json::parse(response.body).at("error").at("code");
      const char* message = "the manager cannot complete the request now; repeat it";
      if (code == "conflict")
        message = "a later change supersedes this one; send it again if it still applies";
      if (code == "unconfirmed")
        message = "the change is applied, but not confirmed, so a failure can undo it";
      return make_error_response(response.status, code, message);
    });
  });
}

Result<> run_handler(Manager& manager, const Route& route, ApiCall& call) {
  if (has_signed_out(manager.get_registers(), call.token)) {
    call.reply.send([] { return make_unauthorized_response("the session has been signed out"); });
    return {};
  }
  if (call.token.scope && route.scoped_access == ScopedAccess::kIncident)
    BIFROST_TRY(find_visible_root(manager, call.token, call.id));
  if (route.method == "GET" && route.access != Access::kPublic)
    call.reply = add_entity_tag(call.reply, manager.get_registers().create_version());
  return route.handle(manager, call);
}

}  // namespace

QueuedCall make_queued_call(Manager& manager, const Route& route, ApiCall call) {
  const auto arrival_time = route.checks_later_changes ? call.arrival_time : std::nullopt;
  // The member's own calls precede its customers' reads.
  const bool is_bulk = route.is_bulk || (call.token.scope && route.method == "GET");
  if (call.token.scope) call.reply = conceal_error_details(call.reply);
  auto run = [&manager, &route, call = std::move(call)](Result<> result) mutable {
    if (result) result = run_handler(manager, route, call);
    if (!result) call.reply.send_error(result.error());
  };
  return {.run = std::move(run),
          .is_bulk = is_bulk,
          .needs_history = route.needs_history,
          .arrival_time = arrival_time};
}

}  // namespace bifrost
