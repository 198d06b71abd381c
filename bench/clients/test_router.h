// Routers for the back ends that program another device. Each receives the enforcer's rules over
// its real protocol, and enforces them with nftables.
#pragma once

#include <mutex>
#include <thread>

#include "dataplane/nftables_listing.h"
#include "rpc/tcp.h"

namespace bifrost::bench {

inline constexpr std::string_view kTestRouterAddress = "127.0.0.1:1790";

// The router's end of a protocol. Runs on the router's loop.
class RouterProtocol {
 public:
  virtual ~RouterProtocol() = default;
  // Returns how many bytes of `input` it consumed. `stream` lives as long as the protocol.
  virtual Result<size_t> handle_input(std::string_view input, TcpStream& stream) = 0;
};

std::unique_ptr<RouterProtocol> create_flowspec_protocol(NftablesRunner run_script);
std::unique_ptr<RouterProtocol> create_socket_protocol(EventLoop& loop, RuleFeatures features,
                                                       NftablesRunner run_script);

// Serves one connection on kTestRouterAddress, on a thread of its own.
class TestRouter {
 public:
  ~TestRouter();

  EventLoop& get_loop() { return loop_; }
  Result<> start(std::unique_ptr<RouterProtocol> protocol);
  // Fails if the router could not enforce a rule, or if the connection ended.
  Result<> get_status() const;

 private:
  void record_error(const Error& error);

  AsioLoop loop_;
  std::unique_ptr<TcpListener> listener_;
  std::unique_ptr<TcpStream> stream_;
  std::unique_ptr<RouterProtocol> protocol_;
  mutable std::mutex mutex_;
  Result<> status_;
  std::jthread thread_;
};

}  // namespace bifrost::bench
