// The registers of a member's targets, indexed by destination. A target is a destination with a
// filter. It is open while its alert is newer than every close that covers it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"
#include "common/register_store.h"
#include "packet/filter_algebra.h"
#include "proto/target.pb.h"

namespace bifrost {

inline constexpr const char* kTargetKeyPrefix = "target/";

struct TargetKey {
  TrafficFilter filter;
  std::optional<Asn> sole_member;  // Of an aggregate that limits at one member only.
  auto operator<=>(const TargetKey&) const = default;
};

// Completes `value` with `target`, and derives the register's key from both.
RegisterWrite encode_target_register(const TargetKey& target, wire::TargetRegister value);

inline WallTime get_silence_end_time(const wire::TargetRegister::Silence& timed_silence) {
  return from_unix_ms(timed_silence.unix_ms()) + 1s * timed_silence.duration_s();
}

enum class RegisterKind : uint8_t { kAlert, kClose, kRate, kOverride, kSilence };

struct TargetEntry {
  std::string key;
  Version version;
  TargetKey target;
  wire::TargetRegister value;
};

class TargetTable {
 public:
  // Valid until the next apply_register().
  using Entries = std::vector<const TargetEntry*>;

  // Returns the new entry, or null for a tombstone or an invalid value.
  const TargetEntry* apply_register(const wire::Register& change);

  const std::map<std::string, TargetEntry>& get_entries() const { return entries_; }
  const TargetEntry* find_entry(const std::string& key) const;
  Entries list_all(RegisterKind kind) const;
  // Each of these includes the targets of `destination` itself.
  Entries list_at(RegisterKind kind, const Prefix& destination) const;
  Entries list_within(RegisterKind kind, const Prefix& destination) const;
  Entries list_enclosing(RegisterKind kind, const Prefix& destination) const;
  Entries list_overlapping(RegisterKind kind, const Prefix& destination) const;

  // Returns the close of `target` itself, or null.
  const TargetEntry* find_close(const TargetKey& target) const;
  // Returns the newest close that covers `filter`, or null.
  const TargetEntry* find_covering_close(const TrafficFilter& filter) const;
  // True if a close has ended the alert for `filter` with `version`.
  bool is_ended(const TrafficFilter& filter, Version version) const;
  // True if a source other than the detector has alerted a part of `destination` after `time_us`.
  bool has_external_alert_after(const Prefix& destination, uint64_t time_us) const;

 private:
  using IndexKey = std::tuple<RegisterKind, Prefix, std::string>;

  void erase_entry(const std::string& key);

  std::map<std::string, TargetEntry> entries_;  // By key.
  std::map<IndexKey, const TargetEntry*> index_;
  std::map<int, size_t> length_counts_;  // Of the entries' destinations, by prefix length.
};

}  // namespace bifrost
