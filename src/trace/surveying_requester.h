// In a large alliance few members carry traffic toward one victim, and sending a batch of samples
// to all of them saturates the hubs. So a large query goes out in two phases. A survey, which has
// the query's scope but almost none of its samples, goes to every member. A member whose summaries
// prove that the scope is absent has thereby answered; only the others receive the samples.
// See journal/survey.md.
//
// The survey is unsigned (survey_service.h). A signed one then covers the members without a
// verdict, with the failover of any request. An incident's round first follows its matches
// (match_forwarder.h), and the surveys cover the members that it has not reached.
#pragma once

#include <optional>

#include "common/event_loop.h"
#include "roster/roster.h"
#include "trace/requester.h"
#include "trace/surveyor.h"

namespace bifrost {

// In a smaller alliance the survey's extra round trip costs more than the samples do.
inline constexpr size_t kMinSurveyMemberCount = 100;

// Returns a survey whose scope contains that of `query`, or nullopt if a survey would save little.
std::optional<wire::Query> make_survey(const wire::Query& query);

class SurveyingRequester final : public Requester {
 public:
  SurveyingRequester(EventLoop& loop, Requester& requester, Surveyor& surveyor,
                     const RosterHolder& roster)
      : loop_(loop), requester_(requester), surveyor_(surveyor), roster_(roster) {}

  void send_request(wire::Request request, RequestOptions options, AnswerHandler on_answer,
                    CompletionHandler on_done) override;
  bool is_one_way() const override { return requester_.is_one_way(); }

 private:
  EventLoop& loop_;
  Requester& requester_;
  Surveyor& surveyor_;
  const RosterHolder& roster_;
};

}  // namespace bifrost
