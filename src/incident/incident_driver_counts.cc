// The part of IncidentDriver that keeps the counts, leases and nonces current between its rounds.
#include "incident/incident_driver.h"
#include "trace/count_subscription.h"

namespace bifrost {
namespace {

bool is_busy(const UnreachedMember& member) {
  return member.failure && member.failure->reason == wire::FAILURE_REASON_BUSY;
}

}  // namespace

void IncidentDriver::update_subscriptions() {
  std::set<Asn> members = scheduler_.get_status_members();
  std::erase_if(members, [&](Asn asn) { return lease_controller_.needs_frequent_nonces(asn); });
  subscriptions_.update_scope(members, build_request(true).filters,
                              environment_.roster.get()->get_version());
}

// Only a query shows that an unreached member has recovered. A busy one has no outage.
TimePoint IncidentDriver::get_status_round_time() const {
  const TimePoint earliest_time = scheduler_.get_status_round_time();
  if (!std::ranges::all_of(rounds_.get_unreached(), is_busy)) return earliest_time;
  TimePoint poll_time = TimePoint::max();
  for (const Asn asn : scheduler_.get_status_members())
    poll_time = std::min(poll_time, subscriptions_.get_poll_time(asn));
  return std::max(earliest_time, poll_time);
}

void IncidentDriver::start_status_round() {
  update_subscriptions();
  // Renewals depend on status rounds, so overload must not shed them first.
  RoundRequest request = build_request(true);
  request.members = scheduler_.get_status_members();
  std::erase_if(request.members,
                [&](Asn asn) { return subscriptions_.get_poll_time(asn) > loop_.now(); });
  subscriptions_.subscribe_members(request);
  // A query without members would go to all.
  if (request.members.empty()) request.members.insert(environment_.local_asn);
  scheduler_.record_status_round_start();
  rounds_.send_status_query(std::move(request),
                            std::bind_front(&IncidentDriver::handle_status_outcome, this));
}

void IncidentDriver::handle_pushed_counts(std::span<const RoundOutcome> outcomes, bool has_change) {
  bool has_due_order = false;
  for (const RoundOutcome& outcome : outcomes) {
    record_reports(outcome);
    for (const Asn asn : outcome.reports | std::views::keys)
      has_due_order |=
          lease_controller_.advance_renewals(asn, has_change ? 0s : kCountReportInterval);
  }
  if (has_change || has_due_order) schedule_plan();
  if (has_change) resume_steps();
}

}  // namespace bifrost
