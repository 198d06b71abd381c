#include "trace/load_shedder.h"

#include <xxhash.h>

#include "common/bounded_message.h"
#include "trace/requester.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

// A query and its answers wait at about this many managers.
constexpr int kQueueCountPerQuery = 8;
// Orders and counts concern incidents that were admitted, so they are refused only once they would
// be too late.
constexpr int kQueueCountPerUpkeep = 2;
// A backlog may consist of a class of requests for this long after one of them has arrived.
constexpr Duration kClassActivityInterval = 3s;
// A manager that its own incidents keep busy still spends this part of its time on the queue.
constexpr int kReservedTimeDivisor = 8;
constexpr Duration kMaxReservedTime = 100ms;
constexpr Duration kQueueCheckInterval = 50ms;
constexpr size_t kMaxDeferredBytes = 64 << 20;
constexpr size_t kDeferredEntryBytes = 512;
// An incident draws a new rank this often, so that none is refused for a whole overload.
constexpr Duration kRankLifetime = 16s;
constexpr Duration kOriginCountInterval = 2s;
constexpr size_t kMinDominantCount = 16;

bool is_upkeep(RequestClass request_class) {
  return request_class == RequestClass::kOrder || request_class == RequestClass::kCounts;
}

// Absent for a renewal.
std::optional<RequestClass> classify_request(const wire::Request& request) {
  const wire::Order& order = request.order();
  if (!order.limits().empty() &&
      std::ranges::none_of(order.limits(), &wire::LimitOrder::has_evidence)) {
    return std::nullopt;
  }
  if (order.close_incident() && order.target_asn() == 0) return RequestClass::kBroadcastClose;
  if (request.has_order())
    return order.count_report().empty() ? RequestClass::kOrder : RequestClass::kCounts;
  const wire::Query& query = request.query();
  if (query.samples_all_links() || !query.sampled_links().empty()) return RequestClass::kLaterRound;
  if (query.samples().ages_ms().empty()) return RequestClass::kCounts;
  const wire::Priority priority = get_effective_priority(request);
  if (priority == wire::PRIORITY_TRACE) return RequestClass::kTrace;
  if (priority == wire::PRIORITY_LATER_ROUND) return RequestClass::kLaterRound;
  return query.is_survey() ? RequestClass::kSurvey : RequestClass::kFirstRound;
}

// Returns a number in [0, 1).
double compute_rank(const wire::Request& request, Asn origin) {
  const std::string& key =
      request.incident_id().empty() ? request.request_id() : request.incident_id();
  const uint64_t period = Duration(request.send_time_ns()) / kRankLifetime;
  return double(XXH3_64bits_withSeed(key.data(), key.size(), period << 32 | origin.value) >> 11) /
         0x1p53;
}

}  // namespace

bool LoadShedder::defer_delegation(const NodeId& sender, wire::Delegation& delegation,
                                   Duration wait, TimePoint deadline) {
  if (queue_.empty()) has_socket_backlog_ = false;
  record_wait(wait);
  if (queue_.empty() && !has_socket_backlog_) return false;
  wire::Request request;
  if (!parse_bounded_message(delegation.request().payload(), request)) return false;
  const std::optional<RequestClass> request_class = classify_request(request);
  if (!request_class) return false;

  const Asn origin{delegation.request().signer_asn()};
  // An origin chooses its incidents' identifiers, and so their ranks.
  const double key = int(*request_class) + compute_rank(request, origin) + int(is_dominant(origin));
  const TimePoint now = loop_.now();
  const TimePoint wait_start = now - std::max<Duration>(wait, 0s);
  const Duration timeout = std::min(deadline, now + kMaxRequestTimeout) - wait_start;
  const Duration max_wait =
      std::max(kMaxPromptWait,
               timeout / (is_upkeep(*request_class) ? kQueueCountPerUpkeep : kQueueCountPerQuery));
  // The sockets have no priorities, so a wait in them may be the fault of less important requests.
  const TimePoint expiry_time =
      has_recent_lower_class(*request_class)
          ? std::min(now + max_wait, wait_start + timeout / kQueueCountPerUpkeep)
          : wait_start + max_wait;
  arrival_times_[*request_class] = now;
  // A repeated number takes 1 byte on the wire, and 4 in memory.
  const size_t byte_count = kDeferredEntryBytes + 4 * delegation.ByteSizeLong() -
                            3 * delegation.request().payload().size();
  Entry entry{{sender, std::move(delegation), wait_start, deadline},
              *request_class,
              expiry_time,
              byte_count};
  if (entry.expiry_time < now) {
    callbacks_.on_refused(entry);
    return true;
  }
  if (queue_.empty()) {
    check_time_ = now + kQueueCheckInterval;
    admission_time_ = now;
    reserved_time_ = {};
  }
  queue_.emplace(key, std::move(entry));
  queued_byte_count_ += byte_count;
  while (queued_byte_count_ > kMaxDeferredBytes)
    callbacks_.on_refused(extract_entry(std::prev(queue_.end())));
  schedule_admission();
  return true;
}

bool LoadShedder::has_recent_lower_class(RequestClass request_class) const {
  return std::any_of(
      arrival_times_.upper_bound(request_class), arrival_times_.end(),
      [&](const auto& element) { return element.second > loop_.now() - kClassActivityInterval; });
}

LoadShedder::Entry LoadShedder::extract_entry(Queue::iterator position) {
  queued_byte_count_ -= position->second.byte_count;
  return std::move(queue_.extract(position).mapped());
}

// Not a timer: frequent punctual timers would hide the loop's scheduling delay.
void LoadShedder::schedule_admission() {
  if (queue_.empty() || std::exchange(is_admission_scheduled_, true)) return;
  loop_.post(guard_.wrap_callback([this] {
    is_admission_scheduled_ = false;
    admit_next();
    schedule_admission();
  }));
}

void LoadShedder::admit_next() {
  if (loop_.now() >= check_time_) check_entries();
  const auto admit_first = [this] {
    Entry entry = extract_entry(queue_.begin());
    callbacks_.on_admitted(entry);
  };
  reserved_time_ = std::min(reserved_time_ + (loop_.now() - admission_time_) / kReservedTimeDivisor,
                            kMaxReservedTime);
  const bool is_caught_up = !std::exchange(has_socket_backlog_, false);
  // A trace gets no reserved time, because the sockets may hold an incident's messages.
  const auto has_reserved_time = [this] {
    return reserved_time_ > 0s && !queue_.empty() &&
           queue_.begin()->second.request_class != RequestClass::kTrace;
  };
  if (is_caught_up && !queue_.empty() && !has_reserved_time()) admit_first();
  while (has_reserved_time()) {
    const TimePoint start_time = loop_.now();
    admit_first();
    reserved_time_ -= std::min(loop_.now() - start_time, kMaxReservedTime);
  }
  admission_time_ = loop_.now();
}

void LoadShedder::check_entries() {
  const TimePoint now = loop_.now();
  check_time_ = now + kQueueCheckInterval;
  for (auto next = queue_.begin(); next != queue_.end();) {
    const auto position = next++;
    position->second.expiry_time < now ? callbacks_.on_refused(extract_entry(position))
                                       : callbacks_.on_waiting(position->second);
  }
}

void LoadShedder::remove_sender(const NodeId& sender) {
  for (auto next = queue_.begin(); next != queue_.end();) {
    const auto position = next++;
    if (position->second.sender == sender) extract_entry(position);
  }
}

bool LoadShedder::is_dominant(Asn origin) const {
  const auto count = origin_counts_.find(origin);
  return count != origin_counts_.end() && count->second >= kMinDominantCount &&
         2 * count->second > total_count_ && origin_counts_.size() > 1;
}

void LoadShedder::record_request(const wire::Request& request, Asn origin) {
  const std::optional<RequestClass> request_class = classify_request(request);
  if (!request_class) return;
  const TimePoint now = arrival_times_[*request_class] = loop_.now();
  if (is_upkeep(*request_class)) return;
  if (now - count_start_ > kOriginCountInterval) {
    count_start_ = now;
    origin_counts_.clear();
    total_count_ = 0;
  }
  ++origin_counts_[origin];
  ++total_count_;
}

}  // namespace bifrost
