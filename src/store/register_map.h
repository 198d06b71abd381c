// One node's registers in memory. It numbers their changes, so that the disk and each peer need
// only a cursor, and keeps a digest of each bucket of keys, so that a new connection transfers only
// the buckets that differ.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/register_store.h"

namespace bifrost {

inline constexpr size_t kRegisterBucketCount = 256;
using BucketDigests = std::array<uint64_t, kRegisterBucketCount>;

// Equal on every node, and in every release.
uint64_t hash_register_bytes(std::string_view bytes);
// Everything but the signature.
std::string serialize_register_content(wire::Register entry);

class RegisterMap {
 public:
  struct Change {
    const wire::Register* entry = nullptr;
    uint64_t source_id = 0;  // The connection that delivered it; 0 for none.
    size_t bucket_index = 0;
    uint64_t digest = 0;
    uint64_t signature_digest = 0;
  };

  explicit RegisterMap(size_t max_tombstone_count = kMaxTombstoneCount)
      : max_tombstone_count_(max_tombstone_count) {}

  // True if `entry` supersedes the register with its key, or there is none.
  bool is_new(const wire::Register& entry) const;
  // True if `entry` differs from the register with its key only in the signature.
  bool has_other_signature(const wire::Register& entry) const;
  // Requires one of the above. Evicts the tombstone with the lowest version if there are too many.
  void set_register(wire::Register entry, uint64_t source_id);
  std::vector<std::string> take_evicted_keys() { return std::exchange(evicted_keys_, {}); }

  const RegisterStore::Registers& get_registers() const { return registers_; }
  // The latest change of each register, by its number.
  const std::map<uint64_t, Change>& get_changes() const { return changes_; }
  const Change* find_change(std::string_view key) const;
  uint64_t get_change_number() const { return change_number_; }
  const BucketDigests& get_digests() const { return digests_; }
  const BucketDigests& get_signature_digests() const { return signature_digests_; }

 private:
  void erase_register(const std::string& key);

  const size_t max_tombstone_count_;
  RegisterStore::Registers registers_;
  std::map<uint64_t, Change> changes_;
  std::map<std::string_view, uint64_t> change_numbers_;  // The keys are those of `registers_`.
  std::set<std::pair<Version, std::string>> tombstones_;
  std::vector<std::string> evicted_keys_;
  BucketDigests digests_{};
  BucketDigests signature_digests_{};
  uint64_t change_number_ = 0;
};

}  // namespace bifrost
