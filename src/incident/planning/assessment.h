// The results of the verdict stage, from which the later stages derive the limits.
#pragma once

#include "incident/planning/plan_input.h"

namespace bifrost {

// One group on one link.
struct Assessment {
  const TrafficGroup* group = nullptr;
  LinkTraffic traffic;
  std::optional<LinkCount> count;
  LimitDecision decision;
  wire::Placement placement = wire::PLACEMENT_INGRESS;
  const SampleSet* evidence = nullptr;
  const SampleStream* stream = nullptr;
  bool is_current = false;  // The samples are the victim's latest.
  TimePoint newest_incomplete_time = TimePoint::min();
  TimePoint flood_time = TimePoint::min();  // With a flood verdict: the latest sign of the flood.
};

struct EntryVerdict {
  EntryKind kind = EntryKind::kIngress;
  Asn upstream_asn;
  Confirmation confirmation;
  wire::Verdict verdict = wire::VERDICT_UNDECIDED;
  wire::VerdictReason reason = wire::VERDICT_REASON_TOO_FEW_LABELS;
  std::optional<double> ceiling_pps;
  uint32_t suspect_count = 0;
  uint32_t normal_count = 0;
  double judged_pps = 0;  // The rate that was compared with `ceiling_pps`.
};

struct Verdicts {
  std::map<DirectedLink, EntryVerdict> entries;
  std::map<LimitKey, Assessment> assessments;  // Of the links that may be limited.
  // The unlimited floods at outbound boundaries, by their sending and their receiving member.
  std::map<std::pair<Asn, Asn>, std::set<TrafficFilter>> boundary_floods;
  std::set<Vector> vectors;                 // Of the flood.
  TimePoint flood_time = TimePoint::min();  // The latest sign of a flood, limited or not.
};

}  // namespace bifrost
