// Diverts an incident's destination to the scrubber of its prefix, for as long as it has a flood.
// The redirect is a lease at the victim's own member. It is kept apart from the limits, because it
// drops nothing and no estimate of a rate may count it.
#pragma once

#include "common/link.h"
#include "incident/leasing/lease_controller.h"
#include "incident/planning/limit_planner.h"

namespace bifrost {

class RedirectController {
 public:
  // `links` are those of the member `local_asn`. The references must outlive this object.
  RedirectController(EventLoop& loop, Requester& requester, Asn local_asn,
                     const std::vector<Link>& links, const IncidentSettings& settings,
                     std::function<void()> on_change);

  void apply_settings() { leases_.apply_settings(settings_); }
  void record_reports(const RoundOutcome& outcome);
  void inherit_findings(const wire::IncidentFindings& findings, TimePoint report_time);

  // Decides on the redirect. While that works, it leaves `plan` only the limits for the excess.
  void update_plan(const PlanInput& input, LimitPlan& plan);
  // Orders, renews or withdraws what update_plan() has decided.
  void send_orders(bool may_create) { leases_.send_orders(desired_, may_create); }

  // Call after the rates have been added.
  void add_to_findings(const LinkCounts& counts, wire::IncidentFindings& findings) const;

 private:
  // An aggregate for one member leaves the redirects to its hosts' incidents.
  bool has_scrubber() const { return settings_.scrubber && !settings_.members.sole_member; }
  LimitKey get_key() const;
  void select_redirects(LimitPlan& plan);
  std::vector<DirectedLink> list_victim_links() const;

  EventLoop& loop_;
  Asn local_asn_;
  const std::vector<Link>& links_;
  const IncidentSettings& settings_;
  LeaseController leases_;
  DesiredLimits desired_;
  TimePoint desire_time_;  // Since when the redirect has been desired.
  bool is_ineffective_ = false;
  TrafficRate load_;
};

}  // namespace bifrost
