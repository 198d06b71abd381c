#include "manager/limit_request_handler.h"

#include "common/fault_counter.h"
#include "common/peer_table.h"
#include "common/protocol_limits.h"
#include "lease/lease.h"
#include "lease/limit_request.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// Any incident of the requester may hold it, and a revoked one counts too.
// The count behind a plain UDP limit includes what a lease for a narrower vector drops, which only
// the requester can subtract.
bool has_lease(const wire::EnforcementReport& report, const wire::Limit& limit) {
  const TrafficFilter filter = *from_wire(limit.filter());
  TrafficFilter plain_udp{filter.destination, wire::VECTOR_UDP};
  plain_udp.pattern.excluded_sources = filter.pattern.excluded_sources;
  const bool is_plain_udp = filter == plain_udp;
  return std::ranges::any_of(report.leases(), [&](const wire::LeaseStatus& status) {
    const auto leased = from_wire(status.limit().filter());
    return leased && status.limit().link() == limit.link() &&
           status.limit().direction() == limit.direction() &&
           (*leased == filter ||
            (is_plain_udp && leased->destination == filter.destination &&
             leased->vector != filter.vector && intersects_as_wider(filter, *leased)));
  });
}

// A customer that receives the samples may return them in a routing loop. Only the requester, which
// has the other links' matches, can tell that from an entry.
bool may_return_samples(const wire::Query& query, const Link& link,
                        const wire::LookupResponse& response) {
  if (link.kind != wire::LINK_KIND_CUSTOMER) return false;
  size_t match_count = 0;
  for (const wire::DirectionResult& result : response.results()) {
    if (result.direction() != wire::DIRECTION_OUT) continue;
    for (const wire::BucketMatches& bucket : result.matches()) {
      const auto indexes = decode_index_set(bucket.samples(), query.samples().ages_ms_size());
      if (indexes) match_count += indexes->size();
    }
  }
  return match_count >= kMinGroupSampleCount;
}

// A member's flood on an IXP port has entered elsewhere. The port's own table of peers can rule
// that out. Otherwise only the requester, which has that member's matches, can.
bool has_only_non_member_floods(const Link& port, const wire::LookupResponse& response,
                                const Roster& roster, uint64_t requester_roster_version) {
  return requester_roster_version <= roster.get_version() && !response.peer_rates().empty() &&
         std::ranges::all_of(response.peer_rates(), [&](const wire::PeerRate& rate) {
           const Asn asn{name_ixp_peer(port, rate.mac()).asn()};
           return asn != Asn{} && roster.find_member(asn) == nullptr;
         });
}

}  // namespace

bool LimitRequestHandler::place_limits(const IncomingRequest& request, const Link& link,
                                       const wire::LookupResponse& response,
                                       std::function<void()> on_done) {
  const wire::Query& query = request.request->query();
  const uint64_t roster_version = request.request->roster_version();
  const auto result =
      std::ranges::find(response.results(), wire::DIRECTION_IN, &wire::DirectionResult::direction);
  const bool is_ixp_port = link.kind == wire::LINK_KIND_IXP;
  if (!query.has_limit_request() || !query.has_watch() ||
      (is_ixp_port &&
       !has_only_non_member_floods(link, response, *roster_.get(), roster_version)) ||
      !link.get_requester_view(roster_version).is_edge() || result == response.results().end() ||
      result->matches().empty()) {
    return false;
  }
  auto limits = decide_requested_limits(query, link.id, *result,
                                        orders_.get_link_enforcer(link.id).get_assumed_features());
  if (!limits) {
    static FaultCounter counter("invalid_limit_requests_total",
                                "Queries whose limit request was malformed.");
    counter.record(loop_, "ignored a limit request of {}: {}", request.origin,
                   limits.error().message);
    return false;
  }
  // The victim may also return them on another of its links.
  const bool may_be_victim_link =
      request.origin == local_asn_ && link.kind == wire::LINK_KIND_CUSTOMER;
  if (limits->empty() || may_be_victim_link || may_return_samples(query, link, response))
    return false;
  if (is_ixp_port) limits->resize(1);  // The probe names only the peers of the largest flood.

  const wire::EnforcementReport report =
      orders_.build_report(request.origin, from_wire(query.watch().filter())->destination);
  const auto message = std::make_shared<wire::Request>();
  message->set_roster_version(roster_version);
  wire::Order& order = *message->mutable_order();
  Duration age{};
  for (RequestedLimit& limit : *limits) {
    const Duration bucket_age = loop_.now() - request.reference.time + limit.bucket_age;
    if (bucket_age >= kNonceLifetime || has_lease(report, get_ordered_limit(limit.order))) continue;
    age = std::max(age, bucket_age);
    *order.add_limits() = std::move(limit.order);
  }
  if (order.limits().empty()) return false;
  static auto& counter = get_counter("requested_limits_total",
                                     "Limits that this member decided on a query's arrival.");
  counter.Increment(order.limits_size());
  order.set_incident_id(request.request->incident_id());
  order.set_target_asn(local_asn_.value);
  order.set_nonce(orders_.create_nonce(request.origin, age));
  if (query.limit_request().has_latest_alert()) {
    *order.mutable_latest_alert() = query.limit_request().latest_alert();
  }
  if (query.has_settings_version()) *order.mutable_settings_version() = query.settings_version();
  *order.mutable_merged_incident_ids() = query.limit_request().merged_incident_ids();
  for (const auto& revocation : query.limit_request().revocations()) {
    if (revocation.asn() == local_asn_.value) order.set_revocation_id(revocation.revocation_id());
  }
  orders_.handle_order(
      {request.origin, message, request.reference, request.deadline},
      [on_done = std::move(on_done)](const wire::Answer& /*answer*/) { on_done(); });
  return true;
}

}  // namespace bifrost
