// A RegisterStore with one replica and no disk.
#pragma once

#include <algorithm>
#include <vector>

#include "common/event_loop.h"
#include "common/protocol_limits.h"
#include "common/register_store.h"

namespace bifrost {

class MemoryRegisterStore final : public RegisterStore {
 public:
  explicit MemoryRegisterStore(EventLoop& loop) : loop_(loop) {}

  const Registers& get_registers() const override { return registers_; }
  void subscribe(std::string key_prefix, ChangeHandler handler) override {
    handlers_.emplace_back(std::move(key_prefix), std::move(handler));
  }
  void refresh(RefreshCallback on_done) override {
    loop_.post([this, on_done] { on_done(outcome.is_confirmed()); });
  }
  bool is_caught_up() const override { return has_caught_up; }
  bool has_quorum() const override { return outcome.is_confirmed(); }

  Version create_version() override { return {latest_time_us_ = get_next_time_us(), writer_id}; }
  Result<> check_version(Version version) const override {
    if (version.time_us <= get_next_time_us() + 2 * kMaxClockSkew / 1us) return {};
    return make_input_error("the version is in the future");
  }

  Result<> write(Version version, std::vector<RegisterWrite> writes,
                 WriteCallback on_done) override {
    std::vector<wire::Register> entries;
    for (const RegisterWrite& write : writes) {
      wire::Register& entry = entries.emplace_back();
      entry.set_key(write.key);
      entry.set_time_us(version.time_us);
      entry.set_writer_id(version.writer_id);
      if (write.value) entry.set_value(*write.value);
      const auto current = registers_.find(write.key);
      if (current != registers_.end() && get_version(current->second) >= version &&
          current->second.SerializeAsString() != entry.SerializeAsString()) {
        return make_error(ErrorCode::kConflict, "{} has a later version", write.key);
      }
    }
    merge_registers(entries);
    if (on_done) loop_.post([this, on_done] { on_done(outcome); });
    return {};
  }

  // Receives `entries` as if from another replica.
  void merge_registers(std::vector<wire::Register> entries) {
    std::erase_if(entries, [&](const wire::Register& entry) {
      const auto [current, is_new] = registers_.emplace(entry.key(), entry);
      if (!is_new && !supersedes(entry, current->second)) return true;
      current->second = entry;
      latest_time_us_ = std::max(latest_time_us_, entry.time_us());
      return false;
    });
    for (const auto& [key_prefix, handler] : handlers_) {
      std::vector<wire::Register> changes;
      for (const wire::Register& entry : entries) {
        if (entry.key().starts_with(key_prefix)) changes.push_back(entry);
      }
      if (!changes.empty()) handler(changes);
    }
  }

  uint64_t writer_id = 1;
  bool has_caught_up = true;
  WriteOutcome outcome{.copy_count = 1, .required_count = 1};

 private:
  uint64_t get_next_time_us() const {
    return std::max<uint64_t>(latest_time_us_ + 1, loop_.wall_now().time_since_epoch() / 1us);
  }

  EventLoop& loop_;
  Registers registers_;
  uint64_t latest_time_us_ = 0;
  std::vector<std::pair<std::string, ChangeHandler>> handlers_;
};

}  // namespace bifrost
