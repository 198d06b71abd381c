// What `bifrost-bench capture` compares: the programs that receive an interface's frames.
#pragma once

#include <memory>
#include <optional>

#include "common/clock.h"
#include "common/files.h"

namespace bifrost::bench {

class CaptureReceiver {
 public:
  virtual ~CaptureReceiver() = default;

  // Of its threads. The kernel's work in softirqs counts for the sender.
  virtual Result<Duration> read_cpu_time() const = 0;
  // Returns the frames that it has read, if it counts them.
  virtual Result<std::optional<uint64_t>> read_frame_count() const { return std::nullopt; }
};

Result<> attach_xdp_drop(const std::string& interface_name);

// These run on the CPUs of the calling thread. A probe is that of the flood's victim.
Result<std::unique_ptr<CaptureReceiver>> start_probe_receiver(const std::string& input_settings);
Result<std::unique_ptr<CaptureReceiver>> start_tcpdump_receiver(const std::string& interface_name);

}  // namespace bifrost::bench
