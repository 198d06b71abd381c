#include "trace/replay_guard.h"

#include <algorithm>

#include "packet/byte_order.h"
#include "trace/requester.h"

namespace bifrost {
namespace {

constexpr Duration kMaxRequestAge = kMaxRequestTimeout + 1s;
constexpr size_t kMaxClocksPerOrigin = 256;
// A second execution serves an honest copy whose first answer has left the cache.
constexpr int kMaxExecutionsPerSender = 2;
constexpr size_t kMaxCountedRequestCount = 1 << 16;

uint64_t get_execution_key(const VerifiedRequest& request) {
  return load_big_u64(to_byte_span(request.hash).data()) ^ request.sender.value;
}

}  // namespace

bool RequestAgeTracker::check_age(const IncomingRequest& request, TimePoint now) {
  const wire::Request& message = *request.request;
  auto& clocks = newest_requests_[request.origin];
  if (clocks.size() == kMaxClocksPerOrigin && !clocks.contains(message.clock_id())) {
    clocks.erase(std::ranges::min_element(
        clocks, {}, [](const auto& entry) { return entry.second.arrival_time; }));
  }
  const NewestRequest received{message.send_time_ns(), now};
  NewestRequest& newest = clocks.try_emplace(message.clock_id(), received).first->second;
  if (received.send_time_ns > newest.send_time_ns) newest = received;
  const uint64_t lead_ns = uint64_t(newest.send_time_ns) - uint64_t(received.send_time_ns);
  return std::cmp_less_equal(lead_ns, (kMaxRequestAge - (now - newest.arrival_time)).count());
}

bool ExecutionCounter::add_execution(const VerifiedRequest& request, TimePoint now) {
  for (; !keys_.empty() &&
         (keys_.size() == kMaxCountedRequestCount || now - keys_.front().first > kMaxRequestAge);
       keys_.pop_front()) {
    counts_.erase(keys_.front().second);
  }
  const auto [entry, is_new] = counts_.try_emplace(get_execution_key(request));
  if (is_new) keys_.emplace_back(now, entry->first);
  if (entry->second == kMaxExecutionsPerSender) return false;
  ++entry->second;
  return true;
}

void ExecutionCounter::remove_execution(const VerifiedRequest& request) {
  const auto entry = counts_.find(get_execution_key(request));
  if (entry != counts_.end() && entry->second > 0) --entry->second;
}

}  // namespace bifrost
