// Bounds the registers of closed incidents, and deletes nothing that is still in effect.
//
// The store evicts old tombstones, after which an old disk or event could restore an opening
// without its close. So a wire::RetentionHorizon follows the deletions, and stands for all of them.
#pragma once

#include <optional>

#include "catalog/incident_catalog.h"
#include "common/callback_guard.h"
#include "common/event_loop.h"

namespace bifrost {

// An alert and a close for each closed identifier that is kept.
inline constexpr size_t kMaxClosedTargetRegisterCount = 2 * kMaxClosedRecordCount;

class IncidentRetention {
 public:
  // `catalog` must see the changes of `registers`. All must outlive this object.
  IncidentRetention(EventLoop& loop, RegisterStore& registers, const EventLog& log,
                    const IncidentCatalog& catalog)
      : loop_(loop), registers_(registers), log_(log), catalog_(catalog) {}

  // Call periodically.
  void delete_old_registers();

 private:
  void delete_identifier(const std::string& id);
  void delete_old_target_registers();
  void schedule_horizon();
  // `read_time_us` is the version time at the start of a successful quorum read.
  void advance_horizon(uint64_t read_time_us);

  EventLoop& loop_;
  RegisterStore& registers_;
  const EventLog& log_;
  const IncidentCatalog& catalog_;
  size_t next_pruning_size_ = 0;        // Of the target table.
  std::optional<Timer> horizon_timer_;  // Present until the end of its quorum read.
  CallbackGuard guard_;
};

}  // namespace bifrost
