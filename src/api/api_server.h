// A manager's HTTP API and web console. Connections, authentication and admission run on a thread
// of their own, so a flood of requests is refused without delaying the manager's loop.
#pragma once

#include <memory>

#include "api/api_config.h"
#include "common/event_loop.h"

namespace bifrost {

class Manager;
class RosterHolder;
class Signer;

// Use it on the manager's thread. Destroy it after `loop` has stopped and before `manager`.
class ApiServer {
 public:
  static Result<std::unique_ptr<ApiServer>> start(const ApiConfig& config, EventLoop& loop,
                                                  Manager& manager, RosterHolder& roster,
                                                  const Signer& signer);
  virtual ~ApiServer() = default;

  virtual Endpoint get_endpoint() const = 0;
  // Replaces the tokens and grants, and reads the TLS files again. Other changes need a restart.
  virtual Result<> reload(ApiConfig config) = 0;
};

}  // namespace bifrost
