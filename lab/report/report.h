// Compares a history with the ground truth of its scenario, and measures the main job.
#pragma once

#include "lab/report/timing.h"

namespace bifrost::lab {

struct Violation {
  std::string promise;  // A name from docs/promises.md, such as "P1" or "deadline".
  std::string message;

  bool operator==(const Violation&) const = default;
};

// A link on which the flood of one alert really enters. Times count from the sending of the alert,
// or from the entry's start if that is later.
struct EntryReport {
  Asn asn;
  std::string link;
  Vector vector = wire::VECTOR_ANY;
  double share = 0;
  double pps = 0;  // At its peak.
  // Why the deadlines do not apply, such as "minor" or "unreachable". Empty if they do.
  std::string exemption;
  bool is_in_band = false;               // Large enough for L4, but none of its conditions holds.
  std::optional<double> reported_share;  // When first named.
  std::optional<double> named_s;         // By the first poll that showed it.
  // By the manager's timeline, or else `named_s`. No deadline depends on it.
  std::optional<double> timeline_named_s;
  std::optional<double> limited_s;
};

struct IncidentReport {
  std::string alert;
  Asn asn;
  Prefix destination;
  int status = 0;
  double sent_s = 0;
  double acknowledged_s = 0;
  std::vector<EntryReport> entries;  // Largest first.
  // For the last entry without an exemption. Absent if there is none or one was missed.
  std::optional<double> named_s;
  std::optional<double> timeline_named_s;
  std::optional<double> limited_s;
  // One-way delay from the victim to the farthest of those entries, from round_trip_ms.
  double propagation_delay_s = 0;
  // Delivered to the destination in the last whole second before the alert, and from 1 s after
  // limited_s until the flood stops. The fractions cover the second interval.
  std::optional<double> delivered_before_pps;
  std::optional<double> delivered_after_pps;
  std::optional<double> flood_removed_fraction;
  std::optional<double> legitimate_lost_fraction;
};

struct LossCounts {
  double offered_count = 0;
  double lost_count = 0;

  std::optional<double> get_fraction() const {
    return offered_count > 0 ? std::optional(lost_count / offered_count) : std::nullopt;
  }
};

// The traffic of a link while it had a rule. Connections may also fail at the victim.
struct LinkReport {
  Asn asn;
  std::string link;
  std::string direction;
  LossCounts flood;
  LossCounts legitimate;
  LossCounts connections;
};

// The forged requests of one flow. Times count from the first alert for its source, or from the
// flow's start if that is later, and are those of the last of its entries.
struct ReflectionReport {
  std::string flow;
  std::optional<double> named_s;
  std::optional<double> limited_s;
  // From the first whole second after limited_s until the flow stops.
  std::optional<double> ceased_reply_fraction;
  // From the alert: of the victim's own queries to the same port, and of the replies to those.
  LossCounts queries;
  LossCounts answers;
};

// Entries on which the promises allow any verdict, and what became of their packets.
struct BandCounts {
  int entry_count = 0;
  int limited_count = 0;
  LossCounts packets;
};

struct BandReport {
  int due_count = 0;        // Entries to which L4 applied.
  int protected_count = 0;  // Entries without a flood that L2 protected throughout.
  BandCounts flooded;
  BandCounts floodless;

  void add_report(const BandReport& other);
};

struct RequestCounts {
  int64_t sent_count = 0;
  int64_t answered_count = 0;
  int64_t complete_count = 0;
  int64_t busy_count = 0;
};

// Per second, over the processes of one role.
struct RateSummary {
  double sum = 0;
  double max = 0;
};

struct UsageReport {
  std::string role;
  double start_s = 0;
  double stop_s = 0;
  int process_count = 0;
  // These three are the largest of one process at `stop_s`.
  int64_t peak_resident_bytes = 0;
  int64_t descriptor_count = 0;
  int64_t disk_bytes = 0;
  RateSummary cores;
  std::map<std::string, RateSummary> counter_rates;
};

struct Report {
  std::vector<Violation> violations;
  // Obligations that were still open when the scenario ended before their deadline.
  std::vector<Violation> unchecked;
  std::vector<IncidentReport> incidents;
  std::vector<LinkReport> links;
  std::vector<ReflectionReport> reflections;
  BandReport band;
  int innocent_limit_count = 0;     // Rules on links without their flood, in the band or not.
  int64_t traced_packet_count = 0;  // In the results of traces and query loads.
  int64_t false_match_count = 0;
  RequestCounts traces;
  RequestCounts queries;
  std::vector<UsageReport> usage;
  TimingReport timing;

  // True if an entry that is due still lacks its name or limit, so that the run shows no progress.
  bool is_inconclusive() const;
};

// `events` must be ordered by time. Fails if they are not a history of `scenario`.
Result<Report> check_history(const Scenario& scenario, const std::vector<Json>& events);

// Returns the nearest-rank quantile, or nothing if `values` is empty.
std::optional<double> compute_quantile(std::vector<double> values, double fraction);
// Returns the quantile of `field` over the incidents that have it.
std::optional<double> compute_quantile(const std::vector<IncidentReport>& incidents,
                                       std::optional<double> IncidentReport::* field,
                                       double fraction);

Json convert_report(const Report& report);
std::string format_band(const BandReport& band);
std::string format_report(const Report& report);

}  // namespace bifrost::lab
