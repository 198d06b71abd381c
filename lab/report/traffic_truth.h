// The packets of a run: for each path of each flow, its counts in every second.
#pragma once

#include <deque>
#include <functional>

#include "lab/report/time_set.h"
#include "lab/scenario/scenario.h"
#include "packet/packet_builder.h"
#include "packet/traffic_filter.h"

namespace bifrost::lab {

using EventList = std::vector<std::reference_wrapper<const Json>>;

// One direction of one network's end of a link.
struct LinkSide {
  Asn asn;
  std::string link;
  std::string direction;

  NodeId get_probe() const { return {asn, Role::kProbe, link}; }
  auto operator<=>(const LinkSide&) const = default;
};

// A count for each whole second of scenario time; 0 where none was added.
class CountSeries {
 public:
  double get_count(int second) const;
  // These two cover every second that overlaps [from_s, to_s).
  double sum_counts(double from_s = -kNever, double to_s = kNever) const;
  double find_peak(double from_s = -kNever, double to_s = kNever) const;

  void add_count(int second, double count);
  void add_series(const CountSeries& other, double weight = 1);

 private:
  std::span<const double> get_range(double from_s, double to_s) const;

  int first_second_ = 0;
  std::vector<double> counts_;
};

// Packets drawn as the flow draws its own. They are not the ones that were sent.
struct FlowSample {
  std::vector<PacketSpec> packets;
  std::vector<DigestInput> inputs;
  double visible_fraction = 1;  // Of the answers to its SYNs.
};

// One path of one flow, or the final ACKs of its handshakes.
struct Stream {
  const FlowSpec* flow = nullptr;
  const PathSpec* path = nullptr;
  const FlowSample* sample = nullptr;
  // Set for the ACKs. The routers do not count those, so they have no deliveries or drops.
  const Stream* syn_stream = nullptr;
  std::vector<LinkSide> sides;  // Each hop's inbound and outbound side, in order.
  TimeSet active_times;         // Without the pauses between pulses.

  CountSeries scheduled;  // From the scenario, so without retransmissions.
  CountSeries offered;    // From the routers where they counted, and otherwise `scheduled`.
  CountSeries delivered;
  CountSeries answered;  // Only the answers that pass the probes.
  CountSeries all_answered;
  std::vector<CountSeries> drops;  // Indexed like `sides`.
  CountSeries connections;         // By the second in which they began.
  CountSeries failed_connections;
};

// The packets of a stream that reach one of its sides and match a filter.
struct StreamPart {
  const Stream* stream = nullptr;
  size_t side_index = 0;
  double fraction = 1;

  const FlowSpec& get_flow() const { return *stream->flow; }
  const Hop& get_hop() const { return stream->path->hops[side_index / 2]; }
};

using Selection = std::vector<StreamPart>;

class TrafficTruth {
 public:
  // `scenario` must outlive this object. `events` are those of type "traffic".
  TrafficTruth(const Scenario& scenario, const EventList& events);
  TrafficTruth(const TrafficTruth&) = delete;

  const std::deque<Stream>& get_streams() const { return streams_; }
  // The scenario's legitimate flows, and one for the ACKs of each that has clients.
  const std::vector<const FlowSpec*>& get_legitimate_flows() const { return legitimate_flows_; }
  const FlowSample& get_sample(const FlowSpec& flow) const { return samples_.at(&flow); }
  // The routers' counts are complete from 0 until this second.
  int get_counted_end() const { return counted_end_; }

  // Returns the matching packets at the start of their paths.
  Selection select_packets(const TrafficFilter& filter) const;
  Selection select_packets(const TrafficFilter& filter, const LinkSide& side) const;

 private:
  struct FlowStreams {
    Prefix destination;
    size_t first_index = 0;
    size_t stream_count = 0;
  };

  void add_flow(const FlowSpec& flow);
  void add_ack_flow(const FlowSpec& flow, size_t first_stream_index);
  void add_counts(const Json& event, const std::map<std::string, size_t>& first_stream_indexes);

  const Scenario& scenario_;
  int counted_end_;
  std::deque<FlowSpec> ack_flows_;
  std::vector<const FlowSpec*> legitimate_flows_;
  std::map<const FlowSpec*, FlowSample> samples_;
  std::deque<Stream> streams_;
  std::vector<FlowStreams> flow_streams_;
  std::map<LinkSide, Selection> side_parts_;
};

// Returns the fraction of the stream's packets that `filter` matches at that side.
double compute_match_fraction(const Stream& stream, size_t side_index, const TrafficFilter& filter);

Selection filter_parts(Selection parts, const std::function<bool(const StreamPart&)>& keeps_part);
Selection select_floods(Selection parts);
Selection select_legitimate(Selection parts);
// Omits the handshakes' ACKs.
Selection select_counted(Selection parts);
// Keeps the parts that are active at some time from `from_s` to `to_s`.
Selection select_active(Selection parts, double from_s, double to_s);

TimeSet merge_active_times(const Selection& parts);
CountSeries sum_series(const Selection& parts, CountSeries Stream::* series);
// What arrives at the parts' sides after the drops upstream, and what is dropped there.
CountSeries sum_arrivals(const Selection& parts);
CountSeries sum_drops(const Selection& parts);

// Returns the hop's inbound and outbound side.
std::array<LinkSide, 2> list_link_sides(const Hop& hop);

}  // namespace bifrost::lab
