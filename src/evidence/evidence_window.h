// The rounds of one source of samples that fall into one evidence window, with each sample
// attributed to the links where it entered.
#pragma once

#include <deque>
#include <memory>

#include "evidence/path_reconstruction.h"

namespace bifrost {

class EvidenceWindow {
 public:
  struct Round {
    std::shared_ptr<const RoundResult> result;
    std::map<EntryKey, Attribution> attributions;
    TimePoint oldest_time;  // Of its samples.
    TimePoint newest_time;
    std::vector<bool> has_several_paths;
    std::vector<bool> has_looped;
    IxpPeers ixp_peers;
    // The outbound attributions before copies in transit were removed.
    std::map<EntryKey, std::vector<uint32_t>> outbound_samples;
    bool awaits_second_lookup = false;  // A burst of its samples may be a mirror's backlog.
    Duration second_lookup_margin{};
    // The attributions of that lookup. Absent before its start.
    std::optional<std::map<EntryKey, Attribution>> second_attributions;
    // When the backlogs of the stalls that hide its samples will have been recorded.
    std::optional<TimePoint> backlog_end;
    // The result of the lookup up to that time. Absent before its start, and null until it arrives.
    std::optional<std::shared_ptr<const RoundResult>> backlog_result;
    std::map<EntryKey, Attribution> backlog_attributions;

    void update_attributions();
    // Returns the members that samples crossed at the far end of `link`, which must have matches.
    std::vector<Asn> list_peers(const DirectedLink& link) const;
  };

  // `round` must have samples. Call again with the same round after it has gained answers. Older
  // rounds leave when the samples would span more than kEvidenceWindow or become too many.
  void add_round(std::shared_ptr<const RoundResult> round);
  // The samples of a burst, or of a time in which a mirror may have been stalled, name an outbound
  // link only after a second lookup over a longer time.
  bool awaits_second_lookup() const;
  // Requires awaits_second_lookup(). Pass the round of the returned samples to add_round().
  WeightedSamples start_second_lookup();
  // A second lookup becomes due once a stall's backlog has been recorded.
  void advance_time(TimePoint now) { now_ = std::max(now_, now); }
  void remove_round(const std::shared_ptr<const RoundResult>& round);
  // Returns true if it removed a round whose samples are all older than `time`.
  bool remove_rounds_before(TimePoint time);

  const std::deque<Round>& get_rounds() const { return rounds_; }  // Oldest first.

 private:
  void add_second_lookup(const std::shared_ptr<const RoundResult>& lookup);
  bool awaits_backlog_lookup(const Round& round) const;
  void remove_old_rounds();
  size_t count_rounds_with_own_copies(const DirectedLink& link) const;
  std::set<uint64_t> list_frequent_inputs(const EntryKey& key) const;
  void remove_transit_copies();
  void remove_transit_burst(const EntryKey& key);
  void remove_possible_arrivals(const EntryKey& key);

  std::deque<Round> rounds_;
  TimePoint now_ = TimePoint::min();
};

}  // namespace bifrost
