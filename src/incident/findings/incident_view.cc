#include "incident/findings/incident_view.h"

#include <algorithm>

#include "incident/findings/stored_findings.h"
#include "incident/planning/current_rates.h"

namespace bifrost {
namespace {

// Release 0.3.0 stored each further vector's peak in a sibling, which is now a merged record.
PacketRate sum_legacy_peaks(const IncidentCatalog& catalog, const IncidentRecord& primary) {
  PacketRate peak_rate;
  std::set<Vector> vectors;
  for (const IncidentRecord* record : catalog.get_records(primary)) {
    if (!record->legacy_profile || (record != &primary && record->duplicate_of_id.empty()))
      continue;
    const Vector vector =
        record->legacy_vector ? record->legacy_vector->value : record->alert->value.filter.vector;
    if (vectors.insert(vector).second) peak_rate.pps += record->legacy_profile->value.peak_pps();
  }
  return peak_rate;
}

}  // namespace

IncidentView build_stored_view(const IncidentCatalog& catalog, const IncidentRecord& primary) {
  const std::set<std::string>& merged_ids = catalog.get_merged_ids(primary);
  IncidentView view{.id = primary.id,
                    .merged_ids = {merged_ids.begin(), merged_ids.end()},
                    .filter = primary.filter,
                    .opened_at = primary.opened_at,
                    .opened_by = primary.alert->value.actor,
                    .observed_rate = primary.alert->value.observed_rate,
                    .observed_bit_rate = primary.alert->value.observed_bit_rate,
                    .link_overrides = primary.closure ? primary.closure->value.link_overrides
                                                      : catalog.get_link_overrides(primary)};
  if (const auto& profile = primary.legacy_profile) {
    if (profile->value.has_onset_unix_ms()) {
      view.onset = from_unix_ms(profile->value.onset_unix_ms());
    }
    view.baseline_rate = PacketRate{profile->value.baseline_pps()};
    view.peak_rate = sum_legacy_peaks(catalog, primary);
  }
  if (primary.closure) {
    view.closed_at = primary.closure->value.time;
    view.closed_by = primary.closure->value.actor;
    load_final_findings(catalog, primary, view);
  }
  return view;
}

void set_displayed_vector(const IncidentCatalog& catalog, const IncidentRecord& primary,
                          IncidentView& view) {
  if (primary.filter.vector != wire::VECTOR_ANY) return;
  std::set<Vector> vectors;
  for (const int vector : view.findings.vectors()) {
    if (wire::Vector_IsValid(vector)) vectors.insert(static_cast<Vector>(vector));
  }
  if (vectors.empty()) vectors = catalog.get_stored_vectors(primary);
  const Alert& alert = primary.alert->value;
  if (alert.filter.vector == wire::VECTOR_ANY && !alert.infers_vector) return;
  view.is_vector_pending = vectors.empty();
  if (vectors.size() != 1) return;
  view.filter.vector = *vectors.begin();
  subtract_other_vectors(view.findings);
  for (RatePoint& point : view.rate_history) {
    const double other_pps = std::exchange(point.other_vectors, {}).pps;
    for (PacketRate* rate : {&point.offered, &point.delivered})
      rate->pps = std::max(0.0, rate->pps - other_pps);
  }
}

void mark_withdrawn(wire::LeaseStatus& status) {
  if (status.state() != wire::LEASE_STATE_REFUSED && status.state() != wire::LEASE_STATE_REVOKED) {
    status.set_state(wire::LEASE_STATE_WITHDRAWN);
  }
  status.set_expires_in_ms(0);
}

std::vector<RatePoint> thin_rate_history(std::span<const RatePoint> points) {
  if (points.size() <= kThinnedRatePointCount) return {points.begin(), points.end()};
  // The wall clock may have stepped back.
  std::vector<Duration> offsets(points.size());
  for (size_t index = 1; index < points.size(); ++index) {
    offsets[index] =
        offsets[index - 1] + std::max<Duration>(points[index].time - points[index - 1].time, 1ms);
  }
  const Duration interval = offsets.back() / int64_t{kThinnedRatePointCount - 1} + 1ns;
  std::vector<RatePoint> thinned{points.front()};
  for (size_t index = 1; index + 1 < points.size(); ++index) {
    if (offsets[index] / interval != offsets[index - 1] / interval) {
      thinned.push_back(points[index]);
    } else if (points[index].offered.pps > thinned.back().offered.pps) {
      thinned.back() = points[index];
    }
  }
  thinned.push_back(points.back());
  return thinned;
}

}  // namespace bifrost
