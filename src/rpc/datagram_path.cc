#include "rpc/datagram_path.h"

#include <algorithm>
#include <cmath>

namespace bifrost {
namespace {

// The fraction of segments that may need a further round.
constexpr double kResidualLoss = 0.05;
constexpr double kLossWindowCount = 100;
constexpr size_t kMaxSendTimeCount = 2048;
constexpr Duration kMaxDatagramRoundTrip = 2s;
constexpr Duration kAcknowledgmentMargin = 15ms;
constexpr Duration kSilenceTimeout = 1s;
constexpr Duration kSilentRoundInterval = 250ms;
// On a slow path, the rate falls with the queue's delay, and is lowest from this delay on.
constexpr Duration kMaxSlowQueueDelay = 50ms;
// The part of a slow path's capacity that a manager may fill whatever the queue, as in a flood.
constexpr double kMinSlowPathShare = 1.0 / 16;
constexpr double kMinFloodLoss = 0.3;

}  // namespace

void DatagramPath::LossEstimate::update_counts(uint64_t sent_count, uint64_t received_count) {
  if (sent_count <= sent_count_ || received_count < received_count_) return;
  const auto new_sent_count = double(sent_count - std::exchange(sent_count_, sent_count));
  const auto new_received_count =
      double(received_count - std::exchange(received_count_, received_count));
  // An outage of any length counts as one window, so that the estimate recovers as fast.
  const double weight = std::min(new_sent_count, kLossWindowCount);
  const double decay = std::exp(-weight / kLossWindowCount);
  sent_weight_ = decay * sent_weight_ + weight;
  received_weight_ = std::min(
      sent_weight_, decay * received_weight_ + new_received_count * weight / new_sent_count);
}

void DatagramPath::set_initial_round_trip(Duration round_trip) {
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  if (!has_measured_round_trip_) round_trip_ = std::min(round_trip, kMaxDatagramRoundTrip);
}

void DatagramPath::record_sent(wire::Datagram& datagram, TimePoint now) {
  datagram.set_packet_number(++sent_count_);
  burst_index_ = std::exchange(burst_time_, now) == now ? burst_index_ + 1 : 0;
  datagram.set_burst_index(burst_index_);
  if (const auto capacity_bps = inbound_capacity_.get_capacity_bps())
    datagram.set_capacity_bps(*capacity_bps);
  if (send_times_.size() == kMaxSendTimeCount) send_times_.pop_front();
  send_times_.push_back(now);
  if (!datagram.ciphertext().empty() && !unanswered_since_) unanswered_since_ = now;
  if (received_count_ == 0) return;
  datagram.set_highest_packet_number(highest_received_number_);
  datagram.set_received_packet_count(received_count_);
  datagram.set_acknowledgment_delay_us(
      std::min<int64_t>((now - highest_received_time_) / 1us, UINT32_MAX));
}

void DatagramPath::record_received(const wire::Datagram& datagram, TimePoint now) {
  ++received_count_;
  inbound_capacity_.record_arrival(datagram, now);
  if (datagram.packet_number() > highest_received_number_) {
    highest_received_number_ = datagram.packet_number();
    highest_received_time_ = now;
    if (datagram.has_capacity_bps()) outbound_capacity_bps_ = datagram.capacity_bps();
    inbound_loss_.update_counts(highest_received_number_, received_count_);
  }
  const uint64_t reported_number = datagram.highest_packet_number();
  if (reported_number > sent_count_) return;
  outbound_loss_.update_counts(reported_number, datagram.received_packet_count());
  const uint64_t later_count = sent_count_ - reported_number;
  if (later_count >= send_times_.size()) return;
  unanswered_since_.reset();
  const auto later_times = send_times_.end() - static_cast<ptrdiff_t>(later_count);
  const Duration sample =
      std::clamp<Duration>(now - *(later_times - 1) - 1us * datagram.acknowledgment_delay_us(), 0s,
                           kMaxDatagramRoundTrip);
  send_times_.erase(send_times_.begin(), later_times);
  min_round_trip_ = std::min(min_round_trip_, sample);
  round_trip_ =
      std::exchange(has_measured_round_trip_, true) ? (3 * round_trip_ + sample) / 4 : sample;
}

SegmentScheduler::PathState DatagramPath::get_state(TimePoint now) const {
  const double loss = std::clamp(outbound_loss_.get_loss(), kResidualLoss, 0.99);
  const Duration round_interval = get_round_interval();
  const bool is_silent =
      unanswered_since_ && now - *unanswered_since_ > kSilenceTimeout + round_interval;
  return {.copy_count = std::min(int(std::ceil(std::log(kResidualLoss) / std::log(loss))),
                                 SegmentScheduler::kMaxCopyCount),
          .round_interval = round_interval + (is_silent ? kSilentRoundInterval : 0s),
          .is_silent = is_silent};
}

Duration DatagramPath::get_round_interval() const {
  return round_trip_ * 9 / 8 + kAcknowledgmentMargin;
}

bool DatagramPath::is_unanswered(TimePoint now) const {
  return unanswered_since_ && now - *unanswered_since_ > get_round_interval();
}

double DatagramPath::get_capacity_share(TimePoint now) const {
  const double loss = outbound_loss_.get_loss();
  // A flood toward this host delays and drops the acknowledgments, but the way out is free.
  if (get_state(now).is_silent || inbound_loss_.get_loss() > loss + kMinFloodLoss) return 1;
  const Duration queue_delay = is_unanswered(now)
                                   ? kMaxSlowQueueDelay
                                   : round_trip_ - std::min(min_round_trip_, round_trip_);
  return std::max(1 - to_seconds(queue_delay) / to_seconds(kMaxSlowQueueDelay),
                  kMinSlowPathShare / std::max(1 - loss, kMinSlowPathShare));
}

bool DatagramPath::has_little_loss() const {
  return std::max(inbound_loss_.get_loss(), outbound_loss_.get_loss()) < kResidualLoss;
}

}  // namespace bifrost
