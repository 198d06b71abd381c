#include "probe/flow_table.h"

#include "probe/handshake_recorder.h"
#include "probe/sent_segments.h"

namespace bifrost {
namespace {

// Linux retransmits a SYN-ACK for 31 s.
constexpr Duration kMaxRequestIdleTime = 45s;
constexpr Duration kMaxFlowIdleTime = 10s;
constexpr size_t kBaseGenerationSize = 190'000;  // Takes 4 MiB.
constexpr Duration kBudgetPeriod = 125ms;
// A segment advances the sequence numbers by at most this much.
constexpr uint64_t kMaxSegmentSize = 9000;
constexpr uint64_t kSequenceMargin = 1 << 16;
constexpr uint16_t kQuicPort = 443;
// A client's socket has one peer, but a stub resolver has up to three servers.
constexpr uint32_t kMaxStubServerCount = 3;

// Returns `limits`, raised for packets at `rate`. A round's samples are up to 3 s old, and their
// proofs a round trip older.
FlowPartition::Limits size_partition(FlowPartition::Limits limits, PacketRate rate) {
  constexpr double kMinRetentionSeconds = 5;
  constexpr double kMaxEntryCount = 50e6;  // Takes 1 GiB.
  constexpr double kMaxBurstFactor = 2;
  limits.max_entry_count = std::max(
      limits.max_entry_count, size_t(std::min(kMinRetentionSeconds * rate.pps, kMaxEntryCount)));
  limits.max_pps = std::max(limits.max_pps, kMaxBurstFactor * rate.pps);
  return limits;
}

uint32_t get_max_peer_count(uint16_t remote_port) {
  return remote_port == kDnsServerPort ? kMaxStubServerCount : 1;
}

bool may_be_client_port(uint16_t local_port, uint16_t remote_port) {
  return local_port >= kMinEphemeralPort ||
         (local_port >= kMinClientPort && local_port > remote_port);
}

// True for the packets that a server sends only after a handshake: QUIC's with a short header that
// are too long for a stateless reset (RFC 9000 10.3, 17.3), and WireGuard's transport data.
bool is_authenticated_datagram(const DigestInput& sent) {
  constexpr uint16_t kMinQuicDataLength = 1200;
  constexpr uint32_t kWireGuardDataHeader = 0x04000000;
  const uint32_t header = load_big_u32(&sent.bytes[DigestInput::kUpperLayerOffset + 8]);
  if (sent.get_source_port() == kQuicPort)
    return header >> 30 == 1 && sent.get_upper_layer_length() >= kMinQuicDataLength;
  return header == kWireGuardDataHeader && sent.get_source_port() >= kMinClientPort;
}

// Raises `match` to `role`, if the entries of `key` in `partition` include one that `accepts`.
void match_entries(const FlowPartition& partition, FlowKey key, TimePoint time, wire::FlowRole role,
                   const auto& accepts, FlowMatch& match) {
  partition.visit_entries(key, time, [&](const FlowEntry& entry, double sent_pps) {
    match.sent_pps = std::max(match.sent_pps, sent_pps);
    match.role = std::max(match.role, accepts(entry) ? role : wire::FLOW_ROLE_SERVER);
  });
}

InputBits select_ipv4_sources(const PacketBatch& batch, const PacketColumns& columns,
                              const PrefixIndex& hosts, const InputBits& candidates) {
  constexpr size_t kMinVectorSearchCount = 48;  // The vector search tests the whole batch.
  if (count_inputs(candidates) >= kMinVectorSearchCount)
    return columns.select_ipv4_sources(hosts.get_ipv4_addresses());
  return select_inputs(candidates, [&](size_t index) {
    return hosts.contains(get_source_key(batch.inputs[index]));
  });
}

// Only a missing proof can have been lost.
void mark_if_forgotten(const FlowPartition& partition, TimePoint time, FlowMatch& match) {
  match.is_forgotten |= match.role <= wire::FLOW_ROLE_SERVER && partition.has_forgotten(time);
}

bool accept_entry(const FlowEntry& /*entry*/) {
  return true;
}

}  // namespace

// Each generation repeats the active flows, so large ones take less memory in all. An eviction
// removes at most an eighth of a large partition.
FlowPartition::FlowPartition(Limits limits, uint64_t seed)
    : limits_(limits),
      max_generation_size_(kBaseGenerationSize *
                           std::bit_floor(std::clamp<size_t>(
                               limits.max_entry_count / 8 / kBaseGenerationSize, 1, 4))),
      hash_{seed} {}

void FlowPartition::start_batch(TimePoint now) {
  now_ = now;
  if (budget_time_ <= now - kBudgetPeriod) {
    if (packet_count_ > max_packet_count_) exceeded_budget_times_.push_back(budget_time_);
    budget_time_ = now;
    packet_count_ = 0;
    max_packet_count_ = size_t(limits_.max_pps * to_seconds(kBudgetPeriod));
  }
  current_ = nullptr;
}

void FlowPartition::select_generation() {
  if (generations_.empty() || generations_.back().start <= now_ - kGenerationDuration ||
      generations_.back().entries.size() >= max_generation_size_) {
    const size_t expected_size = generations_.empty() ? 0 : generations_.back().entries.size();
    while (get_entry_count() + max_generation_size_ > limits_.max_entry_count) {
      evicted_through_ = generations_.front().end;
      generations_.pop_front();
    }
    generations_.push_back({now_, now_, FlowMap(expected_size)});
  }
  current_ = &generations_.back();
  current_->end = now_;
  start_ms_ = to_milliseconds(now_ - current_->start);
}

// The loops are short, so that many packets' cache misses overlap.
void FlowPartition::add_packets(std::span<FlowKey> keys, std::span<const uint32_t> numbers) {
  packet_count_ += keys.size();
  FlowMap& current_entries = get_current_generation().entries;
  current_entries.reserve_entries(keys.size());
  FlowMap entries = std::move(current_entries);  // No store can alias a local's members.
  const KeyedFlowHash hash = hash_;
  const uint32_t start_ms = start_ms_;
  for (FlowKey& key : keys) entries.prefetch(key = hash(key));
  for (size_t index = 0; index < keys.size(); ++index)
    entries.add_packet(keys[index], start_ms).number = numbers[index];
  current_entries = std::move(entries);
}

void FlowPartition::remove_generations_before(TimePoint time) {
  while (!generations_.empty() && generations_.front().end < time - limits_.max_idle_time)
    generations_.pop_front();
  while (!exceeded_budget_times_.empty() &&
         exceeded_budget_times_.front() < time - kMaxFlowIdleTime)
    exceeded_budget_times_.pop_front();
}

bool FlowPartition::has_forgotten(TimePoint time) const {
  const TimePoint start = time - kMaxReplyDelay;
  const auto overlaps = [&](TimePoint budget_time) {
    return start - kBudgetPeriod <= budget_time && budget_time <= time + kMaxReplyDelay;
  };
  const auto exceeded = std::ranges::lower_bound(exceeded_budget_times_, start - kBudgetPeriod);
  return start <= evicted_through_ ||
         (exceeded != exceeded_budget_times_.end() && overlaps(*exceeded)) ||
         (packet_count_ > max_packet_count_ && overlaps(budget_time_));
}

size_t FlowPartition::get_entry_count() const {
  size_t count = 0;
  for (const Generation& generation : generations_) count += generation.entries.size();
  return count;
}

// At most a quarter of a link's packets are taken to be requests, or answers on distinct flows.
FlowTable::FlowTable(uint64_t seed, PacketRate link_rate)
    : hash_{seed},
      requests_(size_partition({800'000, 1 << 19, kMaxRequestIdleTime}, link_rate * 0.25), seed),
      connections_(size_partition({800'000, 1 << 21, kMaxFlowIdleTime}, link_rate), seed),
      sessions_(size_partition({800'000, 1 << 21, kMaxFlowIdleTime}, link_rate), seed),
      answers_(size_partition({1'200'000, 1 << 21, kMaxFlowIdleTime}, link_rate * 0.25), seed) {}

[[gnu::flatten]] void FlowTable::add_packets(const PacketBatch& batch, const PacketColumns& columns,
                                             const PrefixIndex& hosts, TimePoint now) {
  const InputBits candidates = columns.select_sources(hosts.get_subnet_filter());
  if (!has_any_input(candidates)) return;
  for (FlowPartition* partition : {&requests_, &connections_, &sessions_, &answers_})
    partition->start_batch(now);
  const TimePoint second_start = std::chrono::floor<std::chrono::seconds>(now);
  if (host_seconds_.empty() || host_seconds_.back().start < second_start)
    host_seconds_.push_back({second_start, decltype(HostSecond::hosts)(0, hash_)});
  const InputBits ipv4_sent = select_ipv4_sources(
      batch, columns, hosts, subtract_inputs(candidates, columns.select_ipv6()));
  const InputBits ipv6_sent =
      select_inputs(intersect_inputs(candidates, columns.select_ipv6()), [&](size_t index) {
        const AddressKey source = get_source_key(batch.inputs[index]);
        return hosts.may_contain(source) && hosts.contains(source);
      });
  const InputBits segments = add_ipv4_segments(
      batch, intersect_inputs(ipv4_sent, columns.select_handshake_flags(kTcpFlagAck)));
  add_other_packets(batch, subtract_inputs(unite_inputs(ipv4_sent, ipv6_sent), segments));
}

[[gnu::noinline, gnu::flatten]] InputBits FlowTable::add_ipv4_segments(const PacketBatch& batch,
                                                                       InputBits acks) {
  if (!connections_.has_budget()) {
    acks = select_inputs(acks, [&](size_t index) { return is_ipv4_segment(batch.inputs[index]); });
    connections_.skip_packets(count_inputs(acks));
    return acks;
  }
  SentSegments segments(batch, acks);
  acks = segments.inputs;
  if (segments.count == 0) return acks;
  connections_.add_packets({segments.keys.data(), segments.count}, segments.next_sequences);
  if (host_seconds_.back().hosts.size() < kMaxHostCount)
    visit_inputs(acks,
                 [&](size_t index) { count_host_packet(batch.inputs[index], wire::VECTOR_ANY); });
  return acks;
}

[[gnu::noinline, gnu::flatten]] void FlowTable::add_other_packets(const PacketBatch& batch,
                                                                  const InputBits& packets) {
  PacketColumn<FlowKey> keys;
  const InputBits recorded = select_inputs(packets, [&](size_t index) {
    const DigestInput& input = batch.inputs[index];
    if (input.get_fragment_offset() != 0) return false;
    // A reset says that there is no flow.
    if (const auto flags = input.get_tcp_flags();
        flags && ((*flags & kTcpFlagRst) != 0 || !get_segment_partition(*flags).admit_packet())) {
      return false;
    }
    keys[index] = get_flow_key(input, FlowDirection::kSent);
    prefetch_flow(input, keys[index]);
    return true;
  });
  visit_inputs(recorded, [&](size_t index) {
    const DigestInput& input = batch.inputs[index];
    if (const auto vector = add_packet(input, keys[index])) count_host_packet(input, *vector);
  });
}

// Beyond kMaxHostCount this is sample-and-hold (Estan and Varghese): one answer in `stride` adds
// its host and stands for that many, so the count of any host or prefix stays unbiased.
void FlowTable::count_host_packet(const DigestInput& sent, Vector answered_vector) {
  constexpr uint32_t kMinStride = 16;
  constexpr size_t kHostCountPerStride = 512;
  auto& counts = host_seconds_.back().hosts;
  const bool is_answer = answered_vector != wire::VECTOR_ANY;
  if (!is_answer && counts.size() >= kMaxHostCount) return;
  auto host = counts.find(get_source_key(sent));
  uint32_t stride = 1;
  if (host == counts.end()) {
    if (counts.size() >= kMaxHostCount) {
      stride = kMinStride << (counts.size() - kMaxHostCount) / kHostCountPerStride;
      if ((hash_(++uncounted_answer_count_) & (stride - 1)) != 0) return;
    }
    host = counts.try_emplace(get_source_key(sent)).first;
  }
  if (is_answer) host->second[answered_vector] += stride;
}

FlowPartition& FlowTable::get_segment_partition(uint8_t flags) {
  if ((flags & kTcpFlagSyn) == 0) return connections_;
  return (flags & kTcpFlagAck) == 0 ? requests_ : answers_;
}

// Covers the kinds of packets of which each may begin a flow.
[[gnu::always_inline]] inline void FlowTable::prefetch_flow(const DigestInput& sent, FlowKey key) {
  if (const auto flags = sent.get_tcp_flags()) {
    get_segment_partition(*flags).prefetch(key);
  } else if (is_dns_query(sent)) {
    requests_.prefetch(get_request_key(key, sent));
  } else {
    answers_.prefetch(key);
    sessions_.prefetch(key);
  }
}

std::optional<Vector> FlowTable::add_packet(const DigestInput& sent, FlowKey key) {
  if (const auto flags = sent.get_tcp_flags()) return add_segment(sent, key, *flags);
  if (sent.get_protocol() == kProtocolUdp && sent.get_source_port()) return add_datagram(sent, key);
  const bool is_icmp = sent.get_protocol() == (sent.is_ipv6() ? kProtocolIcmpv6 : kProtocolIcmp);
  if (is_icmp_error(sent)) return std::nullopt;
  return add_answer(key, is_icmp ? wire::VECTOR_ICMP : wire::VECTOR_ANY);
}

Vector FlowTable::add_segment(const DigestInput& sent, FlowKey key, uint8_t flags) {
  FlowPartition& partition = get_segment_partition(flags);
  partition.add_packet(key).number = get_next_sequence(sent, flags);
  if (&partition != &answers_) return wire::VECTOR_ANY;
  answers_.add_packet(get_socket_key(sent, FlowDirection::kSent));
  return wire::VECTOR_TCP_SYN;
}

std::optional<Vector> FlowTable::add_datagram(const DigestInput& sent, FlowKey key) {
  const uint16_t remote_port = *sent.get_destination_port();
  if (is_dns_query(sent)) {
    if (!requests_.admit_packet()) return std::nullopt;
    requests_.add_packet(get_request_key(key, sent));
    return wire::VECTOR_ANY;
  }
  if (is_authenticated_datagram(sent)) {
    if (!sessions_.admit_packet()) return std::nullopt;
    sessions_.add_packet(key).number = 1;
    return wire::VECTOR_UDP;
  }
  if (!may_be_client_port(*sent.get_source_port(), remote_port))
    return add_answer(key, wire::VECTOR_UDP);
  if (!sessions_.admit_packet()) return std::nullopt;
  // A service takes only its socket's entry and those of its first peers.
  if (!sessions_.has_flow(key) &&
      ++sessions_.add_packet(get_socket_key(sent, FlowDirection::kSent)).number >
          get_max_peer_count(remote_port)) {
    return add_answer(key, wire::VECTOR_UDP);
  }
  sessions_.add_packet(key);
  return wire::VECTOR_ANY;
}

std::optional<Vector> FlowTable::add_answer(FlowKey key, Vector vector) {
  if (!answers_.admit_packet()) return std::nullopt;
  answers_.add_packet(key);
  return vector;
}

void FlowTable::remove_flows_before(TimePoint time) {
  for (FlowPartition* partition : {&requests_, &connections_, &sessions_, &answers_})
    partition->remove_generations_before(time);
  while (!host_seconds_.empty() && host_seconds_.front().start < time) host_seconds_.pop_front();
}

FlowMatch FlowTable::find_match(const Sample& received) const {
  const DigestInput& input = received.input;
  if (input.get_fragment_offset() != 0 || is_icmp_error(input)) return {};
  const FlowKey key = get_flow_key(input, FlowDirection::kReceived);
  if (const auto flags = input.get_tcp_flags()) return find_segment_match(received, key, *flags);
  if (input.get_protocol() == kProtocolUdp && input.get_source_port())
    return find_datagram_match(received, key);
  FlowMatch match;
  match_entries(answers_, key, received.time, wire::FLOW_ROLE_SERVER, accept_entry, match);
  return match;
}

FlowMatch FlowTable::find_segment_match(const Sample& received, FlowKey key, uint8_t flags) const {
  const bool has_ack = (flags & kTcpFlagAck) != 0;
  FlowMatch match;
  if (!has_ack && (flags & kTcpFlagSyn) != 0) {
    match_entries(answers_, get_socket_key(received.input, FlowDirection::kReceived), received.time,
                  wire::FLOW_ROLE_SERVER, accept_entry, match);
    if (match.role == wire::FLOW_ROLE_NONE) mark_if_forgotten(answers_, received.time, match);
    return match;
  }
  if (!has_ack && (flags & kTcpFlagRst) == 0) return match;
  const uint32_t ack_number =
      load_big_u32(&received.input.bytes[DigestInput::kUpperLayerOffset + 8]);
  // A forger cannot know the number. A bare reset has none, and is one host's answer to one packet.
  const auto is_acknowledged = [&](const FlowEntry& entry) {
    const uint32_t distance = std::min(ack_number - entry.number, entry.number - ack_number);
    return !has_ack ||
           distance <= kSequenceMargin + (entry.get_packet_count() - 1) * kMaxSegmentSize;
  };
  const bool may_answer_syn = (flags & (kTcpFlagSyn | kTcpFlagRst)) != 0;
  if (may_answer_syn)
    match_entries(requests_, key, received.time, wire::FLOW_ROLE_REQUESTER, is_acknowledged, match);
  if ((flags & kTcpFlagSyn) == 0) {
    match_entries(answers_, key, received.time, wire::FLOW_ROLE_REQUESTER, is_acknowledged, match);
    match_entries(connections_, key, received.time,
                  has_ack ? wire::FLOW_ROLE_CONNECTED : wire::FLOW_ROLE_REQUESTER, is_acknowledged,
                  match);
    mark_if_forgotten(connections_, received.time, match);
  }
  if (may_answer_syn) mark_if_forgotten(requests_, received.time, match);
  return match;
}

FlowMatch FlowTable::find_datagram_match(const Sample& received, FlowKey key) const {
  const DigestInput& input = received.input;
  const uint16_t remote_port = *input.get_source_port();
  FlowMatch match;
  if (remote_port == kDnsServerPort) {
    match_entries(requests_, get_request_key(key, input), received.time, wire::FLOW_ROLE_REQUESTER,
                  accept_entry, match);
    if (match.role != wire::FLOW_ROLE_NONE) return match;
    mark_if_forgotten(requests_, received.time, match);
  }
  match_entries(answers_, key, received.time, wire::FLOW_ROLE_SERVER, accept_entry, match);
  sessions_.visit_entries(key, received.time, [&](const FlowEntry& flow, double sent_pps) {
    match.sent_pps = std::max(match.sent_pps, sent_pps);
    match.role = std::max(
        match.role, flow.number != 0 ? wire::FLOW_ROLE_CONNECTED : wire::FLOW_ROLE_UDP_CLIENT);
  });
  if (const uint16_t port = *input.get_destination_port();
      port >= kMinClientPort || port == kQuicPort)
    mark_if_forgotten(sessions_, received.time, match);
  if (match.role != wire::FLOW_ROLE_UDP_CLIENT) return match;
  sessions_.visit_entries(get_socket_key(input, FlowDirection::kReceived), received.time,
                          [&](const FlowEntry& socket, double /*sent_pps*/) {
                            if (socket.number > get_max_peer_count(remote_port))
                              match.role = wire::FLOW_ROLE_SERVER;
                          });
  return match;
}

FlowMatch FlowTable::find_quoted_match(FlowKey quoted_flow, TimePoint time) const {
  FlowMatch match;
  const std::array partitions = {&requests_, &connections_, &sessions_, &answers_};
  for (const FlowPartition* partition : partitions)
    match_entries(*partition, quoted_flow, time, wire::FLOW_ROLE_REQUESTER, accept_entry, match);
  for (const FlowPartition* partition : partitions) mark_if_forgotten(*partition, time, match);
  return match;
}

bool FlowTable::count_answers(const AddressRange& range,
                              std::map<TimePoint, AnswerCounts>& counts) const {
  bool may_have_sent = false;
  for (const HostSecond& second : host_seconds_) {
    may_have_sent |= second.hosts.size() >= kMaxHostCount;
    const auto add_counts = [&](const AnswerCounts& host_counts) {
      may_have_sent = true;
      AnswerCounts& sums = counts[second.start];
      std::ranges::transform(sums, host_counts, sums.begin(), std::plus());
    };
    if (range.first == range.last) {
      if (const auto host = second.hosts.find(range.first); host != second.hosts.end())
        add_counts(host->second);
      continue;
    }
    for (const auto& [address, host_counts] : second.hosts) {
      if (range.contains({address, address})) add_counts(host_counts);
    }
  }
  return may_have_sent;
}

bool FlowTable::is_overloaded(TimePoint now) const {
  constexpr Duration kMaxRoundSampleAge = 3s;
  const std::array partitions = {&requests_, &connections_, &sessions_, &answers_};
  return std::ranges::any_of(partitions, [&](const FlowPartition* partition) {
    return partition->has_forgotten(now) || partition->has_forgotten(now - kMaxRoundSampleAge);
  });
}

size_t FlowTable::get_entry_count() const {
  return requests_.get_entry_count() + connections_.get_entry_count() +
         sessions_.get_entry_count() + answers_.get_entry_count();
}

}  // namespace bifrost
