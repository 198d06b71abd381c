// The routes of one BMP connection that pass the member's filter.
#pragma once

#include <map>
#include <set>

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
    uint64_t change_count = 0;     // Of the prefixes that list_prefixes() returns.
    uint64_t confirmed_count = 0;  // Retained prefixes that the router has announced again.
    uint64_t monitored_update_count = 0;
    uint64_t ignored_pre_policy_count = 0;
    uint64_t malformed_count = 0;  // Messages that were skipped.
  };

  // A router sends its table again on each connection, so `retained_prefixes` count until it
  // announces them again or drop_retained_prefixes() is called.
  BmpSession(RouteFilter filter, const std::vector<Prefix>& retained_prefixes);

  // Returns the number of bytes consumed. After an error, close the connection.
  Result<size_t> consume_input(std::string_view input);
  void drop_retained_prefixes();

  // Sorted and distinct.
  std::vector<Prefix> list_prefixes() const;
  const Counters& get_counters() const { return counters_; }
  const RouteFilter& get_filter() const { return filter_; }

 private:
  struct Route {
    Prefix prefix;
    uint32_t peer_index = 0;  // 0 for a retained prefix.
    uint32_t path_id = 0;
    BmpTable table{};
    auto operator<=>(const Route&) const = default;
  };
  struct Peer {
    uint32_t index = 0;
    PathIdFamilies has_path_ids{};
  };

  Result<> handle_message(const BmpMessage& message);
  Result<> handle_update(const BmpPeer& header, const Peer& peer);
  Result<BgpUpdate> parse_update(const BmpPeer& header, const Peer& peer);
  bool passes_filter(const BgpUpdate& update) const;
  bool has_prefix(const Prefix& prefix) const;
  void remove_routes(uint32_t peer_index);

  const RouteFilter filter_;
  std::map<std::string, Peer> peers_;
  // By the latest UPDATE that was valid only with path identifiers, or only without.
  std::map<BmpTable, bool> omits_path_ids_;
  uint32_t next_peer_index_ = 1;
  std::set<Route> routes_;
  Counters counters_;
};

}  // namespace bifrost
