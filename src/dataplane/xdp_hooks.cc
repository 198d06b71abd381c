#include "dataplane/xdp_hooks.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <endian.h>
#include <libmnl/libmnl.h>
#include <linux/if_ether.h>
#include <linux/if_link.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "dataplane/xdp_rule_store.h"
#include "xdp/interface_ports.h"
#include "xdp/netlink_dump.h"
#include "xdp/xdp_dispatcher.h"

namespace bifrost {
namespace {

constexpr std::string_view kIngressQdiscError =
    "outbound rules need a clsact qdisc instead of the ingress qdisc";
// Precedes the default priorities, which start at 49152.
constexpr uint32_t kFilterPriority = 0xb1f;
// Enforcers on the VLANs of one port have a filter each, in one of these slots.
constexpr uint32_t kFilterSlotCount = 16;
// A tc filter of any other protocol sees no frame in which bpf/parser.h finds an IP packet.
constexpr uint16_t kLimitedProtocols[] = {ETH_P_ALL,     ETH_P_IP,      ETH_P_IPV6,
                                          ETH_P_8021Q,   ETH_P_8021AD,  ETH_P_QINQ1,
                                          ETH_P_MPLS_UC, ETH_P_MPLS_MC, ETH_P_PPP_SES};

// libbpf writes its results to `options`, so each object serves one call.
struct TcFilter {
  TcFilter(int interface_index, BpfHook hook_type, uint32_t slot) {
    hook.ifindex = interface_index;
    hook.attach_point = hook_type == BpfHook::kTcIngress ? BPF_TC_INGRESS : BPF_TC_EGRESS;
    options.priority = kFilterPriority;
    options.handle = hook.attach_point + 2 * slot;
  }

  // Returns the ID of the attached program, or 0.
  uint32_t query_program() { return bpf_tc_query(&hook, &options) == 0 ? options.prog_id : 0; }
  void detach_program() const { bpf_tc_detach(&hook, &options); }

  BpfOptions<bpf_tc_hook> hook;
  BpfOptions<bpf_tc_opts> options;
};

// The first filter that matches a packet ends its classification.
Result<> check_no_earlier_filter(int interface_index, BpfHook hook) {
  const bool is_ingress = hook == BpfHook::kTcIngress;
  uint32_t first_priority = kFilterPriority;
  BIFROST_TRY(dump_netlink_objects(
      NETLINK_ROUTE,
      [&](nlmsghdr* request) {
        request->nlmsg_type = RTM_GETTFILTER;
        *static_cast<tcmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(tcmsg))) = {
            .tcm_ifindex = interface_index,
            .tcm_parent = TC_H_MAKE(TC_H_CLSACT, is_ingress ? TC_H_MIN_INGRESS : TC_H_MIN_EGRESS)};
        mnl_attr_put_u32(request, TCA_CHAIN, 0);  // Packets start in this chain.
      },
      [&](const nlmsghdr* message) {
        const auto* filter = static_cast<const tcmsg*>(mnl_nlmsg_get_payload(message));
        const uint16_t protocol = be16toh(TC_H_MIN(filter->tcm_info));
        if (std::ranges::count(kLimitedProtocols, protocol) == 0) return;
        first_priority = std::min(first_priority, TC_H_MAJ(filter->tcm_info) >> 16);
      }));
  if (first_priority == kFilterPriority) return {};
  return make_error(ErrorCode::kBusy,
                    "the {} tc filter with priority {} can hide packets from the limits; give it a "
                    "priority above {}",
                    is_ingress ? "ingress" : "egress", first_priority, kFilterPriority);
}

// The directory may hold other applications' pins too.
std::vector<std::filesystem::path> list_own_pins(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  for (const std::string_view prefix : {kRulePinPrefix, kProgramPinPrefix}) {
    for (const uint32_t number : list_pin_numbers(directory, prefix)) {
      paths.push_back(directory / fmt::format("{}{}", prefix, number));
    }
  }
  for (const char* name : kPinnedMapNames) {
    if (access((directory / name).c_str(), F_OK) == 0) paths.push_back(directory / name);
  }
  return paths;
}

// `detach_xdp_program` gets each interface whose XDP program is one of them, or is a dispatcher.
Result<> detach_programs(const std::filesystem::path& pin_directory,
                         const std::vector<uint32_t>& program_ids,
                         const std::function<void(int interface_index)>& detach_xdp_program) {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> interfaces(
      if_nameindex(), if_freenameindex);
  if (program_ids.empty()) return {};
  if (!interfaces) return make_system_error("list", "the interfaces");
  for (const auto* interface = interfaces.get(); interface->if_index != 0; ++interface) {
    const int index = static_cast<int>(interface->if_index);
    // After a failure, the program's rules still expire.
    const uint32_t attached_id = query_xdp_program(index);
    if (std::ranges::count(program_ids, attached_id) > 0 ||
        access(get_stages_path(pin_directory, index, attached_id).c_str(), F_OK) == 0) {
      detach_xdp_program(index);
    }
    for (const BpfHook hook : {BpfHook::kTcIngress, BpfHook::kTcEgress}) {
      for (uint32_t slot = 0; slot < kFilterSlotCount; ++slot) {
        if (std::ranges::count(program_ids, TcFilter(index, hook, slot).query_program()) == 0)
          continue;
        TcFilter(index, hook, slot).detach_program();
      }
    }
  }
  return {};
}

}  // namespace

Result<uint32_t> find_xdp_interface(const XdpLink& link, BpfHook hook) {
  const std::string& name = link.interface;
  const uint32_t index = if_nametoindex(name.c_str());
  if (index == 0) return make_error(ErrorCode::kNotFound, "interface {} does not exist", name);
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(control.get(), SIOCGIFHWADDR, &request) != 0) {
    return make_system_error("query the interface", name);
  }
  if (request.ifr_hwaddr.sa_family != ARPHRD_ETHER) {
    return make_input_error("interface {} is not an Ethernet interface", name);
  }
  if (hook == BpfHook::kXdp && link.vlan_id != 0) BIFROST_TRY(check_vlan_tags_reach_xdp(index));
  return index;
}

Result<std::set<uint32_t>> list_ingress_qdisc_interfaces() {
  std::set<uint32_t> interface_indexes;
  BIFROST_TRY(dump_netlink_objects(
      NETLINK_ROUTE,
      [](nlmsghdr* request) {
        request->nlmsg_type = RTM_GETQDISC;
        mnl_nlmsg_put_extra_header(request, sizeof(tcmsg));
      },
      [&](const nlmsghdr* message) {
        const auto* qdisc = static_cast<const tcmsg*>(mnl_nlmsg_get_payload(message));
        const auto stop_at_ingress_kind = [](const nlattr* attribute, void*) {
          const bool is_ingress = mnl_attr_get_type(attribute) == TCA_KIND &&
                                  std::string_view(mnl_attr_get_str(attribute)) == "ingress";
          return is_ingress ? MNL_CB_STOP : MNL_CB_OK;
        };
        if (mnl_attr_parse(message, sizeof(tcmsg), stop_at_ingress_kind, nullptr) == MNL_CB_STOP) {
          interface_indexes.insert(qdisc->tcm_ifindex);
        }
      }));
  return interface_indexes;
}

Result<> check_egress_hook(uint32_t interface_index,
                           const std::set<uint32_t>& ingress_qdisc_interfaces) {
  if (ingress_qdisc_interfaces.contains(interface_index)) {
    return make_input_error("{}", kIngressQdiscError);
  }
  return check_no_earlier_filter(static_cast<int>(interface_index), BpfHook::kTcEgress);
}

Result<XdpHooks> XdpHooks::create(const XdpProgram& program, std::filesystem::path pin_directory) {
  XdpHooks hooks;
  hooks.program_ = &program;
  hooks.pin_directory_ = std::move(pin_directory);
  for (const BpfHook hook : kBpfHooks) {
    const int descriptor = program.get_program_descriptor(hook);
    BIFROST_ASSIGN(const auto info, query_bpf_object<bpf_prog_info>(descriptor));
    hooks.program_ids_[hook] = info.id;
    BIFROST_TRY(replace_pin(descriptor, get_program_path(hooks.pin_directory_, info.id)));
  }
  return hooks;
}

Result<> XdpHooks::attach_program(int interface_index, BpfHook hook) const {
  if (hook != BpfHook::kXdp) {
    BIFROST_TRY(attach_tc_filter(interface_index, hook));
    return check_no_earlier_filter(interface_index, hook);
  }
  return update_xdp_hook(interface_index, [&](uint32_t attached_id) -> Result<> {
    if (attached_id == program_ids_.at(hook)) return {};
    const int descriptor = program_->get_program_descriptor(hook);
    if (const auto dispatcher = XdpDispatcher::find(pin_directory_, interface_index, attached_id)) {
      if (dispatcher->query_stage(kXdpLimiterStage) == program_ids_.at(hook)) return {};
      return dispatcher->set_stage(kXdpLimiterStage, descriptor);
    }
    return replace_xdp_program(interface_index, open_pinned_program(pin_directory_, attached_id),
                               descriptor, "set hook = \"tc\"");
  });
}

Result<> XdpHooks::attach_tc_filter(int interface_index, BpfHook hook) const {
  std::optional<uint32_t> slot;  // That of this enforcer's previous process, or the first free one.
  bool is_replacement = false;
  for (uint32_t index = 0; index < kFilterSlotCount && !is_replacement; ++index) {
    const uint32_t program_id = TcFilter(interface_index, hook, index).query_program();
    if (program_id == program_ids_.at(hook)) return {};
    is_replacement =
        program_id != 0 && access(get_program_path(pin_directory_, program_id).c_str(), F_OK) == 0;
    if (is_replacement || (program_id == 0 && !slot)) slot = index;
  }
  if (!slot) {
    return make_error(ErrorCode::kBusy, "other enforcers have {} tc filters here",
                      kFilterSlotCount);
  }
  TcFilter filter(interface_index, hook, *slot);
  filter.options.prog_fd = program_->get_program_descriptor(hook);
  if (is_replacement) filter.options.flags = BPF_TC_F_REPLACE;
  if ((bpf_tc_hook_create(&filter.hook) != 0 && errno != EEXIST) ||
      bpf_tc_attach(&filter.hook, &filter.options) != 0) {
    return make_system_error("attach", "the tc filter");
  }
  // An ingress qdisc accepts an egress filter, but runs it on inbound packets.
  TcFilter misplaced(interface_index, BpfHook::kTcEgress, *slot);
  misplaced.hook.attach_point = BPF_TC_INGRESS;
  if (misplaced.query_program() == 0) return {};
  TcFilter(interface_index, BpfHook::kTcEgress, *slot).detach_program();
  return make_input_error("{}", kIngressQdiscError);
}

void XdpHooks::remove_previous_programs() const {
  std::vector<uint32_t> previous_ids = list_pin_numbers(pin_directory_, kProgramPinPrefix);
  for (const auto& [hook, id] : program_ids_) std::erase(previous_ids, id);
  const auto detach_xdp_program = [&](int index) {
    const uint32_t attached_id = query_xdp_program(index);
    const auto dispatcher = XdpDispatcher::find(pin_directory_, index, attached_id);
    if (!dispatcher) {
      std::ignore =
          replace_xdp_program(index, open_pinned_program(pin_directory_, attached_id), -1, "");
    } else if (std::ranges::count(previous_ids, dispatcher->query_stage(kXdpLimiterStage)) > 0) {
      dispatcher->clear_stage(kXdpLimiterStage);
    }
  };
  if (!detach_programs(pin_directory_, previous_ids, detach_xdp_program)) return;
  for (const uint32_t id : previous_ids) unlink(get_program_path(pin_directory_, id).c_str());
}

Result<> move_pins(const std::filesystem::path& source, const std::filesystem::path& target) {
  std::error_code error;
  if (list_own_pins(source).empty() || std::filesystem::equivalent(source, target, error))
    return {};
  BIFROST_ASSIGN(const FileDescriptor source_lock, lock_pin_directory(source));
  BIFROST_ASSIGN(const FileDescriptor target_lock, lock_pin_directory(target));
  const std::vector<std::filesystem::path> own_paths = list_own_pins(source);
  std::vector<std::filesystem::path> paths = own_paths;
  std::ranges::copy(list_stages_paths(source), std::back_inserter(paths));
  for (const std::filesystem::path& path : paths) {
    const FileDescriptor object(bpf_obj_get(path.c_str()));
    if (!object) return make_system_error("open", path.native());
    BIFROST_TRY(replace_pin(object.get(), target / path.filename()));
  }
  // A probe that keeps `source` as its pin_directory finds its dispatcher by the stages.
  for (const std::filesystem::path& path : own_paths) unlink(path.c_str());
  return {};
}

Result<> detach_pinned_programs(const std::filesystem::path& pin_directory) {
  std::error_code error;
  if (!std::filesystem::exists(pin_directory, error) && !error) return {};
  BIFROST_ASSIGN(const FileDescriptor lock, lock_pin_directory(pin_directory));
  Result<> result;
  // Clearing a stage would take a bpf() call. A probe attaches a new dispatcher.
  const auto detach_xdp_program = [&](int index) {
    const std::filesystem::path stages_path =
        get_stages_path(pin_directory, index, query_xdp_program(index));
    if (bpf_xdp_detach(index, XDP_FLAGS_DRV_MODE, nullptr) == 0) {
      unlink(stages_path.c_str());
    } else {
      result = make_system_error("detach", "the XDP program");
    }
  };
  BIFROST_TRY(detach_programs(pin_directory, list_pin_numbers(pin_directory, kProgramPinPrefix),
                              detach_xdp_program));
  BIFROST_TRY(result);
  for (const std::filesystem::path& path : list_own_pins(pin_directory)) unlink(path.c_str());
  return {};
}

}  // namespace bifrost
