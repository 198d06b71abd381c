// Decides on arrival whether a query can still meet its deadline at a manager that is short of CPU
// time, before anything is spent on it. A query is refused if it has waited for this manager longer
// than its share of its remaining time, so the backlog stays short and orders never wait long.
//
// A round needs every manager on its paths. Each incident therefore has a rank that all managers
// compute alike, and they refuse the same incidents. See journal/admission.md.
#pragma once

#include <array>
#include <map>

#include "common/clock.h"
#include "common/identifiers.h"
#include "proto/query.pb.h"

namespace bifrost {

class LoadShedder {
 public:
  // No query is refused after a shorter wait, so it need not be parsed for this decision.
  static constexpr Duration kMinRefusedWait = 30ms;

  explicit LoadShedder(const Clock& clock) : clock_(clock) {}

  // `request` is not verified yet. Never true for an order or a query for counts alone, on which
  // renewals depend.
  bool should_refuse(const wire::Request& request, Asn origin, Duration wait,
                     Duration remaining_time) const;
  // For each verified request.
  void record_request(const wire::Request& request, Asn origin);

 private:
  // In order of precedence.
  enum class QueryClass { kFirstRound, kSurvey, kLaterRound, kTrace };

  static std::optional<QueryClass> classify_request(const wire::Request& request);
  bool is_dominant(Asn origin) const;

  const Clock& clock_;
  std::array<std::optional<TimePoint>, 4> arrival_times_;  // The latest, by QueryClass.
  // Since `count_start_`.
  std::map<Asn, size_t> origin_counts_;
  size_t total_count_ = 0;
  TimePoint count_start_ = clock_.now();
};

}  // namespace bifrost
