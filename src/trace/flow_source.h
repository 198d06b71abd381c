// A manager's view of its sampled links: those whose routers export flows, and that have no probe.
// It covers only their inbound direction. Every rate is corrected for the sampling rate.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "common/identifiers.h"
#include "packet/traffic_filter.h"
#include "proto/query.pb.h"

namespace bifrost {

inline constexpr size_t kMaxFlowLinkCount = 512;       // Of one answer.
inline constexpr size_t kMaxHeaderCountPerLink = 512;  // Of one FlowLinkResult.
inline constexpr size_t kMaxHeaderCountPerAnswer = 4096;

// In an alert, this stands where a probe's detector has the name of its link.
inline constexpr const char* kFlowDetectorName = "flows";

// Ethernet pads a shorter packet to this size.
inline constexpr uint16_t kMinEthernetPayloadSize = 46;

// Returns `filter` without the conditions on fields that a flow record lacks. A record may count
// the padding, so it cannot tell the lengths of the shortest IPv4 packets apart.
inline TrafficFilter reduce_to_flow_fields(TrafficFilter filter) {
  filter.pattern.ttls.reset();
  filter.pattern.tcp_window.reset();
  if (filter.destination.address.is_ipv6) return filter;
  constexpr uint16_t kMaxPaddedLength = kMinEthernetPayloadSize - 20;
  std::optional<FieldRange>& lengths = filter.pattern.upper_layer_lengths;
  if (filter.upper_layer_length.value_or(UINT16_MAX) <= kMaxPaddedLength) {
    filter.upper_layer_length.reset();
    lengths = {0, kMaxPaddedLength};
  } else if (lengths && lengths->min <= kMaxPaddedLength) {
    lengths = {0, std::max(lengths->max, kMaxPaddedLength)};
  }
  return filter;
}

struct FlowQuery {
  std::vector<TrafficFilter> filters;  // The first one contains the others' destinations.
  TimePoint reference_time;
  std::set<LinkId> links;
  std::set<LinkId> leased_links;  // These get a result without traffic too.
  bool includes_headers = false;
  bool includes_ceilings = false;  // Those of all sampled links together.
  bool is_local = false;           // The requester is this member.
};

struct SampledLinkRule {
  TrafficFilter filter;
  double passed_pps = 0;
};

class FlowSource {
 public:
  using RulesByLink = std::map<LinkId, std::vector<SampledLinkRule>>;

  virtual ~FlowSource() = default;

  // False while the link's exporter is silent.
  virtual bool is_receiving(const LinkId& link) const = 0;
  // Leaves each result's `kind` and `peers` to the caller.
  virtual std::vector<wire::FlowLinkResult> query_links(const FlowQuery& query) = 0;
  // Answers as one probe of all sampled links would, without the packets that `rules` drop.
  // Fails while every exporter is silent.
  virtual Result<wire::SampleResponse> draw_samples(const wire::SampleRequest& request,
                                                    const RulesByLink& rules) = 0;
  // Counts the samples of the evidence window that ends now. Fails while the exporter is silent.
  virtual Result<uint32_t> count_samples(const LinkId& link, const TrafficFilter& filter,
                                         bool includes_synthetic) = 0;
};

}  // namespace bifrost
