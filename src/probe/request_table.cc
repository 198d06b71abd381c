#include "probe/request_table.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr size_t kMaxRequestEntryCount = 256;  // Per slice.
// A resolver draws a port for each query. A stub may keep one, which is ephemeral and has at most
// three servers.
constexpr size_t kMinServiceAnswerCount = 3;
constexpr size_t kMaxStubServerCount = 3;

struct RequestSum {
  RequestCount requests;
  std::vector<TimePoint> times;  // Of the samples.
};

}  // namespace

double RequestTimes::estimate_fraction(TimePoint time) const {
  const auto interpolate = [&](TimePoint start, TimePoint end) {
    if (time >= end) return 1.0;
    return time <= start ? 0.0 : to_seconds(time - start) / to_seconds(end - start);
  };
  return (interpolate(first, median) + interpolate(median, last)) / 2;
}

void RequestSlice::remove_service_answers() {
  std::map<std::pair<AddressKey, uint16_t>, std::pair<size_t, std::set<AddressKey>>> sockets;
  for (const RequestEntry& entry : entries) {
    if (entry.reply_vector != wire::VECTOR_DNS_RESPONSE) continue;
    auto& [count, servers] = sockets[{entry.client, entry.client_port}];
    ++count;
    servers.insert(entry.server);
  }
  std::erase_if(entries, [&](const RequestEntry& entry) {
    if (entry.reply_vector != wire::VECTOR_DNS_RESPONSE || entry.has_query_header) return false;
    const auto& [count, servers] = sockets.at({entry.client, entry.client_port});
    return entry.client_port < kMinClientPort || servers.size() > kMaxStubServerCount ||
           (entry.client_port < kMinEphemeralPort && count >= kMinServiceAnswerCount);
  });
}

void RequestSlice::count_requests(const Prefix& clients, TimePoint from, TimePoint to,
                                  SentRequests& output) const {
  if (end <= from || start > to) return;
  const AddressRange range = to_address_range(clients);
  for (const RequestEntry& entry : entries) {
    if (!range.contains({entry.client, entry.client})) continue;
    const double fraction = entry.times.estimate_fraction(to) - entry.times.estimate_fraction(from);
    if (fraction <= 0) continue;
    const RequestCount requests{fraction * entry.requests.count,
                                fraction * entry.requests.variance};
    output[{entry.reply_vector, to_address(entry.server)}] +=
        {requests.count, requests.variance + fraction * entry.thinning_variance};
    output[{entry.reply_vector, std::nullopt}] += requests;
  }
}

void RequestTable::add_slice(RequestSlice slice, const PrefixIndex* clients) {
  while (!slices_.empty() && slices_.front().end < slice.end - kRetentionWindow)
    slices_.pop_front();
  if (clients != nullptr) {
    std::erase_if(slice.entries,
                  [&](const auto& entry) { return !clients->contains(entry.client); });
  }
  slice.remove_service_answers();
  std::map<std::tuple<AddressKey, Vector, AddressKey>, RequestSum> sums;
  double total_count = 0;
  for (const RequestEntry& entry : std::exchange(slice.entries, {})) {
    RequestSum& sum = sums[{entry.client, entry.reply_vector, entry.server}];
    sum.requests += entry.requests;
    sum.times.push_back(entry.times.first);
    total_count += entry.requests.count;
  }
  // Systematic sampling in this order preserves each client's sum, and the large entries.
  const double min_count =
      sums.size() > kMaxRequestEntryCount ? total_count / kMaxRequestEntryCount : 0;
  for (auto& [key, sum] : sums) {
    auto& [requests, times] = sum;
    double thinning_variance = 0;
    if (requests.count < min_count) {
      thinning_credit_ += requests.count / min_count;
      if (thinning_credit_ < 1) continue;
      --thinning_credit_;
      thinning_variance = min_count * (min_count - requests.count);
      requests = {min_count, requests.variance * min_count / requests.count};
    }
    const auto& [client, reply_vector, server] = key;
    std::ranges::sort(times);
    slice.entries.push_back({.client = client,
                             .server = server,
                             .reply_vector = reply_vector,
                             .requests = requests,
                             .times = {times.front(), times[times.size() / 2], times.back()},
                             .thinning_variance = thinning_variance});
  }
  if (!slice.entries.empty()) slices_.push_back(std::move(slice));
}

SentRequests RequestTable::count_requests(const Prefix& clients, TimePoint from,
                                          TimePoint to) const {
  SentRequests requests;
  for (const RequestSlice& slice : slices_) slice.count_requests(clients, from, to, requests);
  return requests;
}

}  // namespace bifrost
