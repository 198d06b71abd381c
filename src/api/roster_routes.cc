#include "api/membership_routes.h"
#include "api/resources.h"
#include "common/enum_names.h"
#include "manager/manager.h"
#include "publication/publication_service.h"

namespace bifrost {
namespace {

Json convert_release(const std::string& release) {
  return release.empty() ? Json() : Json(release);
}

Json convert_member_versions(const Member& member, const MemberVersions& versions) {
  Json json = convert_member(member);
  const auto answer = versions.answers.find(member.asn);
  const bool is_reached = answer != versions.answers.end();
  json["roster_version"] = is_reached ? Json(answer->second.roster_version) : Json();
  json["release"] = convert_release(is_reached ? answer->second.release : "");
  const auto failure = std::ranges::find(versions.failures, member.asn, &MemberFailure::asn);
  if (failure != versions.failures.end()) json["unreached_reason"] = to_string(failure->reason);
  return json;
}

Result<> get_roster_status(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(PublicationService* const service, manager.get_publications());
  service->get_survey().fetch_versions(
      [service, reply = call.reply](const MemberVersions& versions) {
        RosterLoader& loader = service->get_environment().loader;
        reply.send([versions, roster = loader.get_holder().get_base(),
                    newest_version = loader.get_newest_version(),
                    auto_install = loader.get_config().auto_install] {
          const auto convert = [&](const Member& each) {
            return convert_member_versions(each, versions);
          };
          return make_json_response({{"version", roster->get_version()},
                                     {"newest_version", newest_version},
                                     {"auto_install", auto_install},
                                     {"members", convert_all(roster->get_members(), convert)}});
        });
      });
  return {};
}

}  // namespace

void add_peer_versions(Manager& manager, const NodeId& peer, Json& json) {
  const Result<PublicationService*> service = manager.get_publications();
  if (!service) return;
  if (const auto versions =
          (*service)->get_environment().roster_exchange.find_peer_versions(peer)) {
    json["roster_version"] = versions->roster_version;
    json["release"] = convert_release(versions->release);
  }
}

void add_roster_routes(std::vector<Route>& routes) {
  routes.push_back({"GET", "/v1/roster", get_roster_status, Access::kReadOnly});
}

}  // namespace bifrost
