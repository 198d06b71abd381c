#include "publication/rtr_connection.h"

#include "common/fault_counter.h"

namespace bifrost {
namespace {

constexpr Duration kRtrRetryInterval = 2s;
constexpr Duration kRtrSilenceTimeout = 15s;
constexpr Duration kRtrTransferTimeout = 10min;

}  // namespace

RtrConnection::RtrConnection(const RtrEnvironment& environment, Endpoint cache,
                             Duration poll_interval, std::function<void()> on_update)
    : environment_(environment),
      cache_(std::move(cache)),
      poll_interval_(poll_interval),
      on_update_(std::move(on_update)) {
  connect_to_cache();
}

void RtrConnection::connect_to_cache() {
  attempt_.emplace(RtrSession(version_), environment_.connect(cache_));
  attempt_->stream->start(
      {.on_data = std::bind_front(&RtrConnection::handle_input, this),
       .on_closed = [this](const Error& error) { handle_failure(error.message); }});
  send_query();
}

void RtrConnection::send_query() {
  attempt_->stream->write(attempt_->session.start_query());
  attempt_->query_time = environment_.loop.now();
  start_timeout();
}

void RtrConnection::start_timeout() {
  const Duration remaining = attempt_->query_time + kRtrTransferTimeout - environment_.loop.now();
  timer_ = environment_.loop.schedule(std::min(kRtrSilenceTimeout, remaining),
                                      [this] { handle_failure("its answer timed out"); });
}

size_t RtrConnection::handle_input(std::string_view input) {
  RtrSession& session = attempt_->session;
  const Result<size_t> consumed_size = session.consume_input(input);
  if (!consumed_size) {
    handle_failure(consumed_size.error().message);
    return 0;
  }
  if (std::optional<RoaTransfer> transfer = session.take_transfer()) {
    apply_transfer(std::move(*transfer));
  } else if (session.is_query_pending()) {
    start_timeout();
  } else if (session.is_query_due() && !attempt_->is_applying) {
    send_query();
  }
  return *consumed_size;
}

void RtrConnection::apply_transfer(RoaTransfer transfer) {
  if (!transfer.is_whole_table && transfer.changes.empty()) return finish_transfer(roas_);
  timer_.cancel();
  attempt_->is_applying = true;
  const auto table = std::make_shared<RoaTable>();
  environment_.run_in_background(
      [table, previous = roas_, transfer = std::move(transfer)]() mutable {
        *table = apply_roa_changes(transfer.is_whole_table ? RoaTable() : *previous,
                                   std::move(transfer.changes));
      },
      attempt_->guard.wrap_callback([this, table] { finish_transfer(table); }));
}

void RtrConnection::finish_transfer(std::shared_ptr<const RoaTable> roas) {
  if (count_roas(*roas) > kMaxRoaCount)
    return handle_failure(fmt::format("it has over {} records", kMaxRoaCount));
  attempt_->is_applying = false;
  roas_ = std::move(roas);
  sync_time_ = environment_.loop.wall_now();
  failure_.clear();
  timer_ = environment_.loop.schedule(attempt_->session.is_query_due() ? 0s : poll_interval_,
                                      [this] { send_query(); });
  on_update_();
}

void RtrConnection::handle_failure(std::string reason) {
  static FaultCounter counter("rpki_cache_failures_total",
                              "Connections to an RPKI cache that failed or were refused.");
  counter.record(environment_.loop, "RPKI cache {}: {}", cache_, reason);
  // A cache that lacks the version may just close the connection.
  if (!roas_) version_ = 1 - version_;
  failure_ = std::move(reason);
  roas_.reset();
  attempt_.reset();
  timer_ = environment_.loop.schedule(kRtrRetryInterval, [this] { connect_to_cache(); });
  on_update_();
}

}  // namespace bifrost
