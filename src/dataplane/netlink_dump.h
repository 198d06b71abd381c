// Reads a list of kernel objects over netlink, in the calling thread's network namespace.
#pragma once

#include <functional>

#include "common/result.h"

struct nlmsghdr;

namespace bifrost {

// `build_request` fills an empty header, which is followed by room for its payload. A dump that a
// concurrent change interrupts starts again, so `on_message` may see an object more than once.
Result<> dump_netlink_objects(int protocol, const std::function<void(nlmsghdr*)>& build_request,
                              std::function<void(const nlmsghdr*)> on_message);

}  // namespace bifrost
