// Decodes the sFlow, NetFlow version 9 and IPFIX datagrams of one exporter. Any bytes are safe
// input, and the state is bounded.
#pragma once

#include <map>

#include "capture/flow_record.h"
#include "flow/flow_history.h"
#include "flow/sampling_rates.h"

namespace bifrost {

// The first 16 bits of a datagram. The version of sFlow has 32.
inline constexpr uint16_t kSflowVersion = 0;
inline constexpr uint16_t kNetflowVersion = 9;
inline constexpr uint16_t kIpfixVersion = 10;

// The scope of templates and sequence numbers within one exporter (RFC 7011, section 8.4).
struct SessionKey {
  uint16_t version = 0;
  uint32_t domain_id = 0;  // For sFlow, the sub-agent.
  uint16_t source_port = 0;

  auto operator<=>(const SessionKey&) const = default;
};

class FlowDecoder {
 public:
  static constexpr size_t kMaxDomainCount = 64;

  Result<FlowDatagram> decode_datagram(ByteSpan datagram, uint16_t source_port = 0,
                                       TimePoint now = {});

 private:
  struct Domain {
    IpfixSession session;
    DomainTimers timers;
    uint64_t use_index = 0;
    bool has_data_records = false;
  };

  Domain& select_domain(const SessionKey& key, TimePoint now);
  Domain* find_template_domain(const SessionKey& key, uint16_t template_id);
  Result<FlowDatagram> decode_message(ByteSpan datagram, SessionKey key, TimePoint now);
  FlowRecord build_record(const IpfixRecord& record, const SessionKey& key, DomainTimers& timers,
                          TimePoint now);

  std::map<SessionKey, Domain> domains_;
  uint64_t use_count_ = 0;
  SamplingRates sampling_rates_;
  FlowHistory history_;
};

}  // namespace bifrost
