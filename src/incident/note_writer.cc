#include "incident/note_writer.h"

#include <ranges>

#include "catalog/scoped_incidents.h"

namespace bifrost {
namespace {

Result<> check_note_count(const IncidentRecord& record) {
  const auto count =
      std::ranges::count(record.notes | std::views::values, false, &wire::IncidentNote::is_scoped);
  if (std::cmp_less(count, kMaxNoteCount)) return {};
  return make_input_error("incident {} already has {} notes", record.id, kMaxNoteCount);
}

}  // namespace

Result<> NoteWriter::add_note(const std::string& id, wire::IncidentNote note,
                              const AccessScope* scope, std::optional<Version> version,
                              Callback on_done) {
  IncidentStore& store = context_.store;
  BIFROST_TRY(context_.roster.get()->check_membership(context_.local_node));
  BIFROST_TRY(store.find_incident(id));
  const IncidentRecord& record = *store.get_catalog().find_record(id);
  const WallTime now = context_.loop.wall_now();
  if (!version) version = store.create_version();
  note.set_is_scoped(scope != nullptr);
  note.set_id(derive_identifier(note.SerializeAsString(), *version));
  note.set_unix_ms(to_unix_ms(now));
  const std::vector<wire::IncidentNote> notes = record.list_notes();
  if (const auto original = std::ranges::find_if(notes, std::bind_front(is_repeated_note, note));
      original != notes.end()) {
    note = *original;
  } else {
    BIFROST_TRY(scope != nullptr ? check_scoped_note(store.get_catalog(), *scope, now)
                                 : check_note_count(record));
    wire::IncidentEvent change;
    change.set_incident_id(id);
    *change.mutable_note() = note;
    store.apply_change(store.prepare_change(std::move(change), note.actor(), *version));
  }
  store.confirm_changes([note, on_done = std::move(on_done)](const Result<Durability>& durability) {
    if (durability) return on_done(note, durability->outcome);
    on_done(note, make_error(durability.error().code, "the note is added, but not stored here: {}",
                             durability.error().message));
  });
  return {};
}

}  // namespace bifrost
