// Enforces rules in the local Linux kernel, which expires them by itself.
//
// The kernel accepts only relative timeouts, and the process can freeze between computing one and
// submitting it. So a change takes two transactions: the first starts the timeout of an unused
// gate, and the second, which runs only if the first was on time, makes the limit use that gate.
#pragma once

#include <functional>
#include <memory>

#include "common/event_loop.h"
#include "dataplane/data_plane.h"
#include "dataplane/nftables_listing.h"
#include "dataplane/routed_interface.h"

namespace bifrost {

NftablesRunner create_libnftables_runner();

class NftablesDataPlane final : public DataPlane {
 public:
  // `run_script` is called only on the loop's background thread.
  NftablesDataPlane(EventLoop& loop, NftablesConfig config, NftablesRunner run_script)
      : loop_(loop),
        configured_interfaces_(config.interfaces),
        config_(std::move(config)),
        run_script_(std::move(run_script)) {}

  DataPlaneTraits get_traits() const override;
  void start(AvailabilityHandler on_change) override;
  std::vector<std::string> list_warnings() const override;
  std::string describe_bypass(const RuleMatch& match) const override;
  bool hides_drops(const RuleMatch& match) const override {
    return DataPlane::hides_drops(match) || hidden_drop_links_.contains(match.link);
  }
  std::optional<std::vector<LinkId>> list_links() const override {
    return list_link_ids(reloaded_interfaces_.value_or(configured_interfaces_));
  }
  // Keeps the rules of the links whose interfaces are unchanged.
  void set_links(std::map<LinkId, std::string> interfaces);
  void set_rule(const Rule& rule, Callback on_done) override;
  void remove_rule(const RuleMatch& match, Callback on_done) override;
  void list_rules(ListCallback on_done) override;
  DropCounts get_ended_drop_counts() const override { return ended_drop_counts_; }

 private:
  struct Operation {
    RuleMatch match;
    std::optional<Rule> rule;  // Absent for a removal.
    Callback on_done;
    ListCallback on_listing;  // If set, the other fields are unused.
    Result<> result;
  };

  void create_table();
  void enqueue_operation(Operation operation);
  void start_next_operations();
  bool select_inbound_hook(const LinkId& link, const RoutedInterface& interface,
                           const InterfaceStack& stack,
                           const std::set<std::string>& flowtable_interfaces);
  void adopt_reloaded_interfaces();
  std::set<LinkDirection> resolve_interfaces();
  Result<> check_interface(const LinkId& link) const;
  void start_listing();
  void update_counter_states(const NftablesListing& listing);
  void start_changes();
  void finish_operations(size_t count);
  // Calls `on_success`, or else makes the back end unavailable.
  void submit_script(std::string script, std::function<void()> on_success);
  void handle_failure(const Error& cause);

  EventLoop& loop_;
  std::map<LinkId, std::string> configured_interfaces_;
  std::optional<std::map<LinkId, std::string>> reloaded_interfaces_;  // Until the next listing.
  NftablesConfig config_;  // With the primary names of the interfaces, as of the last listing.
  NftablesRunner run_script_;
  AvailabilityHandler on_change_;
  NftablesRules rules_;
  bool are_rules_known_ = false;       // False until the first listing after a start or a failure.
  std::vector<Operation> operations_;  // The running ones come first.
  std::map<LinkId, Result<RoutedInterface>> interfaces_;  // At the last listing.
  std::map<LinkId, std::string> inbound_bypasses_;        // Likewise.
  std::set<LinkId> hidden_drop_links_;                    // Likewise.
  std::map<std::string, uint64_t> table_handles_;         // Likewise.
  DropCounts ended_drop_counts_;                          // Likewise.
  std::set<LinkDirection> stale_links_;  // Until a listing has deleted their rules.
  Timer timer_;
};

}  // namespace bifrost
