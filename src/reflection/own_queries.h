// What the victim knows about its real queries to a reflected service. A rule cannot tell them from
// forged requests, so it may be placed only where they do not pass, or if it matches none of them.
#pragma once

#include <deque>

#include "reflection/reflected_replies.h"
#include "reflection/request_round.h"
#include "reflection/sample_origins.h"

namespace bifrost {

// If none of this many queries has a property, under 1% do, with a confidence of 95%.
inline constexpr size_t kMinCheckedQueryCount = 300;

// The victim's queries in an evidence window, at the links where one rule would apply.
struct QueryCrossings {
  bool is_crossed = false;  // False matches do not explain the matches.
  bool is_unknown = false;  // A gap or a possibly false match leaves it open.
};

// With `is_router_wide`, the rule applies in that direction of every link of its member.
QueryCrossings find_query_crossings(const EvidenceWindow& window, const DirectedLink& link,
                                    bool is_router_wide);

class OwnQueries {
 public:
  // Without a profile, they are unknown.
  void set_normal_replies(std::optional<NormalReplies> replies) { normal_ = replies; }
  double get_normal_pps() const { return normal_ ? normal_->pps : 0; }

  // `outcome` is of the latest round, whose samples span `duration`. Call again for an update.
  void record_outcome(const RequestOutcome& outcome, Duration duration);

  // The latest round had every own probe's samples and lookups.
  bool is_complete() const { return is_complete_; }
  // The probes see about as many queries as the victim normally gets replies.
  bool are_visible(TimePoint now) const;
  // True if so many queries are known that a rule which matches none spares 99% of them.
  bool has_enough_samples() const { return queries_.size() >= kMinCheckedQueryCount; }
  // Returns the fraction of the known queries that `rule` matches.
  double compute_matched_fraction(const TrafficFilter& rule) const;
  // Of the latest round with a query, or TimePoint::min().
  TimePoint get_query_time() const { return query_time_; }
  // True if `input` differs from a known query only in what a NAT or a firewall rewrites.
  bool has_rewritten_query(const DigestInput& input) const;

 private:
  std::optional<NormalReplies> normal_;
  std::deque<DigestInput> queries_;  // The latest ones, oldest first.
  std::shared_ptr<const RoundResult> recorded_round_;
  bool is_complete_ = false;
  size_t latest_count_ = 0;
  Duration latest_duration_{};
  TimePoint query_time_ = TimePoint::min();  // Of the latest round with a query.
};

}  // namespace bifrost
