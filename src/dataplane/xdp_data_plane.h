// Enforces rules with BPF programs in the local Linux kernel: XDP for inbound packets and a tc
// filter for outbound ones. The programs compare each rule's absolute expiry with the kernel's
// clock, so no delay in this process can extend a rule.
#pragma once

#include <memory>

#include "common/event_loop.h"
#include "dataplane/data_plane.h"
#include "dataplane/xdp_limiter.h"

namespace bifrost {

class XdpDataPlane final : public DataPlane {
 public:
  XdpDataPlane(EventLoop& loop, XdpConfig config)
      : loop_(loop), config_(std::move(config)), link_ids_(list_link_ids(config_.links)) {}

  DataPlaneTraits get_traits() const override;
  void start(AvailabilityHandler on_change) override;
  std::vector<std::string> list_warnings() const override { return warnings_; }
  std::optional<std::vector<LinkId>> list_links() const override { return link_ids_; }
  // Keeps the rules of the links whose interfaces and VLANs are unchanged.
  void set_links(std::map<LinkId, XdpLink> links);
  void set_rule(const Rule& rule, Callback on_done) override;
  void remove_rule(const RuleMatch& match, Callback on_done) override;
  void list_rules(ListCallback on_done) override;
  DropCounts get_ended_drop_counts() const override { return ended_drop_counts_; }

 private:
  // Calls `work` on the background thread, and then `on_done` unless an outage came between.
  void run_operation(std::function<Result<>()> work, Callback on_done);
  void connect_limiter();
  Result<> attach_links();  // Blocks.
  void handle_outage(const Error& cause);

  EventLoop& loop_;
  XdpConfig config_;  // Its links are used only on the background thread.
  std::vector<LinkId> link_ids_;
  AvailabilityHandler on_change_;
  std::unique_ptr<XdpLimiter> limiter_;  // Used only on the background thread.
  std::vector<std::string> warnings_;
  DropCounts ended_drop_counts_;
  uint64_t outage_count_ = 0;
  Timer retry_timer_;
};

}  // namespace bifrost
