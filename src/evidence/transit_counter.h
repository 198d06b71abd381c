// Counts, by link and group, the matches whose packets came from further upstream.
#pragma once

#include "evidence/evidence_window.h"
#include "evidence/limit_decision.h"

namespace bifrost {

// For each group with enough matches on an outbound or member link: the part that is not transit.
using OwnFractions = std::map<std::pair<DirectedLink, TrafficFilter>, double>;

class TransitCounter {
 public:
  explicit TransitCounter(std::span<const TrafficGroup> groups) : groups_(groups) {}

  // `group_indexes` has the group of each sample of `round`.
  void add_round(const EvidenceWindow::Round& round,
                 std::span<const std::optional<size_t>> group_indexes);
  OwnFractions get_own_fractions() const;

 private:
  struct Counts {
    double matched_count = 0;
    double transit_count = 0;
  };

  std::span<const TrafficGroup> groups_;
  std::map<DirectedLink, std::vector<Counts>> counts_;
};

}  // namespace bifrost
