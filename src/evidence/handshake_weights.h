// Says which of a window's SYNs its known handshakes represent.
#pragma once

#include "evidence/evidence_window.h"

namespace bifrost {

// The interval in which the window knows the SYNs' handshakes.
struct HandshakeCoverage {
  TimePoint start = TimePoint::max();
  TimePoint end = TimePoint::min();

  explicit HandshakeCoverage(std::span<const WeightedSamples* const> batches);

  bool covers(const Sample& sample) const;
};

// A victim with several links may answer on only one. The handshakes of that link then also
// represent the SYNs that reach the same host over the others.
class HandshakeScale {
 public:
  HandshakeScale(const WeightedSamples& samples, std::span<const uint32_t> indexes);

  double get_handshake_weight(uint32_t index) const;

 private:
  struct HostWeights {
    double handshake_weight = 0;
    double unrepresented_weight = 0;
  };

  IpAddress get_host(uint32_t index) const {
    return samples_.samples[index].input.get_destination();
  }

  const WeightedSamples& samples_;
  std::map<IpAddress, HostWeights> hosts_;
};

// Handshakes represent all sampled SYNs, but the passes of a routing loop reach no host. Returns
// the part of the SYNs that do, erring high.
double estimate_unlooped_syn_fraction(const EvidenceWindow::Round& round);

}  // namespace bifrost
