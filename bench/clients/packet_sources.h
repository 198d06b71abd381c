// The synthetic traffic of a cell: the flood, and ordinary UDP.
#pragma once

#include <deque>

#include "bench/clients/cell.h"
#include "bench/clients/frames.h"
#include "bench/clients/population.h"

namespace bifrost::bench {

class FloodSource {
 public:
  FloodSource(const Cell& cell, Population& population, Random& random)
      : cell_(cell), population_(population), random_(random) {}

  // Reads the IPv4 packets of the cell's capture file, if it has one.
  Result<> load_capture();
  // Offers a real client's SYN on the flooded link as a template.
  void add_template(const EditableFrame& syn);
  EditableFrame build_next_frame(TimePoint now);

 private:
  EditableFrame build_syn();

  const Cell& cell_;
  Population& population_;
  Random& random_;
  std::vector<EditableFrame> templates_;  // For a capture, its packets.
  std::deque<std::pair<TimePoint, EditableFrame>> repetitions_;
  uint32_t frame_count_ = 0;
};

// A datagram of a QUIC connection to port 443: an Initial, an acknowledgment or data.
EditableFrame build_quic_frame(Population& population, Random& random);
// A query to the victim, or a response to it from port 53.
EditableFrame build_dns_frame(Population& population, Random& random);

}  // namespace bifrost::bench
