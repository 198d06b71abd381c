// No manager accepts one that the roster has removed, so one that missed its removal has no peer
// from which to fetch that roster. Its enforcers still accept it, and pass the roster exchange
// between their managers. They store and verify nothing, because a roster carries its signatures.
#pragma once

#include <map>

#include "common/transport.h"

namespace bifrost {

class RosterRelay {
 public:
  // Construct before the loop runs. The relay must live as long as the loop runs.
  explicit RosterRelay(Transport& transport);

 private:
  struct Manager {
    uint64_t newest_version = 0;  // 0 until it has announced one.
    bool has_pending_request = false;
  };

  void handle_message(const NodeId& sender, const wire::Envelope& message);

  Transport& transport_;
  std::map<NodeId, Manager> managers_;
};

}  // namespace bifrost
