// The traffic model of one network, without I/O: the senders of the paths that start there, its
// links and rules, and the victims of the paths that end there. The lab's routers and the
// simulation both run it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "lab/router/bottleneck.h"
#include "lab/router/delay_queue.h"
#include "lab/router/flow_source.h"
#include "lab/router/rule_table.h"
#include "lab/scenario/prefix_set.h"

namespace bifrost::lab {

class Forwarder {
 public:
  using PacketHandler = std::function<void(const Packet& packet)>;

  struct Outputs {
    // Returns the mirror port of a link that has a probe.
    std::function<PacketHandler(const std::string& link, Direction direction)> get_mirror;
    // Returns the way to another network's forward_packet(). The network may be this one.
    std::function<PacketHandler(Asn asn)> get_next_hop;
    PacketHandler on_delivery;  // For the flows' own packets.
  };

  // `batch_interval` is the time between calls of generate_packets().
  Forwarder(const Scenario& scenario, Asn asn, RuleTable& rules, Duration batch_interval,
            Outputs outputs);

  // Appends the packets that this network's senders emit from `previous_s` to `now_s`, and those
  // that leave its queues.
  void generate_packets(double previous_s, double now_s, TimePoint now,
                        std::vector<Packet>& packets);
  // Takes the packet through this network. Ignores one whose path does not lead here.
  void forward_packet(Packet packet, double now_s, TimePoint now);
  // Equivalent to forward_packet() for each element, but prefetches their routes.
  void forward_packets(std::span<const Packet> packets, double now_s, TimePoint now);
  // Returns the "flows" of a "traffic" event for the time since the previous call.
  Json take_counts();

 private:
  struct Counts {
    uint64_t offered = 0;
    std::array<uint64_t, 2> dropped{};  // Indexed by Direction.
    uint64_t delivered = 0;
    uint64_t answered = 0;
    uint64_t dropped_handshakes = 0;
    uint64_t congested = 0;  // Beyond a link's capacity.
    uint64_t unserved = 0;   // Delivered, but beyond a service's capacity.
  };

  struct Crossing {
    const std::string* link = nullptr;
    PacketHandler mirror;         // Null without a probe.
    Bottleneck* queue = nullptr;  // Null unless the link's capacity limits this crossing.
    bool is_tapped = false;
    DelayQueue* delay_queue = nullptr;
    MacAddress source_mac = kDefaultSourceMac;
  };

  // One hop of one path in one direction of travel.
  struct Traversal {
    std::array<Crossing, 2> crossings;  // Indexed by Direction.
    PacketHandler next_hop;             // Null at the end of the path.
  };

  struct Route {
    Traversal forward;
    Traversal reverse;
    std::optional<FlowSource> source;       // At the first hop.
    std::vector<size_t> service_indexes;    // At the last hop: those that may match its packets.
    std::vector<PacketHandler> reflectors;  // At the last hop: the start of each reply path.
    Counts counts;
  };

  using RouteKey = std::array<uint32_t, 3>;  // Flow, path and hop index.

  void add_route(const RouteKey& key);
  // Returns null if the packet's path does not lead here.
  Route* find_route(const Packet& packet) const;
  void forward_on_route(Route& route, Packet packet, double now_s, TimePoint now);
  Crossing make_crossing(const std::string& link, Direction direction) const;
  void add_delay_queue(Direction direction, Crossing& crossing);
  // Returns false if a rule or a full link drops the packet, or a queue holds it. Only a packet
  // that is not reversed needs `now_s`.
  bool cross_network(Route& route, Packet& packet, TimePoint now, double now_s = 0);
  // Returns false if the victim lacks the capacity.
  bool serve_packet(const Route& route, const PacketSpec& spec, TimePoint now);
  void send_answer(Route& route, Packet answer, PacketKind kind, const PacketSpec& spec,
                   TimePoint now);
  void reflect_request(const Route& route, const Packet& request) const;
  void answer_syn(Route& route, const Packet& syn, TimePoint now);
  void forward_answer(Route& route, Packet& answer, TimePoint now);

  const Scenario& scenario_;
  Asn asn_;
  RuleTable& rules_;
  Outputs outputs_;
  Duration bottleneck_window_;
  Bottleneck syn_queues_;
  std::vector<Bottleneck> services_;  // Indexed like Scenario::services.
  std::map<std::string, Bottleneck> link_queues_;
  std::map<std::string, DelayQueue> delay_queues_;
  PrefixSet destinations_;  // Of all flows and alerts.
  std::map<RouteKey, Route> routes_;
  // A hub has tens of thousands of routes, and searching `routes_` would dominate its time.
  boost::unordered_flat_map<RouteKey, Route*, boost::hash<RouteKey>> route_index_;
  std::vector<FlowSource*> sources_;
};

}  // namespace bifrost::lab
