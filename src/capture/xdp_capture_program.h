// Keeps bpf/capture.c in the capture stage of an interface's XdpDispatcher. The dispatcher outlives
// the probe, because attaching or detaching it can reset the NIC and the limiter may be using it.
#pragma once

#include <mutex>

#include "capture/xdp_ring.h"
#include "xdp/xdp_dispatcher.h"

namespace bifrost {

class XdpCaptureProgram {
 public:
  // One load of the program. It captures for as long as `object` lives.
  struct Attachment {
    // `attached_id` is the interface's XDP program.
    bool is_current(uint32_t attached_id) const;

    std::shared_ptr<bpf_object> object;
    XdpDispatcher dispatcher;
    uint32_t program_id = 0;  // In the capture stage.
  };

  XdpCaptureProgram(std::shared_ptr<XdpRingSet> rings, std::filesystem::path pin_directory,
                    bool has_tunnel, bool discards_frames);
  ~XdpCaptureProgram();

  // Returns the present attachment if it is still in effect. Thread-safe.
  Result<std::shared_ptr<const Attachment>> attach_program(int interface_index);

 private:
  Result<> install_program(int interface_index, uint32_t attached_id);
  Result<> lock_interface(int interface_index);
  void unlock_interface();
  // Uses the stages of `dispatcher`, or else also loads a new dispatcher.
  Result<std::shared_ptr<bpf_object>> load_object(
      const std::optional<XdpDispatcher>& dispatcher) const;

  const std::shared_ptr<XdpRingSet> rings_;
  const std::filesystem::path pin_directory_;
  const XdpCaptureSettings settings_;
  std::mutex mutex_;
  std::filesystem::path lock_path_;  // Empty without `lock_`.
  FileDescriptor lock_;
  std::shared_ptr<const Attachment> attachment_;
};

}  // namespace bifrost
