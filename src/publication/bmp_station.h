// Accepts the routers' BMP connections, and publishes each router's routes as one source. Any
// replica that the router reaches may publish them. While none is connected, they stay in force: a
// flood that breaks the connection must not end its own limits. A session may be stale
// without a sign, so a replica publishes only what it has just received.
//
// Only a complete and current table replaces a publication, under the present time. A partial
// table, or that of a session that has ended, amends the publication and keeps its time. It thus
// loses to any later table that this replica has not received yet.
#pragma once

#include "publication/bmp_session.h"
#include "publication/publication_exchange.h"
#include "rpc/tcp.h"

namespace bifrost {

inline constexpr size_t kMaxBmpRouterCount = 64;

struct BmpConfig {
  std::optional<Endpoint> listen;
  std::vector<IpAddress> routers;
  // Without origins and communities: the member's own ASN and its customer_asns in the roster.
  RouteFilter filter;
};

class BmpStation {
 public:
  // Also without `config.listen`, to withdraw the routes of routers that were removed.
  BmpStation(AsioLoop& loop, BackgroundExecutor run_in_background, BmpConfig config,
             RosterHolder& roster, PublicationExchange& exchange);

  Result<> start_listening();
  // Maps each configured router to whether it is connected.
  std::map<IpAddress, bool> list_routers() const;

 private:
  struct Router {
    Router(BmpStation& station, const IpAddress& address);

    const IpAddress address;
    const std::string source;
    std::unique_ptr<TcpStream> stream;
    std::optional<BmpSession> session;
    Timer retention_timer;
    TimePoint transfer_deadline;
    TimePoint backlog_time = TimePoint::min();  // Of the latest read, if it has left input unread.
    Timer publication_timer;
    uint64_t published_change_count = 0;
    std::vector<Prefix> final_prefixes;  // Of a session that has ended with unpublished changes.
    Timer comparison_timer;
    TimePoint next_refresh_time = TimePoint::min();
    Duration refresh_interval{};
    CoalescingTask task;
  };

  RouteFilter get_filter() const;
  void update_gauge() const;
  void accept_connection(std::unique_ptr<TcpStream> stream);
  size_t handle_input(Router& router, std::string_view input);
  // Runs `callback` after `delay`, or later, once the router's pending input has been read.
  void schedule_after_input(Router& router, Timer& timer, Duration delay,
                            std::function<void()> callback);
  void extend_retention(Router& router, Duration timeout);
  void close_connection(Router& router, std::string_view cause);
  void start_publication(Router& router, std::function<void()> on_done);
  void handle_publication(const std::string& source);
  void refresh_conflicting_table(Router& router);
  void publish_source(const std::string& source, uint64_t time_us, ChunkList chunks);

  AsioLoop& loop_;
  BackgroundExecutor run_in_background_;
  const BmpConfig config_;
  RosterHolder& roster_;
  PublicationExchange& exchange_;
  std::map<std::string, Router> routers_;  // By source.
  bool is_publishing_ = false;
  std::unique_ptr<TcpListener> listener_;
};

}  // namespace bifrost
