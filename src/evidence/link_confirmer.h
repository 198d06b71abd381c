// The evidence test of P2, for subsets of a link's samples.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "evidence/evidence_window.h"
#include "evidence/false_match_bound.h"
#include "proto/incident.pb.h"

namespace bifrost {

struct Confirmation {
  uint32_t match_count = 0;
  double false_match_bound = 1;
  wire::EvidenceGrade grade = wire::EVIDENCE_GRADE_DIGEST;
};

class LinkConfirmer {
 public:
  // `window` must outlive the confirmer.
  LinkConfirmer(const EvidenceWindow& window, const EvidenceTest& test);

  // `input_hashes` are those of samples that `link` matched.
  std::optional<Confirmation> confirm_link(const DirectedLink& link,
                                           const std::vector<uint64_t>& input_hashes) const;
  double sum_expected_false_matches(const DirectedLink& link) const;

 private:
  uint32_t count_matches(const DirectedLink& link, const std::vector<uint64_t>& input_hashes) const;

  const std::deque<EvidenceWindow::Round>& rounds_;
  EvidenceTest test_;
  boost::unordered_flat_map<uint64_t, uint32_t> input_counts_;
};

}  // namespace bifrost
