// The sampling rates that one exporter has announced in options records (RFC 3954, RFC 5477).
//
// A rate belongs to its transport session, which is the source port. Some routers announce the
// rates of all observation domains in one of them, or on a port that carries nothing else, so those
// apply where a domain has none of its own. A rate that is no longer repeated expires (RFC
// 7011, 8.4).
#pragma once

#include <bitset>
#include <map>

#include "common/clock.h"
#include "flow/ipfix_session.h"

namespace bifrost {

class SamplingRates {
 public:
  static constexpr size_t kMaxRateCount = 8192;

  // Call before the records of each datagram.
  void begin_datagram(uint16_t source_port, uint32_t domain_id, TimePoint now);
  void add_options(const IpfixRecord& record);
  // Returns the rate of a data record, or 0 if it is unknown.
  uint32_t resolve_rate(const IpfixRecord& record);

 private:
  // kAnySampler is for the records that name no sampler.
  enum class Scope : uint8_t { kSampler, kInterface, kAll, kAnySampler };
  // The source port, the domain, and the scope with its identifier.
  using Key = std::tuple<std::optional<uint16_t>, std::optional<uint32_t>, Scope, uint64_t>;

  struct Announcement {
    uint32_t rate = 0;
    uint16_t source_port = 0;
    uint64_t sampler_id = 0;
    uint64_t datagram_index = 0;
    TimePoint first_time;
    TimePoint last_time = first_time;
    Duration max_interval{};
    TimePoint change_time = TimePoint::min();    // When another sampler last changed the rate.
    TimePoint conflict_time = TimePoint::min();  // When two samplers last had different rates.

    Duration get_lifetime() const;
  };

  void store_rate(Scope scope, uint64_t id, uint32_t rate, uint64_t sampler_id);
  uint32_t find_rate(const Key& key) const;

  std::map<Key, Announcement> announcements_;
  std::unique_ptr<std::bitset<1 << 16>> data_ports_;  // Those that have sent a data record.
  uint64_t datagram_index_ = 0;
  uint16_t source_port_ = 0;
  uint32_t domain_id_ = 0;
  TimePoint now_;
};

}  // namespace bifrost
