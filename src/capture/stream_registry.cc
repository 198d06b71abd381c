#include "capture/stream_registry.h"

#include <algorithm>

namespace bifrost {
namespace {

// A shorter stream is the replay of a file, or a sender that failed at its start.
constexpr Duration kMinClosedStreamDuration = 10s;
constexpr Duration kMinBrokenStreamDuration = 1s;
// A replacement may start this long before its predecessor ends or times out.
constexpr Duration kMaxReplacementOverlap = 10s;

}  // namespace

StreamRegistry::Handle StreamRegistry::add_stream(TimePoint now) {
  const bool is_replacement = missing_count_ > 0;
  if (is_replacement) --missing_count_;
  if (missing_count_ == 0) complete_since_ = std::min(complete_since_, now);
  return streams_.insert(streams_.end(), {now, is_replacement});
}

size_t StreamRegistry::count_expected_streams(TimePoint now) const {
  const size_t lasting_count = std::ranges::count_if(streams_, [&](const Stream& stream) {
    return stream.is_replacement || now - stream.start >= kMinClosedStreamDuration;
  });
  return std::max<size_t>(lasting_count + missing_count_, 1);
}

void StreamRegistry::remove_stream(Handle stream, bool is_broken, TimePoint last_data_time,
                                   TimePoint now) {
  const Stream removed = *stream;
  streams_.erase(stream);
  const Duration min_duration = is_broken ? kMinBrokenStreamDuration : kMinClosedStreamDuration;
  if (removed.is_replacement || now - removed.start >= min_duration) {
    // A sender that is replaced on purpose overlaps with its successor, but a broken one does not.
    const TimePoint min_start =
        std::max(now - kMaxReplacementOverlap, is_broken ? last_data_time : removed.start);
    const auto successor = std::ranges::find_if(streams_, [&](const Stream& other) {
      return !other.is_replacement && other.start >= min_start;
    });
    if (successor == streams_.end()) {
      ++missing_count_;
    } else {
      successor->is_replacement = true;
    }
  }
  if (missing_count_ > 0 || streams_.empty()) complete_since_ = TimePoint::max();
}

}  // namespace bifrost
