#include "api/incident_history.h"

#include "api/record_order.h"
#include "api/route_state.h"
#include "common/protocol_limits.h"
#include "incident/findings/stored_findings.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

constexpr size_t kMaxCommandCount = 4096;

// Collects an incident's events, on the log's background thread and newest first.
class HistoryScan {
 public:
  // A part shows only its own alerts, because the other commands apply to the whole incident.
  HistoryScan(std::set<std::string> command_ids, bool is_part)
      : command_ids_(std::move(command_ids)), is_part_(is_part) {}

  // Makes the scan rebuild the findings of `primary`, in a catalog that has only that incident.
  void restore_findings(const IncidentCatalog& catalog, const IncidentRecord& primary,
                        const RegisterStore::Registers& registers) {
    restored_catalog_.emplace();
    for (const IncidentRecord* record : catalog.get_records(primary)) {
      const std::string prefix = kIncidentKeyPrefix + record->id + "/";
      for (auto next = registers.lower_bound(prefix);
           next != registers.end() && next->first.starts_with(prefix); ++next) {
        restored_catalog_->apply_incident_register(next->second);
      }
    }
  }

  void add_event(const wire::Event& event) {
    const wire::IncidentEvent& change = event.incident();
    if (restored_catalog_ && restored_catalog_->find_record(change.incident_id()) != nullptr)
      restored_catalog_->apply_event(event);
    if (!command_ids_.contains(change.incident_id()) || !is_timeline_command(change) ||
        (is_part_ && !change.has_repeated_alert())) {
      return;
    }
    if (commands_.size() == kMaxCommandCount) {
      is_truncated_ = true;
      return;
    }
    if (change.has_repeated_alert()) {
      const auto [index, is_new] = repeat_indexes_.try_emplace(
          {event.actor(), change.repeated_alert().alert().filter().SerializeAsString()},
          commands_.size());
      if (!is_new) {
        commands_[index->second].event = event;
        ++commands_[index->second].count;
        return;
      }
    }
    commands_.push_back({event, 1, from_unix_ms(event.unix_ms())});
  }

  // Null unless restore_findings() was called.
  const IncidentCatalog* get_restored_catalog() const {
    return restored_catalog_ ? &*restored_catalog_ : nullptr;
  }
  void move_commands(IncidentHistory& history) {
    std::vector<wire::Event*> events;
    events.reserve(commands_.size());
    for (IncidentCommand& command : commands_) events.push_back(&command.event);
    sort_settings_by_version(events, /*adjusts_times=*/true);
    history.commands = std::move(commands_);
    history.is_truncated = is_truncated_;
  }

 private:
  std::set<std::string> command_ids_;
  bool is_part_;
  std::optional<IncidentCatalog> restored_catalog_;
  std::vector<IncidentCommand> commands_;
  std::map<std::pair<std::string, std::string>, size_t> repeat_indexes_;  // By actor and filter.
  bool is_truncated_ = false;
};

struct LogicalTimeRange {
  uint64_t first = UINT64_MAX;
  uint64_t last = 0;

  void extend(const std::vector<const IncidentRecord*>& records,
              uint64_t IncidentRecord::* last_time, uint64_t margin_ms = 0) {
    for (const IncidentRecord* record : records) {
      if (record->*last_time == 0) continue;
      first = std::min(first, record->first_logical_time);
      last = std::max(last, record->*last_time + margin_ms);
    }
  }
};

IncidentView build_restored_view(const IncidentService& incidents, const IncidentCatalog& restored,
                                 const IncidentRecord& record) {
  // The incident may have expired during the scan.
  const IncidentRecord* current = incidents.get_catalog().find_record(record.id);
  if (current == nullptr) return build_stored_view(restored, record);
  IncidentView view = incidents.build_view(*current, true);
  const double tolerated_pps = view.findings.tolerated_pps();
  load_final_findings(restored, record, view);
  if (!view.is_rate_automatic) view.findings.set_tolerated_pps(tolerated_pps);
  view.filter = record.filter;
  set_displayed_vector(restored, record, view);
  return view;
}

Result<IncidentHistory> build_history(Manager& manager, const Principal& token,
                                      const std::string& id, HistoryScan& scan) {
  const IncidentService& incidents = manager.get_incidents();
  const IncidentCatalog& catalog = incidents.get_catalog();
  BIFROST_ASSIGN(const IncidentRecord* root, find_visible_root(manager, token, id));
  IncidentHistory history;
  history.notes = list_visible_notes(catalog, *root, token);
  const IncidentCatalog* restored = scan.get_restored_catalog();
  if (const IncidentRecord* restored_root = restored ? restored->find_record(root->id) : nullptr) {
    history.incident = IncidentReader(*restored, token.scope.get(),
                                      std::bind_front(build_restored_view, std::cref(incidents),
                                                      std::cref(*restored)))
                           .read_incident(*restored_root);
  } else {
    history.incident = IncidentReader(manager, token, true).read_incident(*root);
  }
  for (const IncidentRecord* record : list_root_records(catalog, *root)) {
    history.openings.push_back(
        {record->id, record->opened_at, record->alert->value, record->is_aggregate});
  }
  scan.move_commands(history);
  return history;
}

}  // namespace

std::vector<wire::IncidentNote> list_visible_notes(const IncidentCatalog& catalog,
                                                   const IncidentRecord& root,
                                                   const Principal& token) {
  std::vector<wire::IncidentNote> notes;
  for (const IncidentRecord* record : list_root_records(catalog, root)) {
    for (const wire::IncidentNote& note : record->list_notes()) {
      // An earlier note may be that of the prefix's previous holder.
      if (!token.scope ||
          (note.is_public() && from_unix_ms(note.unix_ms()) >=
                                   token.scope->get_history_start(record->filter.destination)))
        notes.push_back(note);
    }
  }
  std::ranges::stable_sort(notes, {}, &wire::IncidentNote::unix_ms);
  return notes;
}

Result<> send_incident_history(
    Manager& manager, const ApiCall& call, bool reads_commands,
    std::function<HttpResponse(const IncidentHistory&, const IncidentConverter&)> build_response) {
  const IncidentCatalog& catalog = manager.get_incidents().get_catalog();
  BIFROST_ASSIGN(const IncidentRecord* root, find_visible_root(manager, call.token, call.id));
  const IncidentRecord& primary = *catalog.find_primary(root->id);
  LogicalTimeRange range;
  std::set<std::string> command_ids;
  if (reads_commands) {
    const std::vector<const IncidentRecord*> records = list_root_records(catalog, *root);
    range.extend(records, &IncidentRecord::last_command_logical_time);
    for (const IncidentRecord* record : records) command_ids.insert(record->id);
  }
  const auto scan = std::make_shared<HistoryScan>(std::move(command_ids), root != &primary);
  if (primary.closure && catalog.find_final_state(primary) == nullptr) {
    scan->restore_findings(catalog, primary, manager.get_registers().get_registers());
    // A checkpoint omits the snapshots with the final drop counts, which follow the close.
    range.extend(catalog.get_records(primary), &IncidentRecord::last_logical_time,
                 to_milliseconds(kMaxRuleLifetime));
  }
  const auto send_response =
      [&manager, scan, token = call.token, id = call.id, reply = call.reply,
       build_response = std::move(build_response)](const Result<std::vector<wire::Event>>& result) {
        Result<IncidentHistory> history =
            result.and_then([&](const auto&) { return build_history(manager, token, id, *scan); });
        if (!history) return reply.send_error(history.error());
        reply.send([build_response, history = std::move(*history),
                    converter = IncidentConverter(manager)] {
          return build_response(history, converter);
        });
      };
  if (range.last == 0) {
    send_response({});
    return {};
  }
  // The first event that the predicate selects ends the scan.
  const auto visit_event = [scan, range](const wire::Event& event) {
    scan->add_event(event);
    return event.logical_time() < range.first;
  };
  const std::shared_ptr<const AccessScope> scope = call.token.scope;
  if (scope) BIFROST_TRY(call.state->scans.begin_scan(*scope));
  manager.get_log().read_backward(
      {range.last + 1}, 1, visit_event,
      [send_response, scope, state = call.state](const Result<std::vector<wire::Event>>& result) {
        if (scope) state->scans.end_scan(*scope);
        send_response(result);
      });
  return {};
}

}  // namespace bifrost
