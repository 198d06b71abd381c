// Whether an exporter's records cover one of its links. An exporter may be several processes or
// line cards, which fail separately, and may report the same packets in several protocols.
#pragma once

#include <array>
#include <map>
#include <set>

#include "flow/export_activity.h"
#include "flow/flow_decoder.h"

namespace bifrost {

struct ExportSession {
  TimePoint start_time;
  TimePoint receipt_time = start_time;  // Of its latest datagram, usable or not.
  ExportActivity activity;
  std::optional<uint32_t> next_sequence_number;
};
using ExportSessions = std::map<SessionKey, ExportSession>;

class LinkCoverage {
 public:
  explicit LinkCoverage(TimePoint now) : start_time_(now) {}

  // Returns false if a preferred protocol also reports that interface and address family.
  bool accept_record(const SessionKey& session, const FlowRecord& record, TimePoint now);
  void reject_record() { ++rejected_count_; }
  // Call periodically.
  void update_sessions(const ExportSessions& sessions, TimePoint now);

  // Since when it has been covered. Absent while it is not.
  std::optional<TimePoint> find_start_time() const {
    return is_covered_ ? std::optional(start_time_) : std::nullopt;
  }
  // True if a session of the link has fallen silent, as one of a LAG's line cards may.
  bool has_silent_session() const { return has_silent_session_; }
  // The latest of its sessions. Absent if none has reported it.
  std::optional<TimePoint> find_covered_time(const ExportSessions& sessions) const;

 private:
  // Headers of sFlow, IPFIX and NetFlow, and then flows of IPFIX and NetFlow.
  static constexpr size_t kFormatCount = 5;

  std::set<SessionKey> sessions_;  // Those that have reported the link.
  // By ifIndex and whether it is IPv6, and then by format in order of preference.
  std::map<std::pair<uint32_t, bool>, std::array<std::optional<TimePoint>, kFormatCount>>
      format_times_;
  TimePoint accept_time_ = TimePoint::min();
  uint64_t rejected_count_ = 0;  // Since `accept_time_`.
  bool is_covered_ = true;
  bool has_silent_session_ = false;
  TimePoint start_time_;
};

}  // namespace bifrost
