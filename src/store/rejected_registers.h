// The registers of one enforcer that a manager lacks and cannot verify. They may be confirmed
// changes, so that enforcer does not count as read while there are any.
#pragma once

#include <deque>

#include "store/register_map.h"

namespace bifrost {

class RejectedRegisters {
 public:
  void add_register(wire::Register entry) {
    byte_count_ += entry.ByteSizeLong() + sizeof(entry);
    if (byte_count_ <= kMaxByteCount) entries_.push_back(std::move(entry));
  }

  // Drops those that `map` has got from another node, up to the first that it lacks.
  void drop_superseded(const RegisterMap& map) {
    while (!entries_.empty() && !map.is_new(entries_.front())) entries_.pop_front();
  }

  std::deque<wire::Register> take_registers() {
    if (byte_count_ <= kMaxByteCount) byte_count_ = 0;
    return std::exchange(entries_, {});
  }

  // False for good after kMaxByteCount.
  bool is_empty() const { return entries_.empty() && byte_count_ <= kMaxByteCount; }

 private:
  static constexpr size_t kMaxByteCount = 64 << 20;

  std::deque<wire::Register> entries_;
  size_t byte_count_ = 0;
};

}  // namespace bifrost
