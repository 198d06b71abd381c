// A back end that enforces rules. P3 must hold with every Bifrost process dead or frozen, so a
// back end guarantees that a rule ends within `removal_delay` of its expiry without further calls.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/result.h"
#include "lease/rule.h"
#include "lease/rule_scope.h"

namespace bifrost {

struct DataPlaneTraits {
  bool is_router_wide = false;  // Rules cannot match a link.
  bool confirms_rules = true;   // Otherwise, success means only that the rule was announced.
  Duration removal_delay{};
  RuleFeatures features = 0;  // A rule that needs any other is refused, never widened.
  // How much of the enforcer's `max_rules` the rule for a filter uses. Null: 1.
  std::function<size_t(const TrafficFilter&)> get_rule_cost;
  // The directions in which every rule hides its drops; see DataPlane::hides_drops().
  std::set<Direction> hidden_drop_directions;
  RuleScopes scopes;  // Only for a router-wide back end.
};

template <typename Value>
std::vector<LinkId> list_link_ids(const std::map<LinkId, Value>& links) {
  std::vector<LinkId> ids;
  ids.reserve(links.size());
  for (const auto& [id, value] : links) ids.push_back(id);
  return ids;
}

// Operations are allowed only while the back end is available. They take effect in call order, and
// their callbacks run in that order and never during the call. Becoming unavailable discards the
// outstanding callbacks. The first operation after becoming available must be list_rules().
class DataPlane {
 public:
  using AvailabilityHandler = std::function<void(const Result<>& availability)>;
  using Callback = std::function<void(const Result<>& result)>;
  // Each rule's expiry is a lower bound.
  using ListCallback = std::function<void(const std::vector<Rule>& rules)>;

  virtual ~DataPlane() = default;

  // Only the features may change, when the back end becomes available.
  virtual DataPlaneTraits get_traits() const = 0;
  // Call once. The back end starts unavailable, and recovers from failures by itself.
  virtual void start(AvailabilityHandler on_change) = 0;
  // Describes the parts that do not work although the back end is available. When the result
  // changes, the back end reports its availability again.
  virtual std::vector<std::string> list_warnings() const { return {}; }
  // Returns the links that can have a rule, or nullopt if the configuration has no such list.
  virtual std::optional<std::vector<LinkId>> list_links() const { return std::nullopt; }
  // Names the matching packets that may bypass the rule for `match`. Empty if none can.
  virtual std::string describe_bypass(const RuleMatch& /*match*/) const { return {}; }
  // True if the rule for `match` drops packets before a probe on the router can count them.
  virtual bool hides_drops(const RuleMatch& match) const {
    return get_traits().hidden_drop_directions.contains(match.direction);
  }

  // Replaces the rule with the same match without a gap.
  virtual void set_rule(const Rule& rule, Callback on_done) = 0;
  virtual void remove_rule(const RuleMatch& match, Callback on_done) = 0;
  // A failure makes the back end unavailable.
  virtual void list_rules(ListCallback on_done) = 0;
  // Call from a listing's callback. Returns the counters of the rules that this listing was the
  // first to omit, if the back end can still read them.
  virtual DropCounts get_ended_drop_counts() const { return {}; }
};

}  // namespace bifrost
