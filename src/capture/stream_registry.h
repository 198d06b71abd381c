// An input may have several pcap streams that each carry a part of the link, such as the members of
// a LAG. No setting gives their number, so this class infers when one is missing: a stream that was
// in lasting use has ended, and no other has replaced it.
#pragma once

#include <list>

#include "common/clock.h"

namespace bifrost {

class StreamRegistry {
 public:
  struct Stream {
    TimePoint start;
    bool is_replacement = false;
  };
  using Handle = std::list<Stream>::iterator;

  // `expected_count` is an earlier process's result of count_expected_streams().
  explicit StreamRegistry(size_t expected_count)
      : missing_count_(expected_count > 1 ? expected_count : 0) {}

  Handle add_stream(TimePoint now);
  // `is_broken` is false if the sender closed the stream at the end of a record.
  void remove_stream(Handle stream, bool is_broken, TimePoint last_data_time, TimePoint now);

  // TimePoint::max() while a stream is missing, or there is none.
  TimePoint get_complete_since() const { return complete_since_; }
  // Counts those in lasting use and the missing ones. Returns at least 1.
  size_t count_expected_streams(TimePoint now) const;
  size_t get_stream_count() const { return streams_.size(); }
  size_t get_missing_count() const { return missing_count_; }

 private:
  std::list<Stream> streams_;
  size_t missing_count_ = 0;
  TimePoint complete_since_ = TimePoint::max();
};

}  // namespace bifrost
