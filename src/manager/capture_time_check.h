// A capture whose host's clock is wrong is searched at the wrong time, and its packets would be
// "not seen". They were addressed to this member, so its own probes can show that cheaply.
#pragma once

#include "manager/trace_service.h"

namespace bifrost {

// The capture is copied for the retry, so a larger one gets none.
inline constexpr size_t kMaxRetriedCaptureBytes = 8 << 20;

// As TraceService::trace_capture(). If the local member lacks most packets at their timestamps but
// has them at another time, the result is that of TraceTime::kAnyUnlessExpired. Fails with kBusy if
// that check is refused or unanswered.
void trace_capture_with_time_check(TraceService& service, Asn local_asn, std::string_view capture,
                                   TraceOptions options, TraceService::Callback on_done);

}  // namespace bifrost
