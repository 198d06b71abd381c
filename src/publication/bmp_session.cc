#include "publication/bmp_session.h"

#include <algorithm>

namespace bifrost {
namespace {

constexpr size_t kMaxBmpRouteCount = 8'000'000;
constexpr size_t kMaxBmpPeerCount = 65'536;

}  // namespace

BmpSession::BmpSession(RouteFilter filter, const std::vector<Prefix>& retained_prefixes)
    : filter_(std::move(filter)) {
  for (const Prefix& prefix : retained_prefixes) routes_.insert(routes_.end(), {prefix});
}

Result<size_t> BmpSession::consume_input(std::string_view input) {
  for (size_t offset = 0;;) {
    BIFROST_ASSIGN(const auto message, parse_bmp_message(input.substr(offset)));
    if (!message) return offset;
    if (message->type == BmpMessageType::kTermination)
      return make_error(ErrorCode::kUnavailable, "the router has ended the session");
    if (!handle_message(*message)) ++counters_.malformed_count;
    if (routes_.size() > kMaxBmpRouteCount || peers_.size() > kMaxBmpPeerCount) {
      return make_error(ErrorCode::kTooLarge, "{} routes or {} peers exceed the limit of {} or {}",
                        routes_.size(), peers_.size(), kMaxBmpRouteCount, kMaxBmpPeerCount);
    }
    offset += message->size;
  }
}

Result<> BmpSession::handle_message(const BmpMessage& message) {
  using enum BmpMessageType;
  if (message.type != kRouteMonitoring && message.type != kPeerUp && message.type != kPeerDown)
    return {};
  BIFROST_ASSIGN(const BmpPeer header, parse_bmp_peer(message.body));
  if (header.table == BmpTable::kOther) return {};
  if (message.type == kPeerDown) {
    if (const auto peer = peers_.extract(header.id)) remove_routes(peer.mapped().index);
    return {};
  }
  Peer& peer = peers_[header.id];
  if (peer.index == 0) peer.index = next_peer_index_++;
  if (message.type == kRouteMonitoring) return handle_update(header, peer);
  BIFROST_ASSIGN(peer.has_path_ids, parse_peer_up(header));
  return {};
}

Result<> BmpSession::handle_update(const BmpPeer& header, const Peer& peer) {
  if (header.table == BmpTable::kPrePolicy && !filter_.includes_pre_policy) {
    ++counters_.ignored_pre_policy_count;
    return {};
  }
  Result<BgpUpdate> update = parse_route_monitoring(header, peer.has_path_ids);
  // Some routers omit the path identifiers that the monitored session has negotiated.
  if (!update && peer.has_path_ids != PathIdFamilies{}) update = parse_route_monitoring(header, {});
  BIFROST_TRY(update);
  ++counters_.monitored_update_count;
  const auto apply_path = [&](const BgpPath& path, bool is_present) {
    const Route route{path.prefix, peer.index, path.id, header.table};
    const bool had_prefix = has_prefix(path.prefix);
    if (!had_prefix && !is_present) return;
    if (is_present) {
      routes_.insert(route);
      counters_.confirmed_count += routes_.erase({path.prefix});
    } else {
      routes_.erase(route);
    }
    counters_.change_count += has_prefix(path.prefix) != had_prefix;
  };
  for (const BgpPath& path : update->withdrawn) apply_path(path, false);
  const bool is_selected = passes_filter(*update);
  for (const BgpPath& path : update->announced) apply_path(path, is_selected);
  return {};
}

bool BmpSession::passes_filter(const BgpUpdate& update) const {
  const std::optional<Asn> origin = update.has_empty_as_path ? filter_.local_asn : update.origin;
  return (origin && filter_.origins.contains(*origin)) ||
         std::ranges::any_of(update.communities, [&](std::string_view community) {
           return filter_.communities.contains(community);
         });
}

bool BmpSession::has_prefix(const Prefix& prefix) const {
  const auto route = routes_.lower_bound({prefix});
  return route != routes_.end() && route->prefix == prefix;
}

void BmpSession::remove_routes(uint32_t peer_index) {
  counters_.change_count +=
      std::erase_if(routes_, [&](const Route& route) { return route.peer_index == peer_index; });
}

void BmpSession::drop_retained_prefixes() {
  remove_routes(0);
}

std::vector<Prefix> BmpSession::list_prefixes() const {
  std::vector<Prefix> prefixes;
  for (const Route& route : routes_) {
    if (prefixes.empty() || prefixes.back() != route.prefix) prefixes.push_back(route.prefix);
  }
  return prefixes;
}

}  // namespace bifrost
