// Copies a RegisterMap's changes to the disk, in groups and off the loop's thread. It repeats a
// failed write until one succeeds.
#pragma once

#include <optional>

#include "common/event_loop.h"
#include "store/register_map.h"
#include "store/register_storage.h"

namespace bifrost {

inline constexpr Duration kRegisterRetryInterval = 250ms;

// Stores `update` off the loop's thread. `on_done` runs on the loop, after the call.
using RegisterWriteFunction =
    std::function<void(RegisterUpdate update, std::function<void(const Result<>&)> on_done)>;

// Has the contract of EventLoop::run_blocking().
using BlockingExecutor =
    std::function<void(std::function<void()> work, std::function<void()> on_done)>;

// The result gives each update a transaction of its own.
RegisterWriteFunction make_register_write_function(RegisterStorage& storage,
                                                   BlockingExecutor executor);

class RegisterWriter {
 public:
  // `on_progress` runs after each attempt.
  RegisterWriter(EventLoop& loop, RegisterMap& map, RegisterStorage& storage,
                 RegisterWriteFunction write_update, std::function<void()> on_progress)
      : loop_(loop),
        map_(map),
        storage_(storage),
        write_update_(std::move(write_update)),
        on_progress_(std::move(on_progress)) {}

  // Fills the map, which must be empty. Blocks.
  Result<> load_registers();
  // Does nothing during a write, before a retry, or if the disk has every change.
  void start_write();

  // The disk has every change up to this one, or a later version of its register.
  uint64_t get_stored_number() const { return stored_number_; }
  // Present from a failed write until the next successful one.
  const std::optional<Error>& get_error() const { return error_; }

 private:
  void finish_write(uint64_t change_number, const Result<>& result);

  EventLoop& loop_;
  RegisterMap& map_;
  RegisterStorage& storage_;
  RegisterWriteFunction write_update_;
  std::function<void()> on_progress_;
  std::set<std::string> evicted_keys_;  // That the disk may still have.
  uint64_t stored_number_ = 0;
  std::optional<Error> error_;
  bool is_busy_ = false;
  Timer retry_timer_;
};

}  // namespace bifrost
