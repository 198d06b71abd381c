// The XDP back end's blocking operations. Not thread-safe.
#pragma once

#include <optional>

#include "dataplane/xdp_hooks.h"
#include "dataplane/xdp_rule_table.h"

namespace bifrost {

class XdpLimiter {
 public:
  // Loads the programs, fills them with the pinned rules, and only then replaces the programs of
  // the previous process, so that a restart leaves no gap.
  static Result<std::unique_ptr<XdpLimiter>> create(const XdpConfig& config);

  Result<> set_rule(const Rule& rule);
  Result<> remove_rule(const RuleMatch& match);
  // Removes the rules that have expired at `now` or whose hook cannot be attached again.
  Result<std::vector<Rule>> list_rules(TimePoint now);
  bool has_rules() const { return !table_->get_entries().empty(); }
  // Of the rules that the last listing removed.
  const DropCounts& get_ended_drop_counts() const { return ended_drop_counts_; }

  // Attaches the XDP program wherever it is missing. Attaching can reset a NIC's queues, so it does
  // not wait for the first rule. Logs each change, and fails if no link can be limited.
  Result<> attach_links();
  // Describes the links that the last call could not attach, and those that allow no outbound rule.
  std::vector<std::string> list_warnings() const;

  // Removes the rules of each link that `links` lacks or gives another VLAN. The next listing
  // removes those of another interface.
  Result<> set_links(const std::map<LinkId, XdpLink>& links);

 private:
  Result<> restore_rule(const Rule& rule, uint32_t slot);
  Result<> update_port_masters();
  BpfHook get_hook(Direction direction) const;
  Result<XdpLink> find_link(const LinkId& id) const;
  // Returns the index of the link's interface.
  Result<uint32_t> attach_link(const LinkId& id, Direction direction) const;

  XdpConfig config_;
  FileDescriptor directory_lock_;
  std::unique_ptr<XdpProgram> program_;
  XdpHooks hooks_;
  std::optional<XdpRuleTable> table_;
  std::map<LinkId, std::string> link_errors_;
  DropCounts ended_drop_counts_;
  DropCounts startup_drop_counts_;  // Of the rules that expired without a process, until listed.
};

}  // namespace bifrost
