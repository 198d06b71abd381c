#include "probe/handshake_recorder.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <utility>

namespace bifrost {
namespace {

constexpr size_t kTcpSequenceOffset = DigestInput::kUpperLayerOffset + 4;
constexpr size_t kTcpAcknowledgmentOffset = DigestInput::kUpperLayerOffset + 8;
constexpr size_t kTcpFlagsOffset = DigestInput::kUpperLayerOffset + 13;
constexpr uint8_t kHandshakeFlags = kTcpFlagSyn | kTcpFlagRst | kTcpFlagAck;

// A full buffer is halved. It holds the budget of a slice and a half.
constexpr double kBufferSeconds = 0.375;
// The rate in a shorter slice is mostly that of one burst.
constexpr double kMinRateSeconds = 0.1;

[[gnu::always_inline]] inline uint64_t fold_product(uint64_t left, uint64_t right) {
  const __uint128_t product = __uint128_t{left} * right;
  return uint64_t(product >> 64) ^ uint64_t(product);
}

// The inputs whose byte at the offset of the TCP flags has each flag, whatever their protocol. The
// bits beyond the batch's last input are undefined.
struct FlagBits {
  InputBits syns{};
  InputBits acks{};
};

FlagBits read_flag_bits(const PacketBatch& batch) {
  FlagBits bits;
  for (size_t start = 0; start < batch.packet_count; start += 8) {
    uint64_t flags = 0;
#pragma GCC unroll 8
    for (size_t offset = 0; offset < 8; ++offset) {
      flags |= uint64_t{batch.inputs[start + offset].bytes[kTcpFlagsOffset]} << 8 * offset;
    }
    // The product has the lowest bit of each byte in its top byte.
    const auto gather_bits = [&](uint8_t flag) {
      return (flags / flag & 0x0101010101010101) * 0x0102040810204080 >> 56 << start % 64;
    };
    bits.syns[start / 64] |= gather_bits(kTcpFlagSyn);
    bits.acks[start / 64] |= gather_bits(kTcpFlagAck);
  }
  return bits;
}

// Returns the factor by which sampling must reduce `count` packets to stay within `max_pps`.
double compute_reduction(double count, Duration duration, double max_pps) {
  return std::max(count / (max_pps * std::max(to_seconds(duration), kMinRateSeconds)), 1.0);
}

uint32_t compute_next_max_rank(size_t count, uint32_t max_rank, Duration duration, double max_pps) {
  const double offered_count = double(count) * 0x1p32 / (max_rank + 1.0);
  return uint32_t(UINT32_MAX / compute_reduction(offered_count, duration, max_pps));
}

// Appends `record` if its flow is sampled.
template <typename Record>
void append_by_rank(const Record& record, const auto& get_key, double max_pps,
                    std::vector<Record>& records, uint32_t& max_rank) {
  if (get_flow_rank(get_key(record)) > max_rank) return;
  records.push_back(record);
  const auto capacity = size_t(max_pps * kBufferSeconds);
  if (records.size() < capacity) return;
  do {
    max_rank /= 2;
    std::erase_if(records, [&](const Record& kept) {
      return get_flow_rank(get_key(kept)) > max_rank || max_rank == 0;
    });
  } while (records.size() > capacity / 4 * 3);
}

}  // namespace

SegmentHash::SegmentHash(uint64_t seed) {
  std::ranges::generate(secrets_, std::mt19937_64(seed));
}

SegmentKey SegmentHash::get_key(const DigestInput& input, bool is_from_client,
                                uint32_t number) const {
  using boost::endian::load_little_u32;
  using boost::endian::load_little_u64;
  const uint32_t ports = load_little_u32(&input.bytes[DigestInput::kUpperLayerOffset]);
  uint64_t addresses = load_little_u64(&input.bytes[DigestInput::kIpv4SourceOffset]);
  if (input.is_ipv6()) {
    const uint8_t* client = &input.bytes[DigestInput::kIpv6SourceOffset];
    const uint8_t* server = &input.bytes[DigestInput::kIpv6DestinationOffset];
    if (!is_from_client) std::swap(client, server);
    addresses = fold_product(load_little_u64(client) ^ secrets_[0],
                             load_little_u64(client + 8) ^ secrets_[1]) ^
                fold_product(load_little_u64(server) ^ secrets_[2],
                             load_little_u64(server + 8) ^ secrets_[3]);
  } else if (!is_from_client) {
    addresses = std::rotl(addresses, 32);
  }
  const uint64_t flow = fold_product(addresses ^ secrets_[4],
                                     (is_from_client ? ports : std::rotl(ports, 16)) ^ secrets_[0]);
  return flow * 0x9e3779b97f4a7c15 ^ number;
}

SegmentKey SegmentHash::get_syn_key(const DigestInput& syn, uint32_t data_size) const {
  return get_key(syn, true, load_big_u32(&syn.bytes[kTcpSequenceOffset]) + 1 + data_size);
}

void HandshakeRecorder::add_packets(const PacketBatch& batch, const InputBits& candidates,
                                    TimePoint now, uint32_t max_read_delay_ms) {
  const FlagBits flags = read_flag_bits(batch);
  InputBits syns;
  InputBits answers;
  InputBits acks;
  const InputBits all = InputSet::make_full(batch.packet_count).words;
  for (size_t word = 0; word < all.size(); ++word) {
    syns[word] = flags.syns[word] & ~flags.acks[word] & candidates[word];
    answers[word] = flags.syns[word] & flags.acks[word] & all[word];
    acks[word] = ~flags.syns[word] & flags.acks[word] & candidates[word];
  }
  add_syns(batch, syns, now, max_read_delay_ms);
  visit_inputs(answers, [&](size_t index) { add_answer(batch.inputs[index], now); });
  visit_inputs(acks, [&](size_t index) { add_ack(batch.inputs[index]); });
}

void HandshakeRecorder::add_syns(const PacketBatch& batch, const InputBits& syns, TimePoint now,
                                 uint32_t max_read_delay_ms) {
  const auto add_syn = [&](size_t index) {
    const DigestInput& input = batch.inputs[index];
    if (!servers_->may_contain(input) ||
        (input.get_tcp_flags().value_or(0) & kHandshakeFlags) != kTcpFlagSyn) {
      return;
    }
    RetainedSample& syn = segments_.syns.emplace_back();
    syn.sample = {input, now};
    syn.max_read_delay_ms = max_read_delay_ms;
    syn.ttl = batch.ttls[index];
  };
  if (segments_.syn_stride == 1) {
    visit_inputs(syns, add_syn);
  } else {
    size_t index = skip_count_;
    for (; index < batch.packet_count; index += 1 + generate_skip_count()) {
      if (has_input(syns, index)) add_syn(index);
    }
    skip_count_ = index - batch.packet_count;
  }
  if (segments_.syns.size() >= size_t(kMaxSynPps * kBufferSeconds)) halve_syns();
}

void HandshakeRecorder::halve_syns() {
  std::vector<RetainedSample>& syns = segments_.syns;
  segments_.syn_stride *= 2;
  for (size_t kept = 0; kept < syns.size() / 2; ++kept) {
    syns[kept] = syns[2 * kept + (random_.generate_fraction() < 0.5 ? 0 : 1)];
  }
  syns.resize(syns.size() / 2);
}

// Uniform, with the mean syn_stride - 1.
uint32_t HandshakeRecorder::generate_skip_count() {
  return uint32_t(random_.generate_fraction() * (2 * segments_.syn_stride - 1));
}

void HandshakeRecorder::add_answer(const DigestInput& input, TimePoint now) {
  if ((input.get_tcp_flags().value_or(0) & kHandshakeFlags) != (kTcpFlagSyn | kTcpFlagAck)) return;
  const AddressKey server = get_source_key(input);
  if (!servers_->may_contain(server) || !servers_->contains(server)) return;
  const AnswerRecord answer{
      server, get_network_number(get_destination_key(input)),
      hash_.get_key(input, false, load_big_u32(&input.bytes[kTcpAcknowledgmentOffset])),
      hash_.get_key(input, false, load_big_u32(&input.bytes[kTcpSequenceOffset]) + 1), now};
  append_by_rank(answer, std::mem_fn(&AnswerRecord::syn_key), kMaxAnswerPps, segments_.answers,
                 segments_.max_answer_rank);
}

void HandshakeRecorder::add_ack(const DigestInput& input) {
  if ((input.get_tcp_flags().value_or(0) & kHandshakeFlags) != kTcpFlagAck ||
      !servers_->may_contain(input)) {
    return;
  }
  const SegmentKey key =
      hash_.get_key(input, true, load_big_u32(&input.bytes[kTcpAcknowledgmentOffset]));
  // The segments of an upload all acknowledge the same number.
  if (!segments_.acks.empty() && segments_.acks.back() == key) return;
  append_by_rank(key, std::identity(), kMaxAckPps, segments_.acks, segments_.max_ack_rank);
}

HandshakeSegments HandshakeRecorder::take_segments(Duration duration,
                                                   std::vector<RetainedSample> syn_buffer) {
  syn_buffer.clear();
  const double syn_count = double(segments_.syns.size()) * segments_.syn_stride;
  HandshakeSegments next{
      .syns = std::move(syn_buffer),
      .syn_stride = uint32_t(std::ceil(compute_reduction(syn_count, duration, kMaxSynPps))),
      .max_answer_rank = compute_next_max_rank(segments_.answers.size(), segments_.max_answer_rank,
                                               duration, kMaxAnswerPps),
      .max_ack_rank = compute_next_max_rank(segments_.acks.size(), segments_.max_ack_rank, duration,
                                            kMaxAckPps)};
  next.acks.reserve(segments_.acks.size());
  HandshakeSegments taken = std::exchange(segments_, std::move(next));
  if (segments_.syn_stride != taken.syn_stride) skip_count_ = generate_skip_count();
  return taken;
}

}  // namespace bifrost
