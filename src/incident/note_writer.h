// Adds notes to incidents. A note is a register of its own and is never changed, so notes cannot
// conflict. It belongs to the record that its request named, and follows that record into a merge.
#pragma once

#include "incident/incident_lifecycle.h"

namespace bifrost {

// Of one identifier, from tokens without a scope. Scoped tokens have a daily quota.
inline constexpr size_t kMaxNoteCount = 1000;

class NoteWriter {
 public:
  using Callback = std::function<void(const wire::IncidentNote&, const Result<WriteOutcome>&)>;

  explicit NoteWriter(const IncidentContext& context) : context_(context) {}

  // `note` has its actor, text and visibility, and `scope` is that of its author or null. The
  // incident may be closed. A copy of a request has the same `version`, or else repeats a note of
  // the last minute; it is confirmed again and adds nothing. `on_done` runs only after a success.
  Result<> add_note(const std::string& id, wire::IncidentNote note, const AccessScope* scope,
                    std::optional<Version> version, Callback on_done);

 private:
  IncidentContext context_;
};

}  // namespace bifrost
