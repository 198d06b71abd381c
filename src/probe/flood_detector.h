// Finds floods toward the member's own prefixes on one direction of a link. It checks each host,
// then the rest of each /24, /64 or /48, then the rest of each own prefix, so that a flood spread
// over many hosts is found and a flood on one host does not name its neighbors. What exceeds a
// threshold is then judged by its handshakes, its packets and its ceiling.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "probe/flood_evidence.h"
#include "probe/hold_table.h"
#include "probe/rate_table.h"

namespace bifrost {

struct DetectorThreshold {
  std::optional<Prefix> prefix;  // Absent: every own prefix.
  std::optional<Vector> vector;  // Absent: each of DetectorOptions::vectors.
  PacketRate rate;
  std::optional<BitRate> line_rate;  // Absent: that of `rate` in frames of 1,250 bytes.
};

struct DetectorOptions {
  bool is_enabled = true;
  // A routing change can multiply the inbound traffic of one link without any flood, so by default
  // only traffic that leaves the network toward its destination counts. Turn this on where the
  // victims' links have no probes (journal/flood-detector.md).
  bool includes_inbound = false;
  // The default omits the vectors of bulk transfers, whose rates may rise this much legitimately.
  std::vector<Vector> vectors = {wire::VECTOR_TCP_SYN,  wire::VECTOR_TCP_SYN_ACK,
                                 wire::VECTOR_TCP_RST,  wire::VECTOR_DNS_RESPONSE,
                                 wire::VECTOR_FRAGMENT, wire::VECTOR_ICMP};
  PacketRate default_threshold{100'000};
  std::optional<BitRate> default_line_threshold;  // As DetectorThreshold::line_rate.
  // Also checks `udp`, but alerts only for reflection and for volume from many sources. A threshold
  // that names `udp` overrides this.
  bool includes_reflection = true;
  // The longest prefix applies, and then a threshold that names the vector.
  std::vector<DetectorThreshold> thresholds;
  // The rate must also be this multiple of the normal peak. 0 makes the thresholds absolute.
  double min_increase_factor = 5;
  // Absent: 2 s, or 0.1 s if the packets themselves show a flood.
  std::optional<Duration> min_duration;
};

struct DetectedFlood {
  TrafficFilter filter;
  PacketRate rate;
  std::string_view reason;
  std::vector<int> dominant_vectors;  // See wire::FloodAlert.
  BitRate bit_rate;
};

// Logs `flood`, counts it in `counter_name`, and returns its alert without a time or holds.
wire::FloodAlert report_flood(const DetectedFlood& flood, const std::string& counter_name,
                              std::string_view location);

// What a threshold counts: packets, or the bits that they occupy on a link.
enum class RateUnit : uint8_t { kPackets, kLineBits };

class FloodDetector {
 public:
  static constexpr Duration kRepeatInterval = 5s;

  FloodDetector(const DetectorOptions& options, const FloodEvidence& evidence);

  // Call after each slice of `table`. Returns the floods for which an alert is due.
  // `own_prefixes` is sorted.
  std::vector<DetectedFlood> detect_floods(const RateTable& table,
                                           std::span<const Prefix> own_prefixes,
                                           const HoldTable& holds);
  // True while a rate has just passed its threshold, so that frequent slices speed up the alert.
  bool has_new_candidate(TimePoint now) const;
  // The lowest packet rate that can exceed a threshold.
  PacketRate get_min_threshold() const { return min_threshold_; }

 private:
  struct Candidate {
    TimePoint start;
    TimePoint next_check_time;
  };

  // Returns the reason for an alert, or nullopt.
  std::optional<std::string_view> judge_candidate(const TrafficFilter& filter, PacketRate rate,
                                                  const RateTable& table, Duration age) const;
  // True if either rate is the required multiple of the filter's normal peak.
  bool has_increased(const TrafficFilter& filter, PacketRate rate, BitRate line_rate) const;
  // Returns the reason for an alert for UDP that no threshold names, or nullopt.
  std::optional<std::string_view> judge_udp(const TrafficFilter& filter, PacketRate rate,
                                            BitRate line_rate, TimePoint start,
                                            bool has_lasted) const;
  // Returns the destinations within that of `filter` that are candidates of their own.
  RangeSet find_inner_candidates(const TrafficFilter& filter) const;
  // Returns the few parts of `filter` that have most of its failed handshakes, if the rest of
  // `rate` is normal. Otherwise returns `filter`.
  std::vector<TrafficFilter> narrow_to_failed_handshakes(const TrafficFilter& filter,
                                                         PacketRate rate,
                                                         std::span<const RateSlice> slices) const;
  // Returns the held floods inside the destination of `flood` if they explain it, or else `flood`.
  std::vector<DetectedFlood> narrow_to_held_floods(const DetectedFlood& flood,
                                                   std::span<const RateSlice> slices,
                                                   const HoldTable& holds) const;
  const DetectorThreshold* find_threshold(const Prefix& destination, Vector vector) const;
  // Adds the prefixes within `scope` whose rate exceeds their threshold.
  void find_candidates(std::span<const RateSlice> slices, const TrafficFilter& scope, RateUnit unit,
                       std::map<TrafficFilter, PacketRate>& candidates) const;

  FloodEvidence evidence_;
  double min_increase_factor_;
  std::optional<Duration> min_duration_;
  bool checks_udp_by_reflection_;
  PacketRate min_threshold_;
  std::map<Vector, std::vector<DetectorThreshold>> thresholds_;  // The most specific is last.
  std::map<TrafficFilter, Candidate> candidates_;
};

}  // namespace bifrost
