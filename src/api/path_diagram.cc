#include "api/path_diagram.h"

#include <map>
#include <queue>
#include <set>

#include "api/document.h"

namespace bifrost {
namespace {

using Links = std::vector<const Json*>;

// The links from one member to another, as each of the two recorded them.
struct Hop {
  Links at_receiver;
  Links at_sender;

  const Links& get_links() const { return at_receiver.empty() ? at_sender : at_receiver; }
};

struct MemberNode {
  Links entries;
  Links exits;
  std::map<uint32_t, Hop> upstream_hops;
  bool has_downstream_member = false;
};

using MemberGraph = std::map<uint32_t, MemberNode>;

MemberGraph build_graph(const Json& links) {
  MemberGraph graph;
  for (const Json& link : links) {
    const uint32_t asn = link.at("asn");
    const bool is_inbound = link.at("direction") == "in";
    if (link.value("peer_asn", 0U) == 0) {
      (is_inbound ? graph[asn].entries : graph[asn].exits).push_back(&link);
      continue;
    }
    const uint32_t peer_asn = link.at("peer_asn");
    const uint32_t sender = is_inbound ? peer_asn : asn;
    Hop& hop = graph[is_inbound ? asn : peer_asn].upstream_hops[sender];
    (is_inbound ? hop.at_receiver : hop.at_sender).push_back(&link);
    graph[sender].has_downstream_member = true;
  }
  return graph;
}

std::string describe_link(const Json& link, const PathLabels& labels) {
  return fmt::format("{} ({})", link.at("link").get<std::string>(), labels.get_link_note(link));
}

class TreeWriter {
 public:
  TreeWriter(const Json& links, const PathLabels& labels)
      : graph_(build_graph(links)), labels_(labels) {}

  std::vector<std::string> write_trees() && {
    // The later passes find the members of a cycle, which all have a downstream member.
    write_trees_from([](const MemberNode& node) { return !node.has_downstream_member; });
    write_trees_from([](const MemberNode& node) { return !node.exits.empty(); });
    write_trees_from([](const MemberNode&) { return true; });
    return std::move(lines_);
  }

 private:
  struct Branch {
    std::string text;
    uint64_t match_count = 0;
    std::optional<uint32_t> expanded_asn;
  };

  void write_trees_from(bool (*is_root)(const MemberNode&)) {
    for (const auto& [asn, node] : graph_) {
      if (parents_.contains(asn) || !is_root(node)) continue;
      assign_parents(asn);
      lines_.push_back(labels_.get_member_label(asn) + describe_exits(node));
      write_branches(asn, "");
    }
  }

  void assign_parents(uint32_t root) {
    parents_[root] = 0;
    for (std::queue<uint32_t> queue({root}); !queue.empty(); queue.pop()) {
      for (const auto& [asn, hop] : graph_.at(queue.front()).upstream_hops) {
        if (parents_.emplace(asn, queue.front()).second) queue.push(asn);
      }
    }
  }

  std::string describe_exits(const MemberNode& node) const {
    std::string text;
    for (const Json* link : node.exits) text += ", out on " + describe_link(*link, labels_);
    return text;
  }

  Branch describe_hop(uint32_t receiver, uint32_t sender, const Hop& hop) const {
    Branch branch{labels_.get_member_label(sender)};
    for (const Json* link : hop.get_links()) {
      branch.text += ", via " + describe_link(*link, labels_);
      branch.match_count += link->at("match_count").get<uint64_t>();
    }
    if (parents_.at(sender) == receiver) branch.expanded_asn = sender;
    branch.text += branch.expanded_asn ? describe_exits(graph_.at(sender)) : ", expanded elsewhere";
    return branch;
  }

  void write_branches(uint32_t asn, const std::string& indent) {
    const MemberNode& node = graph_.at(asn);
    std::vector<Branch> branches;
    branches.reserve(node.entries.size() + node.upstream_hops.size());
    for (const Json* link : node.entries) {
      branches.push_back(
          {fmt::format("{} on {} link {}", link->at("kind") == "scrubber" ? "returns" : "enters",
                       link->at("kind").get<std::string>(), describe_link(*link, labels_)),
           link->at("match_count")});
    }
    for (const auto& [sender, hop] : node.upstream_hops) {
      branches.push_back(describe_hop(asn, sender, hop));
    }
    std::ranges::stable_sort(branches, std::greater(), &Branch::match_count);
    for (const Branch& branch : branches) {
      const bool is_last = &branch == &branches.back();
      lines_.push_back(indent + (is_last ? "└─ " : "├─ ") + branch.text);
      if (branch.expanded_asn)
        write_branches(*branch.expanded_asn, indent + (is_last ? "   " : "│  "));
    }
  }

  MemberGraph graph_;
  const PathLabels& labels_;
  std::map<uint32_t, uint32_t> parents_;
  std::vector<std::string> lines_;
};

// Returns a quoted DOT string with one line per element.
std::string quote_dot(const std::vector<std::string>& lines) {
  std::string quoted = "\"";
  for (const std::string& line : lines) {
    if (&line != &lines.front()) quoted += "\\n";
    for (const char character : sanitize_text(line)) {
      if (character == '"' || character == '\\') quoted += '\\';
      quoted += character;
      if (character == '&') quoted += "amp;";
    }
  }
  return quoted + '"';
}

}  // namespace

std::vector<std::string> draw_path_tree(const Json& links, const PathLabels& labels) {
  return TreeWriter(links, labels).write_trees();
}

std::string draw_path_dot(const Json& links, const PathLabels& labels,
                          const std::vector<std::string>& caption_lines) {
  std::string dot =
      fmt::format("digraph path {{\n  rankdir=LR;\n  label={};\n  node [shape=box];\n",
                  quote_dot(caption_lines));
  const auto add_edge = [&](const std::string& tail, const std::string& head, const Json& link) {
    dot += fmt::format("  {} -> {} [label={}];\n", tail, head,
                       quote_dot({link.at("link"), labels.get_link_note(link)}));
  };
  size_t outside_count = 0;
  const auto add_outside_node = [&](const Json& link) {
    std::string name = fmt::format("outside{}", outside_count++);
    dot += fmt::format("  {} [shape=ellipse, label={}];\n", name,
                       quote_dot({link.at("kind").get<std::string>()}));
    return name;
  };
  for (const auto& [asn, node] : build_graph(links)) {
    const std::string name = fmt::format("as{}", asn);
    dot += fmt::format("  {} [label={}];\n", name, quote_dot({labels.get_member_label(asn)}));
    for (const Json* link : node.entries) add_edge(add_outside_node(*link), name, *link);
    for (const Json* link : node.exits) add_edge(name, add_outside_node(*link), *link);
    for (const auto& [sender, hop] : node.upstream_hops) {
      for (const Json* link : hop.get_links()) add_edge(fmt::format("as{}", sender), name, *link);
    }
  }
  return dot + "}\n";
}

}  // namespace bifrost
