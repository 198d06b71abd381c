#include "lease/shared_prefixes.h"

#include "common/recent_warnings.h"

namespace bifrost {
namespace {

bool needs_shared_prefix_approval(const Policy& policy, Asn local_asn, Asn requester) {
  const RequesterPolicy& requester_policy = policy.get_requester_policy(requester);
  return requester != local_asn && requester_policy.mode == wire::POLICY_MODE_AUTOMATIC &&
         requester_policy.shared_prefix_mode == wire::POLICY_MODE_MANUAL;
}

}  // namespace

wire::PolicyMode select_policy_mode(const Policy& policy, const Roster& roster, Asn local_asn,
                                    Asn requester, const Prefix& destination) {
  return needs_shared_prefix_approval(policy, local_asn, requester) &&
                 roster.is_shared_destination(requester, destination)
             ? wire::POLICY_MODE_MANUAL
             : policy.get_requester_policy(requester).mode;
}

void update_shared_prefix_warning(const Policy& policy, const Roster& roster, Asn local_asn) {
  for (const auto& [outer_asn, inner_asn, prefix] : roster.list_overlaps()) {
    for (const Asn requester : {outer_asn, inner_asn}) {
      if (select_policy_mode(policy, roster, local_asn, requester, prefix) ==
          policy.get_requester_policy(requester).mode) {
        continue;
      }
      return set_warning(
          "shared_prefixes",
          fmt::format("{} and {} both list {}, so limits on such prefixes wait for your approval; "
                      "to host them at once, set policy.shared_prefix_mode = \"automatic\"",
                      outer_asn, inner_asn, prefix));
    }
  }
  clear_warning("shared_prefixes");
}

}  // namespace bifrost
