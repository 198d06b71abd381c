// An EventStorage in memory. Copying it takes a snapshot of the disk.
#pragma once

#include <map>
#include <set>

#include "store/event_storage.h"

namespace bifrost {

class MemoryEventStorage final : public EventStorage {
 public:
  Result<> commit_changes(std::span<const wire::Event> events,
                          const RegisterUpdate& update) override {
    if (is_full) return make_error(ErrorCode::kIo, "the disk is full");
    for (const wire::Event& event : events) {
      events_[get_event_order(event)] = event;
      if (event.logical_time() <= checkpoint_.logical_time()) checkpoint_.Clear();
    }
    for (const std::string& key : update.erased_keys) registers.erase(key);
    for (const wire::Register& entry : update.entries) registers[entry.key()] = entry;
    if (!events.empty() || !update.is_empty()) ++transaction_count;
    return {};
  }

  Result<std::vector<wire::Register>> read_registers() override {
    std::vector<wire::Register> entries;
    entries.reserve(registers.size());
    for (const auto& [key, entry] : registers) entries.push_back(entry);
    return entries;
  }

  Result<wire::LogCheckpoint> read_checkpoint() override { return checkpoint_; }

  Result<> write_checkpoint(const wire::LogCheckpoint& checkpoint) override {
    BIFROST_TRY(write({}));
    checkpoint_ = checkpoint;
    return {};
  }

  bool is_verified() override { return is_verified_; }

  Result<> mark_verified() override {
    BIFROST_TRY(write({}));
    is_verified_ = true;
    return {};
  }

  Result<uint64_t> find_logical_time(size_t later_count) override {
    if (later_count >= events_.size()) return 0;
    return std::next(events_.rbegin(), later_count)->first.logical_time;
  }

  Result<> scan_after(uint64_t logical_time, const EventVisitor& visitor) override {
    return scan(events_.upper_bound({logical_time}), events_.end(), visitor);
  }

  Result<> scan_backward(EventOrder end, const EventVisitor& visitor) override {
    return scan(std::reverse_iterator(events_.lower_bound(end)), events_.rend(), visitor);
  }

  Result<> scan_writer(uint64_t writer_id, uint64_t after_sequence,
                       const EventVisitor& visitor) override {
    if (unreadable_writer_ids.contains(writer_id))
      return make_error(ErrorCode::kCorrupt, "the archive file is corrupt");
    return scan_after(0, [&](wire::Event& event) {
      return event.writer_id() != writer_id || event.sequence() <= after_sequence || visitor(event);
    });
  }

  bool is_full = false;
  std::set<uint64_t> unreadable_writer_ids;  // For scan_writer().
  size_t transaction_count = 0;
  std::map<std::string, wire::Register> registers;

 private:
  template <typename Iterator>
  static Result<> scan(Iterator iterator, const Iterator& end, const EventVisitor& visitor) {
    for (; iterator != end; ++iterator) {
      wire::Event event = iterator->second;
      if (!visitor(event)) break;
    }
    return {};
  }

  std::map<EventOrder, wire::Event> events_;
  wire::LogCheckpoint checkpoint_;
  bool is_verified_ = false;
};

}  // namespace bifrost
