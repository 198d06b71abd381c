#include "incident/incident_store.h"

#include "common/protocol_limits.h"
#include "common/text.h"

namespace bifrost {

IncidentStore::IncidentStore(EventLoop& loop, RegisterStore& registers, EventLog& log,
                             Handlers handlers)
    : loop_(loop), registers_(registers), log_(log), handlers_(std::move(handlers)) {
  registers.subscribe(kRetentionHorizonKey, [this](std::span<const wire::Register> changes) {
    catalog_.apply_horizon_register(changes.back());
    handlers_.on_record_change();
  });
  registers.subscribe(kIncidentKeyPrefix, [this](std::span<const wire::Register> changes) {
    std::set<std::string> closed_ids;
    for (const wire::Register& change : changes) {
      expect_event(change);
      if (const IncidentRecord* closed = catalog_.apply_incident_register(change))
        closed_ids.insert(closed->id);
    }
    for (const std::string& id : closed_ids) {
      if (const IncidentRecord* closed = catalog_.find_record(id)) handlers_.on_close(*closed);
    }
    handlers_.on_record_change();
  });
  registers.subscribe(kTargetKeyPrefix, [this](std::span<const wire::Register> changes) {
    for (const wire::Register& change : changes) {
      expect_event(change);
      settings_versions_.record_change(change.key(), is_writing_);
      const TargetEntry* entry = catalog_.apply_target_register(change);
      track_silence(change.key(), entry);
      handlers_.on_target_register(change.key(), entry);
    }
  });
  log.subscribe([this](const wire::Event& event) {
    if (!event.has_incident()) return;
    is_importing_ = true;
    importer_.import_event(event);
    is_importing_ = false;
    restorer_.confirm_event(event);
    catalog_.apply_event(event);
    if (event.incident().has_closed()) handlers_.on_record_change();
  });
}

void IncidentStore::expect_event(const wire::Register& change) {
  if (!is_writing_ && !is_importing_) restorer_.expect_event(change);
}

void IncidentStore::track_silence(const std::string& key, const TargetEntry* entry) {
  silence_timeouts_.erase(key);
  if (entry == nullptr || !entry->value.has_timed_silence()) return;
  const wire::TargetRegister::Silence& silence = entry->value.timed_silence();
  const Duration age = loop_.wall_now() - from_unix_ms(silence.unix_ms());
  silence_timeouts_[key] = {
      get_boot_time() + 1s * silence.duration_s() - std::max<Duration>(age, 0s),
      std::chrono::abs(age) <= kMaxClockSkew};
}

WallTime IncidentStore::find_silence_end_time(const TargetEntry& silence) const {
  const WallTime stored_time = get_silence_end_time(silence.value.timed_silence());
  const SilenceTimeout& timeout = silence_timeouts_.at(silence.key);
  const WallTime local_time = loop_.wall_now() + (timeout.end_time - get_boot_time());
  // Without a step, all replicas report the same time.
  if (std::chrono::abs(local_time - stored_time) <= kMaxClockSkew) return stored_time;
  return timeout.is_exact ? local_time : std::min(local_time, stored_time);
}

Result<const IncidentRecord*> IncidentStore::find_incident(const std::string& id) const {
  if (const IncidentRecord* incident = catalog_.find_primary(id)) return incident;
  return make_unknown_incident_error(id);
}

tl::unexpected<Error> IncidentStore::make_unknown_incident_error(const std::string& id) const {
  if (log_.get_state() != HistoryState::kCurrent) {
    return make_error(ErrorCode::kUnavailable,
                      "this replica knows no incident {}, but another replica may have it",
                      quote_text(id));
  }
  return make_error(ErrorCode::kNotFound, "there is no incident {}", quote_text(id));
}

wire::Event IncidentStore::make_event(wire::IncidentEvent change, const std::string& actor) const {
  wire::Event event;
  event.set_actor(actor);
  event.set_unix_ms(to_unix_ms(loop_.wall_now()));
  change.mutable_register_copies();
  *event.mutable_incident() = std::move(change);
  return event;
}

IncidentStore::Change IncidentStore::prepare_change(wire::IncidentEvent change,
                                                    const std::string& actor,
                                                    Version version) const {
  Change result{make_event(std::move(change), actor), version};
  result.writes = list_register_writes(catalog_, result.event, version);
  return result;
}

bool IncidentStore::is_outdated(const Change& change) const {
  return std::ranges::any_of(change.writes, [&](const RegisterWrite& write) {
    const wire::Register* current = registers_.find_register(write.key);
    return current != nullptr &&
           (get_version(*current) > change.version ||
            (get_version(*current) == change.version && current->value() != write.value));
  });
}

void IncidentStore::write_registers(const Change& change) {
  std::vector<RegisterWrite> writes = change.writes;
  remove_outdated_writes(registers_, change.version, writes);
  if (writes.empty()) return;
  const bool was_writing = std::exchange(is_writing_, true);
  std::ignore = registers_.write(change.version, std::move(writes), nullptr);
  is_writing_ = was_writing;
}

void IncidentStore::apply_change(Change change, EventLog::AppendCallback on_logged) {
  write_registers(change);
  for (RegisterWrite& write : change.writes) {
    wire::Register& copy =
        *change.event.mutable_incident()->mutable_register_copies()->add_registers();
    copy.set_key(std::move(write.key));
    copy.set_time_us(change.version.time_us);
    copy.set_writer_id(change.version.writer_id);
    copy.set_value(std::move(write.value).value_or(""));
  }
  catalog_.apply_event(change.event);
  latest_append_ = std::make_shared<PendingAppend>();
  log_.append_with_retry(
      std::move(change.event),
      [append = latest_append_, on_logged = std::move(on_logged)](const Result<int>& copy_count) {
        append->is_finished = true;
        if (on_logged) on_logged(copy_count);
        if (append->on_confirmed) append->on_confirmed(copy_count);
      });
}

void IncidentStore::apply_system_change(wire::IncidentEvent change) {
  apply_change(prepare_change(std::move(change), kSystemActor, create_version()));
}

void IncidentStore::append_event(wire::IncidentEvent change, const std::string& actor) {
  apply_change({make_event(std::move(change), actor)});
}

void IncidentStore::append_snapshot(wire::IncidentEvent snapshot) {
  log_.append(make_event(std::move(snapshot), kSystemActor), nullptr);
}

void IncidentStore::delete_target_register(const std::string& key) {
  if (const TargetEntry* entry = catalog_.get_target_table().find_entry(key))
    delete_register(registers_, std::string(key), entry->version);
}

// A flush awaits every writer's events, and a replica never gets those behind an unreadable archive
// file. Only a repeated change needs that, because any writer may have its event.
void IncidentStore::count_copies(EventLog::AppendCallback on_done) {
  const std::shared_ptr<PendingAppend> append = std::exchange(latest_append_, nullptr);
  if (!append || append->is_finished) return log_.flush(std::move(on_done));
  append->on_confirmed = std::move(on_done);
}

void IncidentStore::confirm_changes(std::function<void(Result<Durability>)> on_done,
                                    Duration timeout) {
  struct Replies {
    std::function<void(Result<Durability>)> on_done;  // Null once it has run.
    std::optional<Result<int>> copy_count;
    std::optional<Result<WriteOutcome>> outcome;
    Timer timer;

    void report_durability() {
      if (!on_done) return;
      timer.cancel();
      std::exchange(on_done, nullptr)(copy_count.value_or(0).map([&](int count) {
        return Durability{count, outcome.value_or(WriteOutcome{}).value_or(WriteOutcome{})};
      }));
    }
  };
  const auto replies = std::make_shared<Replies>(std::move(on_done));
  replies->timer = loop_.schedule(timeout, [&pending = *replies] { pending.report_durability(); });
  const auto finish = [replies] {
    if (replies->copy_count && replies->outcome) replies->report_durability();
  };
  count_copies([replies, finish](Result<int> copy_count) {
    replies->copy_count = std::move(copy_count);
    finish();
  });
  std::ignore = registers_.write({}, {}, [replies, finish](Result<WriteOutcome> outcome) {
    replies->outcome = std::move(outcome);
    finish();
  });
}

}  // namespace bifrost
