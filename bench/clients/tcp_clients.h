// Kernel TCP clients and their server. A client succeeds if it has its response within
// kClientTimeout of its first SYN. Not thread-safe.
#pragma once

#include <functional>
#include <map>

#include "bench/clients/cell.h"
#include "bench/clients/population.h"
#include "tests/support/network_namespace.h"

namespace bifrost::bench {

class TcpClients {
 public:
  using OutcomeHandler = std::function<void(bool has_succeeded)>;

  Result<> start_server(const NetworkNamespace& network, const IpAddress& address);
  // Connects from the calling thread's namespace, where `source` need not be a local address.
  Result<> start_client(const ClientAddress& source, TimePoint now, OutcomeHandler on_done);
  // Does not block.
  void handle_events(TimePoint now);

 private:
  struct Connection {
    FileDescriptor socket;
    TimePoint deadline;
    OutcomeHandler on_done;  // Null on the server's side.
    bool is_connecting = false;
  };

  void add_connection(Connection connection);
  void watch_socket(int operation, int descriptor, uint64_t id, uint32_t events) const;
  // Returns whether the connection stays open.
  bool advance_connection(uint64_t id, Connection& connection, TimePoint now) const;

  IpAddress server_address_;
  FileDescriptor poller_;
  FileDescriptor listener_;
  std::map<uint64_t, Connection> connections_;  // In the order of their deadlines.
  uint64_t last_id_ = 0;                        // The listener has the ID 0.
};

}  // namespace bifrost::bench
