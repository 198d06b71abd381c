#include "incident/incident_view.h"

#include <algorithm>

namespace bifrost {
namespace {

constexpr size_t kMaxStoredFindingsBytes = 256 << 10;
constexpr size_t kMaxStoredRatePointCount = 120;

std::string serialize_final_findings(wire::IncidentFindings findings) {
  for (wire::IncidentFindings::Lease& lease : *findings.mutable_limits()) {
    mark_withdrawn(*lease.mutable_status());
  }
  const auto truncate_list = [&](auto* list) {
    while (!list->empty() && findings.ByteSizeLong() > kMaxStoredFindingsBytes) {
      list->erase(list->begin() + list->size() / 2, list->end());
    }
  };
  truncate_list(findings.mutable_minor_entries());
  truncate_list(findings.mutable_path());
  truncate_list(findings.mutable_undecided_entries());
  truncate_list(findings.mutable_reentries());
  truncate_list(findings.mutable_boundaries());
  truncate_list(findings.mutable_limits());
  truncate_list(findings.mutable_ingress());
  return findings.SerializeAsString();
}

void load_final_state(const wire::IncidentEvent::Closed& closed, IncidentView& view) {
  view.findings.ParseFromString(closed.findings());
  if (closed.has_peak_pps()) view.peak_rate = PacketRate{closed.peak_pps()};
  for (const auto& point : closed.rate_history()) {
    view.rate_history.push_back({from_unix_ms(point.unix_ms()), PacketRate{point.offered_pps()},
                                 PacketRate{point.delivered_pps()}});
  }
}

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
  const std::set<std::string> merged_ids = catalog.get_merged_ids(primary);
  IncidentView view{.id = primary.id,
                    .merged_ids = {merged_ids.begin(), merged_ids.end()},
                    .filter = primary.filter,
                    .opened_at = primary.opened_at,
                    .opened_by = primary.alert->value.actor,
                    .observed_rate = primary.alert->value.observed_rate,
                    .link_overrides = catalog.get_link_overrides(primary)};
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
    if (const auto* closed = catalog.find_final_state(primary)) load_final_state(*closed, view);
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
  if (vectors.size() == 1) view.filter.vector = *vectors.begin();
}

void mark_withdrawn(wire::LeaseStatus& status) {
  if (status.state() != wire::LEASE_STATE_REFUSED && status.state() != wire::LEASE_STATE_REVOKED) {
    status.set_state(wire::LEASE_STATE_WITHDRAWN);
  }
  status.set_expires_in_ms(0);
}

void store_final_state(const IncidentView& view, wire::IncidentEvent::Closed& closed) {
  closed.set_findings(serialize_final_findings(view.findings));
  if (view.peak_rate) closed.set_peak_pps(view.peak_rate->pps);
  // The highest point of each interval stands for it, so that pulses stay visible.
  const std::span<const RatePoint> points = view.rate_history;
  const size_t stride = (points.size() + kMaxStoredRatePointCount - 1) / kMaxStoredRatePointCount;
  for (size_t index = 0; index < points.size(); index += stride) {
    const RatePoint point =
        std::ranges::max(points.subspan(index, std::min(stride, points.size() - index)), {},
                         [](const RatePoint& each) { return each.offered.pps; });
    auto& message = *closed.add_rate_history();
    message.set_unix_ms(to_unix_ms(point.time));
    message.set_offered_pps(static_cast<float>(point.offered.pps));
    message.set_delivered_pps(static_cast<float>(point.delivered.pps));
  }
}

}  // namespace bifrost
