#include "dataplane/netlink_dump.h"

#include <libmnl/libmnl.h>

#include <memory>
#include <vector>

#include "common/files.h"

namespace bifrost {
namespace {

constexpr int kMaxDumpAttemptCount = 32;
constexpr size_t kDumpBufferBytes = 128 << 10;

int forward_dump_message(const nlmsghdr* message, void* handler) {
  (*static_cast<std::function<void(const nlmsghdr*)>*>(handler))(message);
  return MNL_CB_OK;
}

}  // namespace

Result<> dump_netlink_objects(int protocol, const std::function<void(nlmsghdr*)>& build_request,
                              std::function<void(const nlmsghdr*)> on_message) {
  std::vector<char> buffer(kDumpBufferBytes);
  for (int attempt = 1;; ++attempt) {
    const std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)> netlink(
        mnl_socket_open2(protocol, SOCK_CLOEXEC), mnl_socket_close);
    nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
    build_request(request);
    request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
    ssize_t status = netlink ? mnl_socket_sendto(netlink.get(), request, request->nlmsg_len) : -1;
    while (status > 0) {
      status = mnl_socket_recvfrom(netlink.get(), buffer.data(), buffer.size());
      if (status <= 0) break;
      status = mnl_cb_run(buffer.data(), status, 0, 0, forward_dump_message, &on_message);
    }
    if (status == 0) return {};
    if (errno != EINTR || attempt == kMaxDumpAttemptCount) {
      return make_system_error("list", "the kernel's objects over netlink");
    }
  }
}

}  // namespace bifrost
