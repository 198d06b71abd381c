// Replicates the registers between a member's managers and enforcers, with no leader. Each node
// sends each connected node the registers that it may lack, so a change spreads over any path.
//
// Of N nodes, W = N/2 + 1 confirm a write or complete a read. Two majorities intersect even if one
// node was added or removed between them. A node cannot tell an old disk from a current one, so
// after each start it counts toward neither until it has read N - W + 1 other nodes, or all others
// if there are fewer. Enforcers connect only to managers, and read the other enforcers through
// them. An enforcer's copy counts only if the manager can verify it, so an enforcer keeps the
// signature that a manager has sent last.
//
// A node of protocol revision 1 has no registers. It is one of the N until it has connected, and
// again from its upgrade, so the membership changes by one node at a time.
#pragma once

#include <deque>
#include <list>
#include <optional>
#include <set>

#include "common/event_loop.h"
#include "common/register_store.h"
#include "common/transport.h"
#include "store/register_map.h"
#include "store/register_writer.h"
#include "store/rejected_registers.h"

namespace bifrost {

// Proves that a manager wrote a register which an enforcer passes on.
struct RegisterSigner {
  std::function<std::string(std::string content)> sign;
  std::function<bool(std::string content, const std::string& signature)> verify;
};

class RegisterReplica final : public RegisterStore {
 public:
  // An enforcer has no `signer` and must not write. A null `write_update` means a write to
  // `storage` by loop.run_blocking().
  RegisterReplica(EventLoop& loop, Transport& transport, RegisterStorage& storage,
                  RegisterSigner signer = {}, RegisterWriteFunction write_update = nullptr);

  // For a manager: names the member's managers and enforcers. Call before start() and on each
  // change. The local node counts toward quorums only if it is one of them.
  void set_members(std::set<NodeId> members);
  // True if each confirmed write needs this node's copy, so that it has them all without a read.
  bool is_in_every_quorum() const { return is_caught_up_ && members_.size() <= 2; }
  // Passes the stored registers to the subscribers. Call once, after every subscribe() and before
  // the first write().
  Result<> start();
  // Passes the unstored changes to `write_update` now, unless a write is in progress.
  void start_write() { writer_.start_write(); }
  const std::optional<Error>& get_write_error() const { return writer_.get_error(); }

  // For a manager whose member's signing keys change. Until an enforcer has been read once since
  // the start, `verify` may accept the registers that the signer does not.
  void set_first_read_verifier(decltype(RegisterSigner::verify) verify) {
    verify_first_read_ = std::move(verify);
  }
  // Checks the enforcers' rejected registers again.
  void verify_rejected_registers();
  const std::map<uint64_t, RegisterMap::Change>& get_changes() const { return map_.get_changes(); }
  // Replaces only the signature of `entry`, which is in the map. Subscribers see no change.
  void sign_again(wire::Register entry);

  const Registers& get_registers() const override { return map_.get_registers(); }
  void subscribe(std::string key_prefix, ChangeHandler handler) override {
    handlers_.emplace_back(std::move(key_prefix), std::move(handler));
  }
  void refresh(RefreshCallback on_done) override;
  bool is_caught_up() const override { return is_caught_up_; }
  bool has_quorum() const override;  // Only for a manager.
  Version create_version() override;
  Result<> check_version(Version version) const override;
  Result<> write(Version version, std::vector<RegisterWrite> writes,
                 WriteCallback on_done) override;

 private:
  // See wire::RegisterSync for the numbers.
  struct Connection {
    // Also identifies the connection. Later messages to other nodes have higher numbers.
    uint64_t first_number = 0;
    // Up to this change, registers in buckets with equal digests need no transfer.
    uint64_t initial_change_number = 0;
    BucketDigests initial_digests{};
    std::vector<uint64_t> peer_digests;
    BucketDigests initial_signature_digests{};
    std::vector<uint64_t> peer_signature_digests;  // Empty unless it is an enforcer with them.
    RejectedRegisters rejected;
    bool has_complete_message = false;
    bool has_sent_digests = false;
    uint64_t sent_change_number = 0;
    uint64_t batch_number = 0;  // Of the latest batch that others follow once it is acknowledged.
    uint64_t received_number = 0;
    uint64_t stored_number = 0;
    // The peer's message numbers that await the disk, each with the change number at its arrival.
    std::deque<std::pair<uint64_t, uint64_t>> unstored_numbers;
    bool is_reply_due = false;
    bool needs_reply = false;
    // The status of the latest message, if that was complete.
    std::optional<std::tuple<uint64_t, bool, bool, size_t, size_t>> sent_status;

    uint64_t peer_received_number = 0;
    uint64_t peer_read_number = 0;  // The received_number of its latest complete message.
    uint64_t peer_stored_number = 0;
    bool is_peer_caught_up = false;
    bool has_peer_write_error = false;
  };
  // A write or a read that waits for its quorum.
  struct Request {
    bool is_write = false;
    uint64_t first_number = 0;  // A node has answered once it echoes this message or a later one.
    uint64_t change_number = 0;
    TimePoint start_time;
    TimePoint deadline;
    std::function<void(WriteOutcome outcome)> on_done;
  };
  enum class Vote { kCounted, kPending, kMissing };

  bool is_manager() const { return transport_.get_local_node().role == Role::kManager; }
  uint64_t get_next_time_us() const;
  std::vector<NodeId> list_voters() const;
  size_t get_catch_up_count() const;
  std::vector<std::string> list_read_nodes(const NodeId& peer) const;
  void set_register(wire::Register entry, uint64_t source_id);
  void notify_subscribers(const std::vector<std::string>& keys);
  void add_request(bool is_write, std::function<void(WriteOutcome)> on_done);
  Result<> check_peer_versions(const std::vector<std::string>& keys, Version version) const;

  void handle_connection_change(const NodeId& peer, bool is_connected);
  void handle_sync(const NodeId& sender, wire::RegisterSync& message);
  std::vector<std::string> merge_registers(const NodeId& sender, wire::RegisterSync& message);
  // Returns true if `entry` is a change for the subscribers.
  bool merge_received_register(const NodeId& sender, wire::Register& entry);
  void update_read_enforcers();
  void schedule_progress();
  void make_progress();
  void update_catch_up();
  // Returns false if the send queue is full.
  bool send_sync(const NodeId& peer, Connection& connection);
  // Returns the change number up to which the peer has everything with `message`.
  uint64_t add_missing_registers(const Connection& connection, wire::RegisterSync& message) const;
  Vote get_vote(const Request& request, const NodeId& voter) const;
  void complete_requests();

  EventLoop& loop_;
  Transport& transport_;
  RegisterSigner signer_;
  decltype(RegisterSigner::verify) verify_first_read_;
  std::set<NodeId> enforcers_with_rejections_;
  RegisterMap map_;
  RegisterWriter writer_;
  std::vector<std::pair<std::string, ChangeHandler>> handlers_;
  uint64_t latest_time_us_ = 0;

  std::set<NodeId> members_;
  std::set<NodeId> nodes_without_registers_;
  std::map<NodeId, Connection> connections_;
  TimePoint start_time_ = loop_.now();
  std::map<NodeId, TimePoint> connection_change_times_;
  uint64_t message_number_ = 0;
  std::set<std::string> read_nodes_;               // Since the start.
  std::optional<size_t> reported_catch_up_count_;  // At an enforcer.
  bool is_caught_up_ = false;
  std::list<Request> requests_;
  bool is_progress_scheduled_ = false;
  Timer progress_timer_;
};

}  // namespace bifrost
