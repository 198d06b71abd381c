#include "lab/router/router.h"

#include <algorithm>
#include <cstring>
#include <list>

#include "common/protocol_limits.h"
#include "lab/cluster/budget.h"
#include "lab/router/background.h"
#include "lab/router/captures.h"
#include "lab/router/command_stream.h"
#include "lab/router/forwarder.h"
#include "lab/router/output_stream.h"
#include "lab/scenario/link_rates.h"

namespace bifrost::lab {
namespace {

constexpr Duration kMaxTickInterval = 20ms;
constexpr Duration kMaxBatchInterval = 200ms;
constexpr Duration kIdleTickInterval = 250ms;  // For a router that no flow crosses.
// A router that was not scheduled for longer skips packets instead of sending one huge batch.
constexpr double kMaxBatchSeconds = 1;
// After a read of this size, the socket probably has more.
constexpr size_t kLargeReadBytes = 32 << 10;
constexpr size_t kMaxTickPacketCount = 250'000;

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

bool is_on_any_path(const Scenario& scenario, Asn asn) {
  return std::ranges::any_of(scenario.flows, [&](const FlowSpec& flow) {
    return std::ranges::any_of(flow.paths, [&](const PathSpec& path) {
      return std::ranges::find(path.hops, asn, &Hop::asn) != path.hops.end();
    });
  });
}

// The largest values since the previous "traffic" event. lab/history-format.md describes them.
struct RouterLateness {
  Duration tick_delay{};
  Duration tick_duration{};
  double hop_delay_s = 0;
  double packet_delay_s = 0;
};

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
        rules_(scenario.get_network(asn),
               [this](const Json& fields) { record_event("rule", fields, clock_.get_time_s()); }),
        captures_(scenario, layout.paths, asn),
        random_(scenario.seed ^ asn.value) {
    add_mirrors();
    if (is_on_any_path(scenario, asn)) {
      batch_interval_ = compute_batch_interval(scenario, layout, tick_interval_);
    }
    forwarder_.emplace(scenario, asn, rules_, batch_interval_,
                       Forwarder::Outputs{std::bind_front(&Router::make_mirror_handler, this),
                                          std::bind_front(&Router::make_next_hop_handler, this),
                                          std::bind_front(&Router::record_delivery, this)});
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
  struct Background {
    BackgroundSource source;
    OutputStream* mirror;
  };

  // A lab on several hosts has no history queue, and its routers must not block on the disk.
  void record_event(const char* type, Json fields, double time_s) {
    if (layout_.hosts.names.empty()) return history_.append(type, fields, time_s);
    loop_.run_blocking(
        [this, type, fields = std::move(fields), time_s]() mutable {
          history_.append(type, std::exchange(fields, {}), time_s);
        },
        nullptr);
  }

  OutputStream* get_mirror(const std::string& link, Direction direction) {
    return &mirrors_.at(network_.probes.at(link).feeds[direction]);
  }

  void add_mirrors() {
    std::string pcap_header;
    append_pcap_header(pcap_header);
    const std::vector<double> rates = compute_background_rates(scenario_);
    const std::vector<IpAddress> collisions = list_slot_collisions(scenario_);
    for (const auto& [link_id, probe] : network_.probes) {
      const LinkSpec& link = scenario_.get_link(link_id);
      for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
        mirrors_.try_emplace(probe.feeds[direction], loop_, probe.feeds[direction], pcap_header);
        const bool is_from_first_end =
            (link.ends[0].asn == network_.asn) == (direction == wire::DIRECTION_OUT);
        const double pps = rates[scenario_.link_indexes.at(link_id)] / 2;
        backgrounds_.push_back({{scenario_, link, is_from_first_end, pps, collisions},
                                get_mirror(link_id, direction)});
      }
    }
  }

  Forwarder::PacketHandler make_mirror_handler(const std::string& link, Direction direction) {
    return [this, mirror = get_mirror(link, direction)](const Packet& packet) {
      append_frame(mirror->get_buffer(), packet.spec, tick_wall_time_);
    };
  }

  Forwarder::PacketHandler make_next_hop_handler(Asn asn) {
    const Endpoint& endpoint = layout_.networks.at(asn).router;
    OutputStream& stream = next_routers_.try_emplace(endpoint, loop_, endpoint).first->second;
    stream.start_connecting();
    return [this, &buffer = stream.get_buffer()](const Packet& packet) {
      buffer += encode_packets({&packet, 1});
      std::memcpy(&buffer[buffer.size() - sizeof(Packet) + offsetof(Packet, forwarded_s)],
                  &tick_time_s_, sizeof(tick_time_s_));
    };
  }

  void record_delivery(const Packet& packet) {
    captures_.add_packet(packet);
    lateness_.packet_delay_s =
        std::max(lateness_.packet_delay_s, packet.delivered_s - packet.sent_s);
  }

  void hold_mirrors(double now_s) {
    for (const FaultSpec& fault : scenario_.faults) {
      if (fault.action != FaultAction::kHoldMirror || fault.nodes[0].asn != network_.asn ||
          now_s < fault.at_s || now_s >= fault.until_s.value_or(INFINITY)) {
        continue;
      }
      for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
        get_mirror(fault.nodes[0].name, direction)->skip_next_flush();
      }
    }
  }

  void accept_router(std::unique_ptr<TcpStream> stream) {
    const auto entry = router_streams_.insert(router_streams_.end(), std::move(stream));
    (*entry)->start({.on_data = std::bind_front(&Router::receive_packets, this),
                     .on_closed = [this, entry](const Error&) { router_streams_.erase(entry); }});
  }

  size_t receive_packets(std::string_view input) {
    if (packets_.empty()) schedule_tick(get_next_multiple(loop_.now(), tick_interval_));
    has_unread_input_ |= input.size() >= kLargeReadBytes;
    const size_t first_index = packets_.size();
    const size_t size = decode_packets(input, packets_);
    // A stream's first packet is its oldest.
    if (size > 0)
      oldest_forwarded_s_ = std::min(oldest_forwarded_s_, packets_[first_index].forwarded_s);
    return size;
  }

  void accept_enforcer(std::unique_ptr<TcpStream> stream) {
    // In a large lab, a network's daemons start long after its router.
    for (auto& [endpoint, mirror] : mirrors_) mirror.start_connecting();
    command_stream_.emplace(loop_, scenario_.get_network(network_.asn), rules_, std::move(stream));
  }

  void schedule_tick(TimePoint time) {
    tick_due_time_ = std::min(time, next_batch_time_);
    tick_timer_ = loop_.schedule(tick_due_time_ - loop_.now(), [this] { run_tick_after_input(); });
  }

  // A stream is read once per loop iteration, up to a few hundred packets. If ticks followed each
  // other directly, the backlog of a busy stream would grow without a bound.
  void run_tick_after_input() {
    if (!std::exchange(has_unread_input_, false) || packets_.size() >= kMaxTickPacketCount)
      return run_tick();
    tick_timer_ = loop_.schedule(0s, [this] { run_tick_after_input(); });
  }

  void run_tick() {
    const TimePoint now = loop_.now();
    tick_wall_time_ = loop_.wall_now();
    // The warm-up's traffic also runs while the daemons start, so no probe records its beginning.
    const double now_s = clock_.is_started() ? clock_.get_time_s() : -scenario_.warm_up_s;

    lateness_.tick_delay = std::max(lateness_.tick_delay, now - tick_due_time_);
    tick_time_s_ = static_cast<float>(now_s);
    lateness_.hop_delay_s =
        std::max(lateness_.hop_delay_s, now_s - std::exchange(oldest_forwarded_s_, INFINITY));
    rules_.advance_time(now, batch_interval_);
    if (now >= next_batch_time_) generate_batch(now, now_s);
    // Interleaves the paths, so that they compete evenly for a rule's tokens.
    std::ranges::shuffle(packets_, random_);
    forwarder_->forward_packets(packets_, now_s, now);
    packets_.clear();
    hold_mirrors(now_s);

    // In this order, every probe on a packet's path has it before a client can ask about it.
    for (auto& [endpoint, mirror] : mirrors_) mirror.flush();
    for (auto& [endpoint, router] : next_routers_) router.flush();
    captures_.flush(now_s);
    report_counts(now_s);
    lateness_.tick_duration = std::max(lateness_.tick_duration, loop_.now() - now);
    schedule_tick(next_batch_time_);
  }

  void generate_batch(TimePoint now, double now_s) {
    next_batch_time_ = get_next_multiple(now, batch_interval_);
    const double elapsed_s =
        std::min(to_seconds(now - std::exchange(previous_batch_time_, now)), kMaxBatchSeconds);
    forwarder_->generate_packets(now_s - elapsed_s, now_s, now, packets_);
    background_elapsed_s_ += elapsed_s;
    if (now < next_background_time_) return;
    next_background_time_ = get_next_multiple(now, background_interval_, next_background_time_);
    for (auto& [source, mirror] : backgrounds_) {
      source.append_frames(background_elapsed_s_, tick_wall_time_, mirror->get_buffer());
    }
    background_elapsed_s_ = 0;
  }

  void report_counts(double now_s) {
    if (!clock_.is_started()) return;
    if (counted_since_s_ && std::floor(now_s) == std::floor(*counted_since_s_)) return;
    // The first call discards the counts from before the warm-up.
    const std::optional<double> start_s = std::exchange(counted_since_s_, now_s);
    Json flows = forwarder_->take_counts();
    const RouterLateness lateness = std::exchange(lateness_, {});
    if (!start_s || (flows.empty() &&
                     std::max({to_seconds(lateness.tick_delay), to_seconds(lateness.tick_duration),
                               lateness.hop_delay_s}) < to_seconds(kMaxPathDelay)))
      return;
    size_t backlog_bytes = 0;
    for (const auto& [endpoint, mirror] : mirrors_) backlog_bytes += mirror.get_backlog_bytes();
    Json fields = {{"asn", network_.asn.value},
                   {"start_s", *start_s},
                   {"tick_delay_s", to_seconds(lateness.tick_delay)},
                   {"tick_duration_s", to_seconds(lateness.tick_duration)},
                   {"hop_delay_s", lateness.hop_delay_s},
                   {"packet_delay_s", lateness.packet_delay_s},
                   {"mirror_backlog_bytes", backlog_bytes}};
    fields["flows"] = std::move(flows);
    record_event("traffic", std::move(fields), now_s);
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
  std::optional<Forwarder> forwarder_;
  std::vector<Background> backgrounds_;
  std::unique_ptr<TcpListener> packet_listener_;
  std::unique_ptr<TcpListener> command_listener_;
  std::list<std::unique_ptr<TcpStream>> router_streams_;
  std::optional<CommandStream> command_stream_;

  std::vector<Packet> packets_;          // Received since the previous tick.
  float oldest_forwarded_s_ = INFINITY;  // Of `packets_`.
  bool has_unread_input_ = false;
  WallTime tick_wall_time_;
  float tick_time_s_ = 0;
  // Each interval costs one write per feed, so large labs use a longer one.
  const Duration background_interval_ =
      std::clamp<Duration>(std::ssize(scenario_.links) * 2ms, kIdleTickInterval, 1s);
  const Duration tick_interval_ = compute_tick_interval(scenario_);
  Duration batch_interval_ = kIdleTickInterval;
  Timer tick_timer_;
  TimePoint tick_due_time_ = loop_.now();
  RouterLateness lateness_;
  TimePoint previous_batch_time_ = loop_.now();
  TimePoint next_batch_time_;
  // The random phase spreads the routers' writes over the interval.
  TimePoint next_background_time_ =
      loop_.now() + Duration(random_.draw_index(background_interval_.count()));
  double background_elapsed_s_ = 0;
  std::optional<double> counted_since_s_;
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
