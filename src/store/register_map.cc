#include "store/register_map.h"

#include <sodium.h>

#include <boost/endian/conversion.hpp>

namespace bifrost {

uint64_t hash_register_bytes(std::string_view bytes) {
  constexpr std::array<uint8_t, crypto_shorthash_KEYBYTES> kKey{};
  std::array<uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(),
                   kKey.data());
  return boost::endian::load_little_u64(hash.data());
}

std::string serialize_register_content(wire::Register entry) {
  entry.clear_signature();
  return entry.SerializeAsString();
}

bool RegisterMap::is_new(const wire::Register& entry) const {
  const auto current = registers_.find(entry.key());
  return current == registers_.end() || supersedes(entry, current->second);
}

bool RegisterMap::has_other_signature(const wire::Register& entry) const {
  const auto current = registers_.find(entry.key());
  return current != registers_.end() && entry.signature() != current->second.signature() &&
         !supersedes(entry, current->second) && !supersedes(current->second, entry);
}

void RegisterMap::set_register(wire::Register entry, uint64_t source_id) {
  erase_register(entry.key());
  const auto& [key, stored] = *registers_.emplace(std::string(entry.key()), std::move(entry)).first;
  const Change change{&stored, source_id, hash_register_bytes(key) % kRegisterBucketCount,
                      hash_register_bytes(serialize_register_content(stored)),
                      hash_register_bytes(stored.signature())};
  changes_[++change_number_] = change;
  change_numbers_[key] = change_number_;
  digests_[change.bucket_index] ^= change.digest;
  signature_digests_[change.bucket_index] ^= change.signature_digest;
  if (!stored.has_value()) tombstones_.emplace(get_version(stored), key);
  if (tombstones_.size() > max_tombstone_count_) {
    erase_register(evicted_keys_.emplace_back(tombstones_.begin()->second));
  }
}

const RegisterMap::Change* RegisterMap::find_change(std::string_view key) const {
  const auto number = change_numbers_.find(key);
  return number == change_numbers_.end() ? nullptr : &changes_.at(number->second);
}

void RegisterMap::erase_register(const std::string& key) {
  const auto number = change_numbers_.extract(key);
  if (!number) return;
  const Change change = changes_.extract(number.mapped()).mapped();
  digests_[change.bucket_index] ^= change.digest;
  signature_digests_[change.bucket_index] ^= change.signature_digest;
  tombstones_.erase({get_version(*change.entry), key});
  registers_.erase(key);
}

}  // namespace bifrost
