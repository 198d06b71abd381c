// A small alliance with the irregularities that the lab's tiered topology lacks: long chains,
// parallel member links, and unprobed ends on any link, including the victim's.
#pragma once

#include "lab/scenario/random.h"
#include "lab/scenario/scenario.h"

namespace bifrost::simulation {

// Networks are identified by their index. Each has two edge links and one link to its victims.
class RandomAlliance {
 public:
  // Network indexes, starting with the victim's. A packet is forwarded only to a network that comes
  // earlier, so all paths to one destination form an acyclic graph.
  using RoutingOrder = std::vector<size_t>;

  // Draws at least 2 networks. `random` must outlive this object.
  explicit RandomAlliance(lab::Random& random, size_t max_network_count = 6);

  const lab::Json& get_networks() const { return networks_; }
  const lab::Json& get_links() const { return links_; }

  // Returns a host or a prefix in subnet `subnet_index` (0 to 3) of `network`.
  std::string draw_destination(size_t network, size_t subnet_index);
  RoutingOrder draw_routing_order(size_t victim);
  // Returns the link ids from a random edge link to the victim. With `has_detour`, a path that
  // enters outside the victim's network leaves the alliance and reenters.
  lab::Json draw_path(const RoutingOrder& order, bool has_detour);

 private:
  struct Adjacency {
    size_t neighbor = 0;
    std::string link;
  };

  void add_network();
  void add_link(const std::string& id, const char* kind, const std::vector<size_t>& networks);
  int draw_clock_skew_ms();

  lab::Random& random_;
  const double unprobed_probability_;
  std::vector<std::vector<Adjacency>> adjacencies_;
  lab::Json networks_ = lab::Json::array();
  lab::Json links_ = lab::Json::array();
};

// Every probe costs CPU time, also on a link without traffic.
void remove_unused_victim_links(lab::Json& scenario);

}  // namespace bifrost::simulation
