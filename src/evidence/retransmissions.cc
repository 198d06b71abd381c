#include "evidence/retransmissions.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace bifrost {
namespace {

constexpr Duration kMinRetransmissionInterval = 500ms;
// Two rounds give one packet times that differ by less than this.
constexpr Duration kMaxSampleTimeError = 10ms;
constexpr size_t kMinRetransmissionCount = 2;
// In 3 s, a quarter of the SYNs repeat an earlier one even if the timeout doubles from 1 s on.
constexpr double kMinRetransmittedFraction = 0.1;
// After this time without answers, clients exceed that fraction in a whole window of samples.
constexpr Duration kMaxRetransmissionSignDelay = 3s;
// A probe waits at least this long for every ACK.
constexpr Duration kMinAckQueueDelay = 200ms;
// A probe learns to wait longer, but hardly beyond 4 s if the clients retransmit. Some of them then
// keep failing. A measured queue delay is up to 1.5 s under the true one.
constexpr Duration kMinUnlearnedQueueDelay = 2500ms;

// The ports with the sequence number, which decide most comparisons, and the source.
using SynKey = std::pair<uint64_t, IpAddress>;

SynKey get_syn_key(const DigestInput& input) {
  return {load_big_u64(&input.bytes[DigestInput::kUpperLayerOffset]), input.get_source()};
}

// Sorted. A SYN can be a sample twice: in one round without its outcome, and in the next with it.
std::vector<std::pair<SynKey, TimePoint>> list_sent_syns(std::span<const Sample> samples) {
  std::vector<std::pair<SynKey, TimePoint>> sampled_syns;
  for (const Sample& sample : samples) {
    const DigestInput& input = sample.input;
    if (!matches_vector(input, wire::VECTOR_TCP_SYN)) continue;
    sampled_syns.emplace_back(get_syn_key(input), sample.time);
  }
  std::ranges::sort(sampled_syns);
  std::vector<std::pair<SynKey, TimePoint>> syns;
  for (auto next = sampled_syns.begin(); next != sampled_syns.end();) {
    const auto& [key, time] = syns.emplace_back(*next++);
    if (next != sampled_syns.end() && next->first == key &&
        next->second - time < kMaxSampleTimeError) {
      ++next;
    }
  }
  return syns;
}

// Returns the number of samples that repeat an earlier SYN, without those of SYNs that have copies.
size_t count_retransmissions(std::span<const Sample> samples) {
  const std::vector<std::pair<SynKey, TimePoint>> syns = list_sent_syns(samples);
  const auto is_copy = [](const auto& earlier, const auto& later) {
    return later.second - earlier.second < kMinRetransmissionInterval;
  };
  size_t count = 0;
  for (auto first = syns.begin(); first != syns.end();) {
    const auto end =
        std::find_if(first, syns.end(), [&](const auto& syn) { return syn.first != first->first; });
    if (std::adjacent_find(first, end, is_copy) == end) count += end - first - 1;
    first = end;
  }
  return count;
}

bool lacks_completions(const FailureInterval& failures) {
  return failures.total_failure_count > 0 &&
         failures.complete_count <= failures.total_failure_count / 10;
}

}  // namespace

bool shows_retransmissions(std::span<const Sample> samples, const LinkTraffic& traffic) {
  const size_t count = count_retransmissions(samples);
  if (count < kMinRetransmissionCount) return false;
  // A retransmission is recognized only if the earlier SYN is a sample too.
  const auto [oldest, newest] = std::ranges::minmax(samples, {}, &Sample::time);
  const auto sample_count = static_cast<double>(samples.size());
  const double weight =
      std::max(1.0, traffic.delivered_pps * to_seconds(newest.time - oldest.time) / sample_count);
  return weight * static_cast<double>(count) > kMinRetransmittedFraction * sample_count;
}

bool shows_retransmitted_failures(std::vector<Sample> samples,
                                  std::span<const Sample> incomplete_samples,
                                  const LinkTraffic& traffic) {
  std::set<SynKey> keys;
  for (const Sample& sample : incomplete_samples) keys.insert(get_syn_key(sample.input));
  std::erase_if(samples,
                [&](const Sample& sample) { return !keys.contains(get_syn_key(sample.input)); });
  return shows_retransmissions(samples, traffic);
}

double bound_retransmitted_fraction(std::span<const Sample> samples, double offered_pps) {
  // A client's first timeout is 1 s, so the SYNs near the ends may have their repetition outside.
  constexpr Duration kMargin = 1500ms;
  constexpr Duration kMinInnerDuration = 2s;
  std::vector<std::pair<SynKey, TimePoint>> syns = list_sent_syns(samples);
  // Several links on one path sample the same packet.
  const auto copies = std::ranges::unique(syns, [](const auto& earlier, const auto& later) {
    return earlier.first == later.first &&
           later.second - earlier.second < kMinRetransmissionInterval;
  });
  syns.erase(copies.begin(), copies.end());
  if (syns.empty()) return 1;
  const auto [oldest, newest] = std::ranges::minmax(samples, {}, &Sample::time);
  const TimePoint start = oldest.time + kMargin;
  const TimePoint end = newest.time - kMargin;
  if (end - start < kMinInnerDuration) return 1;
  double count = 0;
  double repeated_count = 0;
  for (size_t index = 0; index < syns.size(); ++index) {
    const auto& [key, time] = syns[index];
    if (time < start || time > end) continue;
    ++count;
    if ((index > 0 && syns[index - 1].first == key) ||
        (index + 1 < syns.size() && syns[index + 1].first == key)) {
      ++repeated_count;
    }
  }
  if (count == 0) return 1;
  // A repetition is recognized only if both SYNs are samples, so they are counted in pairs.
  const double sampled_fraction = std::min(1.0, count / (offered_pps * to_seconds(end - start)));
  const double max_pair_count = std::pow(std::sqrt(repeated_count / 2) + 2, 2);
  return std::min(1.0, 2 * max_pair_count / (count * sampled_fraction));
}

FailureInterval find_failure_interval(std::vector<TimePoint> incomplete_times,
                                      std::span<const TimePoint> complete_times) {
  if (incomplete_times.empty()) return {};
  std::ranges::sort(incomplete_times);
  const auto outlier_count = std::ssize(incomplete_times) / 10;
  const TimePoint start = incomplete_times.begin()[outlier_count];
  const TimePoint end = incomplete_times.rbegin()[outlier_count];
  return {start, end, std::ssize(incomplete_times),
          std::ranges::count_if(complete_times,
                                [&](TimePoint time) { return start < time && time < end; })};
}

bool shows_stalled_handshakes(const FailureInterval& failures, TimePoint now) {
  return lacks_completions(failures) && failures.start >= now - kMaxRetransmissionSignDelay;
}

bool may_have_queued_acks(const FailureInterval& failures, Duration queue_delay) {
  return lacks_completions(failures)
             ? queue_delay >= kMinAckQueueDelay
             : failures.total_failure_count > 0 && queue_delay >= kMinUnlearnedQueueDelay;
}

}  // namespace bifrost
