#include "xdp/xdp_dispatcher.h"

#include <bpf/libbpf.h>
#include <linux/if_link.h>
#include <net/if.h>
#include <unistd.h>

namespace bifrost {
namespace {

constexpr std::string_view kStagesPinPrefix = "stages_";

// A pinned array keeps its programs and their rings in memory.
void remove_unused_stages(const std::filesystem::path& pin_directory, int interface_index,
                          const std::filesystem::path& used_path) {
  for (const std::filesystem::path& path : list_stages_paths(pin_directory)) {
    const std::string name = path.filename();
    const auto index = int(std::strtol(&name[kStagesPinPrefix.size()], nullptr, 10));
    std::array<char, IF_NAMESIZE> interface_name{};
    const bool is_absent =
        if_indextoname(index, interface_name.data()) == nullptr && errno == ENXIO;
    if (path != used_path && (index == interface_index || is_absent)) unlink(path.c_str());
  }
}

}  // namespace

std::filesystem::path get_program_path(const std::filesystem::path& pin_directory,
                                       uint32_t program_id) {
  return pin_directory / fmt::format("{}{}", kProgramPinPrefix, program_id);
}

FileDescriptor open_pinned_program(const std::filesystem::path& pin_directory,
                                   uint32_t program_id) {
  return FileDescriptor(bpf_obj_get(get_program_path(pin_directory, program_id).c_str()));
}

std::filesystem::path get_stages_path(const std::filesystem::path& pin_directory,
                                      int interface_index, uint32_t program_id) {
  return pin_directory / fmt::format("{}{}_{}", kStagesPinPrefix, interface_index, program_id);
}

std::vector<std::filesystem::path> list_stages_paths(const std::filesystem::path& pin_directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(pin_directory, error)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kStagesPinPrefix) && std::isdigit(name.back()) != 0)
      paths.push_back(entry.path());
  }
  return paths;
}

uint32_t query_xdp_program(int interface_index) {
  uint32_t program_id = 0;
  return bpf_xdp_query_id(interface_index, XDP_FLAGS_DRV_MODE, &program_id) == 0 ? program_id : 0;
}

Result<> update_xdp_hook(int interface_index, const std::function<Result<>(uint32_t)>& update) {
  const uint32_t previous_id = query_xdp_program(interface_index);
  Result<> result = update(previous_id);
  const uint32_t current_id = result ? previous_id : query_xdp_program(interface_index);
  return current_id == previous_id ? result : update(current_id);
}

Result<> replace_xdp_program(int interface_index, const FileDescriptor& previous, int descriptor,
                             std::string_view remedy) {
  BpfOptions<bpf_xdp_attach_opts> options;
  options.old_prog_fd = previous ? previous.get() : -1;
  if (bpf_xdp_attach(interface_index, descriptor, XDP_FLAGS_DRV_MODE, &options) == 0) return {};
  if (errno == EEXIST || errno == EBUSY) {
    return make_error(ErrorCode::kBusy, "another application's XDP program is attached; {}",
                      remedy);
  }
  if (errno == EOPNOTSUPP) return make_input_error("the driver does not support XDP; {}", remedy);
  return make_system_error("attach", "the XDP program");
}

std::optional<XdpDispatcher> XdpDispatcher::find(const std::filesystem::path& pin_directory,
                                                 int interface_index, uint32_t attached_id) {
  FileDescriptor stages(
      bpf_obj_get(get_stages_path(pin_directory, interface_index, attached_id).c_str()));
  if (!stages) return std::nullopt;
  return XdpDispatcher(attached_id, std::move(stages));
}

Result<XdpDispatcher> XdpDispatcher::attach(const std::filesystem::path& pin_directory,
                                            int interface_index, uint32_t attached_id,
                                            int program_descriptor, int stages_descriptor) {
  BIFROST_ASSIGN(const auto info, query_bpf_object<bpf_prog_info>(program_descriptor));
  // The enforcer must find the pin as soon as it sees the dispatcher.
  const std::filesystem::path path = get_stages_path(pin_directory, interface_index, info.id);
  BIFROST_TRY(replace_pin(stages_descriptor, path));
  XdpDispatcher dispatcher(info.id, FileDescriptor(bpf_obj_get(path.c_str())));
  const FileDescriptor limiter = open_pinned_program(pin_directory, attached_id);
  Result<> result = limiter ? dispatcher.set_stage(kXdpLimiterStage, limiter.get()) : Result<>();
  if (result) {
    result = replace_xdp_program(
        interface_index, limiter, program_descriptor,
        "set type = \"af_packet\", or the pin_directory of the enforcer on this interface");
  }
  if (!result) {
    unlink(path.c_str());
    return tl::unexpected(result.error());
  }
  remove_unused_stages(pin_directory, interface_index, path);
  return dispatcher;
}

uint32_t XdpDispatcher::query_stage(XdpStage stage) const {
  uint32_t program_id = 0;
  return bpf_map_lookup_elem(stages_.get(), &stage, &program_id) == 0 ? program_id : 0;
}

Result<> XdpDispatcher::set_stage(XdpStage stage, int program_descriptor) const {
  if (bpf_map_update_elem(stages_.get(), &stage, &program_descriptor, BPF_ANY) == 0) return {};
  return make_system_error("set", "a stage of the XDP dispatcher");
}

void XdpDispatcher::clear_stage(XdpStage stage) const {
  bpf_map_delete_elem(stages_.get(), &stage);
}

}  // namespace bifrost
