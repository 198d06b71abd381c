// The sink of an input that carries several links. Packets go directly to the sink of their link.
// What concerns the whole input, its gaps and its progress, goes to all of them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "capture/capture_input.h"

namespace bifrost {

struct LinkRoute {
  PacketSink* sink = nullptr;
  std::optional<Direction> direction;  // For DirectionRule::kLink.
};

using LinkRoutes = std::map<uint32_t, LinkRoute>;  // By VLAN or tunnel identifier.

class LinkSplitter final : public PacketSink {
 public:
  // Call between two drain() calls of the input. The earlier sinks are not used afterward.
  void set_routes(LinkRoutes routes);
  const LinkRoutes& get_routes() const { return routes_; }
  // Changes with each set_routes().
  uint64_t get_version() const { return version_; }

  const LinkSplitter* get_splitter() const override { return this; }
  void record_packets(Direction /*direction*/, const PacketBatch& /*batch*/) override {}
  void report_gap(Direction direction, const CoverageGap& gap) override;
  void mark_drained(TimePoint time) override { *progress_ = std::max(progress_->load(), time); }

 private:
  LinkRoutes routes_;
  std::vector<PacketSink*> sinks_;  // Distinct.
  uint64_t version_ = 0;
  SharedProgress progress_ = std::make_shared<std::atomic<TimePoint>>(TimePoint::min());
};

}  // namespace bifrost
