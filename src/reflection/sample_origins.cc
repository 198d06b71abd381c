#include "reflection/sample_origins.h"

namespace bifrost {
namespace {

// A shorter silence is within the samples' search windows.
constexpr Duration kMinHidingSilence = 400ms;

// How one sample crossed the victim's member.
struct OwnCrossings {
  bool has_match = false;
  bool is_from_member = false;
  bool is_from_outside = false;  // On an external link or an IXP port.
  bool leaves_upstream = false;  // On a link other than a customer's.
  bool is_from_customer = false;
  bool may_be_in_transit = false;  // An inbound link other than a customer's has a gap.
  bool is_unknown = false;

  // The victim may be behind an external link too, but its queries then only leave the member.
  bool is_sent() const {
    return has_match && !is_from_member && (!is_from_outside || leaves_upstream);
  }
};

void add_link_crossings(const LinkObservation& link, const WeightedSamples& samples,
                        std::vector<OwnCrossings>& crossings) {
  const bool is_customer = link.kind == wire::LINK_KIND_CUSTOMER;
  for (const uint32_t index : link.matched_samples) {
    OwnCrossings& crossing = crossings[index];
    crossing.has_match = true;
    crossing.is_from_customer |= is_customer && link.is_inbound();
    if (is_customer) continue;
    if (!link.is_inbound()) {
      crossing.leaves_upstream = true;
    } else {
      (link.is_edge() ? crossing.is_from_outside : crossing.is_from_member) = true;
    }
  }
  if (link.is_inbound()) {
    for (const uint32_t index : link.unknown_samples)
      crossings[index].may_be_in_transit |= !is_customer;
    return;
  }
  for (const uint32_t index : link.unknown_samples) crossings[index].is_unknown = true;
  // A limit on the replies silences the victim's own link.
  if (is_customer) return;
  for (const auto& [start, end] : link.silences) {
    // The probe has widened the silence by the samples' error.
    if (end - start < samples.error_after + kMinHidingSilence) continue;
    for (size_t index = 0; index < crossings.size(); ++index) {
      const TimePoint time = samples.samples[index].time;
      crossings[index].is_unknown |= start <= time && time <= end;
    }
  }
}

}  // namespace

std::vector<SampleOrigin> classify_samples(const RoundResult& round) {
  std::vector<SampleOrigin> origins(round.get_sample_count(), SampleOrigin::kUnknown);
  const MemberObservation* member = round.find_member(round.get_origin());
  if (member == nullptr) return origins;
  const WeightedSamples& samples = round.get_samples();
  std::vector<OwnCrossings> crossings(origins.size());
  for (const LinkObservation& link : member->links) add_link_crossings(link, samples, crossings);
  for (size_t index = 0; index < origins.size(); ++index) {
    if (crossings[index].is_sent()) {
      // Forged requests that arrived during the gap would pass for the victim's queries.
      if (crossings[index].may_be_in_transit && !crossings[index].is_from_customer) continue;
      const bool is_own_sample = samples.details[index].flow == FlowLabel::kProven;
      origins[index] = is_own_sample ? SampleOrigin::kOwnQuery : SampleOrigin::kSent;
    } else if (!crossings[index].is_unknown) {
      origins[index] = SampleOrigin::kUnsent;
    }
  }
  return origins;
}

std::map<DirectedLink, LinkRequests> collect_link_requests(const EvidenceWindow& window) {
  std::map<DirectedLink, LinkRequests> entries;
  std::map<DirectedLink, LinkRequests> boundaries;
  for (const EvidenceWindow::Round& round : window.get_rounds()) {
    const RoundResult& result = *round.result;
    const std::vector<SampleOrigin> origins = classify_samples(result);
    for (const auto& [key, attribution] : round.attributions) {
      const bool is_boundary = key.kind == EntryKind::kBoundary;
      // A member that has answered since then ends an earlier boundary.
      if (key.kind == EntryKind::kAdjacent ||
          (is_boundary && &round != &window.get_rounds().back()))
        continue;
      LinkRequests& link = (is_boundary ? boundaries : entries)[key.link];
      link.observation = result.find_link(key.link);
      link.errors.widen_errors(result.get_samples());
      if (is_boundary) link.boundary_asn = attribution.upstream_asn;
      for (const uint32_t index : attribution.samples) {
        link.requests.push_back({result.get_samples().samples[index],
                                 result.get_input_hashes()[index], origins[index]});
      }
    }
  }
  entries.merge(boundaries);
  return entries;
}

}  // namespace bifrost
