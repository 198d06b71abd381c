// The traffic of incident_fixture.h: the lab's senders, rule tables and victims, on paths and at
// rates that a test may change at any time. Flows are Poisson processes.
#pragma once

#include <deque>
#include <list>
#include <random>

#include "capture/capture_input.h"
#include "evidence/sample_set.h"
#include "lab/router/bottleneck.h"
#include "lab/router/flow_source.h"
#include "lab/router/rule_table.h"
#include "tests/support/memory_data_plane.h"

namespace bifrost {

inline constexpr std::array<std::string_view, 3> kMemberLinks = {"a-b", "b-c", "a-d"};

inline char get_far_member(std::string_view link, char member) {
  return link.front() == member ? link.back() : link.front();
}

class IncidentTraffic {
 public:
  // Link names. The name of an edge link begins with its member.
  using Path = std::vector<std::string>;

  struct Flow {
    Path path;
    double pps = 0;
    lab::FlowSpec& spec;      // For the packets' contents. Its rate and paths are not used.
    uint32_t host_count = 1;  // Destinations, consecutive from that of `spec`.
    // Set these two before the flow's first packet. Equal seeds give copies of the same packet.
    bool has_identical_packets = false;
    uint64_t packet_seed = 0;
    bool has_ip_options = false;             // Routers count them in the length, and probes do not.
    std::optional<uint64_t> payload_prefix;  // The first 8 bytes after a UDP header.
    std::optional<uint16_t> icmp_type_and_code;
    // If set, the packets are one TCP stream, and this is its next sequence number.
    std::optional<uint32_t> tcp_sequence;
    std::string ack_link;  // If not empty, replaces the last link of `path` for clients' ACKs.
    Path answer_path;      // If not empty, the SYN-ACKs cross it in reverse instead of `path`.
    MacAddress source_mac = kDefaultSourceMac;  // On every link.
    bool is_answered = true;
    bool has_random_protocols = false;  // From 64 to 127.
    Duration answer_delay{};            // Of the SYN-ACKs, after they have left the alliance.
    // The packets wait for `queue_delay` before they reach this link end, "LINK@MEMBER", and then
    // until the next multiple of `queue_release_interval`.
    std::string queue_end;
    Duration queue_delay{};
    Duration queue_release_interval = 1ns;
    // If set, each packet replies to a delivered packet of that flow: one to each of them, or at a
    // `pps` above 0 to random recent ones.
    Flow* requests = nullptr;
    std::deque<PacketSpec> recent_packets;  // Delivered ones, if `has_replies`.
    bool has_replies = false;
    size_t replied_count = 0;  // Of the packets of `requests`.
    size_t delivered_count = 0;
    size_t dropped_count = 0;
    lab::ConnectionCounts connections;
  };

  explicit IncidentTraffic(SimulatedLoop& loop) : loop_(loop) {}

  void add_router(char member, MemoryDataPlane& data_plane);
  // `end` is "LINK@MEMBER". A null `sink` disconnects the mirror port.
  void set_mirror(const std::string& end, PacketSink* sink) { mirrors_[end].sink = sink; }
  // While `is_held`, the mirror buffers its packets. It delivers them in the first tick afterwards.
  void hold_mirror(const std::string& end, bool is_held) { mirrors_[end].is_held = is_held; }
  PacketSink& get_mirror(const std::string& end) const { return *mirrors_.at(end).sink; }
  Flow& add_flow(const Path& path, double pps, const Prefix& destination);
  void start_flows();

  // Set these three before start_flows().
  bool are_answers_visible = false;  // Otherwise SYN-ACKs bypass all probes and rules.
  double victim_answer_pps = 1e6;
  std::mt19937_64 random{1};
  bool mirrors_dropped_packets = true;
  bool counts_drops = false;         // The data planes list their rules with drop counts.
  std::optional<SampleSet> capture;  // If present, receives the flows' delivered packets.

 private:
  struct Mirror {
    void add_packet(Direction direction, const DigestInput& input, const PacketSpec& spec);
    void flush_batch(Direction direction);

    PacketSink* sink = nullptr;
    std::array<PacketBatch, 2> batches;  // Indexed by Direction.
    bool is_held = false;
    std::vector<std::pair<Direction, PacketBatch>> held_batches;
  };
  struct Router {
    void copy_rules(TimePoint now);
    void copy_drop_counts(TimePoint now);

    MemoryDataPlane& data_plane;
    lab::RuleTable table;
    std::set<RuleMatch> copied_matches;
    size_t copied_set_count = 0;
  };
  struct Crossing {
    Mirror* mirror = nullptr;
    Router* router = nullptr;
    std::string rule_link;  // Empty at a router-wide back end.
    Direction direction = wire::DIRECTION_IN;
  };
  struct Sender {
    lab::Scenario scenario;  // Has one flow.
    std::optional<Flow> flow;
    std::optional<lab::FlowSource> source;
    std::vector<Crossing> forward;
    std::vector<Crossing> reverse;
    std::vector<Crossing> ack_crossings;  // Empty: as `forward`.
    std::multimap<TimePoint, lab::Packet> delayed_answers;
    std::multimap<TimePoint, lab::Packet> queued_packets;
  };

  void run_tick();
  std::vector<Crossing> list_crossings(const Path& path);
  void generate_packets(Sender& sender, std::vector<std::pair<Sender*, lab::Packet>>& packets);
  void forward_packet(Sender& sender, lab::Packet packet, bool leaves_queue = false);
  // Returns false if a rule drops the packet.
  bool cross_links(std::span<const Crossing> crossings, PacketSpec spec,
                   const DigestInput& input) const;

  SimulatedLoop& loop_;
  std::map<std::string, Mirror> mirrors_;
  std::map<char, Router> routers_;
  std::list<Sender> senders_;
  std::optional<lab::Bottleneck> victims_;
  Timer timer_;
};

}  // namespace bifrost
