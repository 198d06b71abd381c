#include "api/merged_incident_search.h"

#include <algorithm>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

// From a host to its aggregate, from that to the prefix, and from that to the other hosts.
constexpr int kMaxScanCount = 3;

struct MergedIncidentSearch {
  std::set<std::string> incident_ids;
  std::optional<Asn> requester;
  IncidentIdsCallback on_done;
  int scan_count = 0;

  void add_merge(const std::string& id,
                 const google::protobuf::RepeatedPtrField<std::string>& merged_ids) {
    if (merged_ids.empty() || incident_ids.size() > kMaxMergedIncidentIdCount) return;
    const auto is_known = [this](const std::string& each) { return incident_ids.contains(each); };
    if (!is_known(id) && std::ranges::none_of(merged_ids, is_known)) return;
    incident_ids.insert(id);
    incident_ids.insert(merged_ids.begin(), merged_ids.end());
  }

  void add_event(const wire::Event& event) {
    if (!requester)
      add_merge(event.incident().incident_id(), event.incident().closed().merged_incident_ids());
    if (event.lease().leases().empty()) return;
    const wire::LeaseStatus& lease = event.lease().leases(0);
    if (!requester || requester->value == lease.requester_asn())
      add_merge(lease.incident_id(), event.lease().merged_incident_ids());
  }
};

void scan_merge_records(ReplicatedLog& log, const std::shared_ptr<MergedIncidentSearch>& search) {
  const size_t known_count = search->incident_ids.size();
  const auto add_event = [search](const wire::Event& event) {
    search->add_event(event);
    return false;
  };
  log.read_backward(
      {}, 1, add_event,
      [&log, search, known_count](const Result<std::vector<wire::Event>>& result) {
        if (!result) return search->on_done(tl::make_unexpected(result.error()));
        if (search->incident_ids.size() > known_count && ++search->scan_count < kMaxScanCount) {
          return scan_merge_records(log, search);
        }
        search->on_done(std::move(search->incident_ids));
      });
}

}  // namespace

void find_merged_incident_ids(ReplicatedLog& log, const std::string& incident_id,
                              std::optional<Asn> requester, IncidentIdsCallback on_done) {
  scan_merge_records(log, std::make_shared<MergedIncidentSearch>(std::set{incident_id}, requester,
                                                                 std::move(on_done)));
}

}  // namespace bifrost
