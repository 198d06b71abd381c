// One replica's durable copy of the event log. Calls block, and one thread makes them at a time.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "common/result.h"
#include "proto/event.pb.h"
#include "store/register_storage.h"

namespace bifrost {

// Sorts events the same way on every replica, with each event after those that its writer had seen.
struct EventOrder {
  uint64_t logical_time = INT64_MAX;
  int64_t writer_id = INT64_MAX;
  auto operator<=>(const EventOrder&) const = default;
};

inline EventOrder get_event_order(const wire::Event& event) {
  return {event.logical_time(), static_cast<int64_t>(event.writer_id())};
}

// The same database has the registers, so that one backup has both.
class EventStorage : public RegisterStorage {
 public:
  // Returns false to end the scan.
  using EventVisitor = std::function<bool(wire::Event&)>;

  // Stores all of `events` and `registers` durably, or none. After an error all may be present,
  // until the next write succeeds. Replaces an event with the same identity. Discards the
  // checkpoint if it covers the logical time of one of them.
  virtual Result<> commit_changes(std::span<const wire::Event> events,
                                  const RegisterUpdate& registers) = 0;
  Result<> write(std::span<const wire::Event> events) { return commit_changes(events, {}); }
  Result<> write_registers(const RegisterUpdate& update) final {
    return commit_changes({}, update);
  }

  // Returns an empty checkpoint if there is none, or if it is corrupt.
  virtual Result<wire::LogCheckpoint> read_checkpoint() = 0;
  virtual Result<> write_checkpoint(const wire::LogCheckpoint& checkpoint) = 0;
  // False for a storage that was created empty or restored from a copy, until mark_verified().
  virtual bool is_verified() = 0;
  // Records that the storage has caught up with the member's other replicas.
  virtual Result<> mark_verified() = 0;
  // Of the event that has `later_count` events after it; 0 if there is none.
  virtual Result<uint64_t> find_logical_time(size_t later_count) = 0;

  // Returns a logical time that no event exceeds whose get_record_unix_ms() is at most `unix_ms`.
  // Absent after a step of indexing; then call it again.
  virtual Result<std::optional<uint64_t>> bound_logical_time(int64_t /*unix_ms*/) {
    return std::optional<uint64_t>(INT64_MAX);
  }

  // Visits the events with a higher logical time, in EventOrder.
  virtual Result<> scan_after(uint64_t logical_time, const EventVisitor& visitor) = 0;
  // Visits the events before `end`, newest first.
  virtual Result<> scan_backward(EventOrder end, const EventVisitor& visitor) = 0;
  // Visits the events of one writer whose sequence exceeds `after_sequence`, in order.
  virtual Result<> scan_writer(uint64_t writer_id, uint64_t after_sequence,
                               const EventVisitor& visitor) = 0;
};

}  // namespace bifrost
