// Plain non-blocking sockets, for inputs that must know when a socket was last empty.
#pragma once

#include <sys/socket.h>

#include <string_view>

#include "common/address.h"
#include "common/files.h"

namespace bifrost {

// `type` is SOCK_STREAM, for which the result listens, or SOCK_DGRAM.
Result<FileDescriptor> bind_socket(const Endpoint& endpoint, int type);

// The socket receives nothing until it is bound, so no other interface's frames enter it.
Result<FileDescriptor> open_packet_socket(std::string_view interface_name);
// `protocol` is an ETH_P_ value.
Result<> bind_packet_socket(const FileDescriptor& socket, int interface_index, uint16_t protocol,
                            std::string_view interface_name);

Endpoint to_endpoint(const sockaddr_storage& address);
Endpoint get_local_endpoint(const FileDescriptor& socket);

template <typename Value>
Result<> set_socket_option(const FileDescriptor& socket, int level, int option,
                           std::string_view option_name, const Value& value) {
  if (setsockopt(socket.get(), level, option, &value, sizeof(value)) == 0) return {};
  return make_system_error("set the socket option", option_name);
}

// The result is readable while one of the sockets added to it is. Closing a socket removes it.
Result<FileDescriptor> create_poll_set();
Result<> add_to_poll_set(const FileDescriptor& poll_set, const FileDescriptor& socket);

}  // namespace bifrost
