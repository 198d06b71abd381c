// One node's durable copy of the registers. Calls block, and one thread makes them at a time.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "proto/register.pb.h"

namespace bifrost {

struct RegisterUpdate {
  std::vector<wire::Register> entries;  // Each replaces the register with its key.
  std::vector<std::string> erased_keys;

  bool is_empty() const { return entries.empty() && erased_keys.empty(); }
};

class RegisterStorage {
 public:
  virtual ~RegisterStorage() = default;

  virtual Result<std::vector<wire::Register>> read_registers() = 0;
  // Stores all of `update` durably, or none. After an error all of it may be present.
  virtual Result<> write_registers(const RegisterUpdate& update) = 0;
};

}  // namespace bifrost
