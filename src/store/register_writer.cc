#include "store/register_writer.h"

#include <memory>

#include "common/fault_counter.h"

namespace bifrost {

RegisterWriteFunction make_register_write_function(RegisterStorage& storage,
                                                   BlockingExecutor executor) {
  return [&storage, executor = std::move(executor)](RegisterUpdate update, auto on_done) {
    const auto result = std::make_shared<Result<>>();
    executor([&storage, result,
              update = std::move(update)] { *result = storage.write_registers(update); },
             [result, on_done = std::move(on_done)] { on_done(*result); });
  };
}

Result<> RegisterWriter::load_registers() {
  BIFROST_ASSIGN(std::vector<wire::Register> entries, storage_.read_registers());
  for (wire::Register& entry : entries) map_.set_register(std::move(entry), 0);
  stored_number_ = map_.get_change_number();
  return {};
}

void RegisterWriter::start_write() {
  if (is_busy_ || stored_number_ == map_.get_change_number()) return;
  is_busy_ = true;
  RegisterUpdate update;
  const auto& changes = map_.get_changes();
  for (auto change = changes.upper_bound(stored_number_); change != changes.end(); ++change) {
    update.entries.push_back(*change->second.entry);
  }
  for (std::string& key : map_.take_evicted_keys()) evicted_keys_.insert(std::move(key));
  std::erase_if(evicted_keys_, [&](const auto& key) { return map_.get_registers().contains(key); });
  update.erased_keys.assign(evicted_keys_.begin(), evicted_keys_.end());
  write_update_(std::move(update),
                std::bind_front(&RegisterWriter::finish_write, this, map_.get_change_number()));
}

void RegisterWriter::finish_write(uint64_t change_number, const Result<>& result) {
  if (result) {
    stored_number_ = change_number;
    evicted_keys_.clear();
    error_.reset();
    is_busy_ = false;
  } else {
    static FaultCounter counter("register_write_errors_total",
                                "Failed attempts to store changed registers.");
    counter.record(loop_, "cannot store the changed registers: {}", result.error().message);
    error_ = result.error();
    retry_timer_ = loop_.schedule(kRegisterRetryInterval, [this] {
      is_busy_ = false;
      start_write();
    });
  }
  on_progress_();
}

}  // namespace bifrost
