// What profiles and the flood detector read of the packets toward the member's own prefixes. A
// mirror provides all of it, and flow export only the samples.
#pragma once

#include <functional>

#include "probe/sample_history.h"

namespace bifrost {

class HandshakeMonitor;

class SampleProvider {
 public:
  using Visitor = std::function<void(const RetainedSample&)>;

  virtual ~SampleProvider() = default;

  // Visits the samples that were recorded in (start, end].
  virtual void visit_retained_samples(Direction direction, TimePoint start, TimePoint end,
                                      const Visitor& visit) = 0;
  virtual Duration get_retention() const = 0;
  // See label_link_flows().
  virtual void label_flows(Direction /*direction*/, Duration /*duration*/,
                           std::span<RetainedSample> /*packets*/) {}
  // Returns null if no handshakes are observed.
  virtual HandshakeMonitor* find_handshakes() { return nullptr; }
  // The N of the 1 in N packets that the link's exporter samples.
  virtual double get_export_sampling_rate() const { return 1; }
};

}  // namespace bifrost
