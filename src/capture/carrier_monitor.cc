#include "capture/carrier_monitor.h"

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>

#include <array>
#include <cerrno>
#include <utility>

namespace bifrost {
namespace {

struct LinkState {
  std::optional<uint32_t> carrier_loss_count;
  uint32_t xdp_program_id = 0;
};

int read_xdp_attribute(const nlattr* attribute, void* state) {
  if (mnl_attr_get_type(attribute) == IFLA_XDP_DRV_PROG_ID)
    static_cast<LinkState*>(state)->xdp_program_id = mnl_attr_get_u32(attribute);
  return MNL_CB_OK;
}

int read_link_attribute(const nlattr* attribute, void* state) {
  if (mnl_attr_get_type(attribute) == IFLA_XDP)
    mnl_attr_parse_nested(attribute, read_xdp_attribute, state);
  if (mnl_attr_get_type(attribute) == IFLA_CARRIER_DOWN_COUNT)
    static_cast<LinkState*>(state)->carrier_loss_count = mnl_attr_get_u32(attribute);
  return MNL_CB_OK;
}

// The count is absent unless `message` has the whole state of the interface.
LinkState read_link_state(const nlmsghdr* message, int interface_index) {
  LinkState state;
  if (message->nlmsg_type == RTM_NEWLINK &&
      static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(message))->ifi_index == interface_index) {
    mnl_attr_parse(message, sizeof(ifinfomsg), read_link_attribute, &state);
  }
  return state;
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
      const auto [count, program_id] = read_link_state(message, interface_index_);
      if (!count) continue;
      has_loss |= loss_count_ && loss_count_ != count;
      loss_count_ = count;
      xdp_program_id_ = program_id;
    }
  }
}

}  // namespace bifrost
