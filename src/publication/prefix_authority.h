// Validates every member's published prefixes, and adds the valid ones to the roster in force.
// Nothing else turns a publication into authority.
#pragma once

#include <set>

#include "publication/publication_exchange.h"
#include "publication/roa_table.h"
#include "roster/prefix_lists.h"

namespace bifrost {

// Per address family. It bounds a probe's memory, and the size of the message that sets it up.
inline constexpr size_t kMaxCoverPrefixCount = 16'384;

// Returns at most `max_count` prefixes per address family that contain all of `listings`, which are
// sorted. They are the listed ones if those are few enough.
std::vector<Prefix> compute_cover(std::span<const PrefixListing> listings,
                                  size_t max_count = kMaxCoverPrefixCount);

// Returns the chunks of all of the member's sources.
ChunkList list_member_chunks(const PublicationMap& publications, Asn asn);

class PrefixAuthority {
 public:
  // Validates the restored publications before it returns. `roas` is null without RPKI data.
  PrefixAuthority(EventLoop& loop, BackgroundExecutor run_in_background, RosterHolder& roster,
                  PublicationExchange& exchange, std::shared_ptr<const RoaTable> roas);

  void set_roas(std::shared_ptr<const RoaTable> roas);
  // A publication may take over a prefix that a new roster drops. This validates such members'
  // publications at once. Call it before any subscriber reads the new roster's prefixes.
  void validate_moved_prefixes();
  const std::shared_ptr<const RoaTable>& get_roas() const { return roas_; }
  // True when the roster in force reflects every change of the member.
  bool is_current(Asn asn) const {
    return !outdated_asns_.contains(asn) && !running_asns_.contains(asn);
  }
  bool is_current() const { return outdated_asns_.empty() && running_asns_.empty(); }

 private:
  // The input and the output of one validation.
  struct Job {
    std::shared_ptr<const Roster> roster;
    std::shared_ptr<const RoaTable> roas;
    std::map<Asn, ChunkList> chunks;  // Of the members to validate.
    PublishedState state;
    bool has_changed = false;
  };

  void invalidate_all_members();
  Job prepare_job();
  void run_job(Job& job);
  void update_listings(const Job& job, const std::set<Asn>& changed_asns);
  void apply_job(Job& job);

  BackgroundExecutor run_in_background_;
  RosterHolder& roster_;
  const PublicationExchange& exchange_;
  const Asn local_asn_;
  std::shared_ptr<const RoaTable> roas_;
  std::shared_ptr<const Roster> checked_roster_;  // By validate_moved_prefixes().
  std::set<Asn> outdated_asns_;
  std::set<Asn> running_asns_;    // Of the job in progress.
  bool is_job_obsolete_ = false;  // Its result lacks the prefixes that have moved since its start.
  CoalescingTask task_;
  // Only run_job() uses these: all members' prefixes, sorted, and the roster that they include.
  std::vector<PrefixListing> listings_;
  std::shared_ptr<const Roster> listed_roster_;
};

}  // namespace bifrost
