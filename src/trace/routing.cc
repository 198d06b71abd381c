#include "trace/routing.h"

#include <algorithm>
#include <queue>
#include <set>
#include <tuple>
#include <utility>

namespace bifrost {
namespace {

constexpr uint32_t kNoParent = UINT32_MAX;

}  // namespace

RouteTree RouteTree::read_from(const wire::Delegation& delegation, Asn root) {
  RouteTree tree(root);
  for (int index = 0; index + 1 < delegation.route_asns_size(); index += 2) {
    tree.add_hop({{delegation.route_asns(index)}, {delegation.route_asns(index + 1)}});
  }
  return tree;
}

void RouteTree::write_to(wire::Delegation& delegation, std::span<const Asn> targets) const {
  delegation.clear_route_asns();
  std::set<Asn> written;
  std::vector<Hop> stack;
  for (const Asn target : targets) {
    for (auto node = nodes_.find(target);
         node != nodes_.end() && node->second.parent != root_ && written.insert(node->first).second;
         node = nodes_.find(node->second.parent)) {
      stack.push_back({node->second.parent, node->first});
    }
    for (; !stack.empty(); stack.pop_back()) {
      delegation.add_route_asns(stack.back().from.value);
      delegation.add_route_asns(stack.back().to.value);
    }
  }
}

void RouteTree::add_hop(Hop hop) {
  if (hop.to == root_) return;
  if (hop.from == root_) {
    nodes_.try_emplace(hop.to, Node{root_, hop.to});
  } else if (const auto parent = nodes_.find(hop.from); parent != nodes_.end()) {
    nodes_.try_emplace(hop.to, Node{hop.from, parent->second.first_hop,
                                    parent->second.second_hop.value_or(hop.to)});
  }
}

std::optional<Asn> RouteTree::get_first_hop(Asn target) const {
  const auto node = nodes_.find(target);
  return node == nodes_.end() ? std::nullopt : std::optional(node->second.first_hop);
}

std::optional<Asn> RouteTree::get_second_hop(Asn target) const {
  const auto node = nodes_.find(target);
  return node == nodes_.end() ? std::nullopt : node->second.second_hop;
}

HopPath RouteTree::get_path(Asn target) const {
  HopPath path;
  for (auto node = nodes_.find(target); node != nodes_.end();
       node = nodes_.find(node->second.parent)) {
    path.push_back({node->second.parent, node->first});
  }
  std::ranges::reverse(path);
  return path;
}

std::vector<Hop> RouteTree::list_hops() const {
  std::vector<Hop> hops;
  hops.reserve(nodes_.size());
  for (const auto& [asn, node] : nodes_) hops.push_back({node.parent, asn});
  std::ranges::sort(hops);
  return hops;
}

RoutingGraph::RoutingGraph(std::shared_ptr<const Roster> roster) : roster_(std::move(roster)) {
  for (const Member& member : roster_->get_members()) {
    asns_.push_back(member.asn);
    auto& indexes = neighbors_.emplace_back();
    for (const Asn neighbor : member.neighbors) indexes.push_back(*roster_->find_index(neighbor));
  }
}

bool RoutingGraph::has_hop(Hop hop) const {
  const Member* member = roster_->find_member(hop.from);
  return member != nullptr && std::ranges::binary_search(member->neighbors, hop.to);
}

RouteTree RoutingGraph::find_routes(Asn source, std::span<const Asn> targets,
                                    const RouteCosts& costs) const {
  const auto source_index = roster_->find_index(source);
  if (!source_index) return RouteTree(source);

  if (!latest_paths_ || latest_paths_->source_index != *source_index ||
      latest_paths_->costs != costs) {
    latest_paths_ = {uint32_t(*source_index), costs, find_parents(*source_index, costs)};
  }
  return build_tree(*source_index, targets, latest_paths_->parents);
}

std::vector<uint32_t> RoutingGraph::find_parents(uint32_t source_index,
                                                 const RouteCosts& costs) const {
  std::vector<uint64_t> path_costs(asns_.size(), UINT64_MAX);
  path_costs[source_index] = 0;

  // Dijkstra's algorithm on (cost, insertion order, member index).
  using Entry = std::tuple<uint64_t, uint32_t, uint32_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  std::vector<uint32_t> parents(asns_.size(), kNoParent);
  const auto get_cost = [](const auto& table, auto key) {
    const auto entry = table.find(key);
    return entry == table.end() ? 0 : entry->second;
  };
  uint32_t insertion_count = 0;
  queue.emplace(0, 0, source_index);
  while (!queue.empty()) {
    const auto [cost, order, index] = queue.top();
    queue.pop();
    if (cost > path_costs[index]) continue;
    const uint64_t base_cost = cost + get_cost(costs.relays, asns_[index]) + 1;
    for (const uint32_t next : neighbors_[index]) {
      if (base_cost >= path_costs[next]) continue;
      const uint64_t next_cost = base_cost + get_cost(costs.hops, Hop{asns_[index], asns_[next]});
      if (next_cost >= path_costs[next]) continue;
      path_costs[next] = next_cost;
      parents[next] = index;
      queue.emplace(next_cost, ++insertion_count, next);
    }
  }
  return parents;
}

RouteTree RoutingGraph::build_tree(uint32_t source_index, std::span<const Asn> targets,
                                   std::vector<uint32_t> parents) const {
  RouteTree tree(asns_[source_index]);
  std::vector<Hop> stack;
  for (const Asn target : targets) {
    // Clearing each parent ends later walks where they join the tree.
    for (uint32_t index = roster_->find_index(target).value_or(source_index);
         parents[index] != kNoParent; index = std::exchange(parents[index], kNoParent)) {
      stack.push_back({asns_[parents[index]], asns_[index]});
    }
    for (; !stack.empty(); stack.pop_back()) tree.add_hop(stack.back());
  }
  return tree;
}

}  // namespace bifrost
