#include "lab/router/router.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>

#include "common/protocol_limits.h"
#include "lab/cluster/budget.h"
#include "lab/router/captures.h"
#include "lab/router/output_stream.h"
#include "lab/router/rule_table.h"
#include "lab/router/traffic_sources.h"
#include "lab/scenario/link_rates.h"

namespace bifrost::lab {
namespace {

constexpr Duration kMaxTickInterval = 20ms;
constexpr Duration kMaxBatchInterval = 200ms;
constexpr Duration kIdleTickInterval = 250ms;  // For a router that no flow crosses.
// A router that was not scheduled for longer skips packets instead of sending one huge batch.
constexpr double kMaxBatchSeconds = 1;

// A packet waits up to one tick at each hop, and must cross the alliance well within the delay
// that the protocol assumes.
Duration compute_tick_interval(const Scenario& scenario) {
  Duration interval = kMaxTickInterval;
  for (const FlowSpec& flow : scenario.flows) {
    for (const PathSpec& path : flow.paths) {
      interval = std::min<Duration>(interval, kMaxPathDelay / 2 / std::ssize(path.hops));
    }
  }
  return interval;
}

// Each batch of a path costs three writes per hop, whatever its size. In a lab with many paths per
// core, sources therefore emit only every few ticks. All routers use the same instants, so paths
// that share a link also share its writes.
Duration compute_batch_interval(const Scenario& scenario, const Layout& layout, Duration tick) {
  constexpr double kBatchesPerCoreSecond = 450;
  size_t path_count = 0;
  for (const FlowSpec& flow : scenario.flows) path_count += flow.paths.size();
  const double core_count = count_available_cores() * std::max(layout.hosts.names.size(), 1UL);
  const Duration interval = from_seconds(path_count / (core_count * kBatchesPerCoreSecond));
  return std::clamp(interval, tick, kMaxBatchInterval) / tick * tick;
}

class Router {
 public:
  Router(AsioLoop& loop, const Scenario& scenario, const Layout& layout, const ScenarioClock& clock,
         const HistoryQueue& history_queue, Asn asn)
      : loop_(loop),
        scenario_(scenario),
        layout_(layout),
        network_(layout.networks.at(asn)),
        clock_(clock),
        history_(layout.paths.get_history_file(), clock, history_queue),
        rules_(asn, scenario.get_network(asn).max_rules,
               [this](const Json& fields) { history_.append("rule", fields); }),
        captures_(scenario, layout.paths, asn),
        random_(scenario.seed ^ asn.value) {
    add_mirrors();
    add_routes();
    if (!routes_.empty())
      batch_interval_ = compute_batch_interval(scenario, layout, tick_interval_);
  }

  Result<> start() {
    BIFROST_ASSIGN(packet_listener_, listen_tcp(loop_, network_.router,
                                                std::bind_front(&Router::accept_router, this)));
    BIFROST_ASSIGN(command_listener_, listen_tcp(loop_, network_.dataplane,
                                                 std::bind_front(&Router::accept_enforcer, this)));
    run_tick();
    return {};
  }

 private:
  using RouteKey = std::array<uint32_t, 3>;  // Flow, path and hop index.

  struct Route {
    const Hop* hop = nullptr;
    std::array<OutputStream*, 2> mirrors{};  // Indexed by Direction. Null without a probe.
    OutputStream* next_router = nullptr;     // Null at the end of the path.
  };

  struct Background {
    BackgroundSource source;
    OutputStream* mirror;
  };

  struct FlowCounts {
    uint64_t offered = 0;
    uint64_t dropped = 0;
    uint64_t delivered = 0;
  };

  OutputStream* find_mirror(const std::string& link, Direction direction) {
    const auto probe = network_.probes.find(link);
    return probe == network_.probes.end() ? nullptr : &mirrors_.at(probe->second.feeds[direction]);
  }

  void add_mirrors() {
    std::string pcap_header;
    append_pcap_header(pcap_header);
    const std::vector<double> rates = compute_background_rates(scenario_);
    for (const auto& [link_id, probe] : network_.probes) {
      const LinkSpec& link = scenario_.get_link(link_id);
      for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
        mirrors_.try_emplace(probe.feeds[direction], loop_, probe.feeds[direction], pcap_header);
        const bool is_from_first_end =
            (link.ends[0].asn == network_.asn) == (direction == wire::DIRECTION_OUT);
        const double pps = rates[scenario_.link_indexes.at(link_id)] / 2;
        backgrounds_.push_back(
            {{scenario_, link, is_from_first_end, pps}, find_mirror(link_id, direction)});
      }
    }
  }

  void add_routes() {
    for (uint32_t flow_index = 0; flow_index < scenario_.flows.size(); ++flow_index) {
      const std::vector<PathSpec>& paths = scenario_.flows[flow_index].paths;
      for (uint32_t path_index = 0; path_index < paths.size(); ++path_index) {
        add_path_routes(flow_index, path_index, paths[path_index].hops);
      }
    }
  }

  void add_path_routes(uint32_t flow_index, uint32_t path_index, const std::vector<Hop>& hops) {
    for (uint32_t hop_index = 0; hop_index < hops.size(); ++hop_index) {
      const Hop& hop = hops[hop_index];
      if (hop.asn != network_.asn) continue;
      if (hop_index == 0) flow_sources_.emplace_back(scenario_, flow_index, path_index);
      Route& route = routes_[{flow_index, path_index, hop_index}];
      route.hop = &hop;
      route.mirrors = {find_mirror(hop.inbound_link, wire::DIRECTION_IN),
                       find_mirror(hop.outbound_link, wire::DIRECTION_OUT)};
      if (hop_index + 1 == hops.size()) continue;
      const Endpoint& next = layout_.networks.at(hops[hop_index + 1].asn).router;
      route.next_router = &next_routers_.try_emplace(next, loop_, next).first->second;
      route.next_router->start_connecting();
    }
  }

  void accept_router(std::unique_ptr<TcpStream> stream) {
    const auto entry = router_streams_.insert(router_streams_.end(), std::move(stream));
    (*entry)->start({.on_data = std::bind_front(&Router::receive_packets, this),
                     .on_closed = [this, entry](const Error&) { router_streams_.erase(entry); }});
  }

  size_t receive_packets(std::string_view input) {
    if (packets_.empty()) schedule_tick(get_next_multiple(loop_.now(), tick_interval_));
    return decode_packets(input, packets_);
  }

  void accept_enforcer(std::unique_ptr<TcpStream> stream) {
    // In a large lab, a network's daemons start long after its router.
    for (auto& [endpoint, mirror] : mirrors_) mirror.start_connecting();
    enforcer_stream_ = std::move(stream);
    enforcer_stream_->start({.on_data = std::bind_front(&Router::execute_commands, this)});
  }

  size_t execute_commands(std::string_view input) {
    size_t offset = 0;
    for (size_t end = 0; (end = input.find('\n', offset)) != input.npos; offset = end + 1) {
      const TimePoint now = loop_.now();
      const auto command = parse_socket_command(input.substr(offset, end - offset), now);
      if (!command) {
        spdlog::error("router {}: {}", network_.asn, command.error().message);
        enforcer_stream_.reset();
        return 0;
      }
      enforcer_stream_->write(format_socket_reply(rules_.execute_command(*command, now)));
    }
    if (input.size() - offset > kMaxSocketCommandBytes) enforcer_stream_.reset();
    return offset;
  }

  void schedule_tick(TimePoint time) {
    tick_timer_ =
        loop_.schedule(std::min(time, next_batch_time_) - loop_.now(), [this] { run_tick(); });
  }

  void run_tick() {
    const TimePoint now = loop_.now();
    const WallTime wall_time = loop_.wall_now();
    // The warm-up's traffic also runs while the daemons start, so no probe records its beginning.
    const double now_s = clock_.is_started() ? clock_.get_time_s() : -scenario_.warm_up_s;

    rules_.advance_time(now, batch_interval_);
    if (now >= next_batch_time_) generate_batch(now, now_s, wall_time);
    // Interleaves the paths, so that they compete evenly for a rule's tokens.
    std::ranges::shuffle(packets_, random_);
    for (Packet& packet : packets_) forward_packet(packet, now_s, wall_time);
    packets_.clear();

    // In this order, every probe on a packet's path has it before a client can ask about it.
    for (auto& [endpoint, mirror] : mirrors_) mirror.flush();
    for (auto& [endpoint, router] : next_routers_) router.flush();
    captures_.flush(now_s);
    if (std::floor(now_s) != std::floor(counted_since_s_)) report_counts(now_s);
    schedule_tick(next_batch_time_);
  }

  void generate_batch(TimePoint now, double now_s, WallTime wall_time) {
    next_batch_time_ = get_next_multiple(now, batch_interval_);
    const double elapsed_s =
        std::min(to_seconds(now - std::exchange(previous_batch_time_, now)), kMaxBatchSeconds);
    for (FlowSource& source : flow_sources_) {
      source.generate_packets(now_s - elapsed_s, now_s, packets_);
    }
    background_elapsed_s_ += elapsed_s;
    if (now < next_background_time_) return;
    next_background_time_ = get_next_multiple(now, background_interval_, next_background_time_);
    for (auto& [source, mirror] : backgrounds_) {
      source.append_frames(background_elapsed_s_, wall_time, mirror->get_buffer());
    }
    background_elapsed_s_ = 0;
  }

  void forward_packet(Packet& packet, double now_s, WallTime wall_time) {
    const auto entry = routes_.find({packet.flow_index, packet.path_index, packet.hop_index});
    if (entry == routes_.end() || packet.spec.payload_size > kMaxPayloadSize) return;
    const Route& route = entry->second;
    const auto cross_link = [&](const std::string& link, Direction direction) {
      if (OutputStream* mirror = route.mirrors[direction]) {
        append_frame(mirror->get_buffer(), packet.spec, wall_time);
      }
      return rules_.admit_packet(link, direction, packet.spec);
    };
    FlowCounts& counts = counts_[packet.flow_index];
    if (packet.hop_index++ == 0) ++counts.offered;
    const bool is_admitted = cross_link(route.hop->inbound_link, wire::DIRECTION_IN);
    rewrite_headers(packet.spec);
    if (!is_admitted || !cross_link(route.hop->outbound_link, wire::DIRECTION_OUT)) {
      ++counts.dropped;
    } else if (route.next_router != nullptr) {
      route.next_router->get_buffer() += encode_packets({&packet, 1});
    } else {
      ++counts.delivered;
      packet.delivered_s = now_s;
      captures_.add_packet(packet);
    }
  }

  // Routers with an odd ASN also rewrite the DSCP and clamp the MSS.
  void rewrite_headers(PacketSpec& spec) const {
    if (spec.ttl > 1) --spec.ttl;
    if (network_.asn.value % 2 == 0) return;
    spec.traffic_class = network_.asn.value % 64 << 2;
    spec.tcp_mss = std::min<uint16_t>(spec.tcp_mss, 1400 - network_.asn.value % 64);
  }

  void report_counts(double now_s) {
    Json flows = Json::array();
    for (const auto& [flow_index, counts] : std::exchange(counts_, {})) {
      flows.push_back({{"flow", scenario_.flows[flow_index].id},
                       {"offered_count", counts.offered},
                       {"dropped_count", counts.dropped},
                       {"delivered_count", counts.delivered}});
    }
    const double start_s = std::exchange(counted_since_s_, now_s);
    if (flows.empty() || now_s < 1) return;
    history_.append("traffic",
                    {{"asn", network_.asn.value}, {"start_s", start_s}, {"flows", flows}}, now_s);
  }

  AsioLoop& loop_;
  const Scenario& scenario_;
  const Layout& layout_;
  const NetworkLayout& network_;
  const ScenarioClock& clock_;
  HistoryWriter history_;
  RuleTable rules_;
  CaptureWriter captures_;
  Random random_;

  std::map<Endpoint, OutputStream> mirrors_;
  std::map<Endpoint, OutputStream> next_routers_;
  std::map<RouteKey, Route> routes_;
  std::vector<FlowSource> flow_sources_;
  std::vector<Background> backgrounds_;
  std::unique_ptr<TcpListener> packet_listener_;
  std::unique_ptr<TcpListener> command_listener_;
  std::list<std::unique_ptr<TcpStream>> router_streams_;
  std::unique_ptr<TcpStream> enforcer_stream_;

  std::vector<Packet> packets_;  // Received since the previous tick.
  std::map<uint32_t, FlowCounts> counts_;
  // Each interval costs one write per feed, so large labs use a longer one.
  const Duration background_interval_ =
      std::clamp<Duration>(std::ssize(scenario_.links) * 2ms, kIdleTickInterval, 1s);
  const Duration tick_interval_ = compute_tick_interval(scenario_);
  Duration batch_interval_ = kIdleTickInterval;
  Timer tick_timer_;
  TimePoint previous_batch_time_ = loop_.now();
  TimePoint next_batch_time_;
  // The random phase spreads the routers' writes over the interval.
  TimePoint next_background_time_ =
      loop_.now() + Duration(random_.draw_index(background_interval_.count()));
  double background_elapsed_s_ = 0;
  double counted_since_s_ = 0;
};

}  // namespace

Result<> run_router(const Scenario& scenario, const Layout& layout, const ScenarioClock& clock,
                    const HistoryQueue& history_queue, Asn asn) {
  AsioLoop loop;
  Router router(loop, scenario, layout, clock, history_queue, asn);
  BIFROST_TRY(router.start());
  loop.run();
  return {};
}

}  // namespace bifrost::lab
