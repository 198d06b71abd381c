// The event log is also the audit log, so no event is deleted. A checkpoint lets a start skip the
// old events that no longer affect any state: replaced changes, those of incidents that the catalog
// has removed, and all but the latest lease audit records. It holds copies of the others, so
// subscribers need no stored format of their own.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "proto/event.pb.h"

namespace bifrost {

class CheckpointBuilder {
 public:
  explicit CheckpointBuilder(const wire::LogCheckpoint& previous);

  // Call in EventOrder, with the events after the previous checkpoint.
  void add_event(const wire::Event& event);
  // `logical_time` is that of the last event.
  wire::LogCheckpoint build_checkpoint(uint64_t logical_time) const;

 private:
  struct Incident {
    bool is_opened = false;
    bool is_closed = false;
    bool has_findings = true;
    std::map<std::string, wire::Event> events;  // An event replaces an earlier one with its key.
  };

  void fold_event(const wire::Event& event);
  void add_change(const wire::Event& event);
  void close_incident(const wire::IncidentEvent& close);
  static void remove_findings(Incident& incident);

  std::map<uint64_t, wire::LogCheckpoint::Writer> writers_;
  std::map<std::string, Incident> incidents_;
  std::deque<std::vector<std::string>> closed_ids_;  // Of each close, oldest first.
  size_t closed_id_count_ = 0;
  std::deque<wire::Event> decisions_;
  std::deque<wire::Event> lease_records_;
  std::deque<wire::Event> merges_;
};

}  // namespace bifrost
