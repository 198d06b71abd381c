#include "store/register_replica.h"

#include <algorithm>
#include <ranges>

#include "common/fault_counter.h"
#include "common/protocol_limits.h"
#include "common/recent_warnings.h"
#include "common/text.h"

namespace bifrost {
namespace {

constexpr uint32_t kRegisterProtocolRevision = 2;
// How long a request waits for a quorum, and how long a node may take to connect and catch up.
constexpr Duration kQuorumTimeout = 2s;
// After a slow local disk, a write waits briefly for equally slow ones.
constexpr Duration kSlowPeerDiskTimeout = 1s;
constexpr Duration kRegisterPollInterval = 50ms;
// A node's write error may predate a request, so it counts only after that node has retried.
constexpr Duration kWriteErrorDelay = kRegisterRetryInterval + 150ms;
// One batch at a time is in flight, so a catch-up delays other messages by at most this much.
constexpr size_t kMaxRegisterBatchBytes = 256 << 10;

int get_majority(size_t node_count) {
  return static_cast<int>(node_count / 2 + 1);
}

auto make_version_conflict(const std::string& key) {
  return make_error(ErrorCode::kConflict, "{} was changed after this request's version",
                    quote_text(key));
}

}  // namespace

RegisterReplica::RegisterReplica(EventLoop& loop, Transport& transport, RegisterStorage& storage,
                                 RegisterSigner signer, RegisterWriteFunction write_update)
    : loop_(loop),
      transport_(transport),
      signer_(std::move(signer)),
      writer_(loop, map_, storage,
              write_update ? std::move(write_update)
                           : make_register_write_function(
                                 storage, std::bind_front(&EventLoop::run_blocking, &loop)),
              [this] { schedule_progress(); }) {
  transport_.set_handler(wire::Envelope::kRegisterSync,
                         [this](const NodeId& sender, wire::Envelope& message) {
                           handle_sync(sender, *message.mutable_register_sync());
                         });
  transport_.add_connection_handler(
      std::bind_front(&RegisterReplica::handle_connection_change, this));
}

void RegisterReplica::set_members(std::set<NodeId> members) {
  members_ = std::move(members);
  schedule_progress();
}

Result<> RegisterReplica::start() {
  BIFROST_TRY(writer_.load_registers());
  start_time_ = loop_.now();
  std::vector<std::string> keys;
  for (const auto& [key, entry] : get_registers()) {
    keys.push_back(key);
    latest_time_us_ = std::max(latest_time_us_, entry.time_us());
  }
  update_catch_up();
  notify_subscribers(keys);
  return {};
}

bool RegisterReplica::has_quorum() const {
  const std::vector<NodeId> voters = list_voters();
  return std::ranges::count_if(voters, [&](const NodeId& voter) {
           if (voter == transport_.get_local_node()) return is_caught_up_ && !get_write_error();
           const auto entry = connections_.find(voter);
           const auto status = transport_.get_peer_status(voter);
           return entry != connections_.end() && entry->second.is_peer_caught_up &&
                  entry->second.rejected.is_empty() && !entry->second.has_peer_write_error &&
                  status && status->is_responsive;
         }) >= get_majority(voters.size());
}

void RegisterReplica::refresh(RefreshCallback on_done) {
  add_request(false, [on_done = std::move(on_done)](const WriteOutcome& outcome) {
    on_done(outcome.is_confirmed());
  });
}

uint64_t RegisterReplica::get_next_time_us() const {
  return std::max<uint64_t>(latest_time_us_ + 1,
                            std::max<int64_t>(0, loop_.wall_now().time_since_epoch() / 1us));
}

Version RegisterReplica::create_version() {
  latest_time_us_ = get_next_time_us();
  return {latest_time_us_, hash_register_bytes(to_string(transport_.get_local_node()))};
}

Result<> RegisterReplica::check_version(Version version) const {
  const uint64_t time_us = get_next_time_us();
  if (version.time_us <= time_us + 2 * kMaxClockSkew / 1us) return {};
  return make_input_error("the version is {} s ahead of this manager's clock",
                          (version.time_us - time_us) / 1'000'000);
}

Result<> RegisterReplica::write(Version version, std::vector<RegisterWrite> writes,
                                WriteCallback on_done) {
  std::vector<wire::Register> entries;
  std::vector<std::string> keys;
  for (RegisterWrite& write : writes) {
    if (!is_valid_utf8(write.key))
      return make_input_error("register key {} is not UTF-8", quote_text(write.key));
    wire::Register entry;
    entry.set_key(keys.emplace_back(std::move(write.key)));
    entry.set_time_us(version.time_us);
    entry.set_writer_id(version.writer_id);
    if (write.value) entry.set_value(std::move(*write.value));
    const auto current = get_registers().find(entry.key());
    if (current == get_registers().end() || get_version(current->second) < version) {
      entries.push_back(std::move(entry));
    } else if (supersedes(entry, current->second) || supersedes(current->second, entry)) {
      return make_version_conflict(entry.key());
    }
  }
  std::vector<std::string> changed_keys;
  for (wire::Register& entry : entries) {
    changed_keys.push_back(entry.key());
    entry.set_signature(signer_.sign(serialize_register_content(entry)));
    set_register(std::move(entry), 0);
  }
  if (on_done) {
    add_request(true, [this, version, keys = std::move(keys),
                       on_done = std::move(on_done)](const WriteOutcome& outcome) {
      static FaultCounter counter("unconfirmed_writes_total",
                                  "Changes that too few nodes had stored at their reply.");
      if (!outcome.is_confirmed()) {
        counter.record(loop_, "a change is in force, but has only {} of the {} required copies",
                       outcome.copy_count, outcome.required_count);
      }
      on_done(check_peer_versions(keys, version).map([&] { return outcome; }));
    });
  }
  notify_subscribers(changed_keys);
  return {};
}

Result<> RegisterReplica::check_peer_versions(const std::vector<std::string>& keys,
                                              Version version) const {
  for (const std::string& key : keys) {
    const RegisterMap::Change* change = map_.find_change(key);
    if (change != nullptr && change->source_id != 0 && get_version(*change->entry) > version) {
      return make_version_conflict(key);
    }
  }
  return {};
}

void RegisterReplica::set_register(wire::Register entry, uint64_t source_id) {
  latest_time_us_ = std::max(latest_time_us_, entry.time_us());
  map_.set_register(std::move(entry), source_id);
  schedule_progress();
}

// A handler may write, so each one gets the registers as they are at its turn.
void RegisterReplica::notify_subscribers(const std::vector<std::string>& keys) {
  for (const auto& [key_prefix, handler] : handlers_) {
    std::vector<wire::Register> changes;
    for (const std::string& key : keys) {
      const RegisterMap::Change* change =
          key.starts_with(key_prefix) ? map_.find_change(key) : nullptr;
      if (change != nullptr) changes.push_back(*change->entry);
    }
    if (!changes.empty()) handler(changes);
  }
}

void RegisterReplica::add_request(bool is_write, std::function<void(WriteOutcome)> on_done) {
  requests_.push_back({is_write, message_number_ + 1, map_.get_change_number(), loop_.now(),
                       loop_.now() + kQuorumTimeout, std::move(on_done)});
  const std::vector<NodeId> voters = list_voters();
  const auto is_readable_manager = [&](const NodeId& voter) {
    if (voter == transport_.get_local_node()) return is_caught_up_;
    const auto entry = connections_.find(voter);
    const auto status = transport_.get_peer_status(voter);
    return voter.role == Role::kManager && entry != connections_.end() &&
           entry->second.is_peer_caught_up && status && status->is_responsive;
  };
  // Each request to the API reads. make_progress() asks the enforcers if a manager is late.
  const bool omits_enforcers = !is_write && std::ranges::count_if(voters, is_readable_manager) >=
                                                get_majority(voters.size());
  for (auto& [peer, connection] : connections_)
    connection.needs_reply |= !omits_enforcers || peer.role == Role::kManager;
  schedule_progress();
}

std::vector<NodeId> RegisterReplica::list_voters() const {
  std::vector<NodeId> voters;
  std::ranges::set_difference(members_, nodes_without_registers_, std::back_inserter(voters));
  return voters;
}

size_t RegisterReplica::get_catch_up_count() const {
  const size_t node_count = std::max<size_t>(1, list_voters().size());
  return std::min(node_count - get_majority(node_count) + 1, node_count - 1);
}

// Returns the voters whose registers `peer` gets with the next complete message, as they were after
// its start.
std::vector<std::string> RegisterReplica::list_read_nodes(const NodeId& peer) const {
  std::vector<std::string> names;
  const Connection& receiver = connections_.at(peer);
  if (receiver.is_peer_caught_up) return names;
  for (const NodeId& voter : list_voters()) {
    const auto entry = connections_.find(voter);
    if (voter == transport_.get_local_node() ||
        (voter != peer && entry != connections_.end() && entry->second.rejected.is_empty() &&
         entry->second.peer_read_number >= receiver.first_number)) {
      names.push_back(to_string(voter));
    }
  }
  return names;
}

void RegisterReplica::handle_connection_change(const NodeId& peer, bool is_connected) {
  if (peer.asn != transport_.get_local_node().asn || peer.role == Role::kProbe) return;
  connections_.erase(peer);
  connection_change_times_[peer] = loop_.now();
  schedule_progress();
  const std::optional<PeerStatus> status = transport_.get_peer_status(peer);
  if (!is_connected || !status) return;
  if (status->protocol_revision < kRegisterProtocolRevision) {
    nodes_without_registers_.insert(peer);
    return;
  }
  nodes_without_registers_.erase(peer);
  connections_[peer] = {.first_number = ++message_number_,
                        .initial_change_number = map_.get_change_number(),
                        .initial_digests = map_.get_digests(),
                        .initial_signature_digests = map_.get_signature_digests()};
  // The new peer may have to read the other nodes through this one.
  for (auto& [node, connection] : connections_) connection.needs_reply |= is_manager();
}

void RegisterReplica::handle_sync(const NodeId& sender, wire::RegisterSync& message) {
  const auto entry = connections_.find(sender);
  if (entry == connections_.end()) return;
  Connection& connection = entry->second;
  if (message.bucket_digests_size() == kRegisterBucketCount) {
    connection.peer_digests.assign(message.bucket_digests().begin(),
                                   message.bucket_digests().end());
  }
  if (message.signature_digests_size() == kRegisterBucketCount) {
    connection.peer_signature_digests.assign(message.signature_digests().begin(),
                                             message.signature_digests().end());
  }
  const std::vector<std::string> changed_keys = merge_registers(sender, message);
  connection.received_number = message.message_number();
  connection.is_reply_due |= message.expects_reply();
  connection.peer_received_number = message.received_number();
  connection.has_peer_write_error = message.has_write_error();
  // A clock beyond the allowed skew must not move this node's versions, unless its writes have.
  if (message.next_time_us() <= get_next_time_us() + kMaxClockSkew / 1us)
    latest_time_us_ = std::max(latest_time_us_, message.next_time_us());
  if (message.is_complete()) {
    connection.peer_read_number = message.received_number();
    connection.peer_stored_number = message.stored_number();
    connection.is_peer_caught_up = message.is_caught_up();
    if (sender.role == Role::kManager) {
      read_nodes_.insert(message.read_nodes().begin(), message.read_nodes().end());
      reported_catch_up_count_ = message.catch_up_count();
    }
    connection.has_complete_message = true;
    if (message.expects_reply()) {
      // The first entry stays, so that a busy disk acknowledges something with each write.
      if (connection.unstored_numbers.size() > 1) connection.unstored_numbers.pop_back();
      connection.unstored_numbers.emplace_back(message.message_number(), map_.get_change_number());
    }
  }
  schedule_progress();
  notify_subscribers(changed_keys);
}

std::vector<std::string> RegisterReplica::merge_registers(const NodeId& sender,
                                                          wire::RegisterSync& message) {
  std::vector<std::string> changed_keys;
  for (wire::Register& entry : *message.mutable_registers()) {
    std::string key = entry.key();
    if (merge_received_register(sender, entry)) changed_keys.push_back(std::move(key));
  }
  return changed_keys;
}

bool RegisterReplica::merge_received_register(const NodeId& sender, wire::Register& entry) {
  Connection& connection = connections_.at(sender);
  const bool is_new = map_.is_new(entry);
  if (!is_new && (is_manager() || !map_.has_other_signature(entry))) return false;
  const auto is_signed = [&] {
    const std::string content = serialize_register_content(entry);
    return signer_.verify(content, entry.signature()) ||
           (verify_first_read_ && !read_nodes_.contains(to_string(sender)) &&
            verify_first_read_(content, entry.signature()));
  };
  if (sender.role != Role::kManager && !is_signed()) {
    static FaultCounter counter("unsigned_registers_total",
                                "Registers from an enforcer that no manager had signed.");
    counter.record(loop_, "ignoring register {} from {}: no signing key of the member signed it",
                   quote_text(entry.key()), sender);
    connection.rejected.add_register(std::move(entry));
    return false;
  }
  set_register(std::move(entry), connection.first_number);
  return is_new;
}

void RegisterReplica::verify_rejected_registers() {
  std::vector<std::string> changed_keys;
  for (auto& [peer, connection] : connections_) {
    for (wire::Register& entry : connection.rejected.take_registers()) {
      std::string key = entry.key();
      if (merge_received_register(peer, entry)) changed_keys.push_back(std::move(key));
    }
  }
  notify_subscribers(changed_keys);
}

void RegisterReplica::sign_again(wire::Register entry) {
  entry.set_signature(signer_.sign(serialize_register_content(entry)));
  set_register(std::move(entry), 0);
}

void RegisterReplica::update_read_enforcers() {
  for (auto& [peer, connection] : connections_) {
    if (peer.role != Role::kEnforcer) continue;
    connection.rejected.drop_superseded(map_);
    if (!connection.rejected.is_empty()) {
      if (!enforcers_with_rejections_.insert(peer).second) continue;
      set_warning(fmt::format("registers of {}", peer),
                  fmt::format("{} counts toward no quorum, because it has changes that this "
                              "manager lacks and cannot verify. Restart the manager with the "
                              "member's latest signing_key_file, or give those changes up: stop "
                              "the enforcer and delete its registers.sqlite*",
                              peer));
    } else if (connection.has_complete_message) {
      read_nodes_.insert(to_string(peer));
      if (enforcers_with_rejections_.erase(peer) > 0)
        clear_warning(fmt::format("registers of {}", peer));
    }
  }
}

// The changes and requests of one loop iteration share a disk write and a message.
void RegisterReplica::schedule_progress() {
  if (std::exchange(is_progress_scheduled_, true)) return;
  progress_timer_ = loop_.schedule(0s, [this] { make_progress(); });
}

void RegisterReplica::make_progress() {
  is_progress_scheduled_ = false;
  writer_.start_write();
  update_read_enforcers();
  update_catch_up();
  for (const Request& request : requests_) {
    if (loop_.now() < request.start_time + kRegisterPollInterval) break;
    for (auto& [peer, connection] : connections_) {
      connection.needs_reply |= !request.is_write && peer.role != Role::kManager &&
                                connection.peer_read_number < request.first_number;
    }
  }
  bool has_unsent_message = false;
  for (auto& [peer, connection] : connections_) has_unsent_message |= !send_sync(peer, connection);
  complete_requests();
  if (!is_progress_scheduled_ && (has_unsent_message || !requests_.empty())) {
    Duration delay = kRegisterPollInterval;
    if (!requests_.empty()) delay = std::min(delay, requests_.front().deadline - loop_.now());
    progress_timer_ = loop_.schedule(delay, [this] { make_progress(); });
  }
}

void RegisterReplica::update_catch_up() {
  if (is_caught_up_) return;
  read_nodes_.erase(to_string(transport_.get_local_node()));
  if (!is_manager()) {
    is_caught_up_ = reported_catch_up_count_ && read_nodes_.size() >= *reported_catch_up_count_;
    return;
  }
  const auto is_read = [&](const NodeId& node) { return read_nodes_.contains(to_string(node)); };
  is_caught_up_ =
      std::cmp_greater_equal(std::ranges::count_if(list_voters(), is_read), get_catch_up_count());
}

bool RegisterReplica::send_sync(const NodeId& peer, Connection& connection) {
  auto& unstored = connection.unstored_numbers;
  for (; !unstored.empty() && unstored.front().second <= writer_.get_stored_number();
       unstored.pop_front()) {
    connection.stored_number = unstored.front().first;
  }
  wire::Envelope envelope;
  wire::RegisterSync& message = *envelope.mutable_register_sync();
  const bool may_send_batch = connection.has_sent_digests && !connection.peer_digests.empty() &&
                              connection.peer_received_number >= connection.batch_number;
  if (!connection.has_sent_digests) {
    message.mutable_bucket_digests()->Assign(connection.initial_digests.begin(),
                                             connection.initial_digests.end());
    if (!is_manager()) {
      message.mutable_signature_digests()->Assign(connection.initial_signature_digests.begin(),
                                                  connection.initial_signature_digests.end());
    }
  } else if (!may_send_batch && !connection.is_reply_due) {
    return true;
  }
  const uint64_t change_number =
      may_send_batch ? add_missing_registers(connection, message) : connection.sent_change_number;
  if (is_manager()) {
    for (std::string& name : list_read_nodes(peer)) message.add_read_nodes(std::move(name));
    message.set_catch_up_count(get_catch_up_count());
  }
  const std::tuple status(connection.stored_number, is_caught_up_, get_write_error().has_value(),
                          message.read_nodes().size(), message.catch_up_count());
  if (message.is_complete() && message.registers().empty() && !connection.is_reply_due &&
      !connection.needs_reply && connection.sent_status == status) {
    connection.sent_change_number = change_number;
    return true;
  }
  message.set_message_number(++message_number_);
  message.set_expects_reply(may_send_batch && (connection.needs_reply || !message.is_complete()));
  message.set_received_number(connection.received_number);
  message.set_stored_number(connection.stored_number);
  message.set_is_caught_up(is_caught_up_);
  message.set_has_write_error(get_write_error().has_value());
  if (is_manager()) message.set_next_time_us(get_next_time_us());
  if (!transport_.send(peer, envelope)) return false;

  if (!std::exchange(connection.has_sent_digests, true)) schedule_progress();
  connection.sent_change_number = change_number;
  connection.is_reply_due = false;
  connection.sent_status.reset();
  if (message.is_complete()) {
    connection.needs_reply = false;
    connection.sent_status = status;
  } else if (may_send_batch) {
    connection.batch_number = message_number_;
  }
  return true;
}

uint64_t RegisterReplica::add_missing_registers(const Connection& connection,
                                                wire::RegisterSync& message) const {
  const auto& changes = map_.get_changes();
  size_t byte_count = 0;
  for (const auto& [number, change] :
       std::ranges::subrange(changes.upper_bound(connection.sent_change_number), changes.end())) {
    if (byte_count >= kMaxRegisterBatchBytes) return number - 1;
    const size_t bucket = change.bucket_index;
    const bool has_equal_signatures =
        connection.peer_signature_digests.empty() ||
        connection.initial_signature_digests[bucket] == connection.peer_signature_digests[bucket];
    if (change.source_id == connection.first_number ||
        (number <= connection.initial_change_number && has_equal_signatures &&
         connection.initial_digests[bucket] == connection.peer_digests[bucket])) {
      continue;
    }
    byte_count += change.entry->ByteSizeLong();
    *message.add_registers() = *change.entry;
  }
  message.set_is_complete(true);
  return map_.get_change_number();
}

RegisterReplica::Vote RegisterReplica::get_vote(const Request& request, const NodeId& voter) const {
  const bool is_error_final = loop_.now() >= request.start_time + kWriteErrorDelay;
  if (voter == transport_.get_local_node()) {
    if (request.is_write && writer_.get_stored_number() < request.change_number) {
      return get_write_error() && is_error_final ? Vote::kMissing : Vote::kPending;
    }
    return is_caught_up_ ? Vote::kCounted : Vote::kMissing;
  }
  const auto change = connection_change_times_.find(voter);
  const bool is_joining =
      loop_.now() <
      (change == connection_change_times_.end() ? start_time_ : change->second) + kQuorumTimeout;
  const auto entry = connections_.find(voter);
  if (entry == connections_.end()) return is_joining ? Vote::kPending : Vote::kMissing;
  const Connection& connection = entry->second;
  if (connection.peer_read_number < request.first_number) {
    // A node that misses heartbeats may only be short of CPU time, but a read can do without it.
    const std::optional<PeerStatus> status = transport_.get_peer_status(voter);
    return request.is_write || (status && status->is_responsive) ? Vote::kPending : Vote::kMissing;
  }
  if (request.is_write && connection.peer_stored_number < request.first_number) {
    return connection.has_peer_write_error && is_error_final ? Vote::kMissing : Vote::kPending;
  }
  if (!connection.rejected.is_empty()) return Vote::kMissing;
  if (connection.is_peer_caught_up) return Vote::kCounted;
  return is_joining ? Vote::kPending : Vote::kMissing;
}

void RegisterReplica::complete_requests() {
  const std::vector<NodeId> voters = list_voters();
  std::vector<std::function<void()>> callbacks;
  requests_.remove_if([&](Request& request) {
    WriteOutcome outcome{.required_count = get_majority(voters.size())};
    bool is_pending = false;
    for (const NodeId& voter : voters) {
      const Vote vote = get_vote(request, voter);
      outcome.copy_count += vote == Vote::kCounted ? 1 : 0;
      is_pending |= vote == Vote::kPending;
    }
    if (get_vote(request, transport_.get_local_node()) == Vote::kPending) {
      request.deadline = std::clamp(loop_.now() + kSlowPeerDiskTimeout, request.deadline,
                                    request.start_time + kLocalWriteTimeout);
    }
    if (!outcome.is_confirmed() && is_pending && loop_.now() < request.deadline) return false;
    callbacks.emplace_back(std::bind_front(std::move(request.on_done), outcome));
    return true;
  });
  for (const auto& callback : callbacks) callback();
}

}  // namespace bifrost
