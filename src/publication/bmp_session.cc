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

Result<size_t> BmpSession::consume_input(std::string_view input) {
  for (size_t offset = 0;;) {
    BIFROST_ASSIGN(const auto message, parse_bmp_message(input.substr(offset)));
    if (!message) return offset;
    if (message->type == BmpMessageType::kTermination)
      return make_error(ErrorCode::kUnavailable, "the router has ended the session");
    if (!handle_message(*message)) ++counters_.malformed_count;
    const size_t route_count = routes_.size() + withdrawn_prefixes_.size() + complete_ribs_.size();
    if (route_count > kMaxBmpRouteCount || peers_.size() > kMaxBmpPeerCount) {
      return make_error(ErrorCode::kTooLarge, "{} routes or {} peers exceed the limit of {} or {}",
                        route_count, peers_.size(), kMaxBmpRouteCount, kMaxBmpPeerCount);
    }
    offset += message->size;
  }
}

// Includes the tables and families that give no prefix, since a router may send those first.
void BmpSession::track_transfer(const BmpPeer& header) {
  const Result<BgpUpdateScope> scope = parse_update_scope(header);
  if (!scope) return;
  RibKey key{header.id, header.table, scope->afi, scope->safi};
  if (complete_ribs_.contains(key)) return;
  ++counters_.transfer_update_count;
  if (scope->is_end_of_rib) complete_ribs_.insert(std::move(key));
}

bool BmpSession::awaits_other_peer(const std::string& peer_id, bool is_ipv6) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const auto is_complete = [&](BmpTable table) {
      return complete_ribs_.contains({entry.first, table, is_ipv6 ? 2 : 1, 1});
    };
    return entry.first != peer_id && !is_complete(BmpTable::kPostPolicy) &&
           !is_complete(BmpTable::kLocal) &&
           !(filter_.includes_pre_policy && is_complete(BmpTable::kPrePolicy));
  });
}

Result<> BmpSession::handle_message(const BmpMessage& message) {
  using enum BmpMessageType;
  if (message.type != kRouteMonitoring && message.type != kPeerUp && message.type != kPeerDown)
    return {};
  BIFROST_ASSIGN(const BmpPeer header, parse_bmp_peer(message));
  if (is_partial_ && message.type == kRouteMonitoring) track_transfer(header);
  if (header.table == BmpTable::kOther) return {};
  if (message.type == kPeerDown) {
    remove_peer(header.id);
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
      withdrawn_prefixes_.erase(path.prefix);
    } else {
      routes_.erase(route);
      if (is_partial_ && !has_prefix(path.prefix) &&
          !awaits_other_peer(header.id, path.prefix.address.is_ipv6)) {
        withdrawn_prefixes_.insert(path.prefix);
      }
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

void BmpSession::remove_peer(const std::string& peer_id) {
  const auto peer = peers_.extract(peer_id);
  if (!peer) return;
  auto rib = complete_ribs_.lower_bound({peer_id, BmpTable{}, 0, 0});
  while (rib != complete_ribs_.end() && std::get<0>(*rib) == peer_id)
    rib = complete_ribs_.erase(rib);
  const std::array records_withdrawals{is_partial_ && !awaits_other_peer(peer_id, false),
                                       is_partial_ && !awaits_other_peer(peer_id, true)};
  for (auto route = routes_.begin(); route != routes_.end();) {
    if (route->peer_index != peer.mapped().index) {
      ++route;
      continue;
    }
    const Prefix prefix = route->prefix;
    route = routes_.erase(route);
    ++counters_.change_count;
    if (records_withdrawals[prefix.address.is_ipv6 ? 1 : 0] && !has_prefix(prefix))
      withdrawn_prefixes_.insert(prefix);
  }
}

void BmpSession::finish_transfer() {
  is_partial_ = false;
  complete_ribs_.clear();
  withdrawn_prefixes_.clear();
}

std::vector<Prefix> BmpSession::list_withdrawn_prefixes() const {
  return {withdrawn_prefixes_.begin(), withdrawn_prefixes_.end()};
}

std::vector<Prefix> BmpSession::list_prefixes() const {
  std::vector<Prefix> prefixes;
  for (const Route& route : routes_) {
    if (prefixes.empty() || prefixes.back() != route.prefix) prefixes.push_back(route.prefix);
  }
  return prefixes;
}

}  // namespace bifrost
