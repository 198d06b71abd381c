// Links count packets by filter, and only the victim's samples tell which of those are proven. A
// rule drops both kinds alike, so their ratio among the samples is also that before the rule.
#pragma once

#include "evidence/evidence_window.h"
#include "profile/labels.h"

namespace bifrost {

// The samples that crossed one link and fit one group's filter, but no earlier group's.
struct LabelWeights {
  double unproven = 0;
  double proven = 0;
  double answered = 0;  // These two are parts of `unproven`.
  double failed = 0;

  double get_unproven_fraction() const { return proven > 0 ? unproven / (unproven + proven) : 1; }
};

// By link and filter. Has only the groups with labelled samples on the link.
using LinkLabelWeights = std::map<std::pair<DirectedLink, TrafficFilter>, LabelWeights>;

// The weights are rates if those of `window` are.
LinkLabelWeights measure_label_weights(const EvidenceWindow& window,
                                       std::span<const TrafficGroup> groups);

}  // namespace bifrost
