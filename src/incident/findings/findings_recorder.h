// Decides when a target's findings are written to the event log. Once a flood is older than the
// digests, no driver can find its entries or its ended limits again.
//
// The driver stores each new name and each change in its set of limits, and the figures at growing
// intervals. A standby stores what the driver has failed to store.
#pragma once

#include <map>
#include <set>

#include "common/token_bucket.h"
#include "incident/incident_replica.h"

namespace bifrost {

class FindingsRecorder {
 public:
  using Replicas = std::map<std::string, std::unique_ptr<IncidentReplica>>;

  // The references must outlive the recorder.
  FindingsRecorder(const Clock& clock, const IncidentCatalog& catalog)
      : clock_(clock), catalog_(catalog) {}

  // Call periodically, and before a replica is removed. Passes the stored limits to `replicas`, and
  // returns the events to append. Findings that fail to reach the catalog are returned again.
  std::vector<wire::IncidentEvent> collect_snapshots(const Replicas& replicas);
  // Keeps the drop counts in a member's `answer` to the close of `primary_id` for the next
  // snapshot.
  void add_final_counts(const std::string& primary_id, Asn asn, const wire::OrderAnswer& answer);
  bool has_final_counts() const { return !final_counts_.empty(); }

 private:
  // The part of the findings whose every change is stored.
  struct Summary {
    std::set<DirectedLink> named_links;
    std::set<std::pair<DirectedLink, uint32_t>> request_entries;  // With the service's port.
    // The drops of the earlier installations, and the final count of the latest one if it has
    // ended.
    std::map<LimitKey, std::pair<uint64_t, std::optional<uint64_t>>> limits;

    void add_findings(const wire::IncidentFindings& findings);
    bool includes(const Summary& other) const;
  };
  struct State {
    TokenBucket budget;
    TimePoint creation_time;
    TimePoint write_time = creation_time;
    TimePoint check_time = creation_time;
    TimePoint complete_time = creation_time;  // When `stored` last lacked nothing.
    uint64_t snapshot_version = 0;
    Summary stored;
    bool is_target = true;
  };

  // The answers to one close. Comparing them with the stored counts decodes the snapshots of all
  // merged records, each of which has its own answers, so they are compared in batches.
  struct FinalCounts {
    std::vector<std::pair<Asn, wire::OrderAnswer>> answers;
    TimePoint due_time = TimePoint::min();
  };

  void collect_final_snapshots(std::vector<wire::IncidentEvent>& events);
  bool is_snapshot_due(const IncidentRecord& record, IncidentReplica& replica, State& state);
  bool lacks_final_findings(const IncidentRecord& record, const IncidentReplica& replica) const;

  const Clock& clock_;
  const IncidentCatalog& catalog_;
  std::map<std::string, State> states_;              // By the record's id.
  std::map<std::string, FinalCounts> final_counts_;  // By the primary's id.
};

}  // namespace bifrost
