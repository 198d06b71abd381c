// Attaches an XdpProgram to interfaces. The attachments outlive the process. They atomically
// replace those of the previous process, and never another application's program. Where a probe
// captures with XDP, the program becomes a stage of its XdpDispatcher.
#pragma once

#include <set>

#include "dataplane/xdp_program.h"

namespace bifrost {

// Returns the index of the link's interface, if the program for `hook` can limit the link there.
Result<uint32_t> find_xdp_interface(const XdpLink& link, BpfHook hook);

// Returns the indexes of the interfaces that have an ingress qdisc, which excludes a clsact qdisc.
Result<std::set<uint32_t>> list_ingress_qdisc_interfaces();

// Fails if a qdisc or a tc filter of the interface prevents outbound rules. Attaches nothing.
Result<> check_egress_hook(uint32_t interface_index,
                           const std::set<uint32_t>& ingress_qdisc_interfaces);

// Makes `target` the pin directory of the programs, rules and counters in `source`.
Result<> move_pins(const std::filesystem::path& source, const std::filesystem::path& target);

// Detaches the programs of `pin_directory` and deletes its pins, unless an enforcer is using it.
// Needs only CAP_NET_ADMIN, and makes no bpf() call.
Result<> detach_pinned_programs(const std::filesystem::path& pin_directory);

class XdpHooks {
 public:
  static Result<XdpHooks> create(const XdpProgram& program, std::filesystem::path pin_directory);

  // Keeps this process's program if it is attached already. Fails unless it sees every packet.
  Result<> attach_program(int interface_index, BpfHook hook) const;
  // Detaches and unpins the programs of previous processes.
  void remove_previous_programs() const;

 private:
  Result<> attach_tc_filter(int interface_index, BpfHook hook) const;

  const XdpProgram* program_ = nullptr;
  std::filesystem::path pin_directory_;
  std::map<BpfHook, uint32_t> program_ids_;
};

}  // namespace bifrost
