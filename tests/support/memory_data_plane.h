// A router in memory that expires its rules by itself. It can outlive its enforcers.
#pragma once

#include <map>

#include "dataplane/data_plane.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {

class MemoryDataPlane final : public DataPlane {
 public:
  explicit MemoryDataPlane(SimulatedLoop& loop) : loop_(loop) {}

  DataPlaneTraits get_traits() const override { return traits; }
  void start(AvailabilityHandler on_change) override {
    on_change_ = std::move(on_change);
    set_available(is_available_);
  }
  std::string describe_bypass(const RuleMatch& /*match*/) const override { return bypass; }
  std::optional<std::vector<LinkId>> list_links() const override { return links; }
  void set_rule(const Rule& rule, Callback on_done) override {
    ++set_count;
    Result<> result;
    if (rule.match.is_count_only) {
      counting_rules[rule.match] = rule;
    } else if (get_rules().size() >= capacity && !rules_.contains(rule.match)) {
      result = make_input_error("the router is full");
    } else {
      rules_[rule.match] = rule;
    }
    send_reply([=] { on_done(result); });
  }
  void remove_rule(const RuleMatch& match, Callback on_done) override {
    rules_.erase(match);
    counting_rules.erase(match);
    drop_counts.erase(match);
    send_reply([=] { on_done({}); });
  }
  void list_rules(ListCallback on_done) override {
    std::vector<Rule> rules;
    std::map<RuleMatch, Rule> all_rules = get_rules();
    all_rules.insert(counting_rules.begin(), counting_rules.end());
    for (const auto& [match, rule] : all_rules) {
      rules.push_back(rule);
      if (drop_counts.contains(match)) rules.back().dropped_packet_count = drop_counts.at(match);
    }
    send_reply([=, this, counts = std::exchange(unlisted_drop_counts, {})] {
      ended_drop_counts_ = counts;
      on_done(rules);
    });
  }
  DropCounts get_ended_drop_counts() const override { return ended_drop_counts_; }

  // The rules in force that can drop.
  std::map<RuleMatch, Rule>& get_rules() {
    std::erase_if(rules_, [this](const auto& entry) { return entry.second.expiry <= loop_.now(); });
    return rules_;
  }
  void set_available(bool is_available) {
    is_available_ = is_available;
    ++connection_number_;
    send_reply([this] {
      if (on_change_) on_change_(is_available_ ? Result<>() : make_input_error("connection lost"));
    });
  }
  // Call when the enforcer is destroyed.
  void detach_enforcer() {
    on_change_ = nullptr;
    ++connection_number_;
  }

  std::optional<std::vector<LinkId>> links;
  std::string bypass;
  std::map<RuleMatch, Rule> counting_rules;
  DataPlaneTraits traits{.features = kAllRuleFeatures};
  Duration reply_delay = 1ms;
  size_t capacity = SIZE_MAX;
  size_t set_count = 0;
  std::map<RuleMatch, std::optional<uint64_t>> drop_counts;  // For the listings.
  DropCounts unlisted_drop_counts;  // Of ended rules, for the next listing.

 private:
  void send_reply(std::function<void()> callback) {
    loop_.post_after(reply_delay,
                     [this, number = connection_number_, callback = std::move(callback)] {
                       if (number == connection_number_) callback();
                     });
  }

  SimulatedLoop& loop_;
  AvailabilityHandler on_change_;
  bool is_available_ = true;
  uint64_t connection_number_ = 0;
  std::map<RuleMatch, Rule> rules_;
  DropCounts ended_drop_counts_;
};

}  // namespace bifrost
