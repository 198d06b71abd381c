// A probe that restarts during a flood sees only steady traffic, which may as well be legitimate.
// The archive stores coarse rates on disk, so that the next process can tell that the rate rose.
//
// It gives the order of the earlier rates but not their times, because no clock reliably relates
// two boots. It is therefore evidence of a rise, and never a baseline for a given onset.
#pragma once

#include <deque>

#include "common/callback_guard.h"
#include "common/enum_names.h"
#include "common/event_loop.h"
#include "digest/file_system.h"
#include "probe/rate_table.h"
#include "proto/rate_archive.pb.h"

namespace bifrost {

class RateArchive {
 public:
  // Reads the stored rates, which blocks. Damaged files are skipped. With a null `file_system`,
  // nothing is stored.
  RateArchive(EventLoop& loop, std::shared_ptr<FileSystem> file_system);

  void add_slice(Direction direction, const RateSlice& slice);
  // Starts to write the added slices if that is due. Call after adding those of both directions.
  void write_slices();

  // Returns the rate in each second that earlier processes recorded, newest first.
  std::vector<double> get_earlier_history(const TrafficFilter& filter, Direction direction) const;
  // An estimate of the time between that history and the start of this process.
  Duration get_downtime() const { return downtime_; }

 private:
  struct Slice {
    Duration duration{};
    RateSample sample;
  };

  void read_files();
  void restore_slices(const wire::StoredRates& rates);

  EventLoop& loop_;
  std::shared_ptr<FileSystem> file_system_;
  SamplingRandom random_;
  const TimePoint start_time_;
  TimePoint next_write_time_;
  Duration downtime_{};
  std::array<std::vector<Slice>, 2> earlier_slices_;  // Indexed by Direction; newest first.
  std::array<Slice, 2> open_slices_;
  std::deque<uint64_t> file_numbers_;  // Increasing.
  bool is_writing_ = false;
  CallbackGuard guard_;
};

// The content of one file of the archive.
std::string encode_rate_file(const wire::StoredRates& rates);

}  // namespace bifrost
