#include "manager/flow_answer.h"

#include "common/peer_table.h"
#include "trace/validation.h"

namespace bifrost {

void add_flow_links(const IncomingRequest& request, const ProbeClient& probes, const Roster& roster,
                    Asn local_asn, wire::QueryAnswer& answer) {
  const wire::Query& message = request.request->query();
  if (message.has_source()) return;  // The collector indexes its flows by destination.
  FlowQuery query{.filters = *decode_watched_filters(message.watch()),
                  .reference_time = request.reference.time,
                  .is_local = request.origin == local_asn};
  std::map<LinkId, Link> views;
  for (const Link& link : probes.get_links()) {
    if (!link.is_sampled) continue;
    Link view = link.get_requester_view(request.request->roster_version());
    if (!view.is_edge()) continue;
    query.links.insert(link.id);
    views.emplace(link.id, std::move(view));
  }
  if (views.empty()) return;
  for (const wire::LeaseStatus& lease : answer.enforcement().leases())
    query.leased_links.insert(LinkId{lease.limit().link()});
  query.includes_headers =
      message.requests_headers() && !message.is_survey() &&
      (query.is_local ||
       (answer.enforcement().shares_samples() &&
        roster.is_sole_protector(request.origin, query.filters.front().destination)));
  // A probe's ceilings are exact, so those of flows serve only a member without any.
  query.includes_ceilings =
      query.is_local && std::ranges::none_of(probes.get_links(), [](const Link& link) {
        return link.probe.has_value();
      });
  for (wire::FlowLinkResult& result : probes.get_flow_source()->query_links(query)) {
    const Link& link = views.at(LinkId{result.link()});
    result.set_kind(link.kind);
    if (std::optional<wire::Peer> peer = find_sole_peer(link)) {
      peer->set_share(1);
      *result.add_peers() = std::move(*peer);
    }
    *answer.add_flow_links() = std::move(result);
    answer.set_is_scope_absent(false);
  }
}

}  // namespace bifrost
