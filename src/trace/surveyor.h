// Both sides of an unsigned survey, which asks members whether their summaries exclude a query.
#pragma once

#include <functional>
#include <vector>

#include "proto/survey.pb.h"
#include "trace/request_handler.h"

namespace bifrost {

struct SurveyOptions {
  std::vector<Asn> targets;  // Sorted.
  TimeEstimate reference;
  Duration timeout{};      // An upper bound.
  bool is_urgent = false;  // Limits wait for the verdicts.
};

class Surveyor {
 public:
  using VerdictHandler = std::function<void(Asn responder, wire::SurveyVerdict verdict)>;

  virtual ~Surveyor() = default;

  // `query` is from make_survey(). `on_verdict` runs at most once per target, with an authentic
  // verdict. Then `on_done` runs once, possibly during this call. Any target may be missing.
  virtual void start_survey(wire::Query query, SurveyOptions options, VerdictHandler on_verdict,
                            std::function<void()> on_done) = 0;
};

// The request has passed validate_request(), but anyone may have written it.
struct IncomingSurvey {
  IncomingRequest request;
  bool is_urgent = false;
  std::function<void(wire::SurveyVerdict verdict)> reply;  // Call it once.
};

// The time of a reply must not depend on its verdict, which only the origin may learn.
using SurveyHandler = std::function<void(std::vector<IncomingSurvey> surveys)>;

}  // namespace bifrost
