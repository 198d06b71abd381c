#include "trace/load_shedder.h"

#include <xxhash.h>

#include "trace/validation.h"

namespace bifrost {
namespace {

// A query and its answers wait at about this many managers.
constexpr int kQueueCountPerQuery = 8;
// For this long after a query, each lower class may wait only half as long as the one above it.
constexpr Duration kClassPrecedenceTime = 2s;
// An incident draws a new rank this often, so that none is refused for a whole overload.
constexpr Duration kRankLifetime = 16s;
constexpr Duration kOriginCountInterval = 2s;
constexpr size_t kMinDominantCount = 16;

// Returns a number in [0, 1).
double compute_rank(const wire::Request& request, Asn origin) {
  const std::string& key =
      request.incident_id().empty() ? request.request_id() : request.incident_id();
  const uint64_t period = Duration(request.send_time_ns()) / kRankLifetime;
  return double(XXH3_64bits_withSeed(key.data(), key.size(), period << 32 | origin.value) >> 11) /
         0x1p53;
}

}  // namespace

std::optional<LoadShedder::QueryClass> LoadShedder::classify_request(const wire::Request& request) {
  const wire::Query& query = request.query();
  if (query.samples_all_links() || !query.sampled_links().empty()) return QueryClass::kLaterRound;
  if (query.samples().ages_ms().empty()) return std::nullopt;
  const wire::Priority priority = get_effective_priority(request);
  if (priority == wire::PRIORITY_TRACE) return QueryClass::kTrace;
  if (priority == wire::PRIORITY_LATER_ROUND) return QueryClass::kLaterRound;
  return query.is_survey() ? QueryClass::kSurvey : QueryClass::kFirstRound;
}

bool LoadShedder::should_refuse(const wire::Request& request, Asn origin, Duration wait,
                                Duration remaining_time) const {
  const std::optional<QueryClass> query_class = classify_request(request);
  if (!query_class) return false;
  double share = (1 + compute_rank(request, origin)) / 2 / kQueueCountPerQuery;
  for (int index = 0; index < int(*query_class); ++index) {
    if (arrival_times_[index] > clock_.now() - kClassPrecedenceTime) {
      share /= 1 << (int(*query_class) - index);
      break;
    }
  }
  // An origin chooses its incidents' identifiers, and so their ranks.
  if (is_dominant(origin)) share /= 2;
  return wait > std::max(kMinRefusedWait, from_seconds(share * to_seconds(remaining_time + wait)));
}

bool LoadShedder::is_dominant(Asn origin) const {
  const auto count = origin_counts_.find(origin);
  return count != origin_counts_.end() && count->second >= kMinDominantCount &&
         2 * count->second > total_count_ && origin_counts_.size() > 1;
}

void LoadShedder::record_request(const wire::Request& request, Asn origin) {
  const std::optional<QueryClass> query_class = classify_request(request);
  if (!query_class) return;
  const TimePoint now = clock_.now();
  arrival_times_[size_t(*query_class)] = now;
  if (now - count_start_ > kOriginCountInterval) {
    count_start_ = now;
    origin_counts_.clear();
    total_count_ = 0;
  }
  ++origin_counts_[origin];
  ++total_count_;
}

}  // namespace bifrost
