#include "api/route_dispatch.h"

#include "api/authenticator.h"
#include "api/prefix_tenure.h"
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
  if (call.token.scope) {
    record_claimed_prefixes(manager.get_registers(), call.token, manager.get_loop().wall_now());
    call.token.scope = add_prefix_start_times(manager.get_registers(), *call.token.scope,
                                              manager.get_loop().wall_now());
    if (route.scoped_access == ScopedAccess::kIncident)
      BIFROST_TRY(find_visible_root(manager, call.token, call.id));
  }
  if (route.method == "GET" && route.access != Access::kPublic)
    call.reply = add_entity_tag(call.reply, manager.get_registers().create_version());
  return route.handle(manager, call);
}

// The local registers may lack a sign-out that the other nodes have confirmed.
void read_sign_outs(RegisterReplica& registers, std::function<void(Result<>)> on_done) {
  if (registers.is_in_every_quorum()) return on_done({});
  registers.refresh([on_done = std::move(on_done)](bool has_quorum) {
    if (has_quorum) return on_done({});
    on_done(make_error(ErrorCode::kUnavailable,
                       "this manager reaches too few caught-up nodes to know whether the "
                       "session has ended; use another manager or a static token"));
  });
}

}  // namespace

QueuedCall make_queued_call(Manager& manager, const Route& route, ApiCall call) {
  const auto arrival_time = route.checks_later_changes ? call.arrival_time : std::nullopt;
  // The member's own calls precede its customers' reads.
  const bool is_bulk = route.is_bulk || (call.token.scope && route.method == "GET");
  if (call.token.scope) call.reply = conceal_error_details(call.reply);
  // A provider's token may be an alert source's, which must work without a quorum.
  const bool is_session = call.token.session_start_time_us && !call.token.is_from_provider;
  std::function<void(Result<>)> run = [&manager, &route,
                                       call = std::move(call)](Result<> result) mutable {
    if (result) result = run_handler(manager, route, call);
    if (!result) call.reply.send_error(result.error());
  };
  if (is_session) {
    run = [&manager, run = std::move(run)](const Result<>& admission) {
      admission ? read_sign_outs(manager.get_registers(), run) : run(admission);
    };
  }
  return {.run = std::move(run),
          .is_bulk = is_bulk,
          .needs_history = route.needs_history,
          .awaits_registers = is_session,
          .arrival_time = arrival_time};
}

}  // namespace bifrost
