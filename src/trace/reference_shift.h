// Each relay translates a request's reference time outside the signature. It can shift that time by
// as much as it delays a message, and the responder then searches the wrong buckets. The origin
// cannot prove such a shift, so it has the responder search a window that allows for it.
#pragma once

#include <map>
#include <memory>

#include "common/clock.h"
#include "common/identifiers.h"
#include "common/protocol_limits.h"
#include "proto/query.pb.h"

namespace bifrost {

// A window allows for a path's delay anyway, so these shifts are accepted: any within a round trip,
inline constexpr Duration kMaxRoundTrip = 2 * kMaxPathDelay;
// or this one if the two wall clocks agree to within as much.
inline constexpr Duration kWallClockTolerance = 100ms;

struct ReferenceShift {
  Duration bound;     // The largest that the answer's signed ages allow.
  Duration observed;  // What the wall clocks show, or 0 if they disagree by more than `bound`.

  // True if the shift can exceed what a window that was widened by `margin` accepts.
  bool exceeds_margin(Duration margin) const {
    return bound > kMaxRoundTrip + margin || observed > kWallClockTolerance + margin;
  }
};

// For an answer that arrives now.
ReferenceShift estimate_reference_shift(const wire::Answer& answer, TimePoint reference,
                                        TimePoint send_time, const Clock& clock);

// A trace repeats its query. An incident's rounds repeat anyway, so this widens the later ones.
class WindowMarginTable {
 public:
  void record_shift(Asn responder, const ReferenceShift& shift, TimePoint now);
  void write_margins(wire::Request& request, TimePoint now);

 private:
  struct Margin {
    Duration duration{};
    TimePoint expiry_time;
  };

  std::map<Asn, Margin> margins_;
};

// Returns `request` with its sample windows widened by the margin for `asn`, if it has one. The
// true reference time precedes the arrival, at which the translated one had `age_on_arrival`.
std::shared_ptr<const wire::Request> apply_window_margin(
    std::shared_ptr<const wire::Request> request, Asn asn, Duration age_on_arrival);

}  // namespace bifrost
