#include "lab/report/distinctions.h"

#include <algorithm>

namespace bifrost::lab {
namespace {

// Returns nothing for a packet that lacks the field.
using FieldReader = std::optional<int> (*)(const PacketSpec&);

bool has_transport_header(const PacketSpec& packet) {
  return packet.fragment_offset == 0 &&
         (packet.protocol == kProtocolTcp || packet.protocol == kProtocolUdp);
}

bool has_tcp_header(const PacketSpec& packet) {
  return has_transport_header(packet) && packet.protocol == kProtocolTcp;
}

std::optional<int> make_field(bool is_present, int value) {
  return is_present ? std::optional(value) : std::nullopt;
}

// Each value counts together with the protocol and the TCP flags.
constexpr std::array<FieldReader, 6> kFieldReaders = {
    [](const PacketSpec&) { return make_field(true, 0); },
    [](const PacketSpec& packet) {
      return make_field(packet.has_more_fragments || packet.fragment_offset != 0, 0);
    },
    [](const PacketSpec& packet) { return make_field(has_tcp_header(packet), packet.tcp_window); },
    [](const PacketSpec& packet) {
      return make_field(has_transport_header(packet), packet.source_port);
    },
    [](const PacketSpec& packet) {
      return make_field(has_transport_header(packet), packet.destination_port);
    },
    [](const PacketSpec& packet) {
      return make_field(true, packet.payload_size + (packet.tcp_mss == 0 ? 0 : 4));
    }};

}  // namespace

bool has_distinct_value(const TrafficTruth& traffic, const FlowSpec& flow,
                        const std::vector<const FlowSpec*>& others) {
  const std::vector<PacketSpec>& packets = traffic.get_sample(flow).packets;
  const auto is_distinct = [&](const auto& has_value) {
    return std::ranges::all_of(packets, has_value) &&
           std::ranges::none_of(others, [&](const FlowSpec* other) {
             return std::ranges::any_of(traffic.get_sample(*other).packets, has_value);
           });
  };
  const PacketSpec& first = packets.front();
  const bool has_fixed_flags = std::ranges::all_of(packets, [&](const PacketSpec& packet) {
    return has_tcp_header(packet) && packet.tcp_flags == first.tcp_flags;
  });
  for (const FieldReader read_field : kFieldReaders) {
    const std::optional<int> value = read_field(first);
    if (value && is_distinct([&](const PacketSpec& packet) {
          return packet.protocol == first.protocol && read_field(packet) == value &&
                 (!has_fixed_flags || packet.tcp_flags == first.tcp_flags);
        })) {
      return true;
    }
  }
  // Paths differ in length, so only a distant TTL stays distinct until the victim.
  if (flow.headers.ttl && is_distinct([&](const PacketSpec& packet) {
        return std::abs(packet.ttl - first.ttl) <= kMaxClientHopCount;
      })) {
    return true;
  }
  const auto overlaps_sources = [&](const Prefix& prefix) {
    return std::ranges::any_of(flow.source_prefixes,
                               [&](const Prefix& source) { return source.overlaps(prefix); });
  };
  return flow.source_prefixes.size() <= kMaxSourcePrefixCount &&
         std::ranges::none_of(others,
                              [&](const FlowSpec* other) {
                                return std::ranges::any_of(other->source_prefixes,
                                                           overlaps_sources);
                              }) &&
         is_distinct([&](const PacketSpec& packet) {
           return overlaps_sources({packet.source, packet.source.get_bit_count()});
         });
}

bool has_header_value(const GroundTruth& truth, const FlowSpec& flood) {
  const Asn victim = flood.paths.front().hops.back().asn;
  std::vector<const FlowSpec*> legitimate_flows;
  for (const FlowSpec* flow : truth.get_traffic().get_legitimate_flows()) {
    if (flow->paths.front().hops.back().asn == victim ||
        flow->destination.overlaps(flood.destination)) {
      legitimate_flows.push_back(flow);
    }
  }
  return has_distinct_value(truth.get_traffic(), flood, legitimate_flows);
}

bool may_have_header_value(const GroundTruth& truth, const FlowSpec& flood) {
  return flood.distinct_packet_count || has_header_value(truth, flood);
}

bool can_use_classes(const Scenario& scenario, Asn asn, const FlowSpec& client,
                     const Selection& floods) {
  constexpr RuleFeatures kClassFeatures = kFeatureVerifiedClass | kFeatureRetransmittedClass;
  return (scenario.get_network(asn).rule_features & kClassFeatures) == kClassFeatures &&
         client.has_clients() && client.has_visible_answers &&
         client.ack_loss_fraction <= kMaxCompleteAckLoss &&
         std::ranges::all_of(floods, [](const StreamPart& part) {
           const FlowSpec& flood = part.get_flow();
           return flood.vector == wire::VECTOR_TCP_SYN && flood.has_visible_answers;
         });
}

bool sends_each_packet_once(const Selection& floods) {
  return std::ranges::none_of(floods, [](const StreamPart& part) {
    return part.get_flow().retransmits || part.get_flow().distinct_packet_count;
  });
}

bool has_random_sources(const Selection& floods) {
  return std::ranges::all_of(floods, [](const StreamPart& part) {
    return part.get_flow().source_prefixes.empty() && !part.get_flow().source_pool;
  });
}

double find_flood_start(const GroundTruth& truth, const Prefix& destination) {
  double start_s = kNever;
  for (const FlowSpec& flow : truth.get_scenario().flows) {
    if (flow.is_attack && flow.pps > 0 && flow.destination.overlaps(destination)) {
      start_s = std::min(start_s, flow.start_s);
    }
  }
  return start_s;
}

double find_first_alert_time(const Scenario& scenario, const Prefix& destination) {
  double time_s = kNever;
  for (const AlertSpec& alert : scenario.alerts) {
    if (alert.destination.overlaps(destination)) time_s = std::min(time_s, alert.at_s);
  }
  return time_s;
}

double find_history_end(const GroundTruth& truth, const Prefix& destination) {
  return std::min(find_flood_start(truth, destination),
                  find_first_alert_time(truth.get_scenario(), destination) - kEvidenceSeconds);
}

TimeSet find_recorded_times(const GroundTruth& truth, const NodeId& probe, double to_s,
                            double time_s) {
  const FaultTimeline& faults = truth.get_faults();
  TimeSet times = make_time_set(-truth.get_scenario().warm_up_s, to_s) -
                  faults.get_fault_times(probe, FaultEffect::kNotRecording);
  for (const auto& part : faults.get_fault_times(probe, FaultEffect::kMemoryLost)) {
    if (part.lower() <= time_s) times -= make_time_set(part.lower() - kSealSeconds, part.lower());
  }
  for (const auto& part : faults.get_fault_times(probe, FaultEffect::kDiskLost)) {
    if (part.lower() <= time_s) times -= make_time_set(-kNever, part.upper());
  }
  return times;
}

bool has_history(const GroundTruth& truth, const NodeId& probe, double flood_start_s,
                 double time_s) {
  return boost::icl::length(find_recorded_times(truth, probe, flood_start_s, time_s)) >=
         kMinRecordedSeconds;
}

double compute_earlier_peak(const GroundTruth& truth, const Selection& parts, const NodeId& probe,
                            const Prefix& destination, double time_s) {
  const double end_s = std::min(time_s, find_history_end(truth, destination));
  TimeSet times = find_recorded_times(truth, probe, end_s, time_s);
  if (boost::icl::length(times) < kFirstPeakSeconds) {
    const double start_s = -truth.get_scenario().warm_up_s;
    times = make_time_set(start_s, std::max(end_s, start_s + kFirstPeakSeconds));
  }
  const CountSeries counts = sum_series(parts, &Stream::scheduled);
  // The peak after each recorded second.
  std::vector<double> peaks_pps;
  for (const auto& part : times) {
    for (int second = std::ceil(part.lower()); second + 1 <= part.upper(); ++second) {
      double pps = counts.get_count(second);
      if (peaks_pps.size() >= kFirstPeakSeconds) {
        const size_t index = std::max(kFirstPeakSeconds - 1, peaks_pps.size() - kPeakRiseSeconds);
        pps = std::min(pps, kMaxPeakRise * std::max(kMinPeakPps, peaks_pps[index]));
      }
      peaks_pps.push_back(peaks_pps.empty() ? pps : std::max(pps, peaks_pps.back()));
    }
  }
  return peaks_pps.empty() ? 0 : peaks_pps.back();
}

std::vector<NodeId> list_probes(const Scenario& scenario, const Stream& stream, Asn asn) {
  std::vector<NodeId> probes;
  for (const LinkSide& side : stream.sides) {
    if (side.asn == asn && scenario.has_probe(asn, side.link)) probes.push_back(side.get_probe());
  }
  return probes;
}

}  // namespace bifrost::lab
