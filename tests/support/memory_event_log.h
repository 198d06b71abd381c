// An EventLog with one replica and no disk.
#pragma once

#include <vector>

#include "common/event_log.h"
#include "common/event_loop.h"

namespace bifrost {

class MemoryEventLog final : public EventLog {
 public:
  explicit MemoryEventLog(EventLoop& loop) : loop_(loop) {}

  void append(wire::Event event, AppendCallback on_done) override {
    loop_.post([this, event = std::move(event), on_done = std::move(on_done)] {
      if (!is_full) unstored_events_.push_back(event);
      commit(on_done);
    });
  }
  void append_with_retry(wire::Event event, AppendCallback on_done) override {
    loop_.post([this, event = std::move(event), on_done = std::move(on_done)] {
      unstored_events_.push_back(event);
      commit(on_done);
    });
  }
  void flush(AppendCallback on_done) override {
    loop_.post([this, on_done = std::move(on_done)] { commit(on_done); });
  }
  bool is_stored(uint64_t /*writer_id*/, uint64_t sequence) const override { return sequence != 0; }
  void replay(const std::vector<wire::Event>& stored_events) {
    for (const wire::Event& event : stored_events) {
      for (const auto& handler : handlers_) handler(event);
    }
  }
  void subscribe(EventHandler handler) override { handlers_.push_back(std::move(handler)); }
  HistoryState get_state() const override { return state; }
  bool is_verified() const override { return is_disk_verified || has_caught_up(); }
  bool has_caught_up() const override { return state == HistoryState::kCurrent; }

  std::vector<wire::Event> events;
  HistoryState state = HistoryState::kCurrent;
  int copy_count = 1;
  bool is_full = false;
  bool is_disk_verified = true;

 private:
  void commit(const AppendCallback& on_done) {
    if (is_full && !unstored_events_.empty()) {
      retry_timer_ = loop_.schedule(250ms, [this] { commit(nullptr); });
    }
    if (is_full) {
      if (on_done) on_done(make_error(ErrorCode::kIo, "no space left on device"));
      return;
    }
    for (wire::Event& event : std::exchange(unstored_events_, {})) {
      event.set_sequence(events.size() + 1);
      event.set_logical_time(event.sequence());
      event.set_unix_ms(to_milliseconds(loop_.wall_now().time_since_epoch()));
      events.push_back(event);
      for (const auto& handler : handlers_) handler(event);
    }
    if (on_done) on_done(copy_count);
  }

  EventLoop& loop_;
  std::vector<wire::Event> unstored_events_;
  Timer retry_timer_;
  std::vector<EventHandler> handlers_;
};

}  // namespace bifrost
