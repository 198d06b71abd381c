#include "lease/policy_enforcement.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "lease/limit_checks.h"

namespace bifrost {
namespace {

void send_policy_command(EnforcerPool& enforcers, const std::string& enforcer_name,
                         const Lease& lease, wire::LeaseCommand command) {
  enforcers.send_command(
      enforcer_name, std::move(command), [lease](const EnforcerPool::CommandResult& result) {
        if (result) return;
        spdlog::warn("cannot apply the policy to {} yet: {}", lease, result.error().message);
      });
}

void send_termination(EnforcerPool& enforcers, const std::string& enforcer_name, const Lease& lease,
                      const std::string& detail) {
  wire::LeaseCommand command;
  command.mutable_termination()->set_lease_id(lease.id);
  command.mutable_termination()->set_detail(detail);
  send_policy_command(enforcers, enforcer_name, lease, std::move(command));
}

void update_mode(EnforcerPool& enforcers, const std::string& enforcer_name, const Lease& lease,
                 const std::function<wire::PolicyMode(const Policy&)>& get_mode,
                 const Policy& policy, const std::vector<Policy>& previous_policies) {
  const wire::PolicyMode mode = get_mode(policy);
  const bool has_changed = std::ranges::any_of(
      previous_policies, [&](const Policy& previous) { return get_mode(previous) != mode; });
  if (mode == wire::POLICY_MODE_DRY_RUN || (mode == wire::POLICY_MODE_MANUAL && has_changed)) {
    wire::LeaseCommand command;
    command.mutable_mode_change()->set_lease_id(lease.id);
    command.mutable_mode_change()->set_mode(mode);
    send_policy_command(enforcers, enforcer_name, lease, std::move(command));
  }
}

void update_min_rate(EnforcerPool& enforcers, const std::string& enforcer_name, const Lease& lease,
                     const RequesterPolicy& policy, const std::vector<Policy>& previous_policies) {
  const bool has_changed = std::ranges::any_of(previous_policies, [&](const Policy& previous) {
    return previous.get_requester_policy(lease.requester).min_rate != policy.min_rate;
  });
  if (lease.rate < policy.min_rate || has_changed) {
    wire::LeaseCommand command;
    command.mutable_min_rate_change()->set_lease_id(lease.id);
    command.mutable_min_rate_change()->set_min_rate_pps(policy.min_rate.pps);
    send_policy_command(enforcers, enforcer_name, lease, std::move(command));
  }
}

}  // namespace

wire::PolicyMode get_link_policy_mode(const Policy& policy, const std::vector<Link>& links,
                                      Asn local_asn, const Lease& lease) {
  const RequesterPolicy& requester = policy.get_requester_policy(lease.requester);
  const auto link = std::ranges::find(links, lease.match.link, &Link::id);
  const bool is_operators_order = lease.requester == local_asn && lease.lacks_flood;
  return requester.mode != wire::POLICY_MODE_AUTOMATIC || link == links.end() ||
                 !link->is_sampled || is_operators_order
             ? requester.mode
             : requester.sampled_link_mode;
}

void apply_policy(EnforcerPool& enforcers, const Roster& roster, const std::vector<Link>& links,
                  Asn local_asn, const Policy& policy,
                  const std::vector<Policy>& previous_policies) {
  for (const EnforcerView& enforcer : enforcers.list_enforcers()) {
    std::vector<wire::LeaseStatus> leases = enforcers.list_leases(
        [](const Lease&, wire::LeaseState state) { return is_live(state); }, enforcer.name);
    std::ranges::stable_partition(leases, has_rule, &wire::LeaseStatus::state);
    std::map<Asn, uint32_t> lease_counts;
    for (const wire::LeaseStatus& status : leases) {
      const Result<Lease> lease = from_wire(status);
      if (!lease) continue;
      const RequesterPolicy& requester = policy.get_requester_policy(lease->requester);
      if (const auto refusal = check_limit(*lease, roster, links, policy)) {
        if (refusal->refusal() == wire::REFUSAL_UNAVAILABLE) continue;
        send_termination(enforcers, enforcer.name, *lease, refusal->detail());
      } else if (enforcers.find_enforcer("", lease->match.link.value) != enforcer.name &&
                 terminate_moved_lease(enforcers, *lease)) {
        continue;
      } else if (++lease_counts[lease->requester] > requester.max_rules) {
        send_termination(
            enforcers, enforcer.name, *lease,
            fmt::format("the requester exceeds its max_rules of {}", requester.max_rules));
      } else {
        const auto get_mode = [&](const Policy& each) {
          return get_link_policy_mode(each, links, local_asn, *lease);
        };
        update_mode(enforcers, enforcer.name, *lease, get_mode, policy, previous_policies);
        update_min_rate(enforcers, enforcer.name, *lease, requester, previous_policies);
      }
    }
  }
}

bool terminate_moved_lease(EnforcerPool& enforcers, const Lease& lease) {
  const std::string link_enforcer = enforcers.find_enforcer("", lease.match.link.value);
  const auto replacement = enforcers.find_live_lease(lease.id, link_enforcer);
  if (!replacement || replacement->state() == wire::LEASE_STATE_PENDING ||
      replacement->state() == wire::LEASE_STATE_AWAITING_APPROVAL) {
    return false;
  }
  for (const std::string& holder : enforcers.list_previous_holders(lease.id)) {
    send_termination(
        enforcers, holder, lease,
        fmt::format("link {} has moved to enforcer {}", lease.match.link, link_enforcer));
  }
  return true;
}

}  // namespace bifrost
