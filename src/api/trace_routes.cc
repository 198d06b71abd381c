#include "api/trace_response.h"
#include "manager/capture_time_check.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

bool has_unusable_timestamps(const TraceResult& result) {
  return std::ranges::count(result.skipped, "future_timestamp", &SkippedPacket::reason) > 0 ||
         std::ranges::any_of(result.outcomes, &TraceOutcome::is_expired);
}

Result<> trace_capture(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const auto time_name, call.get_choice("time", {"capture", "any"}));
  const TraceTime time = time_name == "any" ? TraceTime::kAny : TraceTime::kCaptureTime;
  BIFROST_ASSIGN(const auto recursion_name,
                 call.get_choice("recursion", {"complete", "follow_matches"}));
  const wire::Recursion recursion =
      recursion_name == "complete" ? wire::RECURSION_COMPLETE : wire::RECURSION_FOLLOW_MATCHES;
  TraceOptions options{time, recursion};
  if (const auto source = call.query.find("source"); source != call.query.end()) {
    BIFROST_ASSIGN(options.source, parse_prefix(source->second));
  }
  trace_capture_with_time_check(
      manager.get_traces(), manager.get_transport().get_local_node().asn, call.body, options,
      [reply = call.reply, time](Result<TraceResult> result) {
        if (result && result->ignores_timestamps) {
          result->hint =
              "This member saw the packets at other times than their timestamps, so the whole "
              "retention window was searched. Check the capturing host's clock.";
        } else if (result && time == TraceTime::kCaptureTime && has_unusable_timestamps(*result)) {
          result->hint =
              "Some capture timestamps are outside the retention window. If the packets were "
              "replayed, or the capturing host's clock is wrong, repeat with ?time=any.";
        }
        send_trace_result(reply, std::move(result));
      });
  return {};
}

}  // namespace

void add_trace_routes(std::vector<Route>& routes) {
  routes.push_back({.method = "POST",
                    .path = "/v1/traces",
                    .handle = trace_capture,
                    .query_names = {"time", "recursion", "source"},
                    .max_body_bytes = kMaxCaptureBytes,
                    .is_bulk = true});
}

}  // namespace bifrost
