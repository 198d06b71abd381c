// Decodes the sFlow, NetFlow version 9 and IPFIX datagrams of one exporter. Any bytes are safe
// input, and the state is bounded.
#pragma once

#include <map>

#include "capture/flow_record.h"
#include "flow/ipfix_session.h"

namespace bifrost {

class FlowDecoder {
 public:
  static constexpr size_t kMaxDomainCount = 64;
  static constexpr size_t kMaxSamplingRateCount = 4096;

  Result<FlowDatagram> decode_datagram(ByteSpan datagram);

 private:
  struct Domain {
    IpfixSession session;
    uint64_t use_index = 0;
  };
  enum class RateScope : uint8_t { kSampler, kInterface, kAll };
  // Some routers announce the rates of all domains in one of them, so each rate is also stored
  // without its domain.
  using RateKey = std::tuple<std::optional<uint32_t>, RateScope, uint64_t>;

  IpfixSession& select_session(uint16_t version, uint32_t domain_id);
  Result<FlowDatagram> decode_message(ByteSpan datagram, uint16_t version);
  void add_record(const IpfixRecord& record, FlowDatagram& output);
  void store_sampling_rate(const IpfixValues& values, uint32_t domain_id);
  uint32_t find_sampling_rate(const IpfixValues& values, uint32_t domain_id) const;

  std::map<std::pair<uint16_t, uint32_t>, Domain> domains_;  // By version and identifier.
  uint64_t use_count_ = 0;
  std::map<RateKey, uint32_t> sampling_rates_;
};

}  // namespace bifrost
