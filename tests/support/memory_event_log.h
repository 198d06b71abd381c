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
    loop_.post([this, event = std::move(event), on_done = std::move(on_done)]() mutable {
      if (is_full) {
        if (on_done) on_done(make_error(ErrorCode::kIo, "no space left on device"));
        return;
      }
      event.set_sequence(events.size() + 1);
      event.set_logical_time(event.sequence());
      event.set_unix_ms(to_milliseconds(loop_.wall_now().time_since_epoch()));
      events.push_back(event);
      for (const auto& handler : handlers_) handler(event);
      if (on_done) on_done(copy_count);
    });
  }
  void replay(const std::vector<wire::Event>& stored_events) {
    for (const wire::Event& event : stored_events) {
      for (const auto& handler : handlers_) handler(event);
    }
  }
  void subscribe(EventHandler handler) override { handlers_.push_back(std::move(handler)); }
  HistoryState get_state() const override { return state; }
  bool has_caught_up() const override { return state == HistoryState::kCurrent; }

  std::vector<wire::Event> events;
  HistoryState state = HistoryState::kCurrent;
  int copy_count = 1;
  bool is_full = false;

 private:
  EventLoop& loop_;
  std::vector<EventHandler> handlers_;
};

}  // namespace bifrost
