#include "capture/skip_reporter.h"

#include "common/format.h"
#include "common/recent_warnings.h"

namespace bifrost {
namespace {

std::string_view describe_loss(SkipReason reason) {
  switch (reason) {
    case SkipReason::kMerged:
      return "packets were merged by an offload or exceed mtu_bytes; run `ethtool -K INTERFACE gro "
             "off lro off tso off gso off tx off` on the capturing host and, for a veth, on its "
             "peer, or raise mtu_bytes";
    case SkipReason::kTruncated:
      return "frames are cut before the end of the digest input; raise the snapshot length";
    default:
      return "frames have a link type or link header that this input cannot read, such as MACsec, "
             "a pseudowire or an unknown EtherType; exclude them from the mirror";
  }
}

}  // namespace

void SkipReporter::count_frames(SkipReason reason, size_t count) {
  if (count == 0) return;
  prometheus::Counter*& counter = counters_[static_cast<size_t>(reason)];
  if (counter == nullptr) {
    counter = &get_counter("probe_skipped_frames_total", "Frames that cannot be traced.",
                           {{"reason", to_string(reason)}});
  }
  counter->Increment(double(count));
  if (is_coverage_loss(reason)) unreported_reasons_.set(static_cast<size_t>(reason));
}

void SkipReporter::record_warnings() {
  for (size_t index = 0; index < kSkipReasonCount; ++index) {
    if (!unreported_reasons_[index]) continue;
    const auto reason = static_cast<SkipReason>(index);
    record_warning(input_name_ + to_string(reason),
                   fmt::format("input {}: {}", input_name_, describe_loss(reason)));
  }
  unreported_reasons_.reset();
}

}  // namespace bifrost
