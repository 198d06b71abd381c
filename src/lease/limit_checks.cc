#include "lease/limit_checks.h"

#include <algorithm>

#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

Result<> check_placement(const Lease& lease, const Link& link, const std::vector<Link>& links,
                         bool accepts_member_links) {
  const bool is_fallback = lease.placement == wire::PLACEMENT_FALLBACK;
  if (link.is_scrubber())
    return make_input_error("link {} is a scrubber's, so it hosts no limit", link.id);
  if (lease.match.direction == wire::DIRECTION_IN) {
    if (is_fallback || link.is_edge() || accepts_member_links) return {};
    return make_input_error(
        "link {} is a member link, so it can host only a fallback; if non-members share that port, "
        "its kind must be \"ixp\"",
        link.id);
  }
  if (is_fallback) return make_input_error("a fallback must be inbound");
  if (std::ranges::none_of(links, [](const Link& edge) { return edge.is_edge() && !edge.probe; })) {
    return make_input_error("an outbound limit needs a member with unprobed edge links");
  }
  return {};
}

// A redirect drops nothing, so it needs no probe and no evidence. It moves packets within the
// member's own network, which no other member may decide.
Result<> check_redirect(const Lease& lease, const std::vector<Link>& links) {
  const auto link = std::ranges::find(links, lease.match.link, &Link::id);
  if (link == links.end() || !link->is_scrubber() || lease.requester != link->owner_asn)
    return make_input_error("{} has no scrubber at link {} here", lease.requester,
                            lease.match.link);
  if (link->enforcer_name.empty()) return make_input_error("link {} has no enforcer", link->id);
  if (lease.match != RuleMatch{link->id, wire::DIRECTION_OUT, {lease.match.filter.destination}})
    return make_input_error("a redirect must be outbound, and match only a destination");
  return {};
}

// Only the requester knows that the peer of a member link has not sent the flood.
bool accepts_member_link_limits(const Lease& lease, const Link& link, const Policy& policy) {
  return lease.requester == link.owner_asn ||
         policy.get_requester_policy(lease.requester).allow_fallback;
}

Result<> check_policy(const Lease& lease, const Link& link, const Policy& policy) {
  const RequesterPolicy& requester = policy.get_requester_policy(lease.requester);
  if (link.enforcer_name.empty()) return make_input_error("link {} has no enforcer", link.id);
  if (lease.placement == wire::PLACEMENT_FALLBACK && !requester.allow_fallback) {
    return make_input_error("the member hosts no fallback limits for {}", lease.requester);
  }
  if (requester.max_rules == 0) {
    return make_input_error("the member hosts no limits for {}", lease.requester);
  }
  return {};
}

Result<> check_destination(const Lease& lease, const Policy& policy) {
  const RequesterPolicy& requester = policy.get_requester_policy(lease.requester);
  const Prefix& destination = lease.match.filter.destination;
  const Prefix& owned_prefix = get_owned_prefix(lease.match.filter);
  const int min_length = destination.address.is_ipv6 ? requester.min_ipv6_prefix_length
                                                     : requester.min_ipv4_prefix_length;
  if (owned_prefix.length < min_length) {
    return make_input_error("{} {} is shorter than /{}",
                            is_source_keyed(lease.match.filter) ? "source" : "destination",
                            owned_prefix, min_length);
  }
  for (const Prefix& protected_destination : policy.protected_destinations) {
    if (protected_destination.overlaps(destination)) {
      return make_input_error("destination {} overlaps the protected destination {}", destination,
                              protected_destination);
    }
  }
  return {};
}

}  // namespace

std::optional<wire::LeaseStatus> check_limit(const Lease& lease, const Roster& roster,
                                             const std::vector<Link>& links, const Policy& policy,
                                             uint64_t requester_roster_version) {
  const Prefix& owned_prefix = get_owned_prefix(lease.match.filter);
  if (is_source_keyed(lease.match.filter) ? !roster.owns_source(lease.requester, owned_prefix)
                                          : !roster.may_protect(lease.requester, owned_prefix)) {
    if (roster.may_lack_prefixes(lease.requester)) {
      return make_refusal(
          lease, wire::REFUSAL_UNAVAILABLE,
          fmt::format("the manager is still fetching the published prefixes, and does not know "
                      "whether {} may protect {}",
                      lease.requester, owned_prefix));
    }
    return make_refusal(
        lease, wire::REFUSAL_FORBIDDEN,
        fmt::format("the roster does not let {} protect {}", lease.requester, owned_prefix));
  }
  if (lease.placement == wire::PLACEMENT_REDIRECT) {
    const Result<> result = check_redirect(lease, links);
    if (result) return std::nullopt;
    return make_refusal(lease, wire::REFUSAL_FORBIDDEN, result.error().message);
  }
  const auto link = std::ranges::find(links, lease.match.link, &Link::id);
  const bool is_inbound = lease.match.direction == wire::DIRECTION_IN;
  if (link == links.end() || !(link->probe || (link->is_sampled && is_inbound))) {
    return make_refusal(lease, wire::REFUSAL_INVALID,
                        fmt::format("the member has no probed link {}", lease.match.link));
  }
  if (is_source_keyed(lease.match.filter) && !link->probe) {
    return make_refusal(lease, wire::REFUSAL_INVALID,
                        fmt::format("a source-keyed limit needs a probe on link {}", link->id));
  }
  const Link view = link->get_requester_view(requester_roster_version);
  if (const Result<> result =
          check_placement(lease, view, links, accepts_member_link_limits(lease, *link, policy));
      !result) {
    return make_refusal(lease, wire::REFUSAL_FORBIDDEN, result.error().message);
  }
  if (const Result<> result = check_policy(lease, *link, policy); !result) {
    return make_refusal(lease, wire::REFUSAL_POLICY, result.error().message);
  }
  if (const Result<> result = check_destination(lease, policy); !result) {
    wire::LeaseStatus refusal = make_refusal(lease, wire::REFUSAL_POLICY, result.error().message);
    refusal.set_cause(wire::CAUSE_DESTINATION_REFUSED);
    return refusal;
  }
  return std::nullopt;
}

std::optional<wire::LeaseStatus> check_new_limit(const Lease& lease, const std::vector<Link>& links,
                                                 const Policy& policy) {
  const auto link = std::ranges::find(links, lease.match.link, &Link::id);
  if (link == links.end() || link->is_edge() || lease.match.direction != wire::DIRECTION_IN ||
      accepts_member_link_limits(lease, *link, policy)) {
    return std::nullopt;
  }
  return make_refusal(lease, wire::REFUSAL_POLICY,
                      fmt::format("link {} leads to {}, a member since roster version {}", link->id,
                                  link->peer_asn, link->peer_join_version));
}

std::optional<wire::LeaseStatus> check_support(const Lease& lease, const EnforcerView& enforcer) {
  const Result<> result = check_features(get_required_features(lease), enforcer.rule_features);
  if (result) return std::nullopt;
  if (enforcer.is_data_plane_ready) {
    return make_refusal(lease, wire::REFUSAL_UNSUPPORTED, result.error().message);
  }
  return make_refusal(lease, wire::REFUSAL_UNAVAILABLE,
                      "the data plane has not reported its features");
}

bool adds_only_exemptions(const TrafficFilter& wider, const TrafficFilter& filter) {
  TrafficFilter exempted = wider;
  exempted.pattern.excluded_sources = filter.pattern.excluded_sources;
  return exempted == filter && wider != filter && contains(wider, filter);
}

}  // namespace bifrost
