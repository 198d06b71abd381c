#include "roster/roster.h"

#include <algorithm>

namespace bifrost {
namespace {

template <typename T>
void sort_and_deduplicate(std::vector<T>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace

bool Member::may_protect(const Prefix& destination) const {
  // A prefix that contains `candidate` sorts before it, and contains all prefixes between the two.
  for (Prefix candidate = destination;;) {
    const auto next = std::ranges::upper_bound(prefixes, candidate);
    if (next == prefixes.begin()) return false;
    const Prefix& previous = *std::prev(next);
    if (previous.address.is_ipv6 != candidate.address.is_ipv6) return false;
    if (previous.contains(candidate)) return true;
    candidate = find_common_prefix(previous, candidate);
  }
}

bool Member::may_protect(const IpAddress& destination) const {
  return may_protect(Prefix{destination, destination.get_bit_count()});
}

Roster::Roster(uint64_t version, std::vector<Member> members, std::vector<Asn> pending_asns)
    : version_(version), members_(std::move(members)), pending_asns_(std::move(pending_asns)) {
  std::ranges::sort(members_, {}, &Member::asn);
  std::vector<std::vector<Asn>> neighbors(members_.size());
  for (size_t index = 0; index < members_.size(); ++index) {
    for (const Asn neighbor : members_[index].neighbors) {
      const auto neighbor_index = find_index(neighbor);
      if (!neighbor_index || *neighbor_index == index) continue;
      neighbors[index].push_back(neighbor);
      neighbors[*neighbor_index].push_back(members_[index].asn);
    }
  }
  for (size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    member.neighbors = std::move(neighbors[index]);
    sort_and_deduplicate(member.neighbors);
    sort_and_deduplicate(member.prefixes);
    sort_and_deduplicate(member.ca_certificates);
    sort_and_deduplicate(member.signing_keys);
    sort_and_deduplicate(member.managers);
  }
}

std::optional<size_t> Roster::find_index(Asn asn) const {
  const auto member = std::ranges::lower_bound(members_, asn, {}, &Member::asn);
  if (member == members_.end() || member->asn != asn) return std::nullopt;
  return member - members_.begin();
}

const Member* Roster::find_member(Asn asn) const {
  const auto index = find_index(asn);
  return index ? &members_[*index] : nullptr;
}

Result<> Roster::check_membership(const NodeId& manager) const {
  const Member* member = find_member(manager.asn);
  if (member != nullptr &&
      std::ranges::count(member->managers, manager.name, &ManagerAddress::name) > 0) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "the roster does not list manager {} of {}; use another replica", manager.name,
                    manager.asn);
}

bool Roster::is_sole_protector(Asn asn, const Prefix& prefix) const {
  const auto overlaps_prefix = [&](const Prefix& other) { return other.overlaps(prefix); };
  return may_protect(asn, prefix) && std::ranges::none_of(get_members(), [&](const Member& member) {
           return member.asn != asn && std::ranges::any_of(member.prefixes, overlaps_prefix);
         });
}

bool Roster::owns_source(Asn asn, const Prefix& source) const {
  const Member* owner = find_member(asn);
  if (owner == nullptr || !owner->may_protect(source)) return false;
  // Of nested prefixes, the longest sorts last.
  const Prefix& own_prefix = *std::find_if(
      std::make_reverse_iterator(std::ranges::upper_bound(owner->prefixes, source)),
      owner->prefixes.rend(), [&](const Prefix& prefix) { return prefix.contains(source); });
  return std::ranges::none_of(get_members(), [&](const Member& member) {
    if (member.asn == asn) return false;
    for (auto prefix = std::ranges::upper_bound(member.prefixes, own_prefix);
         prefix != member.prefixes.end() && own_prefix.contains(*prefix); ++prefix) {
      if (prefix->overlaps(source)) return true;
    }
    return false;
  });
}

bool Roster::may_protect(Asn asn, const Prefix& destination) const {
  const Member* member = find_member(asn);
  return member != nullptr && member->may_protect(destination);
}

}  // namespace bifrost
