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

void update_lease(EnforcerPool& enforcers, const std::string& enforcer_name, const Lease& lease,
                  const RequesterPolicy& policy, const std::vector<Policy>& previous_policies) {
  const auto has_changed = [&](auto setting) {
    return std::ranges::any_of(previous_policies, [&](const Policy& previous) {
      return previous.get_requester_policy(lease.requester).*setting != policy.*setting;
    });
  };
  if (policy.mode == wire::POLICY_MODE_DRY_RUN ||
      (policy.mode == wire::POLICY_MODE_MANUAL && has_changed(&RequesterPolicy::mode))) {
    wire::LeaseCommand command;
    command.mutable_mode_change()->set_lease_id(lease.id);
    command.mutable_mode_change()->set_mode(policy.mode);
    send_policy_command(enforcers, enforcer_name, lease, std::move(command));
  }
  if (lease.rate < policy.min_rate || has_changed(&RequesterPolicy::min_rate)) {
    wire::LeaseCommand command;
    command.mutable_min_rate_change()->set_lease_id(lease.id);
    command.mutable_min_rate_change()->set_min_rate_pps(policy.min_rate.pps);
    send_policy_command(enforcers, enforcer_name, lease, std::move(command));
  }
}

}  // namespace

void apply_policy(EnforcerPool& enforcers, const Roster& roster, const std::vector<Link>& links,
                  const Policy& policy, const std::vector<Policy>& previous_policies) {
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
        update_lease(enforcers, enforcer.name, *lease, requester, previous_policies);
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
