// The roster is the only thing that members share: who they are, which prefixes each may protect,
// how to authenticate them and which of them are neighbors.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/identifiers.h"
#include "roster/certificates.h"
#include "roster/keys.h"

namespace bifrost {

struct ManagerAddress {
  std::string name;
  Endpoint address;
  auto operator<=>(const ManagerAddress&) const = default;
};

struct Member {
  Asn asn;
  std::string name;
  std::string contact;
  std::vector<Prefix> prefixes;
  std::vector<Certificate> ca_certificates;  // Several during a rotation, like signing_keys.
  std::vector<PublicKey> signing_keys;
  std::vector<ManagerAddress> managers;
  std::vector<Asn> neighbors;

  // True when one of `prefixes` contains `destination`. Requires sorted ones, as in a Roster.
  bool may_protect(const Prefix& destination) const;
  bool may_protect(const IpAddress& destination) const;
  bool operator==(const Member&) const = default;
};

// Immutable.
class Roster {
 public:
  Roster() = default;
  // The ASNs must be distinct. Sorts the members by ASN, and sorts and deduplicates their lists.
  // Two members become neighbors of each other when either lists the other; neighbors that are not
  // members are dropped.
  Roster(uint64_t version, std::vector<Member> members, std::vector<Asn> pending_asns = {});

  uint64_t get_version() const { return version_; }
  const std::vector<Member>& get_members() const { return members_; }
  // The members that only a newer roster lists, which is valid but not installed yet.
  const std::vector<Asn>& get_pending_asns() const { return pending_asns_; }

  // Returns an index into get_members().
  std::optional<size_t> find_index(Asn asn) const;
  // Returns null when `asn` is not a member.
  const Member* find_member(Asn asn) const;
  // Fails with kUnavailable unless `manager` is listed. No node accepts messages from another one.
  Result<> check_membership(const NodeId& manager) const;
  bool may_protect(Asn asn, const Prefix& destination) const;
  // True if `asn` may protect `prefix` and no other member may protect any part of it.
  bool is_sole_protector(Asn asn, const Prefix& prefix) const;
  // True if `asn` may sample, trace and limit the packets from `source`: it may protect that
  // prefix, and no other member has a longer one for any part of it.
  bool owns_source(Asn asn, const Prefix& source) const;

  bool operator==(const Roster&) const = default;

 private:
  uint64_t version_ = 0;
  std::vector<Member> members_;
  std::vector<Asn> pending_asns_;
};

using JoinVersions = std::map<Asn, uint64_t>;  // The roster version that added each member.

// The roster in force, which a reload replaces. Single-threaded.
class RosterHolder {
 public:
  explicit RosterHolder(std::shared_ptr<const Roster> roster, JoinVersions stored_joins = {})
      : roster_(std::move(roster)), stored_joins_(std::move(stored_joins)) {}

  std::shared_ptr<const Roster> get() const { return roster_; }
  // Returns 0 unless `asn` joined shortly before this process started.
  uint64_t get_stored_join_version(Asn asn) const {
    return stored_joins_.contains(asn) ? stored_joins_.at(asn) : 0;
  }

  void set(std::shared_ptr<const Roster> roster) {
    roster_ = std::move(roster);
    for (const auto& handler : handlers_) handler();
  }

  // `on_change` runs during each later set().
  void subscribe(std::function<void()> on_change) { handlers_.push_back(std::move(on_change)); }

 private:
  std::shared_ptr<const Roster> roster_;
  JoinVersions stored_joins_;
  std::vector<std::function<void()>> handlers_;
};

}  // namespace bifrost
