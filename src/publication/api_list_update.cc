#include "publication/api_list_update.h"

#include <algorithm>

#include "roster/prefix_lists.h"

namespace bifrost {
namespace {

// Holds the largest request, and leaves room for the chunk hashes of the largest list.
constexpr size_t kMaxListedChangeBytes = 80 << 10;
constexpr size_t kChangeHeaderBytes = 32;

bool alters_list(const ApiListChange& change, const std::vector<Prefix>& prefixes) {
  return std::ranges::binary_search(prefixes, change.prefix) != change.is_added;
}

// A replica that lacked one of these changes would undo it. The published ones precede the
// proposed ones, so that two replicas do not replace each other's for ever.
void list_unconfirmed_changes(const std::vector<Prefix>& prefixes, ApiListUpdate& update) {
  enum class Priority { kProposed, kPublished, kApplied };
  std::vector<std::tuple<Priority, Version, bool, Prefix>> candidates;
  for (const ApiListChange& change : update.changes) {
    const bool is_effective = alters_list(change, prefixes);
    if (!is_effective && !change.is_published) continue;
    Priority priority = change.is_published ? Priority::kPublished : Priority::kProposed;
    if (is_effective && change.is_applied) priority = Priority::kApplied;
    candidates.emplace_back(priority, change.version, change.is_added, change.prefix);
  }
  std::ranges::sort(candidates, std::greater());
  std::map<std::pair<Version, bool>, std::vector<Prefix>> groups;
  size_t byte_count = 0;
  for (const auto& [priority, version, is_added, prefix] : candidates) {
    byte_count += 2 + prefix.address.get_bytes().size();
    if (!groups.contains({version, is_added})) byte_count += kChangeHeaderBytes;
    if (byte_count > kMaxListedChangeBytes) break;
    groups[{version, is_added}].push_back(prefix);
    update.has_new_changes |= priority != Priority::kPublished;
  }
  for (auto& [key, group] : groups) {
    sort_and_deduplicate(group);
    wire::PrefixChange& message = *update.content.add_unconfirmed_changes();
    message.set_time_us(key.first.time_us);
    message.set_writer_id(key.first.writer_id);
    message.set_is_added(key.second);
    message.set_prefixes(pack_prefixes(group));
  }
}

}  // namespace

void compute_update(ApiListUpdate& update) {
  std::vector<Prefix> prefixes = join_chunks(update.chunks);
  for (const std::string& part : update.parts) std::ignore = unpack_prefixes(part, prefixes);
  if (update.lists_changes) list_unconfirmed_changes(prefixes, update);
  std::map<Prefix, bool> changes;  // True: added.
  for (const ApiListChange& change : update.changes) {
    if (change.is_applied) changes[change.prefix] = change.is_added;
  }
  std::erase_if(prefixes, [&](const Prefix& prefix) { return changes.contains(prefix); });
  const auto kept_count = std::ssize(prefixes);
  for (const auto& [prefix, is_added] : changes) {
    if (is_added) prefixes.push_back(prefix);
  }
  std::inplace_merge(prefixes.begin(), prefixes.begin() + kept_count, prefixes.end());
  update.chunks = split_into_chunks(prefixes);
}

std::vector<ApiListChange> decode_changes(const wire::Publication& content) {
  std::vector<ApiListChange> changes;
  for (const wire::PrefixChange& message : content.unconfirmed_changes()) {
    std::vector<Prefix> prefixes;
    if (!unpack_prefixes(message.prefixes(), prefixes)) continue;
    for (const Prefix& prefix : prefixes)
      changes.push_back({prefix, {message.time_us(), message.writer_id()}, message.is_added()});
  }
  return changes;
}

}  // namespace bifrost
