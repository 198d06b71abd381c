// Keeps what a member's routers export about its sampled links, and answers for those links. It
// runs in every manager replica, and has no I/O of its own.
#pragma once

#include "evidence/sample_set.h"
#include "flow/flow_monitor.h"
#include "flow/flow_receiver.h"
#include "roster/roster.h"
#include "trace/flow_source.h"

namespace bifrost {

struct FlowCollectorOptions {
  Asn local_asn;
  FlowConfig config;
  DetectorOptions detector;
  std::shared_ptr<FileSystem> file_system;  // For ceilings and profiles. May be null.
  std::function<void(const wire::FloodAlert&)> on_alert;
  std::function<void(SampleSet)> on_other_samples;  // The headers that belong to no link.
};

class FlowCollector final : public FlowSource {
 public:
  // `roster` must not change after the collector is destroyed.
  FlowCollector(EventLoop& loop, RosterHolder& roster, FlowCollectorOptions options);

  // The samples of a link that stays are kept.
  void set_config(const FlowConfig& config);
  void add_datagram(const Endpoint& sender, ByteSpan datagram) {
    receiver_.add_datagram(sender, datagram);
  }

  bool is_receiving(const LinkId& link) const override {
    return receiver_.find_covered_interval(link).has_value();
  }
  std::vector<wire::FlowLinkResult> query_links(const FlowQuery& query) override;
  Result<wire::SampleResponse> draw_samples(const wire::SampleRequest& request,
                                            const RulesByLink& rules) override;
  Result<uint32_t> count_samples(const LinkId& link, const TrafficFilter& filter,
                                 bool includes_synthetic) override;

 private:
  void update_prefixes();
  void run_tick();
  void add_link_record(const LinkId& link, const FlowRecord& record);
  bool add_other_header(const SampledHeader& header);
  // Returns a bounded number of the retention window's samples, most of them recent.
  std::vector<FlowSample> select_history(const Prefix& destination);
  wire::RateReport measure_rate(std::span<const FlowSample> samples, const TrafficFilter& filter,
                                const CoveredInterval& interval) const;

  EventLoop& loop_;
  const RosterHolder& roster_;
  const FlowCollectorOptions options_;
  std::vector<LinkId> links_;  // All that were ever configured, by FlowSample::link_index.
  std::map<LinkId, uint32_t> link_indexes_;
  std::optional<MonitoredPrefixes> monitored_prefixes_;
  std::shared_ptr<const PrefixIndex> protected_prefixes_;
  FlowStore store_{loop_.generate_random()};
  FlowReceiver receiver_;
  FlowMonitor monitor_;
  std::vector<Sample> other_samples_;
  Timer delivery_timer_;
  Timer tick_timer_;
};

}  // namespace bifrost
