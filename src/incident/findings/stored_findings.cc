#include "incident/findings/stored_findings.h"

#include <algorithm>
#include <ranges>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "incident/findings/driver_report.h"
#include "incident/findings/later_findings.h"
#include "incident/findings/limit_history.h"
#include "incident/findings/merged_findings.h"
#include "reflection/reflection_findings.h"

namespace bifrost {
namespace {

constexpr size_t kMaxStoredFindingsBytes = 256 << 10;
constexpr size_t kMaxStoredTimelineBytes = 256 << 10;
constexpr size_t kMaxStoredGapCount = 1024;

std::string serialize_findings(wire::IncidentFindings findings) {
  for (wire::IncidentFindings::Lease& lease : *findings.mutable_limits()) {
    mark_withdrawn(*lease.mutable_status());
  }
  end_reflections(findings);
  findings.clear_redirect();  // The audit log has its history.
  const auto truncate_list = [&](auto* list) {
    while (!list->empty() && findings.ByteSizeLong() > kMaxStoredFindingsBytes) {
      list->erase(list->begin() + list->size() / 2, list->end());
    }
  };
  truncate_list(findings.mutable_limit_history());
  truncate_list(findings.mutable_minor_entries());
  truncate_list(findings.mutable_path());
  truncate_list(findings.mutable_undecided_entries());
  truncate_list(findings.mutable_reentries());
  truncate_list(findings.mutable_boundaries());
  truncate_list(findings.mutable_limits());
  truncate_list(findings.mutable_request_limits());
  truncate_list(findings.mutable_reflections());
  truncate_list(findings.mutable_ingress());
  return findings.SerializeAsString();
}

// A close has the timelines of all targets. Their own snapshots have most of what it omits.
void store_timelines(const TargetTimelines& timelines, FindingsSnapshot& snapshot) {
  size_t byte_count = 0;
  for (const wire::TargetTimeline& timeline : timelines | std::views::values) {
    wire::TargetTimeline& stored = *snapshot.add_timelines() = timeline;
    byte_count += stored.ByteSizeLong();
    if (byte_count <= kMaxStoredTimelineBytes) continue;
    stored.clear_transitions();
    stored.set_is_truncated(true);
  }
}

void load_snapshot(const FindingsSnapshot& snapshot, IncidentView& view,
                   bool includes_history = true) {
  static auto& counter =
      get_counter("incident_decoded_snapshots_total", "Stored findings that were decoded.");
  counter.Increment();
  view.findings.ParseFromString(snapshot.findings());
  view.unreached = decode_unreached(snapshot.unreached());
  if (snapshot.has_peak_pps()) view.peak_rate = PacketRate{snapshot.peak_pps()};
  if (!includes_history) return view.findings.clear_limit_history();
  view.timelines.clear();
  for (const wire::TargetTimeline& timeline : snapshot.timelines()) {
    if (const Result<Prefix> destination = from_wire(timeline.destination()))
      view.timelines[*destination] = timeline;
  }
  view.rate_history.clear();
  for (const auto& point : snapshot.rate_history()) {
    view.rate_history.push_back({from_unix_ms(point.unix_ms()), PacketRate{point.offered_pps()},
                                 PacketRate{point.delivered_pps()}, point.is_offered_unknown(),
                                 point.is_delivered_unknown(), PacketRate{point.other_vector_pps()},
                                 BitRate{point.offered_bps()}, BitRate{point.delivered_bps()}});
  }
}

IncidentView decode_snapshot(const FindingsSnapshot& snapshot, bool includes_history = true) {
  IncidentView view;
  load_snapshot(snapshot, view, includes_history);
  return view;
}

WallTime get_chart_end_time(const IncidentView& view) {
  return view.rate_history.empty() ? WallTime::min() : view.rate_history.back().time;
}

IncidentView decode_snapshot_until(const FindingsSnapshot& snapshot, WallTime end_time) {
  IncidentView view = decode_snapshot(snapshot);
  if (get_chart_end_time(view) > end_time + kMaxClockSkew) remove_later_findings(end_time, view);
  truncate_rate_history(end_time, view);
  return view;
}

// The rates of one destination must not alternate with those of the whole incident in its chart.
// Appends the limit histories to `histories`, because each merge into `view` would copy its own.
void add_record_findings(const IncidentRecord& record, bool is_part, WallTime end_time,
                         IncidentView& view, std::vector<wire::IncidentFindings>& histories) {
  const auto is_within_chart = [&](const RatePoint& point) {
    return point.time <= get_chart_end_time(view) && point.time >= view.rate_history.front().time;
  };
  for (const FindingsSnapshot& snapshot :
       record.snapshots | std::views::values | std::views::reverse) {
    IncidentView earlier = decode_snapshot_until(snapshot, end_time);
    if (is_part) std::erase_if(earlier.rate_history, is_within_chart);
    histories.emplace_back().mutable_limit_history()->Swap(
        earlier.findings.mutable_limit_history());
    add_earlier_findings(earlier, view);
  }
}

}  // namespace

void store_snapshot(const IncidentView& view, FindingsSnapshot& snapshot) {
  snapshot.set_findings(serialize_findings(view.findings));
  store_timelines(view.timelines, snapshot);
  if (view.peak_rate) snapshot.set_peak_pps(view.peak_rate->pps);
  for (UnreachedMember member : view.unreached) {
    const size_t max_gap_count = std::max<size_t>(1, kMaxStoredGapCount / view.unreached.size());
    member.gaps.resize(std::min(member.gaps.size(), max_gap_count));
    *snapshot.add_unreached() = encode_unreached(member);
  }
  for (const RatePoint& point : thin_rate_history(view.rate_history)) {
    auto& message = *snapshot.add_rate_history();
    message.set_unix_ms(to_unix_ms(point.time));
    message.set_offered_pps(static_cast<float>(point.offered.pps));
    message.set_delivered_pps(static_cast<float>(point.delivered.pps));
    message.set_is_offered_unknown(point.is_offered_unknown);
    message.set_is_delivered_unknown(point.is_delivered_unknown);
    message.set_other_vector_pps(static_cast<float>(point.other_vectors.pps));
    message.set_offered_bps(static_cast<float>(point.offered_bits.bps));
    message.set_delivered_bps(static_cast<float>(point.delivered_bits.bps));
  }
}

void add_stored_findings(const IncidentRecord& record, IncidentView& view, bool includes_history) {
  for (const FindingsSnapshot& snapshot :
       record.snapshots | std::views::values | std::views::reverse) {
    add_earlier_findings(decode_snapshot(snapshot, includes_history), view);
  }
}

void load_final_findings(const IncidentCatalog& catalog, const IncidentRecord& primary,
                         IncidentView& view) {
  const FindingsSnapshot* close = catalog.find_final_state(primary);
  if (close == nullptr) return;
  load_snapshot(*close, view);
  const IncidentView closed = view;
  // A replica that lacked the close has continued its chart.
  WallTime end_time = primary.closure->value.time;
  for (const RatePoint& point : closed.rate_history) end_time = std::max(end_time, point.time);
  // The close's writer may have lacked the driver's reports.
  for (const FindingsSnapshot& snapshot : primary.snapshots | std::views::values) {
    IncidentView other = decode_snapshot_until(snapshot, end_time);
    // A merged record has no findings in a close, so its latest snapshot takes their place.
    const bool is_newer = closed.findings.round_count() == 0
                              ? get_chart_end_time(other) >= get_chart_end_time(view)
                              : is_outdated_by(view, other);
    if (view.findings.round_count() == 0 || is_newer) {
      view.findings = std::move(other.findings);
      view.unreached = std::move(other.unreached);
      if (other.peak_rate) view.peak_rate = other.peak_rate;
      view.timelines = std::move(other.timelines);
      view.rate_history = std::move(other.rate_history);
    }
  }
  add_earlier_findings(closed, view);
  std::vector<wire::IncidentFindings> histories;
  for (const IncidentRecord* record : catalog.get_records(primary)) {
    add_record_findings(*record, record->filter.destination != primary.filter.destination, end_time,
                        view, histories);
  }
  truncate_rate_history(end_time, view);
  LimitHistory history;
  // The first merge reserves the entries of `view`, and of equal states the last one stays.
  history.merge_history(view.findings);
  for (const wire::IncidentFindings& other : histories | std::views::reverse)
    history.merge_history(other);
  history.merge_history(view.findings);
  history.write_history(view.findings);
  history.write_totals(view.findings);
  view.rate_history = thin_rate_history(view.rate_history);
}

bool has_final_figures(const IncidentRecord& record) {
  return record.final_state || (!record.snapshots.empty() &&
                                from_unix_ms(record.snapshots.rbegin()->first.time_us / 1000) >=
                                    record.closure->value.time);
}

void truncate_rate_history(WallTime end_time, IncidentView& view) {
  std::erase_if(view.rate_history, [&](const RatePoint& point) { return point.time > end_time; });
}

bool is_outdated_by(const IncidentView& view, const IncidentView& other) {
  constexpr Duration kMaxSnapshotLag = 5s;
  return !other.rate_history.empty() &&
         (view.rate_history.empty() ||
          other.rate_history.back().time - view.rate_history.back().time > kMaxSnapshotLag);
}

}  // namespace bifrost
