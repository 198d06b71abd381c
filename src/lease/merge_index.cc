#include "lease/merge_index.h"

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr size_t kMaxPairsPerRequester = kMaxMergedIncidentIdCount;
constexpr double kPairsPerSecond = 1;  // The log is never pruned.

}  // namespace

MergeIndex::MergeIndex(const Clock& clock, EventLog& event_log)
    : clock_(clock), event_log_(event_log) {
  event_log_.subscribe([this](const wire::Event& event) {
    const wire::IncidentMerge& merge = event.incident_merge();
    for (const std::string& id : merge.merged_incident_ids()) {
      add_pair(get_merges(Asn{merge.requester_asn()}), {merge.incident_id(), id});
    }
  });
}

void MergeIndex::record_merges(const Lease& lease, const std::vector<std::string>& merged_ids) {
  RequesterMerges& merges = get_merges(lease.requester);
  wire::Event event;
  wire::IncidentMerge& merge = *event.mutable_incident_merge();
  for (const std::string& id : merged_ids) {
    const IdPair pair{lease.incident_id, id};
    if (id == lease.incident_id || merges.pairs.contains(pair)) continue;
    if (!merges.write_budget.take_token(kPairsPerSecond, clock_.now())) break;
    add_pair(merges, pair);
    merge.add_merged_incident_ids(id);
  }
  if (merge.merged_incident_ids().empty()) return;
  merge.set_requester_asn(lease.requester.value);
  merge.set_incident_id(lease.incident_id);
  event.set_actor(to_string(lease.requester));
  event_log_.append_with_retry(std::move(event), nullptr);
}

std::vector<std::string> MergeIndex::list_merged_ids(const Lease& lease) const {
  const auto merges = requesters_.find(lease.requester);
  if (merges == requesters_.end()) return {};
  const std::set<IdPair>& pairs = merges->second.pairs;
  std::vector<std::string> ids;
  for (auto pair = pairs.lower_bound({lease.incident_id, ""});
       pair != pairs.end() && pair->first == lease.incident_id; ++pair) {
    ids.push_back(pair->second);
  }
  return ids;
}

MergeIndex::RequesterMerges& MergeIndex::get_merges(Asn requester) {
  return requesters_.try_emplace(requester, TokenBucket(kMaxPairsPerRequester, clock_.now()))
      .first->second;
}

void MergeIndex::add_pair(RequesterMerges& merges, const IdPair& pair) {
  if (!merges.pairs.insert(pair).second) return;
  merges.pairs.emplace(pair.second, pair.first);
  merges.eviction_order.push_back(pair);
  if (merges.eviction_order.size() <= kMaxPairsPerRequester) return;
  const IdPair& oldest = merges.eviction_order.front();
  merges.pairs.erase(oldest);
  merges.pairs.erase({oldest.second, oldest.first});
  merges.eviction_order.pop_front();
}

}  // namespace bifrost
