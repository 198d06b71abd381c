#include "flow/sampling_rates.h"

#include <algorithm>
#include <cmath>

namespace bifrost {
namespace {

constexpr int kLifetimeIntervalCount = 3;
constexpr Duration kMinRateLifetime = 90s;
// Applies until the interval is known. Some routers repeat their options only this often.
constexpr Duration kDefaultOptionsInterval = 30min;
constexpr Duration kMaxStartupBurstDuration = 10s;
// Other exporters repeat theirs after a number of datagrams, however long those take.
constexpr uint64_t kMinLifetimeDatagramCount = 64;

// Returns the number of packets per sampled one, or 0 if `record` states none.
double get_stated_ratio(const IpfixRecord& record) {
  const IpfixValues& values = record.values;
  if (values.sampling_interval > 0) return values.sampling_interval;
  if (values.sample_size > 0 && values.population_size > 0)
    return double(values.population_size) / values.sample_size;
  if (values.sampling_probability > 0) return 1 / values.sampling_probability;
  if (values.selected_us > 0 && record.has_element(kSamplingTimeSpace))
    return 1 + double(values.skipped_us) / values.selected_us;
  if (values.selected_count > 0 && record.has_element(kSamplingPacketSpace))
    return 1 + double(values.skipped_count) / values.selected_count;
  // Without its space, samplingPacketInterval can only be meant as samplingInterval.
  return values.selected_count > 1 ? values.selected_count : 0;
}

uint32_t get_stated_rate(const IpfixRecord& record) {
  return uint32_t(std::round(std::min<double>(get_stated_ratio(record), UINT32_MAX)));
}

}  // namespace

Duration SamplingRates::Announcement::get_lifetime() const {
  const bool has_interval = last_time - first_time >= kMaxStartupBurstDuration;
  return std::max(kMinRateLifetime,
                  kLifetimeIntervalCount * (has_interval ? max_interval : kDefaultOptionsInterval));
}

void SamplingRates::begin_datagram(uint16_t source_port, uint32_t domain_id, TimePoint now) {
  if (!data_ports_) data_ports_ = std::make_unique<std::bitset<1 << 16>>();
  ++datagram_index_;
  source_port_ = source_port;
  domain_id_ = domain_id;
  now_ = now;
}

void SamplingRates::add_options(const IpfixRecord& record) {
  const uint32_t rate = get_stated_rate(record);
  if (rate == 0) return;
  // The exporter repeats the rates that it still uses.
  if (announcements_.size() >= kMaxRateCount) announcements_.clear();
  const IpfixValues& values = record.values;
  const bool has_sampler = record.has_element(kSelectorId);
  if (has_sampler) store_rate(Scope::kSampler, values.sampler_id, rate, values.sampler_id);
  if (values.input_ifindex != 0) {
    store_rate(Scope::kInterface, values.input_ifindex, rate, 0);
  } else {
    store_rate(has_sampler ? Scope::kAnySampler : Scope::kAll, 0, rate, values.sampler_id);
  }
}

void SamplingRates::store_rate(Scope scope, uint64_t id, uint32_t rate, uint64_t sampler_id) {
  for (const Key& key :
       {Key{source_port_, domain_id_, scope, id}, Key{source_port_, std::nullopt, scope, id},
        Key{std::nullopt, std::nullopt, scope, id}}) {
    Announcement& stored =
        announcements_.try_emplace(key, Announcement{rate, source_port_, sampler_id, 0, now_})
            .first->second;
    if (stored.sampler_id != sampler_id && stored.rate != rate) {
      // Concurrent samplers alternate. After a single change, one has replaced the other.
      if (std::exchange(stored.change_time, now_) > now_ - stored.get_lifetime() ||
          stored.datagram_index == datagram_index_) {
        stored.conflict_time = now_;
      }
    }
    stored.max_interval = std::clamp(now_ - std::exchange(stored.last_time, now_),
                                     stored.max_interval, kDefaultOptionsInterval);
    stored.rate = rate;
    stored.source_port = source_port_;
    stored.sampler_id = sampler_id;
    stored.datagram_index = datagram_index_;
  }
}

uint32_t SamplingRates::find_rate(const Key& key) const {
  const auto found = announcements_.find(key);
  if (found == announcements_.end()) return 0;
  const Announcement& stored = found->second;
  const TimePoint oldest_time = now_ - stored.get_lifetime();
  const bool is_expired = stored.last_time < oldest_time &&
                          stored.datagram_index + kMinLifetimeDatagramCount < datagram_index_;
  const bool is_foreign = stored.source_port != source_port_ && (*data_ports_)[stored.source_port];
  const bool is_ambiguous = stored.conflict_time > stored.last_time - stored.get_lifetime();
  return is_expired || is_foreign || is_ambiguous ? 0 : stored.rate;
}

uint32_t SamplingRates::resolve_rate(const IpfixRecord& record) {
  data_ports_->set(source_port_);
  if (const uint32_t rate = get_stated_rate(record); rate > 0) return rate;
  const IpfixValues& values = record.values;
  for (const std::optional<uint16_t> port : {std::optional(source_port_), {}}) {
    for (const auto& [scope, id] : {std::pair(Scope::kSampler, values.sampler_id),
                                    {Scope::kInterface, values.input_ifindex},
                                    {Scope::kAll, 0},
                                    {Scope::kAnySampler, values.sampler_id}}) {
      if (scope == Scope::kSampler && !record.has_element(kSelectorId)) continue;
      for (const std::optional<uint32_t> domain : {std::optional(domain_id_), {}}) {
        if (const uint32_t rate = find_rate({port, domain, scope, id}); rate > 0) return rate;
      }
    }
  }
  return 0;
}

}  // namespace bifrost
