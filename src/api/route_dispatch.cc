#include "api/route_dispatch.h"

#include "api/versions.h"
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

}  // namespace

QueuedCall make_queued_call(Manager& manager, const Route& route, ApiCall call) {
  const auto arrival_time = route.checks_later_changes ? call.arrival_time : std::nullopt;
  auto run = [&manager, &route, call = std::move(call)](Result<> result) mutable {
    if (result && route.method == "GET" && route.access != Access::kPublic)
      call.reply = add_entity_tag(call.reply, manager.get_registers().create_version());
    if (result) result = route.handle(manager, call);
    if (!result) call.reply.send_error(result.error());
  };
  return {.run = std::move(run),
          .is_bulk = route.is_bulk,
          .needs_history = route.needs_history,
          .arrival_time = arrival_time};
}

}  // namespace bifrost
