#include "tests/simulation/random_alliance.h"

#include <algorithm>

namespace bifrost::simulation {
namespace {

std::string format_edge_link(size_t network, size_t link_index) {
  return fmt::format("{}{}", link_index == 0 ? 'x' : 'y', network);
}

std::string format_victim_link(size_t network) {
  return fmt::format("victim{}", network);
}

}  // namespace

RandomAlliance::RandomAlliance(lab::Random& random, size_t max_network_count)
    : random_(random), unprobed_probability_(random.draw_choice({0.0, 0.0, 0.15, 0.3})) {
  for (size_t count = 2 + random.draw_index(max_network_count - 1); count > 0; --count)
    add_network();
}

void RandomAlliance::add_network() {
  const size_t network = networks_.size();
  networks_.push_back({{"asn", 64512 + network},
                       {"prefixes", lab::Json::array({fmt::format("198.18.{}.0/22", 4 * network),
                                                      fmt::format("2001:db8:{}::/48", network)})},
                       {"manager_count", random_.draw_choice({1, 2, 2, 3})},
                       {"clock_skew_ms", draw_clock_skew_ms()}});
  if (random_.draw_chance(0.2)) networks_.back()["max_rules"] = random_.draw_choice({1, 2});
  add_link(format_victim_link(network), "customer", {network});
  for (const size_t link_index : {0, 1}) {
    add_link(format_edge_link(network, link_index), random_.draw_choice({"external", "customer"}),
             {network});
  }
  adjacencies_.emplace_back();
  for (int count = network == 0 ? 0 : random_.draw_choice({1, 1, 2}); count > 0; --count) {
    const size_t neighbor = random_.draw_index(network);
    const std::string id = fmt::format("m{}{}{}", neighbor, network, count);
    std::vector ends = {neighbor, network};
    if (random_.draw_chance(0.5)) std::ranges::reverse(ends);
    add_link(id, "member", ends);
    adjacencies_[network].push_back({neighbor, id});
    adjacencies_[neighbor].push_back({network, id});
  }
}

void RandomAlliance::add_link(const std::string& id, const char* kind,
                              const std::vector<size_t>& networks) {
  lab::Json ends = lab::Json::array();
  for (const size_t network : networks) {
    ends.push_back({{"asn", networks_[network]["asn"]}, {"clock_skew_ms", draw_clock_skew_ms()}});
    if (random_.draw_chance(unprobed_probability_)) ends.back()["probe"] = false;
  }
  links_.push_back({{"id", id}, {"kind", kind}, {"ends", ends}});
}

int RandomAlliance::draw_clock_skew_ms() {
  return random_.draw_choice({0, 2000, -2000, static_cast<int>(random_.draw_uniform(-2000, 2000))});
}

std::string RandomAlliance::draw_destination(size_t network, size_t subnet_index) {
  const bool is_host = random_.draw_chance(0.8);
  if (random_.draw_chance(0.2)) {
    return fmt::format("2001:db8:{}:{}::{}", network, subnet_index, is_host ? "1/128" : "/64");
  }
  return fmt::format("198.18.{}.{}", 4 * network + subnet_index, is_host ? "1/32" : "0/24");
}

RandomAlliance::RoutingOrder RandomAlliance::draw_routing_order(size_t victim) {
  RoutingOrder order = {victim};
  while (order.size() < networks_.size()) {
    const size_t network = random_.draw_element(adjacencies_[random_.draw_element(order)]).neighbor;
    if (std::ranges::count(order, network) == 0) order.push_back(network);
  }
  return order;
}

lab::Json RandomAlliance::draw_path(const RoutingOrder& order, bool has_detour) {
  const auto get_rank = [&](const Adjacency& adjacency) -> size_t {
    return std::ranges::find(order, adjacency.neighbor) - order.begin();
  };
  size_t rank = random_.draw_index(order.size());
  const size_t link_index = random_.draw_index(2);
  lab::Json links = lab::Json::array({format_edge_link(order[rank], link_index)});
  while (rank > 0) {
    std::vector<Adjacency> next_hops = adjacencies_[order[rank]];
    std::erase_if(next_hops, [&](const Adjacency& hop) { return get_rank(hop) > rank; });
    const Adjacency& next_hop = random_.draw_element(next_hops);
    if (has_detour && (get_rank(next_hop) == 0 || random_.draw_chance(0.7))) {
      has_detour = false;
      links.push_back(format_edge_link(order[rank], 1 - link_index));
      rank = random_.draw_index(rank);
      links.push_back(format_edge_link(order[rank], random_.draw_index(2)));
    } else {
      links.push_back(next_hop.link);
      rank = get_rank(next_hop);
    }
  }
  links.push_back(format_victim_link(order[0]));
  return links;
}

void remove_unused_victim_links(lab::Json& scenario) {
  std::set<lab::Json> used_links;
  for (const lab::Json& flow : scenario["flows"])
    used_links.insert(flow["paths"][0]["links"].back());
  std::erase_if(scenario["links"].get_ref<lab::Json::array_t&>(), [&](const lab::Json& link) {
    return link["id"].get<std::string>().starts_with("victim") && !used_links.contains(link["id"]);
  });
}

}  // namespace bifrost::simulation
