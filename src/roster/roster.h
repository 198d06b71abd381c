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
#include "roster/published_state.h"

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
  // These let the member publish further prefixes, and give no authority until it does.
  std::vector<Prefix> grants;
  std::vector<Asn> customer_asns;  // Their ROAs count like the member's own.
  // Not part of the roster file. Null if the member has published nothing beyond `prefixes`.
  std::shared_ptr<const PublishedPrefixes> published;

  bool has_publication_rights() const { return !grants.empty() || !customer_asns.empty(); }
  // Returns the longest prefix that contains `destination`, among `prefixes` and `published`, or
  // null. Requires sorted lists, as in a Roster.
  const Prefix* find_protected_prefix(const Prefix& destination) const;
  // The test of every authority over addresses: to trace, to sample and to limit.
  bool may_protect(const Prefix& destination) const;
  bool may_protect(const IpAddress& destination) const;
  bool operator==(const Member&) const = default;
};

// The prefixes that a member's probes and flow collector watch. They give no authority.
struct MonitoredPrefixes {
  std::vector<Prefix> own;
  std::vector<Prefix> alliance;  // Of all members.
  bool operator==(const MonitoredPrefixes&) const = default;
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
  // True if may_protect() can still be false for a prefix that `asn` has published, or that a
  // roster from before the loss of a disk has listed.
  bool may_lack_prefixes(Asn asn) const {
    return may_be_outdated_ || (is_incomplete_ && find_member(asn) != nullptr);
  }
  // True if `asn` may protect `prefix` and no other member may protect any part of it.
  bool is_sole_protector(Asn asn, const Prefix& prefix) const;
  // True if `asn` may sample, trace and limit the packets from `source`: it may protect that
  // prefix, and no other member has a longer one for any part of it.
  bool owns_source(Asn asn, const Prefix& source) const;
  // True if another member may protect a part of `destination` by a prefix that is at least as long
  // as that of `asn`. Routes to a longer prefix lead to its member alone, unless it is delegated.
  bool is_shared_destination(Asn asn, const Prefix& destination) const;
  // Returns an example for each member that has an overlap.
  std::vector<PrefixOverlap> list_overlaps() const;
  MonitoredPrefixes list_monitored_prefixes(Asn local_asn) const;

  // Returns a copy whose members also have the prefixes and keys of `state`.
  Roster add_published_state(const PublishedState& state) const;

  bool operator==(const Roster&) const = default;

 private:
  bool has_other_protector(Asn asn, const Prefix& destination, int min_length) const;

  uint64_t version_ = 0;
  std::vector<Member> members_;
  std::vector<Asn> pending_asns_;
  std::shared_ptr<const PublishedSummary> published_summary_;
  bool is_incomplete_ = false;
  bool may_be_outdated_ = false;
};

using JoinVersions = std::map<Asn, uint64_t>;  // The roster version that added each member.

// The roster in force, with what the members have published. Single-threaded.
class RosterHolder {
 public:
  explicit RosterHolder(std::shared_ptr<const Roster> roster, JoinVersions stored_joins = {})
      : base_(roster), roster_(std::move(roster)), stored_joins_(std::move(stored_joins)) {}

  std::shared_ptr<const Roster> get() const { return roster_; }
  // Returns the argument of the latest set(), without the published state.
  std::shared_ptr<const Roster> get_base() const { return base_; }
  const PublishedState& get_published_state() const { return published_; }
  // Returns 0 unless `asn` joined shortly before this process started.
  uint64_t get_stored_join_version(Asn asn) const {
    return stored_joins_.contains(asn) ? stored_joins_.at(asn) : 0;
  }

  void set(std::shared_ptr<const Roster> roster);
  void set_published_state(PublishedState state);

  // `on_change` runs during each later set() and set_published_state().
  void subscribe(std::function<void()> on_change) {
    handlers_.push_back({std::move(on_change), true});
  }
  // `on_change` runs only during set(): for state that depends on no prefix and no signing key.
  void subscribe_to_members(std::function<void()> on_change) {
    handlers_.push_back({std::move(on_change), false});
  }

 private:
  struct Handler {
    std::function<void()> on_change;
    bool needs_published_state = false;
  };

  void update_roster(bool has_new_base);

  std::shared_ptr<const Roster> base_;
  std::shared_ptr<const Roster> roster_;
  PublishedState published_;
  JoinVersions stored_joins_;
  std::vector<Handler> handlers_;
};

}  // namespace bifrost
