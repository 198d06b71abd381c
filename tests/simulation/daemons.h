// The production state machines of the three daemons, on simulated I/O.
#pragma once

#include "api/call_queue.h"
#include "api/route_state.h"
#include "dataplane/socket_data_plane.h"
#include "enforcer/enforcer_service.h"
#include "http/http_message.h"
#include "lab/router/rule_table.h"
#include "manager/manager.h"
#include "probe/probe_service.h"
#include "tests/simulation/host.h"
#include "tests/support/test_roster.h"

namespace bifrost::simulation {

inline constexpr const char* kEnforcerName = "0";

class ManagerProcess final : public Process {
 public:
  ManagerProcess(World& world, Host& host, std::shared_ptr<const Roster> roster);

  void handle_request(const HttpRequest& request, const std::function<void(HttpResponse)>& respond);

 private:
  RosterHolder roster_;
  FakeSigner signer_;
  Manager manager_;
  RouteState route_state_;
  CallQueue calls_;
};

struct MirroredPacket {
  DigestInput input;
  uint8_t ttl = 0;
  Direction direction = wire::DIRECTION_IN;
};

class ProbeProcess final : public Process {
 public:
  ProbeProcess(World& world, Host& host);

  // The packets reach the input after a random mirror delay, and wait there during a pause.
  void mirror_packets(std::vector<MirroredPacket> packets);

 private:
  void drain_input();

  lab::Random& mirror_random_;
  std::unique_ptr<DigestStore> store_;
  ProbeService service_;
  PacketSink& sink_;
  std::deque<std::pair<TimePoint, std::vector<MirroredPacket>>> input_;
};

class EnforcerProcess final : public Process {
 public:
  EnforcerProcess(World& world, Host& host, lab::RuleTable& router);

 private:
  SocketDataPlane data_plane_;
  EnforcerService service_;
  RegisterReplica registers_;
};

}  // namespace bifrost::simulation
