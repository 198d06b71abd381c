// Runs an interface's XDP program in a loop of the kernel's test facility, on a frame whose source
// changes each time. Unlike a veth, this offers tens of Mpps. It omits a driver's work.
#pragma once

#include <span>

#include "common/files.h"

struct bpf_insn;

namespace bifrost::bench {

// Returns the program.
Result<FileDescriptor> attach_xdp_instructions(const std::string& interface_name,
                                               std::span<const bpf_insn> instructions);

class XdpGenerator {
 public:
  // Attaches itself to `idle_interface`, or the kernel would wait for a grace period in each run.
  static Result<XdpGenerator> create(const std::string& target_interface,
                                     const std::string& idle_interface);

  // `frame` is untagged IPv4, and becomes the last one that was sent. Thread-safe.
  bool send_frames(std::span<uint8_t> frame, size_t count) const;

 private:
  FileDescriptor target_;
  FileDescriptor program_;
};

}  // namespace bifrost::bench
