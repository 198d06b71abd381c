#include "publication/bmp_station.h"

#include <ranges>

#include "common/fault_counter.h"
#include "common/recent_warnings.h"

namespace bifrost {
namespace {

constexpr Duration kBmpPublicationInterval = 1s;
// BMP does not mark the end of a router's whole table. It has ended once no retained prefix has
// arrived for this long.
constexpr Duration kRetentionTimeout = 10s;
// Below kRetentionTimeout, so that an interrupted transfer is not taken for the whole table.
constexpr Duration kBmpKeepaliveTimeout = 8s;
// A change reaches the replicas at different times.
constexpr Duration kTableComparisonDelay = 10s;
// The interval doubles while conflicts recur. That bounds the router's load if the replicas' tables
// always differ, as with different filters.
constexpr Duration kMaxTableRefreshInterval = 10min;

std::string format_bmp_source(const IpAddress& router) {
  return fmt::format("{}{}", kBmpSourcePrefix, router);
}

}  // namespace

BmpStation::Router::Router(BmpStation& station, const IpAddress& router_address)
    : address(router_address),
      source(format_bmp_source(address)),
      task(station.loop_, kBmpPublicationInterval, [this, &station](std::function<void()> on_done) {
        station.start_publication(*this, std::move(on_done));
      }) {}

BmpStation::BmpStation(AsioLoop& loop, BackgroundExecutor run_in_background, BmpConfig config,
                       RosterHolder& roster, PublicationExchange& exchange)
    : loop_(loop),
      run_in_background_(std::move(run_in_background)),
      config_(std::move(config)),
      roster_(roster),
      exchange_(exchange) {
  for (const IpAddress& address : config_.routers) {
    close_connection(routers_.try_emplace(format_bmp_source(address), *this, address).first->second,
                     "it has not connected yet");
  }
  const auto check_publication = [this](const PublicationKey& key) {
    if (!is_publishing_ && key.asn == exchange_.get_local_node().asn &&
        key.source.starts_with(kBmpSourcePrefix)) {
      loop_.post([this, source = key.source] { handle_publication(source); });
    }
  };
  const auto check_all = [this, check_publication] {
    for (const auto& entry :
         select_publications(exchange_.get_publications(), exchange_.get_local_node().asn)) {
      check_publication(entry.first);
    }
    for (Router& router : routers_ | std::views::values) {
      // BMP has no request for the table, but the router sends it on the next connection.
      if (router.session && router.session->get_filter() != get_filter())
        close_connection(router, "the roster has changed customer_asns");
    }
  };
  exchange.subscribe(check_publication);
  roster.subscribe_to_members(check_all);
  check_all();
  update_gauge();
}

void BmpStation::update_gauge() const {
  get_gauge("bmp_disconnected_routers", "Configured routers without a BMP session.")
      .Set(double(
          std::ranges::count(list_routers(), false, [](const auto& each) { return each.second; })));
}

Result<> BmpStation::start_listening() {
  if (!config_.listen) return {};
  BIFROST_ASSIGN(listener_, listen_tcp(loop_, *config_.listen,
                                       std::bind_front(&BmpStation::accept_connection, this)));
  return {};
}

std::map<IpAddress, bool> BmpStation::list_routers() const {
  std::map<IpAddress, bool> routers;
  for (const Router& router : routers_ | std::views::values)
    routers[router.address] = router.session.has_value();
  return routers;
}

RouteFilter BmpStation::get_filter() const {
  RouteFilter filter = config_.filter;
  filter.local_asn = exchange_.get_local_node().asn;
  if (!filter.origins.empty() || !filter.communities.empty()) return filter;
  filter.origins.insert(filter.local_asn);
  if (const Member* member = roster_.get()->find_member(filter.local_asn))
    filter.origins.insert(member->customer_asns.begin(), member->customer_asns.end());
  return filter;
}

void BmpStation::accept_connection(std::unique_ptr<TcpStream> stream) {
  const std::string host = stream->get_remote_endpoint().host;
  const auto entry = routers_.find(parse_peer_address(host).map(format_bmp_source).value_or(""));
  if (entry == routers_.end()) {
    return record_warning("bmp_sender",
                          fmt::format("refused BMP from {}, which bmp.routers lacks", host));
  }
  Router& router = entry->second;
  const Publication* published = exchange_.find_own_publication(router.source);
  router.session.emplace(get_filter(),
                         published ? join_chunks(published->chunks) : std::vector<Prefix>());
  router.stream = std::move(stream);
  router.stream->enable_keepalive(kBmpKeepaliveTimeout);
  router.stream->start(
      {.on_data = [this, &router](std::string_view input) { return handle_input(router, input); },
       .on_closed = [this,
                     &router](const Error& error) { close_connection(router, error.message); }});
  extend_retention(router);
  spdlog::info("router {} has connected by BMP", router.address);
  update_gauge();
  clear_warning(router.source);
}

size_t BmpStation::handle_input(Router& router, std::string_view input) {
  const BmpSession::Counters before = router.session->get_counters();
  const Result<size_t> consumed_count = router.session->consume_input(input);
  const BmpSession::Counters& after = router.session->get_counters();
  if (after.change_count != before.change_count) router.task.request_run();
  if (!consumed_count) {
    close_connection(router, consumed_count.error().message);
    return input.size();
  }
  if (after.confirmed_count != before.confirmed_count) extend_retention(router);
  if (after.malformed_count != before.malformed_count) {
    static FaultCounter counter("bmp_malformed_total", "Reads with a malformed BMP message.");
    counter.record(loop_, "skipped a malformed BMP message of router {}", router.address);
  }
  return *consumed_count;
}

void BmpStation::extend_retention(Router& router) {
  router.is_retaining = true;
  router.retention_timer = loop_.schedule(kRetentionTimeout, [&router] {
    router.is_retaining = false;
    router.session->drop_retained_prefixes();
    router.task.request_run();
    const BmpSession::Counters& counters = router.session->get_counters();
    if (counters.monitored_update_count > 0 || counters.ignored_pre_policy_count == 0) return;
    set_warning(router.source, fmt::format("router {} sends only pre-policy routes by BMP; monitor "
                                           "post-policy ones, or set bmp.pre_policy = true",
                                           router.address));
  });
}

void BmpStation::close_connection(Router& router, std::string_view cause) {
  set_warning(router.source,
              fmt::format("router {} has no BMP session, so its published prefixes are not "
                          "updated here: {}",
                          router.address, cause));
  router.retention_timer.cancel();
  router.comparison_timer.cancel();
  router.session.reset();
  router.stream.reset();
  update_gauge();
}

void BmpStation::start_publication(Router& router, std::function<void()> on_done) {
  // The table of a session that has ended may be older than the latest publication.
  if (!router.session) return on_done();
  const auto chunks = std::make_shared<ChunkList>();
  const Publication* published = exchange_.find_own_publication(router.source);
  // A publication may have arrived since the connection, for example after the loss of a disk.
  if (router.is_retaining && published != nullptr &&
      published->content.manager() != exchange_.get_local_node().name) {
    *chunks = published->chunks;
  }
  const auto prefixes = std::make_shared<std::vector<Prefix>>(router.session->list_prefixes());
  run_in_background_(
      [chunks, prefixes] {
        std::vector<Prefix> united;
        std::ranges::set_union(*prefixes, join_chunks(*chunks), std::back_inserter(united));
        *chunks = split_into_chunks(united);
      },
      [this, &router, chunks, on_done = std::move(on_done)] {
        publish_source(router.source, std::move(*chunks));
        on_done();
      });
}

// For a publication that another replica has made, or that has lost its signing key.
void BmpStation::handle_publication(const std::string& source) {
  const Publication* published = exchange_.find_own_publication(source);
  if (published == nullptr) return;
  const auto router = routers_.find(source);
  const NodeId& local_node = exchange_.get_local_node();
  const NodeId writer{local_node.asn, Role::kManager, published->content.manager()};
  if (router == routers_.end()) {
    if (writer == local_node || !roster_.get()->check_membership(writer))
      publish_source(source, {});
  } else if (!router->second.session) {
    if (!published->signing_key) publish_source(source, published->chunks);
  } else if (!published->signing_key) {
    router->second.task.request_run();
  } else {
    router->second.comparison_timer = loop_.schedule(
        std::max(loop_.now() + kTableComparisonDelay, router->second.next_refresh_time) -
            loop_.now(),
        [this, router] { refresh_conflicting_table(router->second); });
  }
}

// Either table may be the stale one. The router sends its current table on the next connection.
void BmpStation::refresh_conflicting_table(Router& router) {
  const Publication* published = exchange_.find_own_publication(router.source);
  if (published == nullptr || router.is_retaining || !router.task.is_idle() ||
      join_chunks(published->chunks) == router.session->list_prefixes()) {
    return;
  }
  const bool is_recurring = loop_.now() < router.next_refresh_time + kMaxTableRefreshInterval;
  router.refresh_interval = is_recurring
                                ? std::min(2 * router.refresh_interval, kMaxTableRefreshInterval)
                                : kTableComparisonDelay;
  router.next_refresh_time = loop_.now() + router.refresh_interval;
  close_connection(router,
                   fmt::format("its table differs from the one that manager {} has published",
                               published->content.manager()));
}

void BmpStation::publish_source(const std::string& source, ChunkList chunks) {
  is_publishing_ = true;
  const Result<> result = exchange_.publish_prefixes(
      source, loop_.wall_now().time_since_epoch() / 1us, std::move(chunks));
  is_publishing_ = false;
  result ? clear_warning("publish_" + source)
         : set_warning("publish_" + source,
                       fmt::format("cannot publish {}: {}", source, result.error().message));
}

}  // namespace bifrost
