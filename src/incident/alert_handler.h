// Admits alerts, writes them to their targets and answers them.
#pragma once

#include "incident/batch_runner.h"
#include "incident/findings/incident_view.h"
#include "incident/incident_lifecycle.h"

namespace bifrost {

// Runs exactly once, never during the call, and after the change is durable.
using ChangeCallback = std::function<void(Result<IncidentChange>)>;

// `on_done` may be null.
void post_change_result(EventLoop& loop, ChangeCallback on_done, Result<IncidentChange> result);
Result<> validate_rate(std::string_view name, std::optional<PacketRate> rate);

class AlertHandler {
 public:
  // `lifecycle` must outlive the handler.
  AlertHandler(const IncidentContext& context, IncidentLifecycle& lifecycle);

  // See IncidentService. The replies to a batch have only the id of their incident.
  void submit_alert(const Alert& alert, ChangeCallback on_done);
  void submit_alerts(std::vector<Alert> alerts, const ChangeCallback& on_done);

  // Call periodically, and when findings have changed.
  void reply_to_alerts();
  void schedule_replies();
  bool has_pending_alerts() const { return !pending_alerts_.empty(); }
  // Another replica may know the latest event, and close the incident before the next one.
  void clear_repeat_times() { repeat_times_.clear(); }

 private:
  // An alert whose reply waits for the disks, the flood's vector or an answer from any node.
  struct PendingAlert {
    Alert alert;
    Version version;
    std::string id;      // Of the record that it opened or joined.
    std::string own_id;  // Of the record that it opens, at once or if a close ends the joined one.
    bool is_new = false;
    TimePoint start_time;
    ChangeCallback on_done;
    bool needs_view = true;                        // Otherwise the reply's view has only its id.
    std::optional<Result<Durability>> durability;  // Absent until the store has answered.
  };
  // A view visits every merged record, so the replies of one pass share it. By incident id.
  using Views = std::map<std::string, IncidentView>;

  void start_alert(const Alert& alert, ChangeCallback on_done, bool needs_view);

  Result<> admit_alert(const Alert& alert);
  Result<> check_later_close(const Alert& alert, Version version) const;
  Result<> write_alert(PendingAlert& pending);
  void join_incident(const PendingAlert& pending, const IncidentRecord& covering);
  void confirm_alert(const std::shared_ptr<PendingAlert>& pending, bool may_rewrite);
  // Absent while the reply must wait.
  std::optional<Result<IncidentChange>> build_reply(PendingAlert& pending, Views& views);
  const IncidentView& get_view(const IncidentRecord& incident, Views& views) const;
  void record_answered_id(const PendingAlert& pending);
  void record_refusal(const PendingAlert& pending);
  void record_acceptance(const PendingAlert& pending);

  IncidentContext context_;
  EventLoop& loop_;
  IncidentStore& store_;
  const IncidentCatalog& catalog_;
  IncidentLifecycle& lifecycle_;
  BatchRunner batch_runner_{loop_};
  // Of the latest event of a repeated alert, by the joined record's id, the filter and the actor.
  std::map<std::tuple<std::string, TrafficFilter, std::string>, TimePoint> repeat_times_;
  std::vector<std::shared_ptr<PendingAlert>> pending_alerts_;
  bool has_scheduled_replies_ = false;
  TimePoint earliest_reply_time_ = TimePoint::min();
  Timer reply_timer_;
};

}  // namespace bifrost
