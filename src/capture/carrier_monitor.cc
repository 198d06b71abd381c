#include "capture/carrier_monitor.h"

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>

#include <array>
#include <cerrno>
#include <utility>

namespace bifrost {
namespace {

std::optional<uint32_t> find_carrier_loss_count(const nlmsghdr* message, int interface_index) {
  if (message->nlmsg_type != RTM_NEWLINK ||
      static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(message))->ifi_index != interface_index) {
    return std::nullopt;
  }
  std::optional<uint32_t> count;
  const auto visit_attribute = [](const nlattr* attribute, void* result) {
    if (mnl_attr_get_type(attribute) != IFLA_CARRIER_DOWN_COUNT) return MNL_CB_OK;
    *static_cast<std::optional<uint32_t>*>(result) = mnl_attr_get_u32(attribute);
    return MNL_CB_STOP;
  };
  mnl_attr_parse(message, sizeof(ifinfomsg), visit_attribute, &count);
  return count;
}

}  // namespace

Result<CarrierMonitor> CarrierMonitor::open(int interface_index) {
  FileDescriptor descriptor(
      socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK};
  if (!descriptor ||
      bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error("subscribe to", "link notifications");
  }
  CarrierMonitor monitor(std::move(descriptor), interface_index);
  BIFROST_TRY(monitor.request_link());
  return monitor;
}

// The reply has the format of a notification.
Result<> CarrierMonitor::request_link() const {
  const struct {
    nlmsghdr header;
    ifinfomsg link;
  } request{{sizeof(request), RTM_GETLINK, NLM_F_REQUEST}, {.ifi_index = interface_index_}};
  if (send(socket_.get(), &request, sizeof(request), 0) >= 0) return {};
  return make_system_error("request", "the interface's carrier count");
}

bool CarrierMonitor::take_carrier_loss() {
  bool has_loss = false;
  bool has_overflowed = false;
  alignas(nlmsghdr) std::array<char, 32 << 10> buffer;
  while (true) {
    int size = int(recv(socket_.get(), buffer.data(), buffer.size(), 0));
    if (size < 0 && errno == ENOBUFS) {
      has_overflowed = true;
    } else if (size < 0) {
      if (!std::exchange(has_overflowed, false)) return has_loss;
      // The count shows whether a dropped announcement was a loss. The kernel replies during the
      // request.
      if (!request_link()) return true;
    }
    for (const auto* message = reinterpret_cast<const nlmsghdr*>(buffer.data());
         mnl_nlmsg_ok(message, size); message = mnl_nlmsg_next(message, &size)) {
      const std::optional<uint32_t> count = find_carrier_loss_count(message, interface_index_);
      if (!count) continue;
      has_loss |= loss_count_ && loss_count_ != count;
      loss_count_ = count;
    }
  }
}

}  // namespace bifrost
