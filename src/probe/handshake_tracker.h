// Tells, for the SYNs that the member's own servers answered on one link, whether an ACK with an
// acceptable number followed. A forger cannot know one. The SYNs and ACKs cross the link in the
// tracker's direction and the SYN-ACKs in the other one; they may be read in any order.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <unordered_map>
#include <vector>

#include "digest/coverage.h"
#include "probe/ack_delay_histogram.h"
#include "probe/ack_history.h"
#include "probe/handshake_recorder.h"
#include "probe/loss_counts.h"
#include "probe/stall_detector.h"

namespace bifrost {

struct VerifiedClient {
  AddressKey server = 0;
  uint64_t network = 0;  // See get_network_number().
};

// What the recorders of both directions hold for one tracker.
struct HandshakeInput {
  TimePoint now;
  TimePoint drained_through;                // Of the slower direction.
  std::vector<HandshakeSegments> segments;  // One per recorder, with the reverse one's answers.
  std::vector<CoverageGap> gaps;            // Of both directions, for at least kLifetime.
  double lost_fraction = 0;  // Of an overloaded input, whose loss is independent of the packets.
  LossCounts loss_totals;    // Of the tracker's direction.
};

class HandshakeTracker {
 public:
  // An answer or an ACK counts for this long after the SYN, which covers two retransmissions, or
  // longer while clients are slower.
  static constexpr Duration kLifetime = 4s;
  // A later ACK is ignored. Its SYN would have left the evidence window before it had an outcome.
  static constexpr Duration kMaxAckDelay = AckDelayHistogram::kMaxDelay;
  // An outcome is known after the mirror delay and this much, or longer while clients are slower.
  static constexpr Duration kMinAckTimeout = 200ms;

  HandshakeTracker(const SegmentHash& hash, uint64_t seed, Duration max_mirror_delay,
                   Duration retention);

  void add_input(HandshakeInput input);
  bool is_idle() const {
    return batches_.empty() && expiries_.empty() && recent_.empty() && unanswered_.empty();
  }
  // Returns the memory of a processed batch, for a recorder to reuse.
  std::vector<RetainedSample> take_syn_buffer() { return std::exchange(syn_buffer_, {}); }
  // Returns the clients that completed a handshake since the last call.
  std::vector<VerifiedClient> take_verified_clients() { return std::exchange(clients_, {}); }

  // Calls visit(const RetainedSample&) for each sampled SYN of (start, end] with a known outcome.
  // See SampleHistory for `partition`.
  void visit_handshakes(TimePoint start, TimePoint end, const auto& visit,
                        std::optional<uint8_t> partition = std::nullopt) const {
    history_.visit_samples(start, end, visit, partition);
    const auto visit_if_known = [&](const JoinedSyn& handshake) {
      const TimePoint time = handshake.syn.sample.time;
      if (start < time && time <= end && is_known(handshake)) visit(handshake.syn);
    };
    if (!partition) return void(std::ranges::for_each(recent_, visit_if_known));
    const std::string_view partitions = get_recent_partitions();
    for (size_t index = partitions.find(char(*partition)); index != std::string_view::npos;
         index = partitions.find(char(*partition), index + 1)) {
      visit_if_known(recent_[index]);
    }
  }
  size_t count_recent_handshakes() const { return recent_.size(); }
  // The same for those of the last kLifetime, whether or not their outcome is known.
  void visit_joined_syns(const auto& visit) const {
    for (const JoinedSyn& handshake : recent_) visit(handshake.syn);
  }
  // Returns the indexes of the `syns` whose ACK, with the number at the same index of
  // `ack_numbers`, was read at `start` or later. The SYNs may have taken any link.
  std::vector<uint32_t> find_acks(std::span<const DigestInput> syns,
                                  std::span<const uint32_t> ack_numbers, TimePoint start) const;
  // True if find_acks() may lack an ACK for `syn` that crossed the link.
  bool may_lack_ack(const Sample& syn) const;
  // The outcomes of later SYNs are not known yet.
  TimePoint get_known_through() const { return settled_through_ - timeout_; }
  // The link's timeout, or a longer one that covers the clients of `destination`. They may be too
  // few to affect the link's.
  Duration compute_ack_timeout(const Prefix& destination) const;
  // get_known_through() for such a `timeout`.
  TimePoint get_known_through(Duration timeout) const { return settled_through_ - timeout; }
  // ACKs that crossed the link later may not have been read yet.
  TimePoint get_acks_read_through() const;
  // Returns the ratio of the recent completions to those whose SYN also took this link.
  double get_completion_factor() const;
  // Returns the part of [start, end] whose outcomes are known and retained.
  Duration get_known_time(TimePoint start, TimePoint end) const;
  // The same with the time of an overload, in which some outcomes are known.
  Duration get_sampled_time(TimePoint start, TimePoint end) const;

 private:
  // All answers to one SYN and its retransmissions.
  struct Connection {
    VerifiedClient client;
    TimePoint first_answer_time;
    SegmentKey first_ack_key = 0;
    TimePoint answer_time;  // These three are of the latest answer.
    SegmentKey ack_key = 0;
    uint32_t answer_data_size = 0;
    uint32_t unclaimed_answer_count = 0;
    bool is_completed = false;
    bool has_syn = false;
    uint8_t ack_delay_bin = AckDelayHistogram::kNoBin;
  };
  struct Expiry {
    TimePoint answer_time;
    SegmentKey syn_key;
    SegmentKey ack_key;
  };
  struct Batch {
    TimePoint start;  // No segment of the batch had been read by then.
    TimePoint end;
    HandshakeSegments segments;
    size_t joined_count = 0;  // Of the SYNs.
  };
  struct JoinedSyn {
    RetainedSample syn;
    SegmentKey syn_key;
    TimePoint answer_time;
    double ack_rank;  // In (0, 1). A missing ACK counts if this is below the expected fraction.
    std::optional<double> lost_fraction;  // Of the packets until its ACK was due, once it was.
  };
  struct RankLimit {
    TimePoint end;
    uint32_t max_rank;
  };

  void add_gaps(const HandshakeInput& input);
  void add_total_gap(const CoverageGap& gap);
  void add_answer(const AnswerRecord& answer);
  void match_acks(const HandshakeSegments& segments, std::span<const Expiry> answers);
  void match_fast_open_acks();
  void complete_connection(Connection& connection, SegmentKey ack_key, TimePoint missing_time,
                           TimePoint read_time);
  Duration compute_timeout(const AckDelayHistogram& delays) const;
  void update_timeout();
  void join_syns(Batch& batch, uint32_t max_rank);
  void join_unanswered_syns(uint32_t max_rank);
  bool join_syn(const RetainedSample& syn, uint32_t max_rank, TimePoint max_answer_time);
  void measure_loss(JoinedSyn& handshake, double recent_fraction) const;
  void archive_handshakes();
  void count_completion_paths(TimePoint end);
  double get_expected_ack_fraction() const;
  std::string_view get_recent_partitions() const;
  bool is_known(const JoinedSyn& handshake) const;
  Duration subtract_gaps(TimePoint start, TimePoint end, const Coverage& gaps) const;

  SegmentHash hash_;
  SamplingRandom random_;
  SamplingRandom ack_random_;
  Duration max_mirror_delay_;
  Duration retention_;
  Duration timeout_;
  std::optional<TimePoint> start_time_;
  TimePoint segment_time_ = TimePoint::max();  // Of the latest input with a SYN or an ACK.
  uint64_t busy_completion_count_ = 0;         // Since the input was last silent.
  TimePoint settled_through_;  // Both directions are read, or have a gap, up to here.
  TimePoint archived_through_;
  Coverage gaps_;
  Coverage total_gaps_;  // Those that did not lose their packets at random.
  // Of the times that are not archived. Only the total ones have a lost_fraction of 1.
  std::vector<CoverageGap> recent_gaps_;
  LossHistory losses_;
  std::vector<RankLimit> rank_limits_;
  std::vector<Batch> batches_;
  std::vector<RetainedSample> syn_buffer_;
  boost::unordered_flat_map<SegmentKey, Connection> connections_;   // By the SYN's key.
  boost::unordered_flat_map<SegmentKey, SegmentKey> awaited_acks_;  // To the SYN's key.
  // From the flow's rank to the SYN's key, for servers that may send before the client's ACK.
  std::unordered_multimap<uint32_t, SegmentKey> fast_open_connections_;
  std::vector<Expiry> expiries_;
  std::vector<RetainedSample> unanswered_;  // A slow server may still answer these.
  std::vector<JoinedSyn> recent_;           // An ACK may still complete these.
  mutable std::string recent_partitions_;   // One byte for each of the first of `recent_`.
  SampleHistory history_;
  AckHistory ack_history_;
  StallDetector stall_detector_;
  std::vector<VerifiedClient> clients_;
  // Recent completions, and those of them whose SYN took another link.
  uint32_t completion_count_ = 0;
  uint32_t split_completion_count_ = 0;
  TimePoint paths_counted_through_;
  TimePoint syn_thinning_time_ = TimePoint::min();  // Until then, some SYNs were not kept.
  AckDelayHistogram delays_;                        // Of the link's recent completions.
};

}  // namespace bifrost
