// Reads a list of kernel objects over netlink, in the calling thread's network namespace.
#pragma once

#include <functional>
#include <string_view>

#include "common/result.h"

struct nlmsghdr;

namespace bifrost {

using NetlinkMessageHandler = std::function<void(const nlmsghdr*)>;

// `build_request` fills an empty header, which is followed by room for its payload. A dump that a
// concurrent change interrupts starts again. `on_message` sees only the messages of a whole dump.
Result<> dump_netlink_objects(int protocol, const std::function<void(nlmsghdr*)>& build_request,
                              const NetlinkMessageHandler& on_message);

// Reads one dump from `receive_datagram`. Fails with ErrorCode::kBusy if it was interrupted.
Result<> read_netlink_dump(const std::function<Result<std::string_view>()>& receive_datagram,
                           const NetlinkMessageHandler& on_message);

}  // namespace bifrost
