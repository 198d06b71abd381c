// An enforcer's copy of the registers. The managers can replace it, so a corrupt file or a full
// disk does not prevent a start: the enforcer begins without registers and catches up.
#pragma once

#include <filesystem>
#include <memory>

#include "store/register_storage.h"

namespace bifrost {

class EnforcerRegisterStorage final : public RegisterStorage {
 public:
  explicit EnforcerRegisterStorage(std::filesystem::path path) : path_(std::move(path)) {}

  Result<std::vector<wire::Register>> read_registers() override;
  Result<> write_registers(const RegisterUpdate& update) override;

 private:
  Result<> open_database();

  std::filesystem::path path_;
  std::unique_ptr<RegisterStorage> database_;
};

}  // namespace bifrost
