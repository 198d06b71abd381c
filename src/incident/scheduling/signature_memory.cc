#include "incident/scheduling/signature_memory.h"

#include <ranges>

#include "common/protocol_limits.h"
#include "incident/sampling/victim_monitor.h"

namespace bifrost {
namespace {

// A flood lasts through pauses of 45 s. Its latest sign is up to 3 s older than its last packet.
constexpr Duration kMaxFloodSignAge = 45s + kMaxSampledDuration;

}  // namespace

void SignatureMemory::record_groups(const SampleStream& stream, const WeightedSamples& samples,
                                    const NormalTraffic& normal,
                                    std::span<const LimitedTraffic> limited, TimePoint flood_time) {
  for (const TrafficGroup& group : stream.groups) {
    // A partial profile may lack a whole vector that is normal.
    if (!group.is_signature || samples.samples.empty() ||
        (!group.has_normal_packets && normal.is_partial)) {
      continue;
    }
    // A limited signature stays a group after its flood has ended.
    const bool is_limited = std::ranges::count(limited, group.filter, &LimitedTraffic::filter) > 0;
    signature_time_ = std::max(
        signature_time_, is_limited ? std::min(get_limited_flood_time(group.filter), flood_time)
                                    : samples.get_newest_time());
  }
}

// Returns the latest sign of a flood at the rules that may match packets of `filter`.
TimePoint SignatureMemory::get_limited_flood_time(const TrafficFilter& filter) const {
  TimePoint time = TimePoint::min();
  for (const auto& [key, lease] : observations_.leases.get_leases()) {
    if (intersects_as_wider(key.rule, filter)) time = std::max(time, lease.flood_time);
  }
  return time;
}

// A flood makes clients retransmit, and their links' peaks show that for the retention window.
// While a flood pauses, only the history can tell whether it has a signature.
EarlierFlood SignatureMemory::get_earlier_flood(const SampleStream& stream, bool awaits_history,
                                                TimePoint now) const {
  const LeaseSet& leases = observations_.leases;
  const auto has_current_flood = [](const TrackedLease& lease) {
    return lease.count && lease.count->offered_pps >= lease.count->peak_pps / 2;
  };
  // After a takeover, a plain rule may stand for a signature that this driver has not sampled.
  const bool is_paused =
      leases.get_leases().empty()
          ? observations_.victim.offered_pps < observations_.victim.peak_pps / 2
          : now < start_time_ + kEvidenceWindow &&
                std::ranges::none_of(leases.get_leases() | std::views::values, has_current_flood);
  if (is_paused && stream.source != SampleSource::kHistory && awaits_history) {
    return EarlierFlood::kMayLast;
  }
  if (signature_time_ <= now - kRetentionWindow - kEvidenceWindow) return EarlierFlood::kNone;
  // The other streams' samples may be from the time of the flood.
  return stream.source == SampleSource::kVictim && signature_time_ < now - kMaxFloodSignAge
             ? EarlierFlood::kEnded
             : EarlierFlood::kMayLast;
}

}  // namespace bifrost
