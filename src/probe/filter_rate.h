// The current rate and the peak second of one filter on one direction of a link. The peak decides
// whether a link exceeds its ceiling and whether a lease is renewed, so it is a lower bound: no
// backlog, short slice or sampling error inflates it.
#pragma once

#include <vector>

#include "probe/rate_table.h"
#include "proto/probe.pb.h"

namespace bifrost {

struct CountedSlice {
  TimePoint start;
  TimePoint end;
  Duration backlog{};  // As in RateSlice.
  TrafficCount count;
  double resolution = 1;  // Of the sample behind `count`.
  bool is_exact = false;
  Duration end_lag{};  // As in RateSlice.
};

class FilterRate {
 public:
  // A queue upstream or a held mirror shows as silence and then a burst. If the filter normally has
  // traffic, of at most `max_normal_pps`, the second after a silence is spread over that silence.
  FilterRate() = default;
  explicit FilterRate(double max_normal_pps) : max_normal_pps_(max_normal_pps) {}

  // `slice` starts where the last one ended.
  void add_slice(CountedSlice slice);

  // True if no retained slice has a packet. Until the next packet, the slices may be added late.
  bool is_idle() const { return slices_.empty() || last_packet_end_ < slices_.front().end; }
  // Like add_slice() for a slice without packets, which a later one will remove from the window.
  // Requires is_idle().
  void skip_slice(CountedSlice slice);
  // The time before the end of a slice in which earlier slices are retained.
  static Duration get_window(Duration end_lag);

  // Sets the fields from offered_pps to mean_ttl, offered_bps, peak_pps and peak_age_ms.
  void fill_report(TimePoint reference_time, wire::RateReport& report) const;

 private:
  struct Peak {
    TimePoint end;
    double pps = 0;
  };

  void discount_backlog(CountedSlice& slice);

  double max_normal_pps_ = 0;
  Duration silent_time_{};  // Up to the newest slice.
  // Until `backlog_end_`, this part of the packets arrived late, but at most this many.
  TimePoint backlog_end_ = TimePoint::min();
  double backlog_fraction_ = 0;
  double max_backlog_count_ = 0;
  // The same bound for the packets above the peak before the silence.
  double earlier_peak_pps_ = 0;
  double max_surplus_count_ = 0;
  TimePoint last_packet_end_ = TimePoint::min();  // Of the newest slice with a packet.
  std::vector<CountedSlice> slices_;              // The last seconds, oldest first.
  std::vector<Peak> peaks_;                       // Each is newer and lower than the one before it.
};

}  // namespace bifrost
