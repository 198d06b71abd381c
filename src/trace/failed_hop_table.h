// The failed hops that a manager's own requests have found, kept so that later requests avoid them
// from the start. A relay's report is unsigned, and any relay above it may have invented it. A
// failure is confirmed when the member at the hop's near end states it in a signed answer.
//
// Holds at most one entry per directed edge of the roster's graph.
#pragma once

#include <map>

#include "common/clock.h"
#include "trace/routing.h"

namespace bifrost {

// In hops. Each cost outweighs any usual number of the smaller ones. A suspect costs more than a
// reported hop, or it could keep a route to itself by reporting that all the others have failed.
inline constexpr uint64_t kUnreachedRelayCost = uint64_t{1} << 6;  // One hop to it has failed.
inline constexpr uint64_t kDownRelayCost = uint64_t{1} << 10;      // Several have.
inline constexpr uint64_t kReportedHopCost = uint64_t{1} << 14;
inline constexpr uint64_t kSuspectRelayCost = uint64_t{1} << 22;
inline constexpr uint64_t kConfirmedHopCost = uint64_t{1} << 44;

class FailedHopTable {
 public:
  // Longer than the interval between an incident's rounds, whose answers refresh the table.
  static constexpr Duration kEntryLifetime = 60s;

  explicit FailedHopTable(const Clock& clock) : clock_(clock) {}

  // `hop` is an edge of the roster's graph.
  void add_report(Hop hop) { report_times_[hop] = clock_.now(); }
  // Applies the statement of `member`, made after `request_time`, that it can reach each of its
  // neighbors except `unavailable_asns`.
  void apply_statement(const Member& member, std::vector<Asn> unavailable_asns,
                       TimePoint request_time);
  void remove_expired_entries();

  // True when a hop of `path` was reported or confirmed at or after `min_time`.
  bool has_failed_hop(const HopPath& path, TimePoint min_time = TimePoint::min()) const;
  bool has_confirmed_hop(const HopPath& path, TimePoint min_time) const;

  // The result's `relays` are the far ends of the failed hops, which are probably down.
  RouteCosts compute_costs() const;

 private:
  const Clock& clock_;
  std::map<Hop, TimePoint> report_times_;  // Includes the confirmed hops.
  std::map<Hop, TimePoint> confirmation_times_;
};

}  // namespace bifrost
