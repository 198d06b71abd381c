#include "trace/reference_shift.h"

#include <algorithm>

#include "trace/requester.h"

namespace bifrost {

ReferenceShift estimate_reference_shift(const wire::Answer& answer, TimePoint reference,
                                        TimePoint send_time, const Clock& clock) {
  // Clamping keeps another member's values from overflowing.
  const auto clamp_age = [](int64_t age_ns) {
    return std::clamp<Duration>(Duration(age_ns), -1h, 1h);
  };
  const Duration age = clock.now() - reference;
  const Duration lowest =
      send_time - reference - clamp_age(answer.max_reference_age_on_arrival_ns());
  const Duration highest = age - clamp_age(answer.min_reference_age_on_signing_ns());
  ReferenceShift shift{.bound = std::max(-lowest, highest), .observed = 0s};
  const WallTime used_time(Duration(answer.reference_unix_ns()));
  const WallTime wall_reference = clock.wall_now() - age;
  if (answer.has_reference_unix_ns() &&
      used_time >= wall_reference + lowest - kWallClockTolerance &&
      used_time <= wall_reference + highest + kWallClockTolerance) {
    shift.observed =
        std::chrono::abs(std::min(std::max(used_time - wall_reference, lowest), highest));
  }
  return shift;
}

void WindowMarginTable::record_shift(Asn responder, const ReferenceShift& shift, TimePoint now) {
  if (!shift.exceeds_margin(0s)) return;
  const Duration duration = std::min(shift.bound, kMaxRequestTimeout);
  Margin& margin = margins_[responder];
  // A much smaller shift does not prolong a margin.
  if (2 * duration >= margin.duration) margin.expiry_time = now + kEvidenceWindow;
  margin.duration = std::max(margin.duration, duration);
}

void WindowMarginTable::write_margins(wire::Request& request, TimePoint now) {
  std::erase_if(margins_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  for (const auto& [asn, margin] : margins_) {
    wire::Request::WindowMargin& message = *request.add_window_margins();
    message.set_asn(asn.value);
    message.set_margin_ms(to_milliseconds(margin.duration));
  }
}

std::shared_ptr<const wire::Request> apply_window_margin(
    std::shared_ptr<const wire::Request> request, Asn asn, Duration age_on_arrival) {
  const auto entry =
      std::ranges::find(request->window_margins(), asn.value, &wire::Request::WindowMargin::asn);
  if (entry == request->window_margins().end() || !request->query().has_samples()) return request;
  const Duration margin = std::min<Duration>(1ms * entry->margin_ms(), kMaxRequestTimeout);
  const auto widen = [](uint32_t window_ms, Duration increment) {
    return std::min<int64_t>(window_ms + to_milliseconds(increment), UINT32_MAX);
  };
  const auto widened = std::make_shared<wire::Request>(*request);
  wire::SampleBatch& samples = *widened->mutable_query()->mutable_samples();
  samples.set_window_before_ms(widen(samples.window_before_ms(), margin));
  samples.set_window_after_ms(
      widen(samples.window_after_ms(), std::clamp<Duration>(age_on_arrival, 0s, margin)));
  return widened;
}

}  // namespace bifrost
