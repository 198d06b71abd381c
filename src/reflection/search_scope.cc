#include "reflection/search_scope.h"

#include <cmath>
#include <ranges>

#include "trace/surveying_requester.h"

namespace bifrost {
namespace {

constexpr size_t kMaxSearchedMemberCount = 32;

}  // namespace

bool is_small_alliance(const Roster& roster) {
  return roster.get_members().size() < kMinSurveyMemberCount;
}

void SearchScope::record_failure(Asn asn) {
  if (searched_members_.contains(asn) && repeated_members_.insert(asn).second)
    searched_members_.erase(asn);
}

std::set<Asn> SearchScope::select_members(const Roster& roster,
                                          std::span<const DigestInput> replies, bool may_sweep,
                                          EventLoop& loop) {
  std::set<Asn> directed;
  for (const Member& member : roster.get_members()) {
    const auto is_own_reflector = [&](const DigestInput& input) {
      return member.may_protect(input.get_source());
    };
    if (is_small_alliance(roster) || directed_members_.contains(member.asn) ||
        std::ranges::any_of(replies, is_own_reflector)) {
      directed.insert(member.asn);
    }
  }
  if (is_small_alliance(roster)) return directed;

  std::vector<Asn> members(directed.begin(), directed.end());
  const size_t member_count = std::min(members.size(), kMaxSearchedMemberCount);
  if (may_sweep && std::ranges::includes(searched_members_, directed)) {
    searched_members_.clear();
    repeated_members_.clear();
    return select_swept_members(roster, directed, member_count, loop);
  }
  if (members.size() > member_count) {
    std::ranges::rotate(members, members.begin() + loop.generate_random() % members.size());
    std::ranges::stable_partition(members,
                                  [&](Asn asn) { return !searched_members_.contains(asn); });
    members.resize(member_count);
  }
  searched_members_.insert(members.begin(), members.end());
  return {members.begin(), members.end()};
}

// A member is drawn in proportion to its neighbors, because more paths cross it. A fixed order
// would send the sweeps of all incidents to the same hubs.
std::set<Asn> SearchScope::select_swept_members(const Roster& roster,
                                                const std::set<Asn>& excluded_members,
                                                size_t member_count, EventLoop& loop) {
  std::vector<std::pair<double, Asn>> candidates;
  for (const Member& member : roster.get_members()) {
    if (excluded_members.contains(member.asn) || swept_members_.contains(member.asn)) continue;
    const double fraction = std::ldexp(double(loop.generate_random() >> 11) + 1, -53);
    candidates.emplace_back(-std::log(fraction) / double(member.neighbors.size() + 1), member.asn);
  }
  std::ranges::sort(candidates);
  std::set<Asn> members;
  for (const Asn asn : candidates | std::views::values | std::views::take(member_count))
    members.insert(asn);
  swept_members_.insert(members.begin(), members.end());
  if (candidates.size() <= member_count) swept_members_.clear();
  return members;
}

}  // namespace bifrost
