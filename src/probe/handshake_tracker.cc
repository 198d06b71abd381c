#include "probe/handshake_tracker.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "capture/capture_input.h"

namespace bifrost {
namespace {

// Buffers wait this long for a lagging input. Beyond that, the lag counts as a gap.
constexpr Duration kMaxHandshakeInputLag = 1s;
// A smaller loss of ACKs is also common upstream of the probe.
constexpr double kMaxIgnoredLoss = 0.02;
constexpr double kMaxRandomLoss = 1 - 1 / (kMaxLossRatio + 2);
constexpr uint64_t kMinBusyCompletionCount = 16;
constexpr size_t kMinBitmapAckCount = 1024;
// Fits in the L1 cache. Each false hit costs a mispredicted branch.
constexpr size_t kMinBitmapWordCount = 1024;
constexpr double kTimeoutQuantile = 0.99;
constexpr uint32_t kMaxDelaySampleCount = 4096;
constexpr Duration kMinArchivedDuration = 200ms;
// Bounds what a Fast Open server sends before the first ACK: its initial congestion window.
constexpr uint32_t kMaxInitialWindowSize = 1 << 18;
// Beyond this many in one batch, a sample of the unanswered SYNs waits for late answers.
constexpr size_t kMaxUnansweredBatchCount = 2048;
// Once this many ACKs have followed a SYN on another link, as many are assumed to miss this one.
constexpr uint32_t kMinSplitCompletionCount = 8;
// Missing ACKs are thinned until clients have this many per completed handshake.
constexpr double kMaxClientIncompleteRatio = 0.1;
// Suffices for eight links. A host that hides its SYNs by fragmenting them cannot thereby hide a
// flood that is many times the clients.
constexpr double kMinExpectedAckFraction = 0.03;
constexpr uint32_t kMaxPathSampleCount = 512;

}  // namespace

HandshakeTracker::HandshakeTracker(const SegmentHash& hash, uint64_t seed,
                                   Duration max_mirror_delay, Duration retention)
    : hash_(hash),
      random_(seed),
      ack_random_(~seed),
      max_mirror_delay_(max_mirror_delay),
      retention_(retention),
      timeout_(kMinAckTimeout + max_mirror_delay) {}

void HandshakeTracker::add_input(HandshakeInput input) {
  if (!start_time_) start_time_ = archived_through_ = settled_through_ = input.now;
  add_gaps(input);
  const size_t old_batch_count = batches_.size();
  const size_t old_answer_count = expiries_.size();
  for (HandshakeSegments& segments : input.segments) {
    const uint32_t max_rank = std::min(segments.max_answer_rank, segments.max_ack_rank);
    if (max_rank != UINT32_MAX) rank_limits_.push_back({input.now, max_rank});
    for (const AnswerRecord& answer : std::exchange(segments.answers, {})) add_answer(answer);
    if (segments.syns.empty() && segments.acks.empty()) continue;
    ack_history_.add_acks(segments.acks, input.now, segments.max_ack_rank);
    stall_detector_.add_segments(segments);
    batches_.push_back({settled_through_, input.now, std::move(segments)});
  }
  // An ACK may have been read before its SYN-ACK, so those of earlier batches are tried again.
  for (size_t index = 0; index < batches_.size(); ++index) {
    const size_t first_answer = index < old_batch_count ? old_answer_count : 0;
    match_acks(batches_[index].segments, std::span(expiries_).subspan(first_answer));
  }
  settled_through_ =
      std::max({settled_through_, input.drained_through, input.now - kMaxHandshakeInputLag});

  uint32_t max_rank = UINT32_MAX;
  for (const RankLimit& limit : rank_limits_) max_rank = std::min(max_rank, limit.max_rank);
  for (Batch& batch : batches_) join_syns(batch, max_rank);
  join_unanswered_syns(max_rank);
  match_fast_open_acks();
  update_timeout();
  const TimePoint joined_through = settled_through_ - kMinAckTimeout - max_mirror_delay_;
  for (Batch& batch : batches_) {
    if (batch.end <= joined_through) syn_buffer_ = std::move(batch.segments.syns);
  }
  std::erase_if(batches_, [&](const Batch& batch) { return batch.end <= joined_through; });
  std::erase_if(rank_limits_, [&](const RankLimit& limit) {
    return limit.end < joined_through - max_mirror_delay_ - 1s;
  });

  for (JoinedSyn& handshake : recent_) {
    // A flow whose ACK may not have been recorded has no outcome, completed or not.
    if (get_flow_rank(handshake.syn_key) > max_rank) handshake.answer_time = TimePoint::max();
    if (!handshake.lost_fraction && handshake.answer_time <= get_known_through())
      measure_loss(handshake, input.lost_fraction);
    if (handshake.syn.is_completed) continue;
    const auto connection = connections_.find(handshake.syn_key);
    if (connection == connections_.end()) continue;
    handshake.syn.is_completed = connection->second.is_completed;
    handshake.syn.ack_delay_bin = connection->second.ack_delay_bin;
  }
  archive_handshakes();
  history_.expire_samples(input.now, retention_);
  ack_history_.remove_acks_before(input.now - retention_);
}

std::vector<uint32_t> HandshakeTracker::find_acks(std::span<const DigestInput> syns,
                                                  std::span<const uint32_t> ack_numbers,
                                                  TimePoint start) const {
  std::vector<SegmentKey> keys(syns.size());
  std::ranges::transform(syns, ack_numbers, keys.begin(),
                         [&](const DigestInput& syn, uint32_t ack_number) {
                           return hash_.get_key(syn, true, ack_number);
                         });
  return ack_history_.find_acks(keys, start);
}

// As with a split path, a few missing ACKs always count, so that an ACK flood hides no SYN flood.
bool HandshakeTracker::may_lack_ack(const Sample& syn) const {
  const double max_rank =
      std::max<double>(ack_history_.get_max_rank(syn.time), kMinExpectedAckFraction * UINT32_MAX);
  return get_flow_rank(hash_.get_syn_key(syn.input, 0)) > max_rank;
}

TimePoint HandshakeTracker::get_acks_read_through() const {
  const std::optional<TimePoint> stall_start =
      stall_detector_.find_stall_start(settled_through_, gaps_);
  return std::min(settled_through_, stall_start.value_or(TimePoint::max())) - max_mirror_delay_;
}

void HandshakeTracker::add_gaps(const HandshakeInput& input) {
  if (input.now - input.drained_through > kMaxHandshakeInputLag) {
    add_total_gap({wire::GAP_REASON_STALLED, input.drained_through, input.now});
  }
  for (const CoverageGap& gap : input.gaps) {
    if (gap.lost_fraction <= kMaxIgnoredLoss) continue;
    if (gap.reason != wire::GAP_REASON_CAPTURE_DROPS || input.lost_fraction == 0) {
      add_total_gap(gap);
      continue;
    }
    gaps_.add_gap(gap);
  }
  // If all segments cease while clients are connecting, the mirror is holding their ACKs. A reader
  // that lags has not yet seen whether they have.
  if (std::ranges::any_of(input.segments, [](const HandshakeSegments& segments) {
        return !segments.syns.empty() || !segments.acks.empty();
      })) {
    segment_time_ = input.now;
  } else if (segment_time_ <= input.drained_through - std::max(kMinAckTimeout, max_mirror_delay_) &&
             std::exchange(busy_completion_count_, 0) >= kMinBusyCompletionCount &&
             !awaited_acks_.empty()) {
    add_total_gap({wire::GAP_REASON_STALLED, segment_time_, input.now});
  }
  gaps_.remove_gaps_before(input.now - retention_);
  total_gaps_.remove_gaps_before(input.now - retention_);
  const TimePoint start = archived_through_ - max_mirror_delay_;
  recent_gaps_ = total_gaps_.get_gaps(start, TimePoint::max());
  for (CoverageGap& gap : gaps_.get_gaps(start, TimePoint::max())) {
    gap.lost_fraction = std::min(gap.lost_fraction, kMaxRandomLoss);
    recent_gaps_.push_back(gap);
  }
  losses_.add_totals(input.now, input.loss_totals, archived_through_);
}

void HandshakeTracker::add_total_gap(const CoverageGap& gap) {
  gaps_.add_gap(gap);
  total_gaps_.add_gap({wire::GAP_REASON_STALLED, gap.start, gap.end});
}

void HandshakeTracker::add_answer(const AnswerRecord& answer) {
  Connection& connection =
      connections_
          .try_emplace(answer.syn_key, Connection{.first_answer_time = answer.time,
                                                  .first_ack_key = answer.ack_key})
          .first->second;
  connection.client = {answer.server, answer.client_network};
  connection.answer_time = std::max(connection.answer_time, answer.time);
  connection.ack_key = answer.ack_key;
  connection.answer_data_size = answer.data_size;
  ++connection.unclaimed_answer_count;
  if (!connection.is_completed) awaited_acks_[answer.ack_key] = answer.syn_key;
  expiries_.push_back({answer.time, answer.syn_key, answer.ack_key});
}

void HandshakeTracker::match_acks(const HandshakeSegments& segments,
                                  std::span<const Expiry> answers) {
  const std::span<const SegmentKey> acks = segments.acks;
  if (awaited_acks_.empty() || answers.empty() || acks.empty()) return;
  // Nearly all ACKs belong to established connections, and one bit rejects those.
  const bool uses_bitmap = acks.size() > answers.size() + kMinBitmapAckCount;
  std::vector<uint64_t> bitmap(
      uses_bitmap ? std::bit_ceil(std::max(answers.size(), kMinBitmapWordCount)) : 1,
      uses_bitmap ? 0 : UINT64_MAX);
  const size_t word_mask = bitmap.size() - 1;
  for (const Expiry& answer : uses_bitmap ? answers : std::span<const Expiry>()) {
    bitmap[answer.ack_key / 64 & word_mask] |= uint64_t{1} << answer.ack_key % 64;
  }
  for (const SegmentKey key : acks) {
    if ((bitmap[key / 64 & word_mask] >> key % 64 & 1) == 0) continue;
    const auto awaited = awaited_acks_.find(key);
    if (awaited == awaited_acks_.end()) continue;
    const auto entry = connections_.find(awaited->second);
    awaited_acks_.erase(awaited);
    if (entry != connections_.end())
      complete_connection(entry->second, key, settled_through_, segments.first_ack_time);
  }
}

// RFC 9293 3.10.7.4 accepts SND.UNA < SEG.ACK <= SND.NXT. That is one number, unless the server has
// accepted Fast Open data, which it does only from an address that holds its cookie.
void HandshakeTracker::match_fast_open_acks() {
  std::erase_if(fast_open_connections_, [&](const auto& item) {
    const auto entry = connections_.find(item.second);
    return entry == connections_.end() || entry->second.is_completed;
  });
  if (fast_open_connections_.empty()) return;
  for (const Batch& batch : batches_) {
    for (const SegmentKey key : batch.segments.acks) {
      const auto [first, last] = fast_open_connections_.equal_range(get_flow_rank(key));
      for (const auto& [rank, syn_key] : std::ranges::subrange(first, last)) {
        Connection& connection = connections_.at(syn_key);
        const auto data_size = uint32_t(key - connection.ack_key + connection.answer_data_size);
        if (data_size <= kMaxInitialWindowSize)
          complete_connection(connection, connection.ack_key, batch.start,
                              batch.segments.first_ack_time);
      }
    }
  }
}

// `missing_time` is when the ACK was last known to be missing.
void HandshakeTracker::complete_connection(Connection& connection, SegmentKey ack_key,
                                           TimePoint missing_time, TimePoint read_time) {
  if (std::exchange(connection.is_completed, true)) return;
  clients_.push_back(connection.client);
  ++busy_completion_count_;
  // A slow client retransmits its SYN, and the first one waits longest for its outcome.
  // Beyond kLifetime its first answers were probably lost, and so long a wait would hide floods.
  const bool acknowledges_first_answer = ack_key == connection.first_ack_key &&
                                         missing_time - connection.first_answer_time < kLifetime;
  const TimePoint answer_time =
      acknowledges_first_answer ? connection.first_answer_time : connection.answer_time;
  Duration delay = missing_time - answer_time;
  // A quiet input is read rarely, so `read_time` alone does not show that a client is slow.
  if (delay >= kMinAckTimeout) delay = std::max(delay, read_time - answer_time);
  // A long stall of the mirror would make clients look slow long after it.
  if (delay < kLifetime || gaps_.get_gaps(answer_time, missing_time).empty()) {
    connection.ack_delay_bin = AckDelayHistogram::get_bin(delay);
    delays_.add_delay(connection.ack_delay_bin);
  }
}

Duration HandshakeTracker::compute_timeout(const AckDelayHistogram& delays) const {
  return std::max(kMinAckTimeout, delays.compute_quantile(kTimeoutQuantile)) + max_mirror_delay_;
}

void HandshakeTracker::update_timeout() {
  timeout_ = compute_timeout(delays_);
  if (delays_.get_total_count() > kMaxDelaySampleCount) delays_.halve_counts();
}

Duration HandshakeTracker::compute_ack_timeout(const Prefix& destination) const {
  const AddressRange range = to_address_range(destination);
  AckDelayHistogram delays;
  visit_handshakes(
      settled_through_ - kMaxAckDelay, settled_through_,
      [&](const RetainedSample& syn) {
        const AddressKey server = get_destination_key(syn.sample.input);
        if (syn.is_completed && range.contains({server, server}))
          delays.add_delay(syn.ack_delay_bin);
      },
      find_sample_partition(destination));
  return std::max(timeout_, compute_timeout(delays));
}

void HandshakeTracker::join_syns(Batch& batch, uint32_t max_rank) {
  std::vector<RetainedSample>& syns = batch.segments.syns;
  const TimePoint end = settled_through_ - kMinAckTimeout - max_mirror_delay_;
  const double kept_fraction = std::min(1.0, kMaxUnansweredBatchCount / (double(syns.size()) + 1));
  for (; batch.joined_count < syns.size(); ++batch.joined_count) {
    RetainedSample& syn = syns[batch.joined_count];
    if (syn.sample.time > end) return;
    syn.probability = 1.0F / float(batch.segments.syn_stride);
    if (syn.probability < 1) syn_thinning_time_ = settled_through_;
    if (join_syn(syn, max_rank, TimePoint::max())) continue;
    if (kept_fraction < 1 && random_.generate_fraction() > kept_fraction) {
      syn_thinning_time_ = settled_through_;
      continue;
    }
    unanswered_.emplace_back(syn).probability *= float(kept_fraction);
  }
}

// An answer to a retransmitted SYN is left to that SYN, which has been joined by `max_answer_time`.
void HandshakeTracker::join_unanswered_syns(uint32_t max_rank) {
  const TimePoint max_answer_time = settled_through_ - kMinAckTimeout - 2 * max_mirror_delay_;
  std::erase_if(unanswered_, [&](const RetainedSample& syn) {
    return syn.sample.time <= archived_through_ || join_syn(syn, max_rank, max_answer_time);
  });
}

// Returns false if `syn` has no answer yet.
bool HandshakeTracker::join_syn(const RetainedSample& syn, uint32_t max_rank,
                                TimePoint max_answer_time) {
  if (connections_.empty()) return false;
  auto entry = connections_.find(hash_.get_syn_key(syn.sample.input, 0));
  // TCP Fast Open: the server may acknowledge the SYN's data too.
  const uint32_t data_size = entry == connections_.end() ? get_tcp_data_size(syn.sample.input) : 0;
  if (data_size > 0) entry = connections_.find(hash_.get_syn_key(syn.sample.input, data_size));
  if (entry == connections_.end()) return false;
  auto& [syn_key, connection] = *entry;
  connection.has_syn = true;
  if (connection.unclaimed_answer_count == 0 || connection.answer_time > max_answer_time) {
    return false;
  }
  if (get_flow_rank(syn_key) > max_rank) return true;
  --connection.unclaimed_answer_count;
  if ((data_size > 0 || connection.answer_data_size > 0) && !connection.is_completed) {
    fast_open_connections_.emplace(get_flow_rank(syn_key), syn_key);
  }
  JoinedSyn& handshake = recent_.emplace_back(
      JoinedSyn{syn, syn_key, std::max(syn.sample.time, connection.answer_time),
                ack_random_.generate_fraction()});
  handshake.syn.ack_number =
      uint32_t(connection.ack_key - hash_.get_key(syn.sample.input, true, 0));
  handshake.syn.probability *= float((max_rank + 1.0) * 0x1p-32);
  handshake.syn.rank = float(random_.generate_fraction() * handshake.syn.probability);
  return true;
}

// A gap's own fraction is the largest of a whole overload. The count of a short time is noisy, so
// `recent_fraction`, the mean of the last seconds, is its lower bound.
void HandshakeTracker::measure_loss(JoinedSyn& handshake, double recent_fraction) const {
  const double fraction = losses_.get_fraction_since(handshake.syn.sample.time);
  handshake.lost_fraction =
      fraction > 0 ? std::min(std::max(fraction, recent_fraction), kMaxRandomLoss) : 0;
  // Otherwise the handshakes from before an overload would outweigh those of its flood.
  const auto recorded_fraction = float(1 - *handshake.lost_fraction);
  handshake.syn.probability *= recorded_fraction;
  handshake.syn.rank *= recorded_fraction;
}

void HandshakeTracker::archive_handshakes() {
  const TimePoint end = settled_through_ - std::max(kLifetime + max_mirror_delay_, timeout_ + 1s);
  if (end - archived_through_ < kMinArchivedDuration) return;
  count_completion_paths(settled_through_ - 2 * (kMinAckTimeout + max_mirror_delay_) - 1s);
  std::vector<RetainedSample> samples;
  std::erase_if(recent_, [&](const JoinedSyn& handshake) {
    if (handshake.syn.sample.time > end) return false;
    if (is_known(handshake)) samples.push_back(handshake.syn);
    return true;
  });
  recent_partitions_.clear();
  history_.add_slice(std::move(samples), end - std::exchange(archived_through_, end));

  const TimePoint answer_end = std::min(end, settled_through_ - kMaxAckDelay);
  std::erase_if(expiries_, [&](const Expiry& expiry) {
    if (expiry.answer_time > answer_end) return false;
    const auto entry = connections_.find(expiry.syn_key);
    const bool is_latest = entry == connections_.end() || entry->second.answer_time <= answer_end;
    if (is_latest) connections_.erase(expiry.syn_key);
    awaited_acks_.erase(expiry.ack_key);
    return true;
  });
  if (!is_idle()) return;
  // Releases the memory that a flood left.
  connections_.rehash(0);
  awaited_acks_.rehash(0);
  expiries_.shrink_to_fit();
  recent_.shrink_to_fit();
  recent_partitions_.shrink_to_fit();
  unanswered_.shrink_to_fit();
}

// Counts the connections that were answered up to `end`, whose SYNs have been joined if they were
// kept.
void HandshakeTracker::count_completion_paths(TimePoint end) {
  const TimePoint start = std::exchange(paths_counted_through_, end);
  if (syn_thinning_time_ > start - kLifetime || !recent_gaps_.empty()) return;
  for (const Expiry& answer : expiries_) {
    if (answer.answer_time <= start || answer.answer_time > end) continue;
    const auto entry = connections_.find(answer.syn_key);
    if (entry == connections_.end() || !entry->second.is_completed) continue;
    if (!entry->second.has_syn) ++split_completion_count_;
    if (++completion_count_ < kMaxPathSampleCount) continue;
    completion_count_ /= 2;
    split_completion_count_ /= 2;
  }
}

// Returns the part of the missing ACKs that count. With per-packet load balancing over several
// links, clients' ACKs miss this link as often as their SYNs do, but a flood's always do.
double HandshakeTracker::get_expected_ack_fraction() const {
  if (split_completion_count_ < kMinSplitCompletionCount) return 1;
  const double whole_count = completion_count_ - split_completion_count_;
  return std::clamp(kMaxClientIncompleteRatio * whole_count / split_completion_count_,
                    kMinExpectedAckFraction, 1.0);
}

double HandshakeTracker::get_completion_factor() const {
  if (split_completion_count_ < kMinSplitCompletionCount) return 1;
  return completion_count_ / std::max<double>(1, completion_count_ - split_completion_count_);
}

std::string_view HandshakeTracker::get_recent_partitions() const {
  for (size_t index = recent_partitions_.size(); index < recent_.size(); ++index)
    recent_partitions_.push_back(char(get_sample_partition(recent_[index].syn.sample.input)));
  return recent_partitions_;
}

bool HandshakeTracker::is_known(const JoinedSyn& handshake) const {
  const TimePoint start = handshake.syn.sample.time - max_mirror_delay_;
  double lost_fraction = 0;
  for (const CoverageGap& gap : recent_gaps_) {
    if (gap.end >= start && gap.start - timeout_ <= handshake.answer_time) {
      lost_fraction = std::max(lost_fraction, gap.lost_fraction);
    }
  }
  if (handshake.answer_time > get_known_through() || lost_fraction == 1) return false;
  if (lost_fraction > 0 && handshake.lost_fraction > 0) lost_fraction = *handshake.lost_fraction;
  // An overloaded probe misses clients' ACKs as one of several links does.
  const double counted_fraction =
      lost_fraction > 0 ? kMaxClientIncompleteRatio * (1 - lost_fraction) / lost_fraction : 1;
  return handshake.syn.is_completed ||
         handshake.ack_rank < get_expected_ack_fraction() * std::min(counted_fraction, 1.0);
}

Duration HandshakeTracker::get_known_time(TimePoint start, TimePoint end) const {
  return subtract_gaps(start, end, gaps_);
}

Duration HandshakeTracker::get_sampled_time(TimePoint start, TimePoint end) const {
  return subtract_gaps(start, end, total_gaps_);
}

Duration HandshakeTracker::subtract_gaps(TimePoint start, TimePoint end,
                                         const Coverage& gaps) const {
  if (!start_time_) return {};
  start = std::max({start, *start_time_, settled_through_ - retention_});
  end = std::min(end, get_known_through());
  Duration known{};
  for (const CoverageGap& gap : gaps.get_gaps(start - max_mirror_delay_, end + timeout_)) {
    known += std::max<Duration>(gap.start - timeout_ - start, 0s);
    start = std::max(start, gap.end + max_mirror_delay_);
  }
  return known + std::max<Duration>(end - start, 0s);
}

}  // namespace bifrost
