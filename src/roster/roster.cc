#include "roster/roster.h"

#include <algorithm>

#include "roster/prefix_lists.h"

namespace bifrost {
namespace {

const Prefix* select_longer_prefix(const Prefix* left, const Prefix* right) {
  return left == nullptr || (right != nullptr && right->length > left->length) ? right : left;
}

const Prefix* find_undelegated_prefix(const Member& member, const Prefix& destination) {
  return select_longer_prefix(
      find_longest_match(member.prefixes, destination),
      member.published ? find_longest_match(member.published->own, destination) : nullptr);
}

void apply_key_update(const KeyUpdate& update, Member& member) {
  if (std::ranges::count(member.ca_certificates, update.ca_certificate) == 0) return;
  for (const PublicKey& key : update.signing_keys) {
    std::erase(member.signing_keys, key);
    if (!update.is_revocation) member.signing_keys.push_back(key);
  }
  sort_and_deduplicate(member.signing_keys);
}

}  // namespace

const Prefix* Member::find_protected_prefix(const Prefix& destination) const {
  return select_longer_prefix(
      find_undelegated_prefix(*this, destination),
      published ? find_longest_match(published->delegated, destination) : nullptr);
}

bool Member::may_protect(const Prefix& destination) const {
  return find_protected_prefix(destination) != nullptr;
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
    sort_and_deduplicate(member.grants);
    sort_and_deduplicate(member.customer_asns);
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

bool Roster::has_other_protector(Asn asn, const Prefix& destination, int min_length) const {
  return std::ranges::any_of(members_, [&](const Member& member) {
    if (member.asn == asn) return false;
    return has_overlap(member.prefixes, destination, min_length) ||
           (member.published &&
            (has_overlap(member.published->own, destination, min_length) ||
             has_overlap(member.published->delegated, destination, min_length)));
  });
}

bool Roster::is_sole_protector(Asn asn, const Prefix& prefix) const {
  return may_protect(asn, prefix) && !has_other_protector(asn, prefix, 0);
}

bool Roster::is_shared_destination(Asn asn, const Prefix& destination) const {
  if (!may_protect(asn, destination)) return false;
  const Prefix* own_prefix = find_undelegated_prefix(*find_member(asn), destination);
  return has_other_protector(asn, destination, own_prefix != nullptr ? own_prefix->length : 0);
}

std::vector<PrefixOverlap> Roster::list_overlaps() const {
  if (published_summary_) return published_summary_->overlaps;
  std::vector<PrefixListing> listings;
  for (const Member& member : members_) {
    for (const Prefix& prefix : member.prefixes) listings.emplace_back(prefix, member.asn);
  }
  std::ranges::sort(listings);
  return find_overlaps(listings);
}

MonitoredPrefixes Roster::list_monitored_prefixes(Asn local_asn) const {
  MonitoredPrefixes prefixes;
  for (const Member& member : members_) {
    std::ranges::copy(member.prefixes, std::back_inserter(prefixes.alliance));
    if (member.asn == local_asn) prefixes.own = member.prefixes;
  }
  if (!published_summary_) return prefixes;
  for (auto* list : {&prefixes.own, &prefixes.alliance})
    std::ranges::copy(published_summary_->local_cover, std::back_inserter(*list));
  std::ranges::copy(published_summary_->alliance_cover, std::back_inserter(prefixes.alliance));
  sort_and_deduplicate(prefixes.own);
  sort_and_deduplicate(prefixes.alliance);
  return prefixes;
}

Roster Roster::add_published_state(const PublishedState& state) const {
  Roster roster = *this;
  roster.published_summary_ = state.summary;
  roster.is_incomplete_ =
      state.is_incomplete &&
      (state.uses_rpki || std::ranges::any_of(members_, &Member::has_publication_rights));
  roster.may_be_outdated_ = state.is_incomplete && state.start_version == version_;
  for (const auto& [asn, prefixes] : state.prefixes) {
    if (const auto index = find_index(asn)) roster.members_[*index].published = prefixes;
  }
  for (const auto& [asn, update] : state.keys) {
    if (const auto index = find_index(asn)) apply_key_update(update, roster.members_[*index]);
  }
  return roster;
}

bool Roster::owns_source(Asn asn, const Prefix& source) const {
  const Member* owner = find_member(asn);
  const Prefix* own_prefix = owner != nullptr ? owner->find_protected_prefix(source) : nullptr;
  return own_prefix != nullptr && !has_other_protector(asn, source, own_prefix->length + 1);
}

bool Roster::may_protect(Asn asn, const Prefix& destination) const {
  const Member* member = find_member(asn);
  return member != nullptr && member->may_protect(destination);
}

void RosterHolder::set(std::shared_ptr<const Roster> roster) {
  base_ = std::move(roster);
  update_roster(true);
}

void RosterHolder::set_published_state(PublishedState state) {
  published_ = std::move(state);
  update_roster(false);
}

void RosterHolder::update_roster(bool has_new_base) {
  roster_ = published_.prefixes.empty() && published_.keys.empty() && !published_.is_incomplete
                ? base_
                : std::make_shared<const Roster>(base_->add_published_state(published_));
  for (const Handler& handler : handlers_) {
    if (has_new_base || handler.needs_published_state) handler.on_change();
  }
}

}  // namespace bifrost
