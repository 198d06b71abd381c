#include "lease/shared_prefixes.h"

#include <algorithm>

#include "common/recent_warnings.h"

namespace bifrost {
namespace {

bool needs_shared_prefix_approval(const Policy& policy, Asn local_asn, Asn requester) {
  const RequesterPolicy& requester_policy = policy.get_requester_policy(requester);
  return requester != local_asn && requester_policy.mode == wire::POLICY_MODE_AUTOMATIC &&
         requester_policy.shared_prefix_mode == wire::POLICY_MODE_MANUAL;
}

}  // namespace

bool is_shared_destination(const Roster& roster, Asn requester, const Prefix& destination) {
  const Member* own = roster.find_member(requester);
  if (own == nullptr) return false;
  // Of nested prefixes, the longest sorts last.
  const auto own_prefix =
      std::find_if(own->prefixes.rbegin(), own->prefixes.rend(),
                   [&](const Prefix& each) { return each.contains(destination); });
  if (own_prefix == own->prefixes.rend()) return false;
  return std::ranges::any_of(roster.get_members(), [&](const Member& member) {
    if (member.asn == requester) return false;
    for (auto prefix = std::ranges::lower_bound(member.prefixes, *own_prefix);
         prefix != member.prefixes.end() && own_prefix->contains(*prefix); ++prefix) {
      if (prefix->overlaps(destination)) return true;
    }
    return false;
  });
}

wire::PolicyMode select_policy_mode(const Policy& policy, const Roster& roster, Asn local_asn,
                                    Asn requester, const Prefix& destination) {
  return needs_shared_prefix_approval(policy, local_asn, requester) &&
                 is_shared_destination(roster, requester, destination)
             ? wire::POLICY_MODE_MANUAL
             : policy.get_requester_policy(requester).mode;
}

void update_shared_prefix_warning(const Policy& policy, const Roster& roster, Asn local_asn) {
  std::vector<std::pair<Prefix, Asn>> listings;
  for (const Member& member : roster.get_members()) {
    for (const Prefix& prefix : member.prefixes) listings.emplace_back(prefix, member.asn);
  }
  std::ranges::sort(listings);
  // The prefixes inside a listing follow it directly.
  for (auto outer = listings.begin(); outer != listings.end(); ++outer) {
    for (auto inner = outer + 1; inner != listings.end() && outer->first.contains(inner->first);
         ++inner) {
      if (inner->second == outer->second) continue;
      for (const Asn requester : {outer->second, inner->second}) {
        if (select_policy_mode(policy, roster, local_asn, requester, inner->first) ==
            policy.get_requester_policy(requester).mode) {
          continue;
        }
        return set_warning(
            "shared_prefixes",
            fmt::format(
                "{} and {} both list {}, so limits on such prefixes wait for your approval; "
                "to host them at once, set policy.shared_prefix_mode = \"automatic\"",
                outer->second, inner->second, inner->first));
      }
    }
  }
  clear_warning("shared_prefixes");
}

}  // namespace bifrost
