// In a large alliance few members carry traffic toward one victim, and sending a batch of samples
// to all of them saturates the hubs. So a large query goes out in two phases. A survey, which has
// the query's scope but almost none of its samples, goes to every member. A member whose summaries
// prove that the scope is absent has thereby answered; only the others receive the samples.
// See journal/survey.md.
#pragma once

#include <optional>

#include "common/event_loop.h"
#include "roster/roster.h"
#include "trace/requester.h"

namespace bifrost {

// In a smaller alliance the survey's extra round trip costs more than the samples do.
inline constexpr size_t kMinSurveyMemberCount = 100;

// Returns a survey whose scope contains that of `query`, or nullopt if a survey would save little.
std::optional<wire::Query> make_survey(const wire::Query& query);

class SurveyingRequester final : public Requester {
 public:
  // With `has_fast_path`, a first round's samples also go hop by hop toward the neighbors whose
  // links matched, ahead of the survey. That places limits 30% sooner among 1,000 members. It is
  // off because it adds 60% to the bytes between managers, and a burst of incidents is limited by
  // load. Turn it on where round trips are long and incidents rare. See journal/survey.md.
  SurveyingRequester(EventLoop& loop, Requester& requester, const RosterHolder& roster,
                     bool has_fast_path = false)
      : loop_(loop), requester_(requester), roster_(roster), has_fast_path_(has_fast_path) {}

  void send_request(wire::Request request, RequestOptions options, AnswerHandler on_answer,
                    CompletionHandler on_done) override;

 private:
  EventLoop& loop_;
  Requester& requester_;
  const RosterHolder& roster_;
  bool has_fast_path_;
};

}  // namespace bifrost
