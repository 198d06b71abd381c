#include "api/summary_cache.h"

#include "incident/findings/lease_lists.h"

namespace bifrost {
namespace {

// Well above the incidents that have findings, for the member and for their customers.
constexpr size_t kMaxCachedSummaryCount = 2048;

// Until the members have confirmed the close, its limits count down.
bool has_final_limits(const VisibleIncident& incident) {
  const auto is_lease_held = [](const wire::IncidentFindings::Lease& lease) {
    return lease.status().expires_in_ms() > 0;
  };
  return !incident.view.is_open() &&
         std::ranges::none_of(list_all_leases(incident.view.findings),
                              [&](const auto* lease) { return is_lease_held(*lease); }) &&
         std::ranges::none_of(incident.shared_limits, is_lease_held);
}

}  // namespace

const std::string& IncidentSummary::get_json_text() {
  if (incident_) {
    json_text_ = serialize_json(convert_visible_summary(*std::exchange(incident_, nullptr)));
    json_text_.pop_back();
  }
  return json_text_;
}

std::shared_ptr<IncidentSummary> SummaryCache::get_summary(const IncidentCatalog& catalog,
                                                           const IncidentRecord& root,
                                                           bool is_scoped, IncidentReader& reader) {
  const IncidentRecord& primary = *catalog.find_primary(root.id);
  if (!primary.closure || !primary.final_state)
    return std::make_shared<IncidentSummary>(reader.read_incident(root));
  const std::vector<const IncidentRecord*> records = catalog.get_records(primary);
  uint64_t snapshot_count = 0;
  for (const IncidentRecord* record : records) snapshot_count += record->snapshot_version;
  const Revision revision{primary.closure->version, primary.final_state->version, records.size(),
                          snapshot_count};
  if (const auto cached = summaries_.find({root.id, is_scoped});
      cached != summaries_.end() && cached->second.first == revision) {
    return cached->second.second;
  }
  VisibleIncident incident = reader.read_incident(root);
  const bool is_final = has_final_limits(incident);
  auto summary = std::make_shared<IncidentSummary>(std::move(incident));
  if (!is_final) return summary;
  if (summaries_.size() >= kMaxCachedSummaryCount) summaries_.clear();
  summaries_[{root.id, is_scoped}] = {revision, summary};
  return summary;
}

}  // namespace bifrost
