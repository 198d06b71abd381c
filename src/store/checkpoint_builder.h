// The event log is also the audit log, so no event is deleted. A checkpoint lets a start skip the
// old events that no longer affect any state: those of closed incidents, and lease audit records.
// It holds copies of the others, so subscribers need no stored format of their own.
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
    std::vector<wire::Event> events;
  };

  void fold_event(const wire::Event& event);
  void close_incident(const std::string& id, const wire::Event& event);

  std::map<uint64_t, wire::LogCheckpoint::Writer> writers_;
  std::map<std::string, Incident> incidents_;
  std::deque<wire::Event> decisions_;
};

}  // namespace bifrost
