// Pins one record per rule in the BPF file system. The records live exactly as long as the kernel
// that enforces the rules: they survive the enforcer, and neither a reboot nor a restored disk can
// bring back an old one.
#pragma once

#include <filesystem>
#include <map>

#include "lease/rule.h"

namespace bifrost {

inline constexpr std::string_view kRulePinPrefix = "rule_";

std::string encode_pinned_rule(const Rule& rule);
Result<Rule> decode_pinned_rule(const std::string& bytes);

Result<> write_pinned_rule(const std::filesystem::path& directory, uint32_t slot, const Rule& rule);
Result<> remove_pinned_rule(const std::filesystem::path& directory, uint32_t slot);
// Returns the rules by slot. Removes the records that it cannot decode.
Result<std::map<uint32_t, Rule>> read_pinned_rules(const std::filesystem::path& directory);

}  // namespace bifrost
