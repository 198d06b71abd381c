// What `bifrost-bench capture` compares: the programs that receive an interface's frames.
#pragma once

#include <memory>
#include <optional>

#include "bench/probe_process.h"
#include "common/clock.h"
#include "common/files.h"

namespace bifrost::bench {

class CaptureReceiver {
 public:
  virtual ~CaptureReceiver() = default;

  // Of its threads. The kernel's work in softirqs counts for the sender.
  virtual Result<Duration> read_cpu_time() const = 0;
  // Returns nullopt unless it counts frames.
  virtual Result<std::optional<FrameCounts>> read_frame_counts() const { return std::nullopt; }
};

// The program returns XDP_PASS if `passes_frames`, and otherwise XDP_DROP.
Result<> attach_bare_xdp_program(const std::string& interface_name, bool passes_frames);

// These run on the CPUs of the calling thread. A probe is that of the flood's victim.
Result<std::unique_ptr<CaptureReceiver>> start_probe_receiver(const std::string& input_settings);
Result<std::unique_ptr<CaptureReceiver>> start_tcpdump_receiver(const std::string& interface_name);

}  // namespace bifrost::bench
