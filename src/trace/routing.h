// Routes over the roster's neighbor graph. The origin of a request computes them, and each
// delegation carries the subtree below its receiver. See journal/rerouting.md.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "proto/query.pb.h"
#include "roster/roster.h"

namespace bifrost {

struct Hop {
  Asn from;
  Asn to;
  auto operator<=>(const Hop&) const = default;
};

using HopPath = std::vector<Hop>;

// Added to the cost of 1 that every hop has. No cost forbids a route, because other members supply
// the reports that costs come from.
struct RouteCosts {
  std::map<Asn, uint64_t> relays;
  std::map<Hop, uint64_t> hops;

  bool operator==(const RouteCosts&) const = default;
};

class RouteTree {
 public:
  explicit RouteTree(Asn root) : root_(root) {}

  // Skips the entries that add_hop() ignores.
  static RouteTree read_from(const wire::Delegation& delegation, Asn root);
  // Writes the routes to `targets`, without their first hop.
  void write_to(wire::Delegation& delegation, std::span<const Asn> targets) const;

  // Has no effect unless the tree contains `hop.from` and lacks `hop.to`, so no cycle can form.
  void add_hop(Hop hop);

  // These return nothing for the root and for a member without a route.
  std::optional<Asn> get_first_hop(Asn target) const;
  std::optional<Asn> get_second_hop(Asn target) const;
  HopPath get_path(Asn target) const;
  // Returns every hop, in ascending order.
  std::vector<Hop> list_hops() const;

 private:
  struct Node {
    Asn parent;
    Asn first_hop;
    std::optional<Asn> second_hop;
  };

  Asn root_;
  std::map<Asn, Node> nodes_;
};

class RoutingGraph {
 public:
  explicit RoutingGraph(std::shared_ptr<const Roster> roster);

  const Roster& get_roster() const { return *roster_; }
  bool has_hop(Hop hop) const;

  // Returns the cheapest routes to `targets`. Ties break toward the path with the lowest ASNs.
  // With the previous call's `source` and `costs`, it does not search the graph again.
  RouteTree find_routes(Asn source, std::span<const Asn> targets, const RouteCosts& costs) const;

 private:
  struct ShortestPaths {
    uint32_t source_index = 0;
    RouteCosts costs;
    std::vector<uint32_t> parents;  // By member index.
  };

  std::vector<uint32_t> find_parents(uint32_t source_index, const RouteCosts& costs) const;
  RouteTree build_tree(uint32_t source_index, std::span<const Asn> targets,
                       std::vector<uint32_t> parents) const;

  std::shared_ptr<const Roster> roster_;
  std::vector<Asn> asns_;                         // By member index.
  std::vector<std::vector<uint32_t>> neighbors_;  // By member index.
  mutable std::optional<ShortestPaths> latest_paths_;
};

}  // namespace bifrost
