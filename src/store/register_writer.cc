#include "store/register_writer.h"

#include <memory>

#include "common/fault_counter.h"

namespace bifrost {
namespace {

constexpr Duration kRegisterRetryInterval = 250ms;

}  // namespace

Result<> RegisterWriter::load_registers() {
  BIFROST_ASSIGN(std::vector<wire::Register> entries, storage_.read_registers());
  for (wire::Register& entry : entries) map_.set_register(std::move(entry), 0);
  stored_number_ = map_.get_change_number();
  return {};
}

void RegisterWriter::start_write() {
  if (is_busy_ || stored_number_ == map_.get_change_number()) return;
  is_busy_ = true;
  const auto write = std::make_shared<Write>();
  write->change_number = map_.get_change_number();
  const auto& changes = map_.get_changes();
  for (auto change = changes.upper_bound(stored_number_); change != changes.end(); ++change) {
    write->update.entries.push_back(*change->second.entry);
  }
  for (std::string& key : map_.take_evicted_keys()) evicted_keys_.insert(std::move(key));
  std::erase_if(evicted_keys_, [&](const auto& key) { return map_.get_registers().contains(key); });
  write->update.erased_keys.assign(evicted_keys_.begin(), evicted_keys_.end());
  executor_(
      [&storage = storage_, write] { write->result = storage.write_registers(write->update); },
      [this, write] { finish_write(*write); });
}

void RegisterWriter::finish_write(const Write& write) {
  if (write.result) {
    stored_number_ = write.change_number;
    evicted_keys_.clear();
    error_.reset();
    is_busy_ = false;
  } else {
    static FaultCounter counter("register_write_errors_total",
                                "Failed attempts to store changed registers.");
    counter.record(loop_, "cannot store {} registers: {}", write.update.entries.size(),
                   write.result.error().message);
    error_ = write.result.error();
    retry_timer_ = loop_.schedule(kRegisterRetryInterval, [this] {
      is_busy_ = false;
      start_write();
    });
  }
  on_progress_();
}

}  // namespace bifrost
