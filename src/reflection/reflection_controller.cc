#include "reflection/reflection_controller.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/protocol_limits.h"
#include "reflection/reflection_text.h"
#include "reflection/surplus_replies.h"

namespace bifrost {
namespace {

using RequestOverride = wire::IncidentEvent::LinkOverride;

// No real query matches the rule, so it needs no allowance. A member's policy raises this.
constexpr double kRequestLimitPps = 1;
constexpr Duration kSuspendedOrderDelay = 250ms;

bool has_source_lease(const wire::EnforcementReport& report) {
  return std::ranges::any_of(report.leases(), [](const wire::LeaseStatus& status) {
    return status.limit().filter().has_source();
  });
}

wire::Reflection::Entry encode_request_entry(const LimitKey& key, const RequestEntry& entry,
                                             TimePoint now) {
  wire::Reflection::Entry message;
  message.set_asn(key.link.asn.value);
  message.set_link(key.link.id.value);
  message.set_direction(key.link.direction);
  message.set_kind(entry.kind);
  *message.mutable_peers() = entry.peers;
  message.set_boundary_asn(entry.boundary_asn.value);
  message.set_match_count(entry.confirmation.match_count);
  message.set_false_match_bound(entry.confirmation.false_match_bound);
  message.set_offered_pps(entry.is_active(now) ? entry.offered_pps : 0);
  message.set_peak_pps(entry.peak_pps);
  *message.mutable_rule() = to_wire(key.rule);
  message.set_flood_age_ms(
      std::clamp<int64_t>(to_milliseconds(now - entry.flood_time), 0, UINT32_MAX));
  return message;
}

}  // namespace

LeaseController& ReflectionController::get_lease_controller() {
  if (leases_) return *leases_;
  const auto on_change = [this] {
    reconcile_limits();
    callbacks_.on_findings();
  };
  leases_ = std::make_unique<LeaseController>(loop_, environment_.requester, on_change,
                                              LeaseKind::kSourceLimit);
  leases_->apply_settings(settings_);
  return *leases_;
}

RequestTracer* ReflectionController::add_tracer(uint16_t port) {
  if (const auto known = tracers_.find(port); known != tracers_.end()) return &known->second;
  // An aggregate for one member leaves the requests to its hosts' incidents.
  if (tracers_.size() == kMaxServiceCount || settings_.members.sole_member) return nullptr;
  RequestTracer::Dependencies dependencies{.environment = environment_,
                                           .settings = settings_,
                                           .leases = get_lease_controller().get_lease_set(),
                                           .is_suspended = callbacks_.is_suspended,
                                           .is_overloaded = is_overloaded_,
                                           .on_answers =
                                               [this](const RequestOutcome& outcome) {
                                                 leases_->record_failures(outcome.unreached);
                                                 for (const auto& [asn, report] : outcome.reports)
                                                   leases_->record_report(asn, report,
                                                                          outcome.query_time);
                                               },
                                           .on_change =
                                               [this] {
                                                 reconcile_limits();
                                                 callbacks_.on_findings();
                                               }};
  return &tracers_.try_emplace(port, std::move(dependencies), port).first->second;
}

void ReflectionController::apply_settings() {
  if (!leases_) return;
  leases_->apply_settings(settings_);
  order_timer_ = loop_.schedule(0s, [this] { reconcile_limits(); });
}

void ReflectionController::inherit_findings(const wire::IncidentFindings& findings,
                                            TimePoint report_time) {
  for (const wire::Reflection& reflection : findings.reflections()) {
    if (RequestTracer* tracer = add_tracer(reflection.filter().destination_port()))
      tracer->inherit_findings(reflection, report_time);
  }
  for (const wire::IncidentFindings::Lease& lease : findings.request_limits())
    get_lease_controller().inherit_lease(lease, report_time);
}

void ReflectionController::recall_entries(const Reflections& stored, const NormalTraffic& normal) {
  for (const wire::Reflection& reflection : stored) {
    if (RequestTracer* tracer = add_tracer(reflection.filter().destination_port())) {
      tracer->record_profile(normal);
      tracer->recall_entries(reflection);
    }
  }
}

void ReflectionController::record_samples(const WeightedSamples& samples,
                                          std::span<const TrafficGroup> groups,
                                          const NormalTraffic& normal, bool is_history) {
  for (auto& [port, replies] : find_reflected_replies(samples, settings_.filter.source_port)) {
    if (replies.inputs.size() < kMinGroupSampleCount && !tracers_.contains(port)) continue;
    RequestTracer* tracer = add_tracer(port);
    if (tracer == nullptr || (is_history && tracer->has_replies())) continue;
    // Past replies start a search only if a limit still matches them.
    if (is_history) replies.fraction = 0;
    std::vector<IpAddress> reflectors = find_reflectors(replies, port, groups, normal);
    std::ranges::copy(find_surplus_reflectors(samples, port, groups, normal),
                      std::back_inserter(reflectors));
    tracer->record_replies(replies, reflectors);
  }
  for (RequestTracer& tracer : tracers_ | std::views::values) tracer.record_profile(normal);
}

void ReflectionController::record_limits(const DesiredLimits& limits, TimePoint flood_time) {
  for (RequestTracer& tracer : tracers_ | std::views::values)
    tracer.record_limits(limits, flood_time);
}

void ReflectionController::record_reports(const RoundOutcome& outcome) {
  // Such an aggregate serves its hosts' ids, but their drivers keep the leases on the requests.
  if (settings_.members.sole_member) return;
  if (leases_) leases_->record_failures(outcome.unreached);
  bool has_lease = false;
  for (const auto& [asn, report] : outcome.reports) {
    if (!has_source_lease(report)) continue;
    has_lease = true;
    get_lease_controller().record_report(asn, report, outcome.query_time);
  }
  if (has_lease) reconcile_limits();
}

// A lift for the link's other traffic applies to the requests too, but an order does not. The
// catalog has removed the orders that precede a lift. MODE_AUTOMATIC only bounds the rate.
const RequestOverride* ReflectionController::find_choice(const DirectedLink& link) const {
  const RequestOverride* result = nullptr;
  for (const RequestOverride& choice : settings_.request_overrides) {
    if (get_directed_link(choice) != link) continue;
    if (choice.mode() == RequestOverride::MODE_LIFTED) return &choice;
    if (result == nullptr || (result->mode() == RequestOverride::MODE_AUTOMATIC &&
                              (choice.mode() != RequestOverride::MODE_AUTOMATIC ||
                               choice.rate_pps() > result->rate_pps()))) {
      result = &choice;
    }
  }
  if (result != nullptr && result->mode() != RequestOverride::MODE_AUTOMATIC) return result;
  for (const RequestOverride& choice : settings_.link_overrides) {
    if (get_directed_link(choice) == link && choice.mode() == RequestOverride::MODE_LIFTED)
      return &choice;
  }
  return result;
}

wire::RequestRisk ReflectionController::get_risk(const RequestEntry& entry) const {
  return add_undeclared_site_risk(entry.risk, settings_.is_multihomed);
}

bool ReflectionController::is_forgery_proven(const RequestEntry& entry) const {
  return entry.is_forgery_proven && settings_.is_multihomed == false;
}

wire::Reflection::Action ReflectionController::select_action(const LimitKey& key,
                                                             const RequestEntry& entry) const {
  const RequestOverride* choice = find_choice(key.link);
  const auto mode = choice ? choice->mode() : RequestOverride::MODE_AUTOMATIC;
  if (entry.is_boundary() ||
      (!entry.is_active(loop_.now()) && mode != RequestOverride::MODE_PINNED))
    return wire::Reflection::ACTION_NONE;
  if (mode == RequestOverride::MODE_LIFTED) return wire::Reflection::ACTION_LIFTED;
  const bool is_automatic = settings_.mode == wire::REQUESTER_MODE_AUTOMATIC &&
                            get_risk(entry) == wire::REQUEST_RISK_NONE;
  const bool is_approved =
      mode != RequestOverride::MODE_AUTOMATIC && settings_.mode != wire::REQUESTER_MODE_OBSERVE;
  return is_automatic || is_approved ? wire::Reflection::ACTION_ORDERED
                                     : wire::Reflection::ACTION_PROPOSED;
}

DesiredLimit ReflectionController::build_limit(const LimitKey& key,
                                               const RequestEntry& entry) const {
  DesiredLimit desired{.flood_time = entry.flood_time};
  const SampleSet& evidence = entry.evidence;
  if (!evidence.samples.empty() && evidence.get_newest_time() > loop_.now() - kRetentionWindow)
    desired.evidence = &evidence;
  wire::Limit& limit = desired.limit;
  limit.set_link(key.link.id.value);
  limit.set_direction(key.link.direction);
  *limit.mutable_filter() = to_wire(key.rule);
  limit.set_is_forgery_proven(is_forgery_proven(entry));
  const RequestOverride* choice = find_choice(key.link);
  desired.has_operator_rate = choice != nullptr && choice->has_rate_pps();
  limit.set_rate_pps(desired.has_operator_rate ? choice->rate_pps() : kRequestLimitPps);
  return desired;
}

void ReflectionController::log_entry(const LimitKey& key, const RequestEntry& entry,
                                     wire::Reflection::Action action) {
  spdlog::info("incident {}: requests ({}) enter at {} link {}: {}, risk {}", settings_.id,
               key.rule, key.link.asn, key.link.id, get_action_name(action),
               get_risk_name(get_risk(entry)));
}

void ReflectionController::reconcile_limits() {
  leases_->expire_leases();
  const LeaseSet::Leases& leases = leases_->get_lease_set().get_leases();
  for (const auto& [key, lease] : leases) {
    if (!lease.is_held()) continue;
    if (RequestTracer* tracer = add_tracer(*key.rule.destination_port))
      tracer->adopt_lease({key.link, key.rule}, *lease.status);
  }
  DesiredLimits desired;
  const auto previous_states = std::exchange(logged_states_, {});
  for (const RequestTracer& tracer : tracers_ | std::views::values) {
    for (const auto& [key, entry] : tracer.get_entries()) {
      if (entry.is_boundary()) continue;
      const wire::Reflection::Action action = select_action(key, entry);
      const auto& state = logged_states_[key] = {action, get_risk(entry)};
      if (!previous_states.contains(key) || previous_states.at(key) != state)
        log_entry(key, entry, action);
      if (action == wire::Reflection::ACTION_ORDERED) desired[key] = build_limit(key, entry);
    }
  }
  if (!callbacks_.is_suspended()) leases_->send_orders(desired, !callbacks_.may_lack_close());
  for (RequestTracer& tracer : tracers_ | std::views::values) tracer.schedule_round();
  // The end of either state has no callback.
  if (!desired.empty() && (callbacks_.is_suspended() || callbacks_.may_lack_close()))
    order_timer_ = loop_.schedule(kSuspendedOrderDelay, [this] { reconcile_limits(); });
}

void ReflectionController::add_to_findings(wire::IncidentFindings& findings) const {
  if (!leases_) return;
  const TimePoint now = loop_.now();
  for (const RequestTracer& tracer : tracers_ | std::views::values) {
    if (!tracer.has_started()) continue;
    wire::Reflection& reflection = *findings.add_reflections() = tracer.build_findings();
    for (const auto& [key, entry] : tracer.get_entries()) {
      auto& message = *reflection.add_entries() = encode_request_entry(key, entry, now);
      message.set_action(select_action(key, entry));
      message.set_risk(get_risk(entry));
      message.set_is_forgery_proven(is_forgery_proven(entry));
      // The limit has ended the replies, but the incident must stay open.
      if (entry.flood_time > now - kEvidenceWindow) findings.set_is_flooded(true);
    }
    std::ranges::stable_sort(*reflection.mutable_entries(), std::greater{},
                             &wire::Reflection::Entry::peak_pps);
  }
  wire::IncidentFindings own;
  leases_->add_limits(own);
  *findings.mutable_request_limits() = std::move(*own.mutable_limits());
}

}  // namespace bifrost
