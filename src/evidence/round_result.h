// One query of an incident: its samples and the members' decoded answers.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/enum_names.h"
#include "common/identifiers.h"
#include "common/peer_table.h"
#include "evidence/sample_set.h"
#include "evidence/shared_indexes.h"
#include "proto/query.pb.h"

namespace bifrost {

// One direction of one member's end of a link.
struct DirectedLink {
  Asn asn;
  LinkId id;
  Direction direction = wire::DIRECTION_IN;
  auto operator<=>(const DirectedLink&) const = default;
};

inline Direction reverse_direction(Direction direction) {
  return direction == wire::DIRECTION_IN ? wire::DIRECTION_OUT : wire::DIRECTION_IN;
}

template <typename Message>
DirectedLink get_directed_link(const Message& message) {
  return {Asn{message.asn()}, LinkId{message.link()}, message.direction()};
}

// A digest input that matched a bucket.
struct MatchedTrial {
  uint64_t input_hash = 0;
  uint64_t bucket_id = 0;
  auto operator<=>(const MatchedTrial&) const = default;
};

struct LinkObservation {
  DirectedLink link;
  LinkKind kind = wire::LINK_KIND_EXTERNAL;
  Asn peer_asn;
  std::vector<uint32_t> matched_samples;  // Sorted, like unknown_samples.
  SharedIndexes unknown_samples;          // One gap of a probe can affect hundreds of links alike.
  std::vector<MatchedTrial> matched_trials;
  double expected_false_matches = 0;         // Of this round's trials.
  double window_expected_false_matches = 0;  // Of every trial that the probe counted.
  // A tenth of the matched packets took at least this long from here to their sample. It is
  // measured only in a widened search window.
  Duration queue_delay{};
  bool has_gap = false;
  // The part of its packets that the probe has lost, if it recorded enough to confirm the link in
  // each of its gaps. Otherwise 0.
  double partial_loss_fraction = 0;
  // The first and last sample times of each interval in which its mirror may have been stalled.
  std::vector<std::pair<TimePoint, TimePoint>> silences;
  // Of the watch's filter, and then of its further filters. Empty if the probe did not answer.
  std::vector<wire::RateReport> rates;
  std::shared_ptr<const Peers> peers;  // Inbound only. Null if the member names none.

  double get_offered_pps() const { return rates.empty() ? 0 : rates.front().offered_pps(); }
  double get_peak_pps() const { return rates.empty() ? 0 : rates.front().peak_pps(); }
  double get_mean_ttl() const { return rates.empty() ? 0 : rates.front().mean_ttl(); }
  // True if the link is a LAG that is unobserved in whole flows, and not in random packets.
  bool has_missing_probe() const {
    return !rates.empty() && rates.front().missing_probe_count() > 0;
  }
  bool is_edge() const { return kind != wire::LINK_KIND_MEMBER; }
  // True if the link may also carry packets that entered the alliance elsewhere.
  bool has_transit() const {
    return !is_inbound() || kind == wire::LINK_KIND_MEMBER || kind == wire::LINK_KIND_IXP;
  }
  bool is_inbound() const { return link.direction == wire::DIRECTION_IN; }
  bool is_peer_link(Direction direction, Asn peer) const {
    return !is_edge() && link.direction == direction && peer_asn == peer;
  }
};

// A member's links to one peer, by circuit identifier. An unprobed link has no value.
using Circuits = std::map<std::string, std::optional<LinkId>>;

struct MemberObservation {
  // A scrubber's links have only the inbound direction, and only the samples that the member did
  // not send to a scrubber itself. Those come from one outside the member.
  std::vector<LinkObservation> links;
  std::map<DirectedLink, size_t> link_indexes;  // Into `links`.
  bool has_unprobed_edge_links = false;
  bool has_unprobed_ixp_links = false;
  std::set<Asn> unprobed_peers;
  std::map<Asn, Circuits> circuits;
  std::shared_ptr<void> memory_charge;

  bool has_unobserved_ixp_port(Direction direction, uint32_t sample) const;
  size_t estimate_memory_size() const;
};

class RoundResult {
 public:
  RoundResult(Asn origin, WeightedSamples samples);

  // `answer` must have passed validate_query_answer().
  void add_answer(Asn responder, const wire::QueryAnswer& answer);
  void set_memory_charge(Asn responder, std::shared_ptr<void> charge) {
    members_.at(responder).memory_charge = std::move(charge);
  }
  void remove_answer(Asn responder) { members_.erase(responder); }

  // The answers were given after this time.
  TimePoint get_query_time() const { return query_time_; }
  void set_query_time(TimePoint time) { query_time_ = time; }

  // True while members off the samples' known paths are still expected to answer.
  bool is_preliminary() const { return is_preliminary_; }
  void set_preliminary(bool is_preliminary) { is_preliminary_ = is_preliminary; }

  // Widens the samples' search window. Call before the query.
  void raise_path_delay(Duration delay) { samples_.widen_errors({.path_delay = delay}); }
  // These links get no samples as an entry, because a queue may explain the denials upstream.
  bool is_unverified_entry(const DirectedLink& link) const {
    return unverified_entries_.contains(link);
  }
  void set_unverified_entries(std::set<DirectedLink> links) {
    unverified_entries_ = std::move(links);
  }

  // Of the origin's roster. The evidence test grows stricter with it.
  size_t get_roster_member_count() const { return roster_member_count_; }
  void set_roster_member_count(size_t count) { roster_member_count_ = count; }

  Asn get_origin() const { return origin_; }
  const WeightedSamples& get_samples() const { return samples_; }
  size_t get_sample_count() const { return input_hashes_.size(); }
  // One per sample. A collision can only lower a match count.
  const std::vector<uint64_t>& get_input_hashes() const { return input_hashes_; }
  // True if the sample's input matched in several buckets of one link, or occurs more often than
  // one packet with a reentry can be sampled.
  bool is_repeated(uint32_t sample) const { return is_repeated_[first_equal_samples_[sample]]; }
  // The members that answered.
  const std::map<Asn, MemberObservation>& get_members() const { return members_; }
  // Returns null if the member did not answer.
  const MemberObservation* find_member(Asn asn) const;
  // Returns null unless `asn` identified all of its links to `peer`.
  const Circuits* find_circuits(Asn asn, Asn peer) const;
  // Returns null if the member reported nothing about `link`.
  const LinkObservation* find_link(const DirectedLink& link) const;
  // Returns the observations of the links into `asn`, from either end.
  std::vector<const LinkObservation*> find_arrival_links(Asn asn) const;

 private:
  void decode_matches(const wire::DirectionResult& result, size_t max_trial_count,
                      LinkObservation& observation);
  Duration measure_queue_delay(const wire::DirectionResult& result) const;

  Asn origin_;
  TimePoint query_time_ = TimePoint::min();
  bool is_preliminary_ = false;
  std::set<DirectedLink> unverified_entries_;
  size_t roster_member_count_ = 0;
  WeightedSamples samples_;
  std::vector<uint64_t> input_hashes_;
  std::vector<uint32_t> first_equal_samples_;  // Index of the first sample with the same input.
  std::vector<bool> is_repeated_;              // By the index of the first sample with that input.
  std::map<Asn, MemberObservation> members_;
};

}  // namespace bifrost
