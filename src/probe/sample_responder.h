// Answers a manager's sample requests: packets, rates, handshakes, flows, the profile and verified
// sources.
#pragma once

#include <functional>

#include "common/transport.h"
#include "probe/packet_sampler.h"
#include "probe/profile_keeper.h"
#include "probe/source_monitor.h"
#include "probe/traffic_monitor.h"

namespace bifrost {

class SampleResponder {
 public:
  using Callback = std::function<void(wire::SampleResponse)>;

  SampleResponder(TrafficMonitor& monitor, SourceMonitor& sources, PacketSampler& sampler,
                  ProfileKeeper& profiles, Duration max_mirror_delay)
      : monitor_(monitor),
        sources_(sources),
        sampler_(sampler),
        profiles_(profiles),
        max_mirror_delay_(max_mirror_delay) {}

  // On success, `on_done` runs once, possibly during this call. `request` has a valid direction.
  Result<> handle_request(const wire::SampleRequest& request, const PeerStatus& manager,
                          Callback on_done);

 private:
  // Sets the `samples` and `ttls` of `message`.
  void encode_samples(std::span<const RetainedSample> samples, TimePoint reference_time,
                      auto& message) const;
  wire::HandshakeReport build_handshake_report(const TrafficFilter& filter, Direction direction,
                                               TimePoint start, TimePoint end, size_t max_count);
  Result<wire::SampleResponse> find_awaited_acks(const wire::SampleRequest& request,
                                                 const PeerStatus& manager);
  Result<wire::SampleResponse> sample_source(const wire::SampleRequest& request,
                                             const PeerStatus& manager);
  Result<wire::SampleResponse> look_up_flows(const wire::SampleRequest& request,
                                             const PeerStatus& manager);
  std::optional<VectorRates> find_ceilings(const Prefix& destination, Direction direction) const {
    return monitor_.get_ceilings().get_table(direction).find_ceilings(destination);
  }

  TrafficMonitor& monitor_;
  SourceMonitor& sources_;
  PacketSampler& sampler_;
  ProfileKeeper& profiles_;
  const Duration max_mirror_delay_;
};

}  // namespace bifrost
