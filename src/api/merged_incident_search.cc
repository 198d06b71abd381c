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

  void add_record(const wire::LeaseEvent& record) {
    const auto& merged_ids = record.merged_incident_ids();
    if (merged_ids.empty() || record.leases().empty() ||
        incident_ids.size() > kMaxMergedIncidentIdCount) {
      return;
    }
    const wire::LeaseStatus& lease = record.leases(0);
    if (requester && requester->value != lease.requester_asn()) return;
    const auto is_known = [this](const std::string& id) { return incident_ids.contains(id); };
    if (!is_known(lease.incident_id()) && std::ranges::none_of(merged_ids, is_known)) return;
    incident_ids.insert(lease.incident_id());
    incident_ids.insert(merged_ids.begin(), merged_ids.end());
  }
};

void scan_lease_records(ReplicatedLog& log, const std::shared_ptr<MergedIncidentSearch>& search) {
  const size_t known_count = search->incident_ids.size();
  const auto add_event = [search](const wire::Event& event) {
    search->add_record(event.lease());
    return false;
  };
  log.read_backward(
      {}, 1, add_event,
      [&log, search, known_count](const Result<std::vector<wire::Event>>& result) {
        if (!result) return search->on_done(tl::make_unexpected(result.error()));
        if (search->incident_ids.size() > known_count && ++search->scan_count < kMaxScanCount) {
          return scan_lease_records(log, search);
        }
        search->on_done(std::move(search->incident_ids));
      });
}

}  // namespace

void find_merged_incident_ids(ReplicatedLog& log, const std::string& incident_id,
                              std::optional<Asn> requester, IncidentIdsCallback on_done) {
  scan_lease_records(log, std::make_shared<MergedIncidentSearch>(std::set{incident_id}, requester,
                                                                 std::move(on_done)));
}

}  // namespace bifrost
