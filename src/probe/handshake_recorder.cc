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

constexpr size_t kPrefetchDistance = 8;
constexpr size_t kKeysPerCacheLine = 8;
// A full buffer is halved. It holds the budget of a slice and a half.
constexpr double kBufferSeconds = 0.375;
constexpr auto kMaxSynCount = size_t(HandshakeRecorder::kMaxSynPps * kBufferSeconds);
// Keeping a SYN costs about four times as much as digesting it.
constexpr double kAffordableSynStride = 64;
constexpr Duration kMinSynPeriod = 200ms;
constexpr size_t kMaxGrownSynCount = 16384;
// A short slice may hold one burst, whose rate says nothing.
constexpr double kMinBurstCount = 4096;

uint32_t compute_next_max_rank(size_t count, uint32_t max_rank, Duration duration, double max_pps) {
  const double offered_count = double(count) * 0x1p32 / (max_rank + 1.0);
  const double max_count = std::max(max_pps * to_seconds(duration), kMinBurstCount);
  return uint32_t(UINT32_MAX / std::max(offered_count / max_count, 1.0));
}

// Halves the sampled flows until `records` has room. One repeated segment can exclude every flow.
template <typename Record>
void limit_by_rank(const auto& get_key, double max_pps, std::vector<Record>& records,
                   uint32_t& max_rank) {
  while (records.size() >= size_t(max_pps * kBufferSeconds)) {
    max_rank /= 2;
    std::erase_if(records, [&](const Record& record) {
      return get_flow_rank(get_key(record)) > max_rank || max_rank == 0;
    });
  }
}

}  // namespace

SegmentHash::SegmentHash(uint64_t seed) {
  std::ranges::generate(secrets_, std::mt19937_64(seed));
}

// Runs on every ACK, so it reads only the ports and an IPv4 client's address.
uint32_t SegmentHash::get_rank(const DigestInput& input, bool is_from_client) const {
  using boost::endian::load_little_u32;
  const uint32_t ports = load_little_u32(&input.bytes[DigestInput::kUpperLayerOffset]);
  const size_t client_offset =
      is_from_client ? DigestInput::kIpv4SourceOffset : DigestInput::kIpv4DestinationOffset;
  // For IPv6, kIpv4SourceOffset holds a fragment identification, which the answer lacks.
  const uint32_t client = input.is_ipv6() ? 0 : load_little_u32(&input.bytes[client_offset]);
  return get_flow_hash().get_rank(client, is_from_client ? ports : std::rotl(ports, 16));
}

SegmentKey SegmentHash::get_key(const DigestInput& input, bool is_from_client,
                                uint32_t number) const {
  using boost::endian::load_little_u64;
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
  const auto address_hash = uint32_t((addresses * (secrets_[4] | 1)) >> 32);
  return uint64_t{get_rank(input, is_from_client)} << 32 | uint32_t(address_hash + number);
}

SegmentKey SegmentHash::get_syn_key(const DigestInput& syn, uint32_t data_size) const {
  return get_key(syn, true, load_big_u32(&syn.bytes[kTcpSequenceOffset]) + 1 + data_size);
}

void HandshakeRecorder::add_packets(const PacketBatch& batch, const PacketColumns& columns,
                                    TimePoint now, uint32_t max_read_delay_ms) {
  visit_inputs(columns.select_handshake_flags(kTcpFlagSyn | kTcpFlagAck),
               [&](size_t index) { add_answer(batch.inputs[index], now); });
  const InputBits candidates = columns.select_destinations(servers_->get_subnet_filter());
  if (!has_any_input(candidates)) return;
  add_syns(batch, intersect_inputs(candidates, columns.select_handshake_flags(kTcpFlagSyn)), now,
           max_read_delay_ms);
  // A health check may acknowledge the SYN-ACK with its reset.
  const InputBits acks = intersect_inputs(
      candidates, unite_inputs(columns.select_handshake_flags(kTcpFlagAck),
                               columns.select_handshake_flags(kTcpFlagRst | kTcpFlagAck)));
  if (!has_any_input(acks)) return;
  if (segments_.acks.empty()) segments_.first_ack_time = now;
  segments_.last_ack_time = now;
  add_acks(batch, intersect_inputs(
                      acks, columns.select_flows(hash_.get_flow_hash(), segments_.max_ack_rank)));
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
    __builtin_prefetch(&syn + kPrefetchDistance, 1);
    syn.sample = {input, now};
    syn.max_read_delay_ms = max_read_delay_ms;
    syn.ttl = batch.ttls[index];
  };
  // Growth by doubling would copy, and fault in, the buffer twice at the start of a flood.
  if (segments_.syns.size() > kMaxGrownSynCount)
    segments_.syns.reserve(kMaxSynCount + PacketBatch::kCapacity);
  if (segments_.syn_stride == 1) {
    visit_inputs(syns, add_syn);
  } else {
    size_t index = skip_count_;
    for (; index < batch.packet_count; index += 1 + generate_skip_count()) {
      if (has_input(syns, index)) add_syn(index);
    }
    skip_count_ = index - batch.packet_count;
  }
  if (segments_.syns.size() >= kMaxSynCount) halve_syns();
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
  // With TCP Fast Open, the SYN-ACK may carry the response, which the ACK then covers.
  const uint32_t data_size = get_tcp_data_size(input);
  const uint32_t next_sequence = load_big_u32(&input.bytes[kTcpSequenceOffset]) + 1 + data_size;
  const AnswerRecord answer{
      server,
      get_network_number(get_destination_key(input)),
      hash_.get_key(input, false, load_big_u32(&input.bytes[kTcpAcknowledgmentOffset])),
      hash_.get_key(input, false, next_sequence),
      now,
      data_size};
  if (get_flow_rank(answer.syn_key) > segments_.max_answer_rank) return;
  segments_.answers.push_back(answer);
  limit_by_rank(std::mem_fn(&AnswerRecord::syn_key), kMaxAnswerPps, segments_.answers,
                segments_.max_answer_rank);
}

[[gnu::flatten]] void HandshakeRecorder::add_acks(const PacketBatch& batch, const InputBits& acks) {
  PacketColumn<SegmentKey> keys;
  size_t key_count = 0;
  SegmentKey previous_key = segments_.acks.empty() ? 0 : segments_.acks.back();
  const SegmentHash hash = hash_;
  visit_inputs(servers_->refine_selection(batch, acks), [&](size_t index) {
    const DigestInput& input = batch.inputs[index];
    if (!input.get_tcp_flags()) return;
    const SegmentKey key =
        hash.get_key(input, true, load_big_u32(&input.bytes[kTcpAcknowledgmentOffset]));
    // The segments of an upload repeat one key.
    if (std::exchange(previous_key, key) == key) [[unlikely]] {
      return;
    }
    keys[key_count++] = key;
  });
  segments_.acks.insert(segments_.acks.end(), keys.begin(), keys.begin() + key_count);
  // The next batch probably adds as many keys, and the lock's release waits for their stores.
  for (size_t offset = 0; offset <= key_count; offset += kKeysPerCacheLine) {
    __builtin_prefetch(std::to_address(segments_.acks.end()) + offset, 1);
  }
  limit_by_rank(std::identity(), kMaxAckPps, segments_.acks, segments_.max_ack_rank);
}

uint32_t HandshakeRecorder::compute_next_syn_stride(Duration duration) {
  syn_period_.duration += duration;
  syn_period_.kept_count += segments_.syns.size();
  syn_period_.offered_count += double(segments_.syns.size()) * segments_.syn_stride;
  if (syn_period_.duration < kMinSynPeriod && syn_period_.kept_count < kMaxSynCount) {
    return segments_.syn_stride;
  }
  const SynPeriod period = std::exchange(syn_period_, {});
  const double offered_pps = period.offered_count / to_seconds(period.duration);
  const double kept_pps = std::clamp(offered_pps / kAffordableSynStride, kMinSynPps, kMaxSynPps);
  return std::max(uint32_t(std::ceil(offered_pps / kept_pps)), 1U);
}

HandshakeSegments HandshakeRecorder::take_segments(Duration duration,
                                                   std::vector<RetainedSample> syn_buffer) {
  syn_buffer.clear();
  if (syn_buffer.capacity() > 4 * segments_.syns.size()) syn_buffer.shrink_to_fit();
  HandshakeSegments next{
      .syns = std::move(syn_buffer),
      .syn_stride = compute_next_syn_stride(duration),
      .max_answer_rank = compute_next_max_rank(segments_.answers.size(), segments_.max_answer_rank,
                                               duration, kMaxAnswerPps),
      .max_ack_rank = compute_next_max_rank(segments_.acks.size(), segments_.max_ack_rank, duration,
                                            kMaxAckPps)};
  next.acks.reserve(segments_.acks.size() + segments_.acks.size() / 8);
  HandshakeSegments taken = std::exchange(segments_, std::move(next));
  if (segments_.syn_stride != taken.syn_stride) skip_count_ = generate_skip_count();
  return taken;
}

}  // namespace bifrost
