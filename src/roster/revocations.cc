#include "roster/revocations.h"

#include <algorithm>

#include "roster/prefix_lists.h"

namespace bifrost {
namespace {

template <typename T, typename Projection = std::identity>
std::vector<T> intersect_lists(std::vector<T> installed, const std::vector<T>& newer,
                               Projection get_key = {}) {
  std::erase_if(installed, [&](const T& value) {
    return std::ranges::count(newer, std::invoke(get_key, value), get_key) == 0;
  });
  return installed;
}

// Two prefixes are nested or disjoint, so the intersection consists of the nested ones.
std::vector<Prefix> intersect_prefixes(const std::vector<Prefix>& installed,
                                       const std::vector<Prefix>& newer) {
  if (installed == newer) return installed;
  std::vector<Prefix> prefixes;
  std::ranges::copy_if(installed, std::back_inserter(prefixes),
                       [&](const Prefix& prefix) { return find_longest_match(newer, prefix); });
  std::ranges::copy_if(newer, std::back_inserter(prefixes),
                       [&](const Prefix& prefix) { return find_longest_match(installed, prefix); });
  return prefixes;
}

Member intersect_members(Member member, const Member& newer, bool is_local) {
  member.prefixes = intersect_prefixes(member.prefixes, newer.prefixes);
  member.grants = intersect_prefixes(member.grants, newer.grants);
  member.customer_asns = intersect_lists(member.customer_asns, newer.customer_asns);
  member.signing_keys = intersect_lists(member.signing_keys, newer.signing_keys);
  member.ca_certificates = intersect_lists(member.ca_certificates, newer.ca_certificates);
  auto managers = intersect_lists(member.managers, newer.managers, &ManagerAddress::name);
  if (managers.empty() && is_local) {
    member.managers = newer.managers;  // The local manager must see that it is not listed.
  } else if (managers.empty()) {
    member.ca_certificates.clear();  // Every member lists a manager, but none may connect.
  } else {
    member.managers = std::move(managers);
  }
  return member;
}

}  // namespace

Roster apply_revocations(const Roster& installed, const Roster& newer, Asn local_asn,
                         const PublicKey& local_key) {
  std::vector<Member> members;
  for (const Member& member : installed.get_members()) {
    const Member* successor = newer.find_member(member.asn);
    const bool is_local = member.asn == local_asn;
    if (successor != nullptr &&
        (!is_local || std::ranges::count(successor->signing_keys, local_key) > 0)) {
      members.push_back(intersect_members(member, *successor, is_local));
    } else if (is_local) {
      members.push_back(member);
    }
  }
  std::vector<Asn> pending_asns;
  for (const Member& member : newer.get_members()) {
    if (installed.find_member(member.asn) == nullptr) pending_asns.push_back(member.asn);
  }
  return {installed.get_version(), std::move(members), std::move(pending_asns)};
}

}  // namespace bifrost
