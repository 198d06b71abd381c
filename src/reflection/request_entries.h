// The links where the requests of one reflected service enter, with the rule for each and the risk
// that it drops the victim's own queries. docs/reflection.md gives the conditions.
#pragma once

#include "evidence/link_confirmer.h"
#include "incident/planning/lease_set.h"
#include "reflection/own_queries.h"
#include "reflection/reflected_replies.h"

namespace bifrost {

// The requests of one length on one link. Amplification tools repeat a fixed request, so the length
// spares most real queries even if the victim knows nothing of them.
struct RequestEntry {
  LinkKind kind = wire::LINK_KIND_EXTERNAL;
  Peers peers;
  Asn boundary_asn;
  Confirmation confirmation;
  SampleSet evidence;
  wire::RequestRisk risk = wire::REQUEST_RISK_COVERAGE_GAP;
  bool is_forgery_proven = false;
  double offered_pps = 0;
  double peak_pps = 0;
  double own_pps = 0;    // Bounds the victim's own queries among `offered_pps`.
  TimePoint flood_time;  // The latest sign of the requests.
  TimePoint count_time;  // Of the latest answer of the link's probe, or of the rule's drop counter.
  TimePoint drop_time = TimePoint::min();  // When the rule's drop counter last changed.
  uint64_t drop_count = 0;                 // At `drop_time`.

  bool is_boundary() const { return boundary_asn != Asn{}; }
  // False once the requests have ended.
  bool is_active(TimePoint now) const;
};

struct EntryContext {
  const EvidenceWindow& window;  // Its latest round is that of `outcome`, if that has samples.
  const RequestOutcome& outcome;
  const OwnQueries& queries;
  const ReflectorSet& reflectors;
  const LeaseSet& leases;
  // REQUEST_RISK_NONE, or a way out of the victim's member that no probe watches.
  wire::RequestRisk exit_risk = wire::REQUEST_RISK_NONE;
  TimePoint now;
};

class RequestEntries {
 public:
  using Entries = std::map<LimitKey, RequestEntry>;

  // Beyond these, the entry with the oldest sign of requests is replaced if it is not active.
  static constexpr size_t kMaxEntryCount = 256;
  static constexpr size_t kMaxMemberEntryCount = 64;

  explicit RequestEntries(TrafficFilter filter) : filter_(std::move(filter)) {}

  void record_outcome(const EntryContext& context);
  // Adds an entry that another driver has found. Returns false if it exists or there is no room.
  bool inherit_entry(const LimitKey& key, RequestEntry entry, TimePoint now);
  // `key` was an entry of an earlier driver whose report is lost. For a while, the requests of its
  // length on its link count as going to the reflectors, and the sign behind its `risk` holds.
  // Returns false if it is known.
  bool recall_key(const LimitKey& key, wire::RequestRisk risk, TimePoint now);
  // True while a recalled key is no entry again.
  bool has_recalled_keys(TimePoint now) const;

  const Entries& get_entries() const { return entries_; }
  // Returns the service's filter, and then the distinct rules of the active entries.
  std::vector<TrafficFilter> list_counted_filters(TimePoint now) const;

 private:
  // Signs of real queries on a link. They outlast the evidence window.
  struct LinkSigns {
    TimePoint crossing_time = TimePoint::min();
    std::map<uint16_t, TimePoint> other_length_times;
    std::map<TrafficFilter, TimePoint> match_times;  // When a rule last matched a crossing query.
  };

  // Another driver's findings do not date the sign behind `risk`, so its hold time starts again.
  void inherit_sign(const LimitKey& key, wire::RequestRisk risk, TimePoint now);
  void record_counts(const EntryContext& context);
  // Returns the entries that the window confirms, each with its risk by the origin of its samples.
  std::map<LimitKey, wire::RequestRisk> confirm_entries(const DirectedLink& link,
                                                        const LinkRequests& requests,
                                                        const LinkConfirmer& confirmer,
                                                        const EntryContext& context);
  TrafficFilter select_rule(const DirectedLink& link, std::span<const EnteredRequest> requests,
                            bool has_length, const EntryContext& context) const;
  RequestEntry* add_entry(const LimitKey& key, TimePoint now);
  void record_other_requests(const DirectedLink& link, const LinkRequests& requests,
                             const EntryContext& context);
  bool is_shared(const DirectedLink& link, TimePoint now) const;
  // Records the crossings and matches of the victim's queries, and removes the expired signs.
  void update_signs(const LimitKey& key, bool is_crossed, const EntryContext& context);
  // Returns the risk that the signs on the link of `key` show.
  wire::RequestRisk find_link_risk(const LimitKey& key, const EntryContext& context) const;

  TrafficFilter filter_;
  Entries entries_;
  std::map<LimitKey, TimePoint> recalled_keys_;  // With their expiry times.
  std::map<DirectedLink, LinkSigns> signs_;      // Of the links with an entry or a recalled key.
};

}  // namespace bifrost
