#include "xdp/netlink_dump.h"

#include <libmnl/libmnl.h>

#include <cstring>
#include <deque>
#include <memory>
#include <vector>

#include "common/files.h"

namespace bifrost {
namespace {

constexpr int kMaxDumpAttemptCount = 32;
constexpr size_t kDumpBufferBytes = 128 << 10;

// Both NLMSG_DONE and NLMSG_ERROR begin with 0 or a negated error number. libmnl ignores that of
// the former, which is how the kernel reports a failure after the dump's start.
Result<> check_dump_end(const nlmsghdr* message) {
  int status = 0;
  if (mnl_nlmsg_get_payload_len(message) >= sizeof(status)) {
    std::memcpy(&status, mnl_nlmsg_get_payload(message), sizeof(status));
  }
  if (status == 0) return {};
  errno = -status;
  return make_system_error("list", "the kernel's objects over netlink");
}

}  // namespace

Result<> read_netlink_dump(const std::function<Result<std::string_view>()>& receive_datagram,
                           const NetlinkMessageHandler& on_message) {
  std::deque<std::vector<char>> datagrams;
  std::vector<const nlmsghdr*> objects;
  while (true) {
    BIFROST_ASSIGN(const std::string_view bytes, receive_datagram());
    const auto* message = reinterpret_cast<const nlmsghdr*>(
        datagrams.emplace_back(bytes.begin(), bytes.end()).data());
    for (int size = static_cast<int>(bytes.size()); mnl_nlmsg_ok(message, size);
         message = mnl_nlmsg_next(message, &size)) {
      if ((message->nlmsg_flags & NLM_F_DUMP_INTR) != 0) {
        return make_error(ErrorCode::kBusy, "the kernel's objects changed during a netlink dump");
      }
      if (message->nlmsg_type == NLMSG_DONE || message->nlmsg_type == NLMSG_ERROR) {
        BIFROST_TRY(check_dump_end(message));
        for (const nlmsghdr* object : objects) on_message(object);
        return {};
      }
      if (message->nlmsg_type >= NLMSG_MIN_TYPE) objects.push_back(message);
    }
  }
}

Result<> dump_netlink_objects(int protocol, const std::function<void(nlmsghdr*)>& build_request,
                              const NetlinkMessageHandler& on_message) {
  std::vector<char> buffer(kDumpBufferBytes);
  for (int attempt = 1;; ++attempt) {
    const std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)> netlink(
        mnl_socket_open2(protocol, SOCK_CLOEXEC), mnl_socket_close);
    nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
    build_request(request);
    request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
    if (!netlink || mnl_socket_sendto(netlink.get(), request, request->nlmsg_len) < 0) {
      return make_system_error("request", "the kernel's objects over netlink");
    }
    const auto receive_datagram = [&]() -> Result<std::string_view> {
      const ssize_t size =
          TEMP_FAILURE_RETRY(mnl_socket_recvfrom(netlink.get(), buffer.data(), buffer.size()));
      if (size > 0) return std::string_view(buffer.data(), size);
      return make_system_error("receive", "the kernel's objects over netlink");
    };
    Result<> result = read_netlink_dump(receive_datagram, on_message);
    if (result || result.error().code != ErrorCode::kBusy || attempt == kMaxDumpAttemptCount) {
      return result;
    }
  }
}

}  // namespace bifrost
