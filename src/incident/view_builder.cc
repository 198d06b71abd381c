#include "incident/view_builder.h"

#include "incident/detector_holds.h"
#include "incident/findings/merged_findings.h"

namespace bifrost {

bool is_closing(const IncidentStore& store, const IncidentRecord& record) {
  const auto is_stored = [&](const EventPosition& position) {
    return store.get_log().is_stored(position.writer_id, position.sequence);
  };
  return record.closure && std::ranges::none_of(record.closing_positions, is_stored) &&
         store.get_catalog().find_final_state(record) != nullptr;
}

IncidentView build_incident_view(const IncidentStore& store, const IncidentSupervisor& supervisor,
                                 const IncidentRecord& primary, bool includes_history) {
  const IncidentCatalog& catalog = store.get_catalog();
  IncidentView view = build_stored_view(catalog, primary);
  supervisor.fill_view(primary, view, includes_history);
  if (!includes_history) {
    view.rate_history = {};
    view.timelines.clear();
  }
  for (const IncidentRecord* aggregate : catalog.find_member_aggregates(primary)) {
    if (catalog.find_primary(aggregate->id) == &primary) continue;
    IncidentView aggregate_view;
    if (const IncidentReplica* replica = supervisor.find_replica(aggregate->id))
      replica->fill_view(aggregate_view, false);
    add_missing_limits(aggregate_view.findings, view.findings);
  }
  if (is_closing(store, primary)) {
    view.is_closing = true;
    view.closed_at.reset();
  }
  for (const TargetEntry* silence :
       catalog.get_target_table().list_at(RegisterKind::kSilence, primary.filter.destination)) {
    if (silence->value.timed_silence().incident_id() == primary.id)
      view.silenced_until = store.find_silence_end_time(*silence);
  }
  set_displayed_vector(catalog, primary, view);
  PrefixSettings prefix =
      resolve_prefix_settings(supervisor.get_prefix_settings(), view.filter.destination);
  view.capacity = prefix.capacity;
  view.link_capacity = prefix.link_capacity;
  view.exempt_sources = std::move(prefix.exempt_sources);
  if (prefix.scrubber) view.scrubber_link = prefix.scrubber->link;
  const std::optional<PacketRate> rate = primary.closure
                                             ? primary.closure->value.tolerated_rate
                                             : catalog.get_tolerated_rates(primary).rate;
  view.is_rate_automatic = !rate;
  if (rate) view.findings.set_tolerated_pps(rate->pps);
  return view;
}

}  // namespace bifrost
