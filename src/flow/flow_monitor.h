// Treats the sampled links' traffic toward the member's own prefixes as that of one link, and runs
// a probe's ceilings, profiles and flood detector on it. A flood that is spread over many links
// therefore adds up, and traffic that moves between them changes nothing.
#pragma once

#include "flow/flow_store.h"
#include "probe/flood_detector.h"

namespace bifrost {

class FlowMonitor final : private SampleProvider {
 public:
  // With a null `file_system`, the ceilings and profiles are not stored.
  FlowMonitor(EventLoop& loop, FlowStore& store, const DetectorOptions& options,
              const std::shared_ptr<FileSystem>& file_system);

  void set_own_prefixes(std::vector<Prefix> prefixes);
  // Nothing is learned about the destination of `filter` until 90 s after the last call.
  void watch_filter(const TrafficFilter& filter);
  void record_sampling_rate(uint32_t rate) {
    new_sampling_rate_ = std::max(new_sampling_rate_, rate);
  }
  // Call four times a second. Returns the alerts that are due.
  std::vector<wire::FloodAlert> close_slice(bool is_complete);

  std::optional<VectorRates> find_ceilings(const Prefix& destination) const {
    return ceilings_.get_table(wire::DIRECTION_IN).find_ceilings(destination);
  }
  wire::NormalProfile build_profile(const Prefix& destination, size_t max_count) {
    return profiles_.build_profile(destination, wire::DIRECTION_IN, max_count);
  }

 private:
  void visit_retained_samples(Direction direction, TimePoint start, TimePoint end,
                              const Visitor& visit) override;
  Duration get_retention() const override { return kRetentionWindow; }
  double get_export_sampling_rate() const override { return sampling_rate_; }
  std::vector<FlowSample> select_own_samples(TimePoint start, TimePoint end);
  void update_watches();

  EventLoop& loop_;
  FlowStore& store_;
  std::vector<Prefix> own_prefixes_;
  std::shared_ptr<const PrefixIndex> own_index_ = make_prefix_set({});
  RateTable rates_{loop_.generate_random()};
  CeilingKeeper ceilings_;
  ProfileKeeper profiles_;
  std::optional<FloodDetector> detector_;
  std::map<TrafficFilter, TimePoint> watch_expiry_times_;
  TimePoint slice_start_ = loop_.now();
  TimePoint backlog_read_time_ = TimePoint::min();  // After the latest stall.
  TimePoint backlog_end_time_ = TimePoint::min();   // Of the samples that were read until then.
  uint32_t sampling_rate_ = 1;                      // The highest of the latest slice with records.
  uint32_t new_sampling_rate_ = 0;
};

}  // namespace bifrost
