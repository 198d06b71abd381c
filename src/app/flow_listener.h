// Receives the UDP datagrams of flow exporters at a manager. Each port takes every protocol.
#pragma once

#include <map>

#include "common/files.h"
#include "flow/flow_collector.h"
#include "rpc/asio_loop.h"

namespace bifrost {

class FlowListener {
 public:
  FlowListener(AsioLoop& loop, FlowCollector& collector) : loop_(loop), collector_(collector) {}

  // Does nothing if it already listens there.
  Result<> start_listening(const Endpoint& endpoint);
  FlowCollector& get_collector() const { return collector_; }

 private:
  struct Port {
    FileDescriptor socket;
    Timer descriptor_watch;
  };

  void receive_datagrams(const FileDescriptor& socket);

  AsioLoop& loop_;
  FlowCollector& collector_;
  std::map<Endpoint, Port> ports_;
};

}  // namespace bifrost
