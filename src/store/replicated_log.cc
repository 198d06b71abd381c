#include "store/replicated_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/metrics.h"

namespace bifrost {
namespace {

constexpr Duration kTickInterval = 250ms;
// How long an append waits for a connected replica's disk, and a catch-up for a silent replica.
constexpr Duration kReplicaTimeout = 2s;
// After a longer pause or lag, another replica may soon acknowledge events without this one.
constexpr Duration kMaxPause = kReplicaTimeout * 3 / 4;
constexpr uint64_t kBatchBeingRead = UINT64_MAX;

using WirePositions = google::protobuf::RepeatedPtrField<wire::ReplicaSync::Position>;

LogPositions decode_positions(const WirePositions& messages) {
  LogPositions positions;
  for (const auto& message : messages) {
    positions.set_sequence(message.writer_id(), message.sequence());
  }
  return positions;
}

void encode_positions(const LogPositions& positions, WirePositions& messages) {
  for (const auto& [writer_id, sequence] : positions) {
    auto& message = *messages.Add();
    message.set_writer_id(writer_id);
    message.set_sequence(sequence);
  }
}

}  // namespace

ReplicatedLog::ReplicatedLog(EventLoop& loop, Transport& transport, EventStorage& storage)
    : loop_(loop), transport_(transport), local_log_(loop, storage) {
  transport_.set_handler(wire::Envelope::kReplicaSync,
                         [this](const NodeId& sender, wire::Envelope& message) {
                           handle_sync(sender, *message.mutable_replica_sync());
                         });
  transport_.add_connection_handler(
      std::bind_front(&ReplicatedLog::handle_connection_change, this));
}

void ReplicatedLog::set_replicas(const std::vector<NodeId>& managers) {
  std::map<NodeId, Replica> replicas;
  for (const NodeId& manager : managers) {
    if (manager != transport_.get_local_node()) replicas[manager] = replicas_[manager];
  }
  replicas_ = std::move(replicas);
}

Result<> ReplicatedLog::start() {
  BIFROST_TRY(local_log_.replay());
  was_verified_ = local_log_.is_verified();
  last_activity_time_ = loop_.now();
  connection_deadline_ = loop_.now() + kReplicaTimeout;
  begin_catch_up();
  handle_tick();
  return {};
}

HistoryState ReplicatedLog::get_state() const {
  const bool was_paused = !replicas_.empty() && loop_.now() - last_activity_time_ > kMaxPause;
  if (is_catching_up_ || was_paused) return HistoryState::kCatchingUp;
  const bool may_be_stale = std::ranges::any_of(
      replicas_, [&](const auto& entry) { return may_be_ahead(entry.first, entry.second); });
  return may_be_stale ? HistoryState::kPossiblyStale : HistoryState::kCurrent;
}

bool ReplicatedLog::may_be_ahead(const NodeId& peer, const Replica& replica) const {
  const auto status = transport_.get_peer_status(peer);
  return !status || !status->is_responsive || status->reply_age > kMaxPause ||
         status->round_trip > kReplicaTimeout || !replica.is_matched ||
         (replica.lead && loop_.now() - replica.lead->second > kMaxPause);
}

void ReplicatedLog::append(wire::Event event, AppendCallback on_done) {
  local_log_.append(std::move(event), AppendMode::kOnce, make_commit_callback(std::move(on_done)));
}

void ReplicatedLog::append_with_retry(wire::Event event, AppendCallback on_done) {
  local_log_.append(std::move(event), AppendMode::kRetried,
                    make_commit_callback(std::move(on_done)));
}

void ReplicatedLog::append_deferred(wire::Event event, AppendCallback on_done) {
  local_log_.append(std::move(event), AppendMode::kDeferred,
                    make_commit_callback(std::move(on_done)));
}

void ReplicatedLog::flush(AppendCallback on_done) {
  local_log_.flush(make_commit_callback(std::move(on_done)));
}

LocalLog::CommitCallback ReplicatedLog::make_commit_callback(AppendCallback on_done) {
  return [this, on_done = std::move(on_done)](const Result<uint64_t>& sequence) {
    if (on_done && sequence) {
      // A flush has no sequence of its own.
      LogPositions positions = *sequence == 0 ? local_log_.get_positions() : LogPositions{};
      if (*sequence != 0) positions.set_sequence(local_log_.get_writer_id(), *sequence);
      pending_appends_.push_back({std::move(positions), loop_.now() + kReplicaTimeout, on_done});
    } else if (on_done) {
      on_done(tl::unexpected(sequence.error()));
    }
    handle_progress();
  };
}

void ReplicatedLog::handle_tick() {
  tick_timer_ = loop_.schedule_coalesced(kTickInterval, [this] { handle_tick(); });
  if (get_write_error() && !local_log_.is_committing()) flush(nullptr);
  handle_progress();
  // Repeats what a full send queue or a failed write at the replica interrupted.
  for (auto& [peer, replica] : replicas_) {
    // A silent replica may acknowledge events alone, so its positions must be compared again.
    if (!is_reachable(peer) && replica.is_matched) reset_comparison(replica);
    const bool is_waiting = !replica.catch_up_target || replica.batch_sync_number != 0;
    if (is_waiting && is_reachable(peer)) send_sync(peer, true);
  }
}

void ReplicatedLog::detect_pause() {
  const TimePoint previous = std::exchange(last_activity_time_, loop_.now());
  if (last_activity_time_ - previous <= kMaxPause) return;
  connection_deadline_ = loop_.now() + kReplicaTimeout;
  begin_catch_up();
}

void ReplicatedLog::begin_catch_up() {
  is_catching_up_ = true;
  catch_up_deadline_ = loop_.now() + kReplicaTimeout;
  for (auto& [peer, replica] : replicas_) {
    reset_comparison(replica);
    send_sync(peer, true);
  }
}

void ReplicatedLog::reset_comparison(Replica& replica) const {
  replica.catch_up_sync_number = sync_number_ + 1;
  replica.catch_up_target.reset();
  replica.is_matched = false;
}

void ReplicatedLog::update_state() {
  size_t matched_count = 0;
  bool is_waiting = false;
  const LogPositions& positions = local_log_.get_positions();
  for (auto& [peer, replica] : replicas_) {
    if (replica.lead && positions.includes(replica.lead->first)) replica.lead.reset();
    if (!replica.lead && replica.positions && !positions.includes(*replica.positions)) {
      replica.lead = {*replica.positions, loop_.now()};
    }
    replica.is_matched = replica.catch_up_target && positions.includes(*replica.catch_up_target);
    if (replica.is_matched) {
      ++matched_count;
    } else if (!has_caught_up_ || transport_.get_peer_status(peer)) {
      is_waiting = true;  // After a start, a replica may not have connected yet.
    }
  }
  if (matched_count == replicas_.size()) connection_deadline_ = TimePoint::min();
  if (is_catching_up_ && is_waiting && loop_.now() < catch_up_deadline_) return;
  const bool was_catching_up = std::exchange(is_catching_up_, false);
  if ((matched_count > 0 || replicas_.empty()) && !std::exchange(has_caught_up_, true)) {
    local_log_.mark_verified();
  }
  if (was_catching_up && !has_caught_up_) {
    spdlog::warn("no other replica answered: the incident history is possibly stale");
    get_counter("store_catch_up_timeouts_total", "Catch-ups in which no other replica answered.")
        .Increment();
  }
}

void ReplicatedLog::handle_connection_change(const NodeId& peer, bool is_connected) {
  if (!replicas_.contains(peer)) return;
  replicas_[peer] = {};
  if (is_connected) begin_catch_up();
  handle_progress();
}

void ReplicatedLog::handle_sync(const NodeId& sender, wire::ReplicaSync& message) {
  if (!replicas_.contains(sender)) return;
  detect_pause();
  Replica& replica = replicas_[sender];
  replica.writer_id = message.writer_id();
  replica.received_sync_number = message.sync_number();
  replica.positions = decode_positions(message.positions());
  replica.received_positions = message.received_positions().empty()
                                   ? *replica.positions
                                   : decode_positions(message.received_positions());
  const uint64_t echoed_number =
      message.echoed_writer_id() == process_id_ ? message.echoed_sync_number() : 0;
  if (echoed_number >= replica.batch_sync_number) replica.batch_sync_number = 0;
  if (echoed_number >= replica.catch_up_sync_number && !replica.catch_up_target) {
    replica.catch_up_target = replica.positions;
  }

  if (!message.events().empty()) {
    replica.merging_sync_number = message.sync_number();
    auto& events = *message.mutable_events();
    local_log_.merge({std::move_iterator(events.begin()), std::move_iterator(events.end())},
                     [this, sender](const Result<uint64_t>& result) {
                       if (!replicas_.contains(sender)) return;
                       replicas_[sender].merging_sync_number = 0;
                       if (!result) return;
                       catch_up_deadline_ = loop_.now() + kReplicaTimeout;
                       send_sync(sender, false);
                       handle_progress();
                     });
  }
  if (message.expects_reply()) send_sync(sender, false);
  handle_progress();
}

uint64_t ReplicatedLog::send_sync(const NodeId& peer, bool expects_reply,
                                  std::vector<wire::Event> events) {
  wire::Envelope envelope;
  wire::ReplicaSync& message = *envelope.mutable_replica_sync();
  encode_positions(local_log_.get_positions(), *message.mutable_positions());
  if (get_write_error()) {
    encode_positions(local_log_.get_published_positions(), *message.mutable_received_positions());
  }
  for (wire::Event& event : events) *message.add_events() = std::move(event);
  message.set_writer_id(process_id_);
  message.set_sync_number(++sync_number_);
  const Replica& replica = replicas_[peer];
  const bool is_merging = replica.merging_sync_number != 0 && !get_write_error();
  message.set_echoed_writer_id(replica.writer_id);
  message.set_echoed_sync_number(is_merging ? replica.merging_sync_number - 1
                                            : replica.received_sync_number);
  message.set_expects_reply(expects_reply);
  transport_.send(peer, envelope);
  return sync_number_;
}

void ReplicatedLog::send_missing_events(const NodeId& peer) {
  Replica& replica = replicas_[peer];
  if (!replica.positions || replica.batch_sync_number != 0 ||
      replica.received_positions.includes(local_log_.get_positions())) {
    return;
  }
  replica.batch_sync_number = kBatchBeingRead;
  local_log_.read_missing(replica.received_positions, [this, peer](LocalLog::Batch batch) {
    if (!replicas_.contains(peer)) return;
    // Without a readable event, the reply to the next tick's message triggers the retry.
    replicas_[peer].batch_sync_number =
        batch.events.empty() ? sync_number_ + 1 : send_sync(peer, false, std::move(batch.events));
  });
}

void ReplicatedLog::handle_progress() {
  detect_pause();
  const bool has_disk_recovered =
      std::exchange(had_write_error_, get_write_error().has_value()) && !get_write_error();
  for (const auto& [peer, replica] : replicas_) {
    if (has_disk_recovered) send_sync(peer, false);
    send_missing_events(peer);
  }
  update_state();
  acknowledge_appends();
}

void ReplicatedLog::acknowledge_appends() {
  while (!pending_appends_.empty()) {
    const PendingAppend& append = pending_appends_.front();
    int copy_count = 1;
    for (const auto& [peer, replica] : replicas_) {
      if (replica.positions && replica.positions->includes(append.positions)) {
        ++copy_count;
      } else if ((transport_.get_peer_status(peer) || loop_.now() < connection_deadline_) &&
                 loop_.now() < append.deadline) {
        return;  // A replica that misses heartbeats may only be short of CPU time.
      }
    }
    const AppendCallback on_done = append.on_done;
    pending_appends_.pop_front();
    on_done(copy_count);
  }
}

bool ReplicatedLog::is_reachable(const NodeId& peer) const {
  const auto status = transport_.get_peer_status(peer);
  return status && status->is_responsive;
}

}  // namespace bifrost
