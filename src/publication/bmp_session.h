// The routes of one BMP connection that pass the member's filter.
#pragma once

#include <map>
#include <set>
#include <tuple>

#include "publication/bmp_message.h"

namespace bifrost {

// A route passes if it has one of the origins or one of the communities.
struct RouteFilter {
  Asn local_asn;  // The origin of an empty AS path.
  std::set<Asn> origins;
  std::set<std::string, std::less<>> communities;  // Standard and large, in their wire format.
  bool includes_pre_policy = false;
  bool operator==(const RouteFilter&) const = default;
};

class BmpSession {
 public:
  struct Counters {
    uint64_t change_count = 0;  // Of the prefixes that list_prefixes() returns.
    // Updates of the transfer: those of a peer's table and family, up to its End-of-RIB.
    uint64_t transfer_update_count = 0;
    uint64_t monitored_update_count = 0;
    uint64_t ignored_pre_policy_count = 0;
    uint64_t malformed_count = 0;  // Messages that were skipped.
  };

  explicit BmpSession(RouteFilter filter) : filter_(std::move(filter)) {}

  // Returns the number of bytes consumed. After an error, close the connection.
  Result<size_t> consume_input(std::string_view input);
  // A router transfers its table again on each connection. Until finish_transfer(), it may have
  // prefixes that list_prefixes() lacks, except those of list_withdrawn_prefixes().
  bool is_partial() const { return is_partial_; }
  void finish_transfer();

  // Both are sorted and distinct.
  std::vector<Prefix> list_prefixes() const;
  std::vector<Prefix> list_withdrawn_prefixes() const;
  const Counters& get_counters() const { return counters_; }
  const RouteFilter& get_filter() const { return filter_; }

 private:
  struct Route {
    Prefix prefix;
    uint32_t peer_index = 0;
    uint32_t path_id = 0;
    BmpTable table{};
    auto operator<=>(const Route&) const = default;
  };
  struct Peer {
    uint32_t index = 0;
    PathIdFamilies has_path_ids{};
  };
  using RibKey = std::tuple<std::string, BmpTable, uint32_t, uint32_t>;  // Peer, table, AFI, SAFI.

  void track_transfer(const BmpPeer& header);
  // True if a peer other than `peer_id` may still have routes of that family to transfer.
  bool awaits_other_peer(const std::string& peer_id, bool is_ipv6) const;
  Result<> handle_message(const BmpMessage& message);
  Result<> handle_update(const BmpPeer& header, const Peer& peer);
  Result<BgpUpdate> parse_update(const BmpPeer& header, const Peer& peer);
  bool passes_filter(const BgpUpdate& update) const;
  bool has_prefix(const Prefix& prefix) const;
  void remove_peer(const std::string& peer_id);

  const RouteFilter filter_;
  std::map<std::string, Peer> peers_;
  // By the latest UPDATE that was valid only with path identifiers, or only without.
  std::map<BmpTable, bool> omits_path_ids_;
  uint32_t next_peer_index_ = 1;
  std::set<Route> routes_;
  bool is_partial_ = true;
  // Both are empty after the transfer.
  std::set<RibKey> complete_ribs_;
  std::set<Prefix> withdrawn_prefixes_;
  Counters counters_;
};

}  // namespace bifrost
