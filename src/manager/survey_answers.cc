// QueryResponder's answers to unsigned surveys. All that arrive together wait for the summaries
// once, and each then costs a bit test per link.
#include "manager/query_responder.h"

namespace bifrost {
namespace {

// At most this many summary requests a second, and no more than one per probe and interval.
constexpr Duration kSurveySummaryIntervalPerProbe = 500us;
constexpr Duration kUrgentSurveySummaryInterval = 100ms;
// After its interval and this time, a probe without a summary makes its member need a signed
// survey.
constexpr Duration kSurveySummaryWait = 700ms;

}  // namespace

struct QueryResponder::PendingSurveys {
  std::vector<IncomingSurvey> surveys;  // Empty once they are answered.
  std::vector<std::optional<QueryScope>> scopes;
  size_t pending_link_count = 0;
  Timer timer;
};

void QueryResponder::handle_surveys(std::vector<IncomingSurvey> surveys) {
  const auto pending = std::make_shared<PendingSurveys>(std::move(surveys));
  // It has no destination, so its verdict waits until the summaries cover every survey.
  QueryScope interval{.slots = std::vector<DestinationSlot>(),
                      .start = TimePoint::max(),
                      .end = TimePoint::min(),
                      .traffic_start = TimePoint::max(),
                      .ignores_gaps = true};
  Duration summary_interval = kMaxSummaryInterval;
  const TimePoint min_time = loop_.now() - kBucketLifetime;
  for (const IncomingSurvey& survey : pending->surveys) {
    std::optional<QueryScope>& scope = pending->scopes.emplace_back(
        get_query_scope(survey.request.request->query(), survey.request.reference, false));
    if (scope) scope->ignores_gaps = true;
    std::shift_left(survey_times_.begin(), survey_times_.end(), 1);
    survey_times_.back() = loop_.now();
    if (!scope || scope->traffic_start <= min_time) continue;
    interval.traffic_start = std::min(interval.traffic_start, scope->traffic_start);
    interval.end = std::max(interval.end, scope->end);
    if (survey.is_urgent && !has_frequent_surveys())
      summary_interval = kUrgentSurveySummaryInterval;
  }
  if (interval.end == TimePoint::min() || probed_link_count_ == 0) return answer_surveys(*pending);
  interval.start = interval.end;

  const Duration allowance = compute_overload_allowance(loop_.get_scheduling_delay());
  summary_interval =
      std::clamp<Duration>(kSurveySummaryIntervalPerProbe * int64_t(probed_link_count_),
                           summary_interval, kMaxSummaryInterval);
  pending->timer = loop_.schedule(summary_interval + kSurveySummaryWait + allowance,
                                  [this, &batch = *pending] { answer_surveys(batch); });
  pending->pending_link_count = probed_link_count_;
  const auto scope = std::make_shared<const QueryScope>(std::move(interval));
  for (LookupPruner* pruner : probed_pruners_) {
    pruner->check_query(scope, summary_interval, [this, pending](bool /*needs_lookup*/) {
      if (--pending->pending_link_count == 0) answer_surveys(*pending);
    });
  }
}

bool QueryResponder::has_frequent_surveys() const {
  return survey_times_.front() > loop_.now() - 2 * kMaxSummaryInterval;
}

void QueryResponder::answer_surveys(PendingSurveys& pending) {
  using Verdict = DestinationIndex::Verdict;
  pending.timer.cancel();
  const std::vector<IncomingSurvey> surveys = std::exchange(pending.surveys, {});
  if (surveys.empty()) return;
  std::vector verdicts(surveys.size(), get_absent_verdict());
  for (LookupPruner* pruner : probed_pruners_) {
    const DestinationIndex* summaries = pruner->get_current_index();
    for (size_t index = 0; index < surveys.size(); ++index) {
      std::optional<QueryScope>& scope = pending.scopes[index];
      if (!scope) continue;
      const auto verdict =
          summaries != nullptr ? summaries->check_scope(*scope) : Verdict::kUncovered;
      const bool is_late = summaries == nullptr || pending.pending_link_count > 0;
      if (verdict == Verdict::kPossible || (verdict == Verdict::kUncovered && !is_late)) {
        scope.reset();
      } else if (verdict == Verdict::kUncovered || !summaries->list_gaps(*scope).empty()) {
        // A lookup would only return the gap, which a signed answer reports without the samples.
        verdicts[index] = wire::SURVEY_VERDICT_NEEDS_SIGNED_SURVEY;
      }
    }
  }
  for (size_t index = 0; index < surveys.size(); ++index) {
    const bool needs_samples = !pending.scopes[index] || has_watch_results(surveys[index].request);
    surveys[index].reply(needs_samples ? wire::SURVEY_VERDICT_NEEDS_SAMPLES : verdicts[index]);
  }
}

// The origin's roster is not older than this member's, so it sees the links as they are.
wire::SurveyVerdict QueryResponder::get_absent_verdict() const {
  wire::SurveyVerdict verdict = wire::SURVEY_VERDICT_ABSENT;
  for (const Link& link : *links_) {
    if (link.probe) continue;
    if (link.is_member_link()) return wire::SURVEY_VERDICT_NEEDS_SIGNED_SURVEY;
    if (!link.is_edge()) continue;
    verdict = std::max(verdict, link.kind == wire::LINK_KIND_IXP
                                    ? wire::SURVEY_VERDICT_ABSENT_WITH_UNPROBED_IXP
                                    : wire::SURVEY_VERDICT_ABSENT_WITH_UNPROBED_EDGE);
  }
  return verdict;
}

// True if an answer would report leases or sampled links.
bool QueryResponder::has_watch_results(const IncomingRequest& request) const {
  if (!request.request->query().has_watch()) return false;
  wire::QueryAnswer answer;
  *answer.mutable_enforcement() = build_report(request);
  if (report_flows_) report_flows_(request, answer);
  return !answer.enforcement().leases().empty() || !answer.enforcement().expired_leases().empty() ||
         !answer.flow_links().empty();
}

}  // namespace bifrost
