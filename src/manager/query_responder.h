// Answers a query for the local member by asking the probes that may have seen its destinations. A
// probe that is down, late or busy makes every sample unknown on its link, with a gap that gives
// the reason.
#pragma once

#include <functional>
#include <map>

#include "common/event_loop.h"
#include "manager/lookup_pruner.h"
#include "trace/request_handler.h"
#include "trace/surveyor.h"

namespace bifrost {

struct CountScope {
  uint64_t subscription_id = 0;  // See wire::LookupRequest.
  // If present, exactly these links' probes are asked.
  std::optional<std::set<LinkId>> links;
};

// The longest that a query waits for the next summary request to a probe.
inline constexpr Duration kMaxSummaryInterval = 500ms;

class QueryResponder {
 public:
  using EnforcementReporter =
      std::function<wire::EnforcementReport(Asn origin, const Prefix& watched_prefix)>;
  // See LimitRequestHandler::place_limits().
  using LimitPlacer = std::function<bool(const IncomingRequest&, const Link&,
                                         const wire::LookupResponse&, std::function<void()>)>;
  // See add_flow_links().
  using FlowReporter = std::function<void(const IncomingRequest&, wire::QueryAnswer&)>;

  QueryResponder(EventLoop& loop, ProbePool& probes, EnforcementReporter report_enforcement,
                 LimitPlacer place_limits = nullptr);

  void set_flow_reporter(FlowReporter reporter) { report_flows_ = std::move(reporter); }

  // A RequestHandler for wire::Request::kQuery.
  void handle_query(const IncomingRequest& request, ReplyFunction reply) {
    count_links(request, {}, std::move(reply));
  }
  // The same for a subscription.
  void count_links(const IncomingRequest& request, const CountScope& count_scope,
                   ReplyFunction reply);
  // A SurveyHandler.
  void handle_surveys(std::vector<IncomingSurvey> surveys);

 private:
  struct PendingQuery;
  struct PendingSurveys;

  void update_links();
  void handle_verdict(const std::shared_ptr<PendingQuery>& query, const Link* link,
                      bool needs_lookup);
  void send_lookups(const std::shared_ptr<PendingQuery>& query);
  void handle_response(const std::shared_ptr<PendingQuery>& query, const Link* link,
                       Result<wire::LookupResponse> response);
  void skip_silent_probes(PendingQuery& query);
  void schedule_expiry(PendingQuery& query);
  void finish_link(PendingQuery& query, const Link* link,
                   Result<wire::LookupResponse> response) const;
  static void add_failed_link(PendingQuery& query, const Link& link, ErrorCode cause);
  wire::EnforcementReport build_report(const IncomingRequest& request) const;
  void send_answer(PendingQuery& query) const;
  void answer_surveys(PendingSurveys& pending);
  // True in a burst of incidents. The surveys then keep every summary recent.
  bool has_frequent_surveys() const;
  wire::SurveyVerdict get_absent_verdict() const;
  bool has_watch_results(const IncomingRequest& request) const;

  EventLoop& loop_;
  ProbePool& probes_;
  EnforcementReporter report_enforcement_;
  LimitPlacer place_limits_;
  FlowReporter report_flows_;
  std::shared_ptr<const std::vector<Link>> links_;  // A copy, which pending queries keep alive.
  size_t probed_link_count_ = 0;
  std::vector<wire::ParallelLink> parallel_links_;
  std::map<LinkId, LookupPruner> pruners_;
  std::vector<LookupPruner*> probed_pruners_;  // Of the probed links of `links_`, in order.
  // Of the latest unsigned surveys, oldest first.
  std::array<TimePoint, 3> survey_times_{TimePoint::min(), TimePoint::min(), TimePoint::min()};
  TimePoint forwarded_query_time_ = TimePoint::min();  // Of the latest one.
};

}  // namespace bifrost
