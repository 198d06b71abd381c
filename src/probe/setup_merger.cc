#include "probe/setup_merger.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <unordered_set>

namespace bifrost {
namespace {

using PrefixMessages = google::protobuf::RepeatedPtrField<wire::Prefix>;

// Returns true if `target` is then the same set as `source`.
bool add_missing_prefixes(const PrefixMessages& source, PrefixMessages& target) {
  std::unordered_set<std::string> source_keys;
  std::unordered_set<std::string> target_keys;
  for (const wire::Prefix& prefix : target) target_keys.insert(prefix.SerializeAsString());
  for (const wire::Prefix& prefix : source) {
    const std::string& key = *source_keys.insert(prefix.SerializeAsString()).first;
    if (target_keys.insert(key).second) *target.Add() = prefix;
  }
  return source_keys.size() == target_keys.size();
}

// A manager uses a summary's protected destinations only under the identifier of its own view.
void unite_setups(const wire::ProbeSetup& source, wire::ProbeSetup& target) {
  if (source.protected_space_id() == target.protected_space_id()) return;
  const int previous_count = target.own_prefixes_size() + target.protected_prefixes_size();
  const bool has_equal_own =
      add_missing_prefixes(source.own_prefixes(), *target.mutable_own_prefixes());
  const bool has_equal_protected =
      add_missing_prefixes(source.protected_prefixes(), *target.mutable_protected_prefixes());
  if (target.own_prefixes_size() + target.protected_prefixes_size() == previous_count) return;
  const std::array ids = {source.protected_space_id(), target.protected_space_id()};
  target.set_protected_space_id(has_equal_own && has_equal_protected
                                    ? source.protected_space_id()
                                    : XXH3_64bits(ids.data(), sizeof(ids)) | 1);
}

}  // namespace

const wire::ProbeSetup& SetupMerger::merge_setup(const NodeId& sender, wire::ProbeSetup setup,
                                                 const std::set<NodeId>& connected_managers) {
  std::erase_if(setups_,
                [&](const auto& entry) { return !connected_managers.contains(entry.first); });
  setups_[sender] = setup;
  for (const auto& [manager, other] : setups_) unite_setups(other, setup);
  if (std::ranges::all_of(setups_, [](const auto& entry) { return entry.second.is_incomplete(); }))
    unite_setups(merged_, setup);
  return merged_ = std::move(setup);
}

}  // namespace bifrost
