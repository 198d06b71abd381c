// The alternative to the probe's XDP rings: AF_XDP sockets, whose frames go to the probe's parser
// but are not digested. A redirected frame reaches neither a limiter nor the router's own stack.
// See journal/xdp-input.md.
#pragma once

#include "bench/capture_receiver.h"

namespace bifrost::bench {

// Has one thread per queue, on the CPUs of the calling thread.
Result<std::unique_ptr<CaptureReceiver>> start_af_xdp_receiver(const std::string& interface_name,
                                                               uint32_t queue_count);

}  // namespace bifrost::bench
