#include "capture/link_splitter.h"

#include <algorithm>
#include <ranges>

namespace bifrost {

void LinkSplitter::set_routes(LinkRoutes routes) {
  routes_ = std::move(routes);
  sinks_.clear();
  for (const LinkRoute& route : routes_ | std::views::values) sinks_.push_back(route.sink);
  std::ranges::sort(sinks_);
  sinks_.erase(std::ranges::unique(sinks_).begin(), sinks_.end());
  for (PacketSink* sink : sinks_) sink->follow_progress(progress_);
  ++version_;
}

void LinkSplitter::report_gap(Direction direction, const CoverageGap& gap) {
  for (PacketSink* sink : sinks_) sink->report_gap(direction, gap);
}

}  // namespace bifrost
