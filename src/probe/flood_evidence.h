// What the packets of a destination that exceeds a detector threshold say about it. A rate alone
// cannot tell a flood from a crowd or a transfer. See journal/flood-detector.md.
#pragma once

#include <map>
#include <optional>

#include "common/bit_rate.h"
#include "probe/profile_keeper.h"
#include "probe/traffic_monitor.h"
#include "profile/observed_packet.h"

namespace bifrost {

enum class HandshakeEvidence {
  kNone,              // Too few outcomes are known, or none for the ports of most SYNs.
  kMostlyComplete,    // A crowd.
  kMostlyIncomplete,  // A flood, or a crowd whose ACKs are still on their way.
  kNearlyAllIncomplete,
};

// The observations of one direction of the link.
class FloodEvidence {
 public:
  // `reverse_rates` are those of the other direction, if it is observed.
  FloodEvidence(Direction direction, const CeilingKeeper& ceilings, SampleProvider& sampler,
                ProfileKeeper& profiles, const RateTable* reverse_rates = nullptr)
      : direction_(direction),
        reverse_rates_(reverse_rates),
        ceilings_(ceilings),
        sampler_(sampler),
        profiles_(profiles) {}
  FloodEvidence(Direction direction, const TrafficMonitor& monitor, SampleProvider& sampler,
                ProfileKeeper& profiles)
      : FloodEvidence(direction, monitor.get_ceilings(), sampler, profiles,
                      &monitor.get_rate_table(kDirections[1 - direction])) {}

  // The peak second that the ceiling stands for. Returns nullopt if that is unknown.
  std::optional<PacketRate> find_normal_peak(const TrafficFilter& filter) const;
  // The mean size on a link of the filter's normal packets, in bytes. Absent if it has none.
  std::optional<double> find_normal_frame_size(const TrafficFilter& filter) const;
  // These two omit the destinations in `excluded`.
  HandshakeEvidence judge_handshakes(const TrafficFilter& filter, const RangeSet& excluded) const;
  // Returns the recent rate of incomplete handshakes by host.
  std::map<AddressKey, PacketRate> measure_failed_handshakes(const TrafficFilter& filter,
                                                             const RangeSet& excluded) const;
  // True if the destination answers SYNs, and the outcomes of those at `time` are not known yet.
  bool awaits_handshakes(const TrafficFilter& filter, TimePoint time) const;
  // True if the filter's packets are replies, and `rate` far exceeds that of the requests in the
  // other direction. False unless the destination's own packets are known to cross this link.
  bool has_unsolicited_replies(const TrafficFilter& filter, PacketRate rate) const;

  // These four judge the packets that arrived after `start`.
  // True if there are samples, and they have as few sources as a transfer.
  bool has_few_sources(const TrafficFilter& filter, TimePoint start) const;
  // Returns the part of the bytes that remains without proven flows, `excluded_vectors` and as many
  // of the largest sources as a transfer may have.
  double find_distributed_fraction(const TrafficFilter& filter, TimePoint start,
                                   std::span<const Vector> excluded_vectors) const;
  // True if many sources send from one port that normal traffic rarely has, other than DNS's if
  // `excludes_dns`.
  bool has_reflection(const TrafficFilter& filter, TimePoint start, PacketRate rate,
                      bool excludes_dns) const;
  // True if many sources send packets of a flood signature, and none of those is an answered SYN.
  bool has_signature(const TrafficFilter& filter, TimePoint start, PacketRate rate) const;

 private:
  // Visits the recent SYNs with an outcome, and returns the start of their time. Requires a
  // HandshakeMonitor.
  TimePoint visit_outcomes(const TrafficFilter& filter, const RangeSet& excluded,
                           const SampleProvider::Visitor& visit) const;
  std::vector<RetainedSample> draw_samples(const TrafficFilter& filter, TimePoint start) const;
  std::vector<ObservedPacket> draw_packets(const TrafficFilter& filter, TimePoint start) const;
  std::vector<ObservedPacket> draw_normal_packets(const Prefix& destination) const;

  Direction direction_;
  const RateTable* reverse_rates_;
  const CeilingKeeper& ceilings_;
  SampleProvider& sampler_;
  ProfileKeeper& profiles_;
};

}  // namespace bifrost
