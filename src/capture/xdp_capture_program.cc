#include "capture/xdp_capture_program.h"

#include <bpf/libbpf.h>
#include <unistd.h>

namespace bifrost {
namespace {

constexpr std::pair<std::string_view, std::string_view> kCaptureObjects[] = {
#include "capture.inc"
};

#ifdef __x86_64__
constexpr bool kMayReorderStores = false;
#else
constexpr bool kMayReorderStores = true;
#endif

}  // namespace

bool XdpCaptureProgram::Attachment::is_current(uint32_t attached_id) const {
  return attached_id == dispatcher.get_program_id() &&
         dispatcher.query_stage(kXdpCaptureStage) == program_id;
}

XdpCaptureProgram::XdpCaptureProgram(std::shared_ptr<XdpRingSet> rings,
                                     std::filesystem::path pin_directory, bool has_tunnel,
                                     bool discards_frames)
    : rings_(std::move(rings)),
      pin_directory_(std::move(pin_directory)),
      settings_{has_tunnel, discards_frames, kMayReorderStores} {}

XdpCaptureProgram::~XdpCaptureProgram() {
  unlock_interface();
}

Result<std::shared_ptr<const XdpCaptureProgram::Attachment>> XdpCaptureProgram::attach_program(
    int interface_index) {
  const std::lock_guard lock(mutex_);
  BIFROST_TRY(update_xdp_hook(interface_index, [&](uint32_t attached_id) -> Result<> {
    if (attachment_ && attachment_->is_current(attached_id)) return {};
    attachment_.reset();
    return install_program(interface_index, attached_id);
  }));
  return attachment_;
}

Result<> XdpCaptureProgram::install_program(int interface_index, uint32_t attached_id) {
  BIFROST_TRY(lock_interface(interface_index));
  auto dispatcher = XdpDispatcher::find(pin_directory_, interface_index, attached_id);
  BIFROST_ASSIGN(const auto object, load_object(dispatcher));
  const auto get_program_descriptor = [&](const char* name) {
    return bpf_program__fd(bpf_object__find_program_by_name(object.get(), name));
  };
  if (!dispatcher) {
    BIFROST_ASSIGN(dispatcher,
                   XdpDispatcher::attach(pin_directory_, interface_index, attached_id,
                                         get_program_descriptor("bifrost_stages"),
                                         bpf_object__find_map_fd_by_name(object.get(), "stages")));
  }
  const uint32_t index = 0;
  const int capture_descriptor = get_program_descriptor("bifrost_capture");
  if (bpf_map_update_elem(bpf_object__find_map_fd_by_name(object.get(), "capturer"), &index,
                          &capture_descriptor, BPF_ANY) != 0) {
    return make_system_error("install", "the XDP program");
  }
  const int descriptor = get_program_descriptor("bifrost_entry");
  BIFROST_ASSIGN(const auto info, query_bpf_object<bpf_prog_info>(descriptor));
  BIFROST_TRY(dispatcher->set_stage(kXdpCaptureStage, descriptor));
  attachment_ = std::make_shared<Attachment>(Attachment{object, std::move(*dispatcher), info.id});
  return {};
}

// A probe that has ended leaves its entry in the stage, so only a lock tells whether that is in
// use.
Result<> XdpCaptureProgram::lock_interface(int interface_index) {
  const std::filesystem::path path = pin_directory_ / fmt::format("capture_{}", interface_index);
  if (path == lock_path_) return {};
  unlock_interface();
  BIFROST_TRY(create_pin_directory(pin_directory_));
  Result<FileDescriptor> lock = lock_pin_directory(path);
  if (!lock && lock.error().code == ErrorCode::kBusy)
    return make_error(ErrorCode::kBusy, "another xdp input captures on this interface");
  BIFROST_ASSIGN(lock_, std::move(lock));
  lock_path_ = path;
  return {};
}

void XdpCaptureProgram::unlock_interface() {
  if (lock_) rmdir(std::exchange(lock_path_, {}).c_str());
  lock_ = FileDescriptor();
}

Result<std::shared_ptr<bpf_object>> XdpCaptureProgram::load_object(
    const std::optional<XdpDispatcher>& dispatcher) const {
  BIFROST_ASSIGN(auto object, open_bpf_object(kCaptureObjects[0].second));
  const auto reuse_map = [&](const char* name, int descriptor) {
    return bpf_map__reuse_fd(bpf_object__find_map_by_name(object.get(), name), descriptor) == 0;
  };
  bpf_program__set_autoload(bpf_object__find_program_by_name(object.get(), "bifrost_stages"),
                            !dispatcher);
  if (!reuse_map("states", rings_->get_states_descriptor()) ||
      !reuse_map("blocks", rings_->get_blocks_descriptor()) ||
      !reuse_map("pool", rings_->get_pool_descriptor()) ||
      (dispatcher && !reuse_map("stages", dispatcher->get_stages_descriptor())) ||
      bpf_map__set_initial_value(bpf_object__find_map_by_name(object.get(), ".rodata"), &settings_,
                                 sizeof(settings_)) != 0 ||
      bpf_object__load(object.get()) != 0) {
    return make_system_error(
        "load", "the XDP program, which needs Linux 6.1, CAP_BPF, CAP_NET_ADMIN and CAP_PERFMON");
  }
  return object;
}

}  // namespace bifrost
