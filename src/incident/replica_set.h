// The other manager replicas of the local member, and their order of succession for each incident.
#pragma once

#include <string>
#include <vector>

#include "common/transport.h"
#include "roster/roster.h"

namespace bifrost {

class ReplicaSet {
 public:
  ReplicaSet(Transport& transport, const RosterHolder& roster)
      : transport_(transport), roster_(roster) {}

  const std::string& get_local_name() const { return transport_.get_local_node().name; }
  std::vector<std::string> get_other_names() const;
  bool is_responsive(const std::string& name) const;
  bool has_responsive_replica() const;
  // For the local member's probes and enforcers.
  bool reaches_nodes(const std::vector<NodeId>& nodes) const;
  // True if every connected replica understands wire::RateUpdate.
  bool accepts_rate_updates() const;
  void send_ping(const std::string& name) { transport_.send_ping(get_node(name)); }
  // True if `name` is disconnected, or has sent nothing for `margin` after a ping's reply was due.
  bool has_missed_ping(const std::string& name, Duration margin) const;
  // The largest PeerStatus::overload_allowance of the connected replicas.
  Duration get_overload_allowance() const;

  // Rendezvous hashing: true if `name` ranks before the local replica for `incident_id`.
  bool precedes_local(const std::string& name, const std::string& incident_id) const;

  // Call when another replica resumes an incident that this one took over for its lack of CPU time.
  void record_failed_takeover(TimePoint time) { failed_takeover_time_ = time; }
  TimePoint get_failed_takeover_time() const { return failed_takeover_time_; }

  bool send_message(const std::string& name, const wire::Envelope& message);

 private:
  NodeId get_node(const std::string& name) const;

  Transport& transport_;
  const RosterHolder& roster_;
  TimePoint failed_takeover_time_ = TimePoint::min();
};

}  // namespace bifrost
