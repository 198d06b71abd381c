#include "publication/bmp_station.h"

#include <ranges>

#include "common/fault_counter.h"
#include "common/recent_warnings.h"

namespace bifrost {
namespace {

constexpr Duration kBmpPublicationInterval = 1s;
// BMP marks the end of each peer's table and family, but not which of them follow. The transfer has
// ended once it has made no progress for this long.
constexpr Duration kRetentionTimeout = 10s;
// FRR sends no End-of-RIB for a peer that comes up after the BMP session, so only the rate
// distinguishes a transfer from that peer's later updates.
constexpr uint64_t kTransferBatchUpdateCount = 100;
// For a router that sends no update, or that sends updates at a transfer's rate and no End-of-RIB.
constexpr Duration kMaxTransferDuration = 30min;
// Lets the loop read what follows a change in the socket, such as the session's end.
constexpr Duration kInputReadDelay = 100ms;
// A timer that is later than this shows a pause of the process.
constexpr Duration kMaxTimerLateness = 1s;
// TcpStream reads at most this much at a time.
constexpr size_t kBacklogInputBytes = 64 << 10;
// Yields the time of the current publication. The time 0 is that of an orphaned source's
// withdrawal.
constexpr uint64_t kAmendmentTimeUs = 1;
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

uint64_t get_wall_time_us(const EventLoop& loop) {
  return loop.wall_now().time_since_epoch() / 1us;
}

std::string get_payload(const Publication* publication) {
  return publication != nullptr ? publication->message.payload() : std::string();
}

// True for the transfer's first update, one that changes a selected prefix, and a batch's last.
bool has_transfer_progress(const BmpSession::Counters& before, const BmpSession::Counters& after) {
  return after.transfer_update_count != before.transfer_update_count &&
         (before.transfer_update_count == 0 || after.change_count != before.change_count ||
          after.transfer_update_count / kTransferBatchUpdateCount !=
              before.transfer_update_count / kTransferBatchUpdateCount);
}

// Publishes the chunks of the source's publication again if its time is before `min_time_us`.
Result<> renew_publication(PublicationExchange& exchange, const std::string& source,
                           uint64_t min_time_us) {
  const Publication* published = exchange.find_own_publication(source);
  if (published == nullptr || published->content.time_us() >= min_time_us) return {};
  wire::Publication content;
  content.set_source(source);
  content.set_time_us(min_time_us);
  content.set_manager(exchange.get_local_node().name);
  return exchange.publish_content(std::move(content), published->chunks);
}

struct TableUpdate {
  uint64_t time_us = kAmendmentTimeUs;
  ChunkList chunks;  // Those to amend, and then the result.
  std::vector<Prefix> announced;
  std::vector<Prefix> withdrawn;
};

void apply_table_update(TableUpdate& update) {
  std::vector<Prefix> retained;
  std::ranges::set_difference(join_chunks(update.chunks), update.withdrawn,
                              std::back_inserter(retained));
  std::vector<Prefix> united;
  std::ranges::set_union(update.announced, retained, std::back_inserter(united));
  update.chunks = split_into_chunks(united);
}

}  // namespace

BmpStation::Router::Router(BmpStation& station, const IpAddress& router_address)
    : address(router_address),
      source(format_bmp_source(address)),
      task(station.loop_, kBmpPublicationInterval, [this, &station](std::function<void()> on_done) {
        station.schedule_after_input(*this, publication_timer, kInputReadDelay,
                                     [this, &station, on_done = std::move(on_done)] {
                                       station.start_publication(*this, on_done);
                                     });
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
  router.session.emplace(get_filter());
  router.published_change_count = 0;
  router.final_prefixes.clear();
  router.transfer_deadline = loop_.now() + kMaxTransferDuration;
  router.stream = std::move(stream);
  router.stream->enable_keepalive(kBmpKeepaliveTimeout);
  router.stream->start(
      {.on_data = [this, &router](std::string_view input) { return handle_input(router, input); },
       .on_closed = [this,
                     &router](const Error& error) { close_connection(router, error.message); }});
  extend_retention(router, kMaxTransferDuration);
  spdlog::info("router {} has connected by BMP", router.address);
  update_gauge();
  clear_warning(router.source);
}

size_t BmpStation::handle_input(Router& router, std::string_view input) {
  router.backlog_time = input.size() >= kBacklogInputBytes ? loop_.now() : TimePoint::min();
  const BmpSession::Counters before = router.session->get_counters();
  const Result<size_t> consumed_count = router.session->consume_input(input);
  const BmpSession::Counters& after = router.session->get_counters();
  if (after.change_count != before.change_count) router.task.request_run();
  if (!consumed_count) {
    close_connection(router, consumed_count.error().message);
    return input.size();
  }
  if (has_transfer_progress(before, after) && loop_.now() < router.transfer_deadline)
    extend_retention(router, kRetentionTimeout);
  if (after.malformed_count != before.malformed_count) {
    static FaultCounter counter("bmp_malformed_total", "Reads with a malformed BMP message.");
    counter.record(loop_, "skipped a malformed BMP message of router {}", router.address);
  }
  return *consumed_count;
}

void BmpStation::schedule_after_input(Router& router, Timer& timer, Duration delay,
                                      std::function<void()> callback) {
  const TimePoint deadline = loop_.now() + delay + kMaxTimerLateness;
  timer = loop_.schedule(delay, [this, &router, &timer, deadline, callback = std::move(callback)] {
    if (loop_.now() <= deadline && loop_.now() >= router.backlog_time + kInputReadDelay)
      return callback();
    schedule_after_input(router, timer, kInputReadDelay, callback);
  });
}

void BmpStation::extend_retention(Router& router, Duration timeout) {
  schedule_after_input(router, router.retention_timer, timeout, [this, &router] {
    router.session->finish_transfer();
    router.transfer_deadline = loop_.now();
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
  if (router.session &&
      router.session->get_counters().change_count != router.published_change_count) {
    router.final_prefixes = router.session->list_prefixes();
  }
  router.session.reset();
  router.stream.reset();
  update_gauge();
}

void BmpStation::start_publication(Router& router, std::function<void()> on_done) {
  const Publication* published = exchange_.find_own_publication(router.source);
  const auto update = std::make_shared<TableUpdate>();
  if (router.session) {
    update->announced = router.session->list_prefixes();
    update->withdrawn = router.session->list_withdrawn_prefixes();
    router.published_change_count = router.session->get_counters().change_count;
  } else {
    // It withdraws nothing, since a router that shuts down ends its BGP sessions first. Another
    // replica's publication may be later than the session's end.
    update->announced = std::exchange(router.final_prefixes, {});
    if (update->announced.empty() ||
        (published != nullptr && published->content.manager() != exchange_.get_local_node().name)) {
      return on_done();
    }
  }
  if (router.session && !router.session->is_partial()) {
    update->time_us = get_wall_time_us(loop_);
  } else if (published != nullptr) {
    update->chunks = published->chunks;
  }
  run_in_background_(
      [update] { apply_table_update(*update); },
      [this, &router, update, payload = get_payload(published), on_done = std::move(on_done)] {
        if (payload == get_payload(exchange_.find_own_publication(router.source))) {
          publish_source(router.source, update->time_us, std::move(update->chunks));
        } else {
          router.task.request_run();  // The new publication may be later than `update`.
        }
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
      publish_source(source, get_wall_time_us(loop_), {});
  } else if (!router->second.session) {
    if (!published->signing_key) publish_source(source, get_wall_time_us(loop_), published->chunks);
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
  if (published == nullptr || router.session->is_partial() || !router.task.is_idle() ||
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

void BmpStation::publish_source(const std::string& source, uint64_t time_us, ChunkList chunks) {
  is_publishing_ = true;
  Result<> result = exchange_.publish_prefixes(source, time_us, std::move(chunks));
  // Equal chunks keep their time, such as an amendment's, but a complete table must supersede every
  // publication from before the transfer's end.
  const auto router = routers_.find(source);
  if (result && time_us != kAmendmentTimeUs && router != routers_.end() && router->second.session &&
      !router->second.session->is_partial()) {
    const uint64_t transfer_age_us = (loop_.now() - router->second.transfer_deadline) / 1us;
    if (transfer_age_us < time_us)
      result = renew_publication(exchange_, source, time_us - transfer_age_us);
  }
  is_publishing_ = false;
  result ? clear_warning("publish_" + source)
         : set_warning("publish_" + source,
                       fmt::format("cannot publish {}: {}", source, result.error().message));
}

}  // namespace bifrost
