// An immutable list of sample indexes whose copies share their memory.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace bifrost {

class SharedIndexes {
 public:
  SharedIndexes() = default;
  explicit SharedIndexes(std::vector<uint32_t> indexes)
      : indexes_(std::make_shared<const std::vector<uint32_t>>(std::move(indexes))) {}

  const uint32_t* begin() const { return indexes_ ? indexes_->data() : nullptr; }
  const uint32_t* end() const { return begin() + size(); }
  size_t size() const { return indexes_ ? indexes_->size() : 0; }
  bool empty() const { return size() == 0; }

  // This copy's part of the memory.
  size_t estimate_memory_size() const {
    return indexes_ ? indexes_->capacity() * sizeof(uint32_t) / indexes_.use_count() : 0;
  }

 private:
  std::shared_ptr<const std::vector<uint32_t>> indexes_;
};

}  // namespace bifrost
