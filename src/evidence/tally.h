// Accumulates an incident's rounds over the evidence window and applies the evidence test.
//
// The match count k of a set of samples on a link is the sum, over distinct digest inputs, of
// min(times sampled, buckets matched). The expected number of false matches is the larger of the
// probe's own count for the window and the sum over this tally's rounds.
#pragma once

#include <deque>
#include <memory>
#include <span>

#include "evidence/concurrent_rate.h"
#include "evidence/false_match_bound.h"
#include "evidence/path_reconstruction.h"
#include "evidence/rate_estimate.h"

namespace bifrost {

inline constexpr double kMinExclusiveFraction = 0.9;
// Fewer samples with the same matches could be false matches.
inline constexpr size_t kMinSharedSampleCount = 3;

struct Confirmation {
  uint32_t match_count = 0;
  double false_match_bound = 1;
};

struct ConfirmedEntry {
  EntryKey key;
  Asn upstream_asn;
  Confirmation confirmation;
  WeightedSamples samples;
  double sample_fraction = 0;  // Of the weight of all samples.
  double victim_pps = 0;       // The mean rate of all samples' packets; 0 for relative weights.
  double link_fraction = 0;    // Of the weight of the samples that matched on the link.
  // The rate at which the victim received the entry's packets. Absent for relative weights.
  std::optional<RateEstimate> delivered_rate;
  // For an outbound link: the result of Tally::estimate_concurrent_rates().
  std::vector<ConcurrentRate> concurrent_rates;

  // Nearly all of the link's samples are the entry's, so the link's own rate describes the entry.
  bool is_exclusive() const { return link_fraction >= kMinExclusiveFraction; }
};

// An entry's part of the newest samples that matched on its link.
struct RecentShare {
  TimePoint oldest_time;
  double link_fraction = 0;
  std::optional<RateEstimate> delivered_rate;  // Absent for relative weights.
};

struct ConfirmedLink {
  const LinkObservation* observation = nullptr;  // The latest; valid until the next add_round().
  Confirmation confirmation;
};

class Tally {
 public:
  struct Round {
    std::shared_ptr<const RoundResult> result;
    std::map<EntryKey, Attribution> attributions;
    TimePoint oldest_time;
    TimePoint newest_time;
    std::vector<bool> has_several_paths;
    // The samples of the outbound links, before remove_transit_copies().
    std::map<EntryKey, std::vector<uint32_t>> outbound_samples;

    void update_attributions();
    std::span<const uint32_t> get_attributed_samples(const EntryKey& key) const;
  };

  explicit Tally(EvidenceTest test = {}) : test_(test) {}

  // `round` must have samples. Add it again after it received further answers. Removes the oldest
  // rounds until the rest fit into the evidence window and the tally's capacity.
  void add_round(std::shared_ptr<const RoundResult> round);

  size_t get_sample_count() const;
  // Oldest first.
  const std::deque<Round>& get_rounds() const { return rounds_; }

  // Sorted by key.
  std::vector<ConfirmedEntry> get_confirmed_entries() const;

  // Estimates the rate of the packets of `key` on its link, before any limit, over ever longer
  // intervals. The last has the highest lower bound.
  std::vector<ConcurrentRate> estimate_concurrent_rates(const EntryKey& key) const;

  // Of the weight of all samples. One whose copies took several of `entries` counts once.
  double measure_sample_fraction(const std::set<EntryKey>& entries) const;

  // Returns the links that the samples of `entries` confirm.
  std::vector<ConfirmedLink> get_confirmed_path(const std::set<EntryKey>& entries) const;

  // Returns the other first entries of the samples that matched on the link of `key`. For an
  // ingress or a reentry, only the samples that reentered there count.
  std::set<DirectedLink> find_first_entries(const EntryKey& key) const;

  // Counts the samples of `key` for which each of `links` gave an answer other than `unknown`.
  size_t count_observed_samples(const EntryKey& key, const std::set<DirectedLink>& links) const;

  // Absent if too few samples matched on the link.
  std::optional<RecentShare> measure_recent_share(const EntryKey& key) const;

 private:
  void remove_old_rounds();
  void remove_transit_copies();
  size_t count_rounds_with_own_copies(const DirectedLink& link) const;
  void find_repeated_inputs();
  std::optional<ConfirmedEntry> confirm_entry(const EntryKey& key) const;
  // `input_hashes` has one element per sample that matched on `link`.
  std::optional<Confirmation> confirm_link(const DirectedLink& link,
                                           const std::vector<uint64_t>& input_hashes) const;
  uint32_t count_matches(const DirectedLink& link, const std::vector<uint64_t>& input_hashes) const;

  EvidenceTest test_;
  std::deque<Round> rounds_;
  std::set<uint64_t> repeated_input_hashes_;
  double total_weight_ = 0;
};

}  // namespace bifrost
