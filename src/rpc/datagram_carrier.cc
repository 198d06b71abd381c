#include "rpc/datagram_carrier.h"

namespace bifrost {
namespace {

// 20 Mbit/s.
constexpr double kMaxDatagramsPerSecond = 2500;
constexpr double kMaxUnansweredDatagramsPerSecond = 500;
constexpr double kMaxDatagramBurstCount = 100;
// Further copies follow after kSendInterval, so that one full queue does not drop them all.
constexpr size_t kMaxConsecutiveCopyCount = 8;
constexpr size_t kMaxReportedRangeCount = 24;
// Lets the peer keep measuring the capacity.
constexpr size_t kMinPacedBurstCount = 3;
constexpr uint32_t kMinCapacityBps = 128'000;
constexpr Duration kMaxPacingDelay = 1s;
constexpr uint32_t kProbeDatagramCount = 24;
constexpr size_t kProbePaddingBytes = 600;

// The padding's tag and length take 3 bytes.
void pad_datagram(wire::Datagram& datagram) {
  datagram.clear_padding();
  datagram.set_padding(std::string(kMaxDatagramBytes - datagram.ByteSizeLong() - 3, '\0'));
}

}  // namespace

DatagramCarrier::DatagramCarrier(DatagramPort& port, SocketAddress destination,
                                 std::string connection_id, Phase phase, TimePoint now)
    : port_(port),
      destination_(destination),
      connection_id_(std::move(connection_id)),
      phase_(phase),
      send_budget_(kMaxDatagramBurstCount, now) {}

void DatagramCarrier::record_datagram(const wire::Datagram& datagram, SegmentScheduler& outgoing,
                                      TimePoint now) {
  path_.record_received(datagram, now);
  if (datagram.has_capacity_bps())
    port_.get_slow_paths().record_capacity(datagram.capacity_bps(), now);
  peer_lacks_tcp_ |= datagram.lacks_tcp();
  may_reply_ = datagram.ByteSizeLong() + 1 >= kMaxDatagramBytes;
  if (!datagram.ciphertext().empty())
    pending_acknowledgment_count_ = path_.get_state(now).copy_count;
  if (datagram.burst_index() + 1 == kProbeDatagramCount && !datagram.padding().empty())
    pending_acknowledgment_count_ = std::max(pending_acknowledgment_count_, 1);
  uint64_t offset = datagram.received_offset();
  if (offset > outgoing.get_end_offset()) return;
  peer_offset_ = std::max(peer_offset_, offset);
  outgoing.acknowledge_through(offset);
  for (int index = 0; index + 1 < datagram.received_ranges_size(); index += 2) {
    const uint64_t begin = offset + datagram.received_ranges(index);
    offset = begin + datagram.received_ranges(index + 1);
    outgoing.acknowledge_range({begin, offset});
  }
}

std::optional<Duration> DatagramCarrier::send_datagrams(SegmentScheduler* outgoing,
                                                        const ReassemblyBuffer& incoming,
                                                        TimePoint now) {
  const SegmentScheduler::PathState path = path_.get_state(now);
  const size_t waiting_count = outgoing != nullptr ? outgoing->start_rounds(path, now) : 0;
  if (phase_ == Phase::kDialing) pending_acknowledgment_count_ = 1;
  const size_t max_count = kMaxConsecutiveCopyCount * std::max<size_t>(waiting_count, 1);
  wire::Datagram datagram = make_datagram(incoming);
  bool has_segments = waiting_count > 0;
  const auto is_paced = [&](size_t count) {
    return has_slow_path(now) && paced_time_ > now && (count == 0 || count >= kMinPacedBurstCount);
  };
  for (size_t count = 0; count < max_count && (has_segments || pending_acknowledgment_count_ > 0) &&
                         !is_paced(count) && reserve_datagram(now);
       ++count) {
    const auto segment = has_segments ? outgoing->take_segment(now) : std::nullopt;
    has_segments = segment.has_value();
    if (!segment && pending_acknowledgment_count_ == 0) break;
    datagram.set_offset(segment ? segment->offset : 0);
    datagram.mutable_ciphertext()->assign(segment ? segment->bytes : std::string_view());
    send_datagram(datagram, now);
  }
  if (phase_ == Phase::kAccepting) return std::nullopt;
  if (has_segments || pending_acknowledgment_count_ > 0 || phase_ == Phase::kDialing) {
    return kSendInterval;
  }
  if (outgoing == nullptr || outgoing->get_unacknowledged_bytes() == 0) return std::nullopt;
  return std::max(path.round_interval / 4, kSendInterval);
}

void DatagramCarrier::send_single_copies(SegmentScheduler& outgoing,
                                         const ReassemblyBuffer& incoming, TimePoint now) {
  const SegmentScheduler::PathState path{.round_interval = path_.get_state(now).round_interval};
  wire::Datagram datagram = make_datagram(incoming);
  while (outgoing.start_rounds(path, now) > 0) {
    while (const auto segment = outgoing.take_segment(now)) {
      if (!port_.reserve_datagram()) return;
      datagram.set_offset(segment->offset);
      datagram.mutable_ciphertext()->assign(segment->bytes);
      send_datagram(datagram, now);
    }
  }
}

void DatagramCarrier::send_capacity_probe(const ReassemblyBuffer& incoming, TimePoint now) {
  wire::Datagram datagram = make_datagram(incoming);
  datagram.set_padding(std::string(kProbePaddingBytes, '\0'));
  for (uint32_t count = 0; count < kProbeDatagramCount && port_.reserve_datagram(); ++count)
    send_datagram(datagram, now);
}

void DatagramCarrier::send_reset() {
  if (phase_ == Phase::kAccepting) return;
  wire::Datagram datagram;
  datagram.set_type(wire::Datagram::TYPE_RESET);
  datagram.set_connection_id(connection_id_);
  port_.send_datagram(destination_, datagram);
}

uint32_t DatagramCarrier::get_capacity_bps(TimePoint now) const {
  return path_.get_outbound_capacity_bps().value_or(
      port_.get_slow_paths().get_default_capacity_bps(now));
}

bool DatagramCarrier::reserve_datagram(TimePoint now) {
  // In a longer silence each segment has few copies, and orders wait behind the backlog.
  const bool may_be_queued = path_.is_unanswered(now) && !path_.get_state(now).is_silent;
  const double rate = may_be_queued ? kMaxUnansweredDatagramsPerSecond : kMaxDatagramsPerSecond;
  return (phase_ != Phase::kAccepting || may_reply_) && send_budget_.take_token(rate, now) &&
         port_.reserve_datagram();
}

wire::Datagram DatagramCarrier::make_datagram(const ReassemblyBuffer& incoming) const {
  wire::Datagram datagram;
  datagram.set_connection_id(connection_id_);
  datagram.set_lacks_tcp(lacks_tcp_);
  uint64_t offset = incoming.get_offset();
  datagram.set_received_offset(offset);
  for (const ByteRange& range : incoming.list_ranges(kMaxReportedRangeCount)) {
    datagram.add_received_ranges(range.begin - offset);
    datagram.add_received_ranges(range.end - range.begin);
    offset = range.end;
  }
  return datagram;
}

void DatagramCarrier::send_datagram(wire::Datagram& datagram, TimePoint now) {
  path_.record_sent(datagram, now);
  if (phase_ == Phase::kDialing) pad_datagram(datagram);
  port_.send_datagram(destination_, datagram);
  if (has_slow_path(now)) {
    const double rate_bps = std::max(get_capacity_bps(now), kMinCapacityBps) *
                            path_.get_capacity_share(now) /
                            double(port_.get_slow_paths().count_sender(counted_time_, now));
    paced_time_ = std::min(std::max(paced_time_, now - kSendInterval) +
                               from_seconds(get_transmitted_bits(datagram) / rate_bps),
                           now + kMaxPacingDelay);
  }
  pending_acknowledgment_count_ = std::max(pending_acknowledgment_count_ - 1, 0);
  may_reply_ = false;
}

}  // namespace bifrost
