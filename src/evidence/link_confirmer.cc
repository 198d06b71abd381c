#include "evidence/link_confirmer.h"

namespace bifrost {

LinkConfirmer::LinkConfirmer(const EvidenceWindow& window, const EvidenceTest& test)
    : rounds_(window.get_rounds()), test_(test) {
  size_t member_count = 0;
  for (const EvidenceWindow::Round& round : rounds_) {
    member_count = std::max(member_count, round.result->get_roster_member_count());
    for (const uint64_t hash : round.result->get_input_hashes()) ++input_counts_[hash];
  }
  test_ = test.scale_to_alliance(member_count);
}

std::optional<Confirmation> LinkConfirmer::confirm_link(
    const DirectedLink& link, const std::vector<uint64_t>& input_hashes) const {
  if (input_hashes.size() < test_.min_match_count) return std::nullopt;
  double probe_expected_count = 0;
  for (const EvidenceWindow::Round& round : rounds_) {
    if (const LinkObservation* observation = round.result->find_link(link)) {
      probe_expected_count =
          std::max(probe_expected_count, observation->window_expected_false_matches);
    }
  }
  const double expected_count = std::max(sum_expected_false_matches(link), probe_expected_count);
  const uint32_t match_count = count_matches(link, input_hashes);
  if (!test_.is_confirmed(match_count, expected_count)) return std::nullopt;
  return Confirmation{match_count, compute_false_match_bound(match_count, expected_count)};
}

// An input counts as often as it was sampled, but at most once for each bucket that it matched.
uint32_t LinkConfirmer::count_matches(const DirectedLink& link,
                                      const std::vector<uint64_t>& input_hashes) const {
  uint32_t match_count = 0;
  boost::unordered_flat_map<uint64_t, uint32_t> uncounted_repeats;
  for (const uint64_t hash : input_hashes) {
    ++(input_counts_.at(hash) > 1 ? uncounted_repeats[hash] : match_count);
  }
  if (uncounted_repeats.empty()) return match_count;

  std::set<MatchedTrial> counted_trials;
  for (const EvidenceWindow::Round& round : rounds_) {
    const LinkObservation* observation = round.result->find_link(link);
    if (observation == nullptr) continue;
    for (const MatchedTrial& trial : observation->matched_trials) {
      const auto repeats = uncounted_repeats.find(trial.input_hash);
      if (repeats == uncounted_repeats.end() || repeats->second == 0) continue;
      if (counted_trials.insert(trial).second) --repeats->second;
    }
  }
  return match_count + counted_trials.size();
}

double LinkConfirmer::sum_expected_false_matches(const DirectedLink& link) const {
  double count = 0;
  for (const EvidenceWindow::Round& round : rounds_) {
    if (const LinkObservation* observation = round.result->find_link(link)) {
      count += observation->expected_false_matches;
    }
  }
  return count;
}

}  // namespace bifrost
