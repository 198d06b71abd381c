#include "lab/report/traffic_truth.h"

#include <algorithm>
#include <numeric>

#include "lab/router/packet.h"

namespace bifrost::lab {
namespace {

// Contains a header value that 3% of the packets have, with a probability above 99.9%.
constexpr int kFlowSampleSize = 256;

FlowSample draw_flow_sample(const FlowSpec& flow) {
  Random random(0);
  FlowSample sample;
  for (int index = 0; index < kFlowSampleSize; ++index) {
    sample.packets.push_back(draw_flow_packet(flow, random));
    sample.inputs.push_back(build_digest_input(sample.packets.back()));
  }
  return sample;
}

// The lab sends no SYN-ACK to a spoofed source that is itself a destination of the scenario.
double compute_visible_fraction(const Scenario& scenario, const FlowSpec& flow,
                                const FlowSample& sample) {
  if (!flow.has_visible_answers) return 0;
  if (!flow.is_attack || flow.source_prefixes.empty()) return 1;
  std::vector<Prefix> destinations;
  const auto add_destination = [&](const Prefix& destination) {
    if (std::ranges::any_of(flow.source_prefixes,
                            std::bind_front(&Prefix::overlaps, &destination))) {
      destinations.push_back(destination);
    }
  };
  std::ranges::for_each(scenario.flows, add_destination, &FlowSpec::destination);
  std::ranges::for_each(scenario.alerts, add_destination, &AlertSpec::destination);
  const double count = std::ranges::count_if(sample.packets, [&](const PacketSpec& packet) {
    return std::ranges::none_of(
        destinations, [&](const Prefix& prefix) { return prefix.contains(packet.source); });
  });
  return count / kFlowSampleSize;
}

TimeSet compute_active_times(const FlowSpec& flow, double duration_s) {
  if (flow.pps <= 0) return {};
  TimeSet times = make_time_set(flow.predates_probes ? -kNever : flow.start_s, flow.stop_s);
  if (!flow.pulse) return times;
  const double period_s = flow.pulse->on_s + flow.pulse->off_s;
  for (int index = 0; flow.start_s + index * period_s < std::min(flow.stop_s, duration_s);
       ++index) {
    const double pulse_s = flow.start_s + index * period_s;
    times -= make_time_set(pulse_s + flow.pulse->on_s, pulse_s + period_s);
  }
  return times;
}

}  // namespace

double CountSeries::get_count(int second) const {
  const int index = second - first_second_;
  return index >= 0 && index < std::ssize(counts_) ? counts_[index] : 0;
}

std::span<const double> CountSeries::get_range(double from_s, double to_s) const {
  const double size = counts_.size();
  const double begin = std::clamp(std::floor(from_s) - first_second_, 0.0, size);
  const double end = std::clamp(std::ceil(to_s) - first_second_, begin, size);
  return std::span(counts_).subspan(begin, end - begin);
}

double CountSeries::sum_counts(double from_s, double to_s) const {
  const auto counts = get_range(from_s, to_s);
  return std::reduce(counts.begin(), counts.end());
}

double CountSeries::find_peak(double from_s, double to_s) const {
  const auto counts = get_range(from_s, to_s);
  return counts.empty() ? 0 : std::ranges::max(counts);
}

void CountSeries::add_count(int second, double count) {
  if (count == 0) return;
  if (counts_.empty()) first_second_ = second;
  if (second < first_second_) {
    counts_.insert(counts_.begin(), first_second_ - second, 0);
    first_second_ = second;
  }
  const size_t index = second - first_second_;
  counts_.resize(std::max(counts_.size(), index + 1));
  counts_[index] += count;
}

void CountSeries::add_series(const CountSeries& other, double weight) {
  for (int index = 0; index < std::ssize(other.counts_); ++index) {
    add_count(other.first_second_ + index, weight * other.counts_[index]);
  }
}

TrafficTruth::TrafficTruth(const Scenario& scenario, const EventList& events)
    : scenario_(scenario), counted_end_(std::max(0.0, std::floor(scenario.duration_s) - 1)) {
  std::map<std::string, size_t> first_stream_indexes;
  for (const FlowSpec& flow : scenario.flows) {
    first_stream_indexes[flow.id] = streams_.size();
    add_flow(flow);
  }
  for (const Json& event : events) add_counts(event, first_stream_indexes);
  for (const FlowSpec& flow : scenario.flows) {
    if (flow.has_clients()) add_ack_flow(flow, first_stream_indexes.at(flow.id));
  }
  for (const Stream& stream : streams_) {
    for (size_t index = 0; index < stream.sides.size(); ++index) {
      side_parts_[stream.sides[index]].push_back({&stream, index});
    }
  }
}

void TrafficTruth::add_flow(const FlowSpec& flow) {
  if (!flow.is_attack) legitimate_flows_.push_back(&flow);
  FlowSample& sample = samples_[&flow] = draw_flow_sample(flow);
  sample.visible_fraction = compute_visible_fraction(scenario_, flow, sample);
  flow_streams_.push_back({flow.destination, streams_.size(), flow.paths.size()});
  for (const PathSpec& path : flow.paths) {
    Stream& stream = streams_.emplace_back(Stream{&flow, &path, &sample});
    for (const Hop& hop : path.hops) {
      std::ranges::move(list_link_sides(hop), std::back_inserter(stream.sides));
    }
    stream.drops.resize(stream.sides.size());
    stream.active_times = compute_active_times(flow, scenario_.duration_s);
    for (int second = std::floor(-scenario_.warm_up_s); second < scenario_.duration_s; ++second) {
      const double count = path.share * flow.count_packets(second, second + 1);
      stream.scheduled.add_count(second, count);
      if (second < 0 || second >= counted_end_) stream.offered.add_count(second, count);
    }
  }
}

void TrafficTruth::add_ack_flow(const FlowSpec& flow, size_t first_stream_index) {
  FlowSpec& ack_flow = ack_flows_.emplace_back(flow);
  ack_flow.vector = wire::VECTOR_TCP_ACK;
  ack_flow.headers.tcp_mss = ack_flow.headers.payload_size = 0;
  ack_flow.pps *= 1 - flow.ack_loss_fraction;
  const size_t first_ack_index = streams_.size();
  add_flow(ack_flow);
  for (size_t index = 0; index < flow.paths.size(); ++index) {
    Stream& stream = streams_[first_ack_index + index];
    stream.syn_stream = &streams_[first_stream_index + index];
    stream.offered.add_series(stream.syn_stream->all_answered, 1 - flow.ack_loss_fraction);
  }
}

// A router's counting interval ends just after a whole second, or later if the router stalled.
void TrafficTruth::add_counts(const Json& event,
                              const std::map<std::string, size_t>& first_stream_indexes) {
  const int begin = std::floor(event.at("start_s").get<double>());
  const int end = std::max<int>(begin + 1, std::floor(event.at("t_s").get<double>()));
  const auto add_count = [&](CountSeries& series, double count, int delay_s = 0) {
    for (int second = std::max(0, begin); second < std::min(end, counted_end_); ++second) {
      series.add_count(second - delay_s, count / (end - begin));
    }
  };
  const Asn asn{event.at("asn").get<uint32_t>()};
  for (const Json& counts : event.at("flows")) {
    Stream& stream =
        streams_.at(first_stream_indexes.at(counts.at("flow")) + counts.at("path").get<size_t>());
    add_count(stream.offered, counts.value("offered_count", 0.0));
    add_count(stream.delivered, counts.value("delivered_count", 0.0));
    add_count(stream.answered,
              stream.sample->visible_fraction * counts.value("answered_count", 0.0));
    add_count(stream.all_answered, counts.value("answered_count", 0.0));
    const double connection_count = counts.value("connection_count", 0.0);
    add_count(stream.connections, connection_count, kConnectTimeoutSeconds);
    add_count(stream.failed_connections, connection_count - counts.value("completed_count", 0.0),
              kConnectTimeoutSeconds);
    if (!counts.contains("drops")) continue;
    for (const Json& drop : counts.at("drops")) {
      const auto side =
          std::ranges::find(stream.sides, LinkSide{asn, drop.at("link"), drop.at("direction")});
      add_count(stream.drops.at(side - stream.sides.begin()), drop.at("count"));
    }
  }
}

Selection TrafficTruth::select_packets(const TrafficFilter& filter) const {
  Selection parts;
  for (const FlowStreams& flow : flow_streams_) {
    if (flow.stream_count == 0 || !flow.destination.overlaps(filter.destination)) continue;
    // No router has changed a packet yet, so all paths of a flow have the same fraction.
    const double fraction = compute_match_fraction(streams_[flow.first_index], 0, filter);
    for (size_t index = 0; fraction > 0 && index < flow.stream_count; ++index) {
      parts.push_back({&streams_[flow.first_index + index], 0, fraction});
    }
  }
  return parts;
}

Selection TrafficTruth::select_packets(const TrafficFilter& filter, const LinkSide& side) const {
  const auto entry = side_parts_.find(side);
  if (entry == side_parts_.end()) return {};
  Selection parts;
  for (StreamPart part : entry->second) {
    part.fraction = compute_match_fraction(*part.stream, part.side_index, filter);
    if (part.fraction > 0) parts.push_back(part);
  }
  return parts;
}

double compute_match_fraction(const Stream& stream, size_t side_index,
                              const TrafficFilter& filter) {
  const FlowSpec& flow = *stream.flow;
  if (!flow.destination.overlaps(filter.destination)) return 0;
  TrafficFilter header_filter = filter;
  header_filter.destination = flow.destination;
  // The sample lacks the random values of the packets that a flow repeats. The drops show whether a
  // rule had the right ones.
  if (flow.distinct_packet_count) {
    header_filter.pattern = {};
    header_filter.source_port.reset();
  }
  const size_t router_count = (side_index + 1) / 2;
  double match_count = 0;
  for (int index = 0; index < kFlowSampleSize; ++index) {
    match_count += header_filter.matches_with_ttl(stream.sample->inputs[index],
                                                  stream.sample->packets[index].ttl - router_count);
  }
  return std::ldexp(match_count / kFlowSampleSize,
                    std::min(0, flow.destination.length - filter.destination.length));
}

Selection filter_parts(Selection parts, const std::function<bool(const StreamPart&)>& keeps_part) {
  std::erase_if(parts, std::not_fn(keeps_part));
  return parts;
}

Selection select_floods(Selection parts) {
  return filter_parts(std::move(parts), [](const auto& part) { return part.get_flow().is_attack; });
}

Selection select_legitimate(Selection parts) {
  return filter_parts(std::move(parts),
                      [](const auto& part) { return !part.get_flow().is_attack; });
}

Selection select_counted(Selection parts) {
  return filter_parts(std::move(parts),
                      [](const auto& part) { return part.stream->syn_stream == nullptr; });
}

Selection select_active(Selection parts, double from_s, double to_s) {
  return filter_parts(std::move(parts), [&](const StreamPart& part) {
    return overlaps_interval(part.stream->active_times, from_s, to_s);
  });
}

TimeSet merge_active_times(const Selection& parts) {
  TimeSet times;
  for (const StreamPart& part : parts) times += part.stream->active_times;
  return times;
}

CountSeries sum_series(const Selection& parts, CountSeries Stream::* series) {
  CountSeries sum;
  for (const StreamPart& part : parts) sum.add_series(part.stream->*series, part.fraction);
  return sum;
}

CountSeries sum_arrivals(const Selection& parts) {
  CountSeries sum = sum_series(parts, &Stream::offered);
  for (const StreamPart& part : parts) {
    for (const CountSeries& drops : std::span(part.stream->drops).first(part.side_index)) {
      sum.add_series(drops, -part.fraction);
    }
  }
  return sum;
}

// The routers do not count drops by filter, so these include the stream's other packets.
CountSeries sum_drops(const Selection& parts) {
  CountSeries sum;
  for (const StreamPart& part : parts) sum.add_series(part.stream->drops[part.side_index]);
  return sum;
}

std::array<LinkSide, 2> list_link_sides(const Hop& hop) {
  return {{{hop.asn, hop.inbound_link, "in"}, {hop.asn, hop.outbound_link, "out"}}};
}

}  // namespace bifrost::lab
