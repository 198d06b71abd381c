#include "publication/bmp_session.h"

#include <algorithm>

namespace bifrost {
namespace {

constexpr size_t kMaxBmpRouteCount = 8'000'000;
constexpr size_t kMaxBmpPeerCount = 65'536;

// Path identifiers that are read as prefixes give trailing bits, or repeat the default route.
bool has_canonical_paths(const BgpUpdate& update) {
  const auto are_distinct = [](const std::vector<BgpPath>& paths) {
    return std::set(paths.begin(), paths.end()).size() == paths.size();
  };
  return !update.has_trailing_bits && are_distinct(update.announced) &&
         are_distinct(update.withdrawn);
}

// A prefix that is read as a path identifier has its length in the first byte. Routers count their
// identifiers up from 0 or 1.
bool has_large_path_id(const BgpUpdate& update) {
  const auto is_large = [](const BgpPath& path) { return path.id >> 24 != 0; };
  return std::ranges::any_of(update.announced, is_large) ||
         std::ranges::any_of(update.withdrawn, is_large);
}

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
  BIFROST_ASSIGN(const BmpPeer header, parse_bmp_peer(message));
  if (header.table == BmpTable::kOther) return {};
  if (message.type == kPeerDown) {
    if (const auto peer = peers_.extract(header.id)) remove_routes(peer.mapped().index);
    return {};
  }
  Peer& peer = peers_[header.id];
  if (peer.index == 0) peer.index = next_peer_index_++;
  if (message.type == kRouteMonitoring) return handle_update(header, peer);
  BIFROST_ASSIGN(const PathIdFamilies has_path_ids, parse_peer_up(header));
  // A Loc-RIB may have one Peer Up for each family (RFC 9069, section 6.1.1).
  for (size_t family = 0; family < has_path_ids.size(); ++family) {
    peer.has_path_ids[family] =
        has_path_ids[family] || (header.table == BmpTable::kLocal && peer.has_path_ids[family]);
  }
  return {};
}

// Some routers, such as FRR, omit the path identifiers that the monitored session has negotiated.
// No field says so, and some NLRI are valid in both formats.
Result<BgpUpdate> BmpSession::parse_update(const BmpPeer& header, const Peer& peer) {
  Result<BgpUpdate> with_ids = parse_route_monitoring(header, peer.has_path_ids);
  if (peer.has_path_ids == PathIdFamilies{}) return with_ids;
  Result<BgpUpdate> without_ids = parse_route_monitoring(header, {});
  if (!without_ids || !has_canonical_paths(*without_ids)) {
    // In a family without ADD-PATH, both formats are the same.
    if (with_ids && (!without_ids || with_ids->announced != without_ids->announced))
      omits_path_ids_[header.table] = false;
    return with_ids;
  }
  if (!with_ids) omits_path_ids_[header.table] = true;
  const auto known = omits_path_ids_.find(header.table);
  const bool omits_ids =
      known != omits_path_ids_.end() ? known->second : has_large_path_id(*with_ids);
  return omits_ids ? without_ids : with_ids;
}

Result<> BmpSession::handle_update(const BmpPeer& header, const Peer& peer) {
  if (header.table == BmpTable::kPrePolicy && !filter_.includes_pre_policy) {
    ++counters_.ignored_pre_policy_count;
    return {};
  }
  const Result<BgpUpdate> update = parse_update(header, peer);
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
