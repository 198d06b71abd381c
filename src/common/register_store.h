// A member's replicated state is a map from a key to a versioned value, and the highest version
// wins. Replicas receive writes in different orders, so a subscriber's state must be a function of
// the map alone.
//
// A client's read fixes the version of its write, with create_version(). A request that is delayed
// or repeated therefore equals its first copy, and loses to every change that was decided later.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "common/clock.h"
#include "common/result.h"
#include "proto/register.pb.h"

namespace bifrost {

// The store keeps this many tombstones, those with the highest versions.
inline constexpr size_t kMaxTombstoneCount = 65'536;

// A reply waits up to this long for a slow local disk.
inline constexpr Duration kLocalWriteTimeout = 10s;

struct Version {
  uint64_t time_us = 0;  // Unix time, or just after the highest version that the writer knew.
  uint64_t writer_id = 0;
  auto operator<=>(const Version&) const = default;
};

inline Version get_version(const wire::Register& entry) {
  return {entry.time_us(), entry.writer_id()};
}

// The merge function: true if `candidate` replaces `current`, which has the same key. The values
// break a tie, so that replicas converge even if a client used one version twice.
inline bool supersedes(const wire::Register& candidate, const wire::Register& current) {
  const auto get_rank = [](const wire::Register& entry) {
    return std::tuple(get_version(entry), entry.has_value(), std::string_view(entry.value()));
  };
  return get_rank(candidate) > get_rank(current);
}

struct RegisterWrite {
  std::string key;                   // Starts with its owner's prefix, such as "target/".
  std::optional<std::string> value;  // Absent: deletes the register, leaving a tombstone.
};

struct WriteOutcome {
  int copy_count = 0;      // Caught-up nodes whose disk has the write.
  int required_count = 1;  // A majority of the member's managers and enforcers.

  // An unconfirmed write is in force and is replicated later, but one failed node can lose it.
  bool is_confirmed() const { return copy_count >= required_count; }
};

class RegisterStore {
 public:
  using Registers = std::map<std::string, wire::Register, std::less<>>;
  // Receives the new state of the registers that one write, message or start has changed.
  using ChangeHandler = std::function<void(std::span<const wire::Register> changes)>;
  using WriteCallback = std::function<void(Result<WriteOutcome> outcome)>;
  using RefreshCallback = std::function<void(bool has_quorum)>;

  virtual ~RegisterStore() = default;

  // The local replica's map, tombstones included.
  virtual const Registers& get_registers() const = 0;
  // Returns null for an absent or deleted register.
  const wire::Register* find_register(std::string_view key) const {
    const auto entry = get_registers().find(key);
    return entry != get_registers().end() && entry->second.has_value() ? &entry->second : nullptr;
  }

  // Call before the loop runs. `handler` sees each change of a key that starts with `key_prefix`:
  // stored, local and replicated ones, and tombstones. It may call write().
  virtual void subscribe(std::string key_prefix, ChangeHandler handler) = 0;

  // Reads the other nodes. With `has_quorum`, the local map has every write that was confirmed
  // before the call. `on_done` runs after the call: at the quorum, once no responsive node is left
  // to wait for, or after 2 s.
  virtual void refresh(RefreshCallback on_done) = 0;
  // False from the start of the process until it has read enough other nodes, because its disk may
  // be old or empty. It serves meanwhile, but counts toward no quorum.
  virtual bool is_caught_up() const = 0;
  // True if this node and the responsive ones can confirm a write.
  virtual bool has_quorum() const = 0;

  // Returns a version above every known one and every earlier result, and not before the wall time.
  virtual Version create_version() = 0;
  // Fails with kInvalidArgument if a client's `version` is more than twice kMaxClockSkew ahead of
  // create_version().
  virtual Result<> check_version(Version version) const = 0;

  // Fails with kInvalidArgument if a key is not UTF-8, because no node could parse its register.
  // Sets each key to its value at `version`. Returns kConflict, changes nothing and never calls
  // `on_done` if one of them has a higher version, or this version with another value. Otherwise
  // the subscribers see the write during the call, whatever the state of disks and other nodes.
  //
  // `on_done`, which may be null, runs after the call: once the write is confirmed, once no
  // responsive node is left to wait for, or after 2 s. It gets kConflict if another node had a
  // higher version of one of the keys. Without `writes`, it confirms the whole local map.
  virtual Result<> write(Version version, std::vector<RegisterWrite> writes,
                         WriteCallback on_done) = 0;
  // For importers of earlier formats, and for changes that every replica derives by itself: sets
  // the register unless it has a higher version. Allowed before the loop runs.
  void merge_register(Version version, RegisterWrite entry) {
    std::ignore = write(version, {std::move(entry)}, nullptr);
  }
};

}  // namespace bifrost
