// The embedded BPF object, loaded into the kernel. Each process loads its own programs and rule
// tables, so their layout may change between versions. The drop counters and the retransmission
// table are pinned and shared with the previous process.
#pragma once

#include <array>
#include <memory>
#include <span>

#include "dataplane/bpf/layout.h"
#include "dataplane/xdp_config.h"
#include "xdp/bpf_objects.h"

struct bpf_object;

namespace bifrost {

inline constexpr std::array kPinnedMapNames = {"drop_counts", "syn_hash", "syn_lines"};

enum class BpfHook { kXdp, kTcIngress, kTcEgress };
inline constexpr std::array kBpfHooks = {BpfHook::kXdp, BpfHook::kTcIngress, BpfHook::kTcEgress};

class XdpProgram {
 public:
  // Requires the lock of config.pin_directory. Blocks.
  static Result<std::unique_ptr<XdpProgram>> load(const XdpConfig& config, size_t slot_count,
                                                  size_t verified_set_count);

  int get_program_descriptor(BpfHook hook) const;
  int get_map_descriptor(const char* name) const;

  // Shared with the kernel.
  XdpIndex& get_index() const { return *index_; }
  std::span<XdpRule> get_rules() const { return {rules_.get(), slot_count_}; }
  std::span<XdpRuleDetails> get_rule_details() const { return {rule_details_.get(), slot_count_}; }
  std::span<XdpVerifiedSet> get_verified_sets() const {
    return {verified_sets_.get(), verified_set_count_};
  }

  // The packets of each key of `masters` get the XDP rules of its value. Both are interface
  // indexes.
  Result<> set_port_masters(const std::map<uint32_t, uint32_t>& masters);

  Result<uint64_t> read_drop_count(uint32_t slot) const;
  Result<> reset_drop_count(uint32_t slot) const;

 private:
  Result<> create_maps_and_programs(const XdpConfig& config);
  void copy_drop_counts(const std::filesystem::path& path) const;
  Result<> initialize_syn_hash(uint64_t line_count) const;

  size_t slot_count_ = 0;
  size_t verified_set_count_ = 0;
  std::map<uint32_t, uint32_t> port_masters_;
  std::shared_ptr<bpf_object> object_;
  std::shared_ptr<XdpIndex> index_;
  std::shared_ptr<XdpRule> rules_;
  std::shared_ptr<XdpRuleDetails> rule_details_;
  std::shared_ptr<XdpVerifiedSet> verified_sets_;
};

}  // namespace bifrost
