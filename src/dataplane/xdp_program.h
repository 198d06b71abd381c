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
  static Result<std::unique_ptr<XdpProgram>> load(const XdpConfig& config,
                                                  size_t verified_set_count);

  int get_program_descriptor(BpfHook hook) const;
  int get_map_descriptor(const char* name) const;

  // Shared with the kernel.
  std::span<XdpRule> get_rules() const { return {rules_.get(), kXdpSlotCount}; }
  XdpVerifiedSet& get_verified_set(size_t index) const { return verified_sets_.get()[index]; }

  Result<uint64_t> read_drop_count(uint32_t slot) const;
  Result<> reset_drop_count(uint32_t slot) const;

 private:
  Result<> create_maps_and_programs(const XdpConfig& config, size_t verified_set_count);
  Result<> initialize_syn_hash(uint64_t line_count) const;

  std::shared_ptr<bpf_object> object_;
  std::shared_ptr<XdpRule> rules_;
  std::shared_ptr<XdpVerifiedSet> verified_sets_;
};

}  // namespace bifrost
