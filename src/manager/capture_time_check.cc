#include "manager/capture_time_check.h"

#include <algorithm>

#include "evidence/false_match_bound.h"
#include "packet/byte_order.h"

namespace bifrost {
namespace {

constexpr size_t kMaxTimeCheckPacketCount = 64;
// A false positive only costs a wider search.
constexpr double kMaxTimeCheckFalseMatchBound = 1e-2;

// Returns the indexes of the packets that `asn` has not seen, or none unless they are the majority.
std::vector<uint32_t> list_unseen_majority(const TraceResult& result, Asn asn) {
  std::vector<uint32_t> indexes;
  size_t seen_count = 0;
  for (const TracedPacket& packet : result.packets) {
    const TraceOutcome& outcome = result.outcomes[packet.outcome_index];
    if (std::ranges::any_of(outcome.link_indexes,
                            [&](uint32_t index) { return result.links[index].asn == asn; })) {
      ++seen_count;
    } else if (!std::ranges::binary_search(outcome.unknown, asn)) {
      indexes.push_back(packet.index);
    }
  }
  if (indexes.size() <= seen_count) indexes.clear();
  return indexes;
}

// Returns distinct packets, spread over `indexes`.
std::vector<CapturedPacket> select_check_packets(std::string_view capture,
                                                 const std::vector<uint32_t>& indexes) {
  const size_t step = (indexes.size() - 1) / kMaxTimeCheckPacketCount + 1;
  std::vector<CapturedPacket> packets;
  size_t position = 0;
  uint32_t packet_index = 0;
  std::ignore = read_capture_file(to_byte_span(capture), [&](const CapturedPacket& packet) {
    if (position >= indexes.size() || packet_index++ != indexes[position]) return;
    position += step;
    if (std::ranges::count(packets, packet.input, &CapturedPacket::input) == 0) {
      packets.push_back(packet);
    }
  });
  return packets;
}

bool has_matched_majority(const TraceResult& result) {
  size_t matched_packet_count = 0;
  size_t match_count = 0;
  for (const TraceOutcome& outcome : result.outcomes) {
    if (!outcome.link_indexes.empty()) matched_packet_count += outcome.packet_count;
    match_count += outcome.link_indexes.size() * outcome.packet_count;
  }
  if (2 * matched_packet_count <= result.packets.size()) return false;
  const double expected_count = std::ranges::max(result.false_match_rates) *
                                double(result.searched_link_count * result.packets.size());
  return compute_false_match_bound(match_count, expected_count) <= kMaxTimeCheckFalseMatchBound;
}

// A gap in the digests, or a probe that is down, would also be in a repeated check.
bool has_missed_lookup(const UnreachedMember& member) {
  return member.failure ||
         std::ranges::count(member.gaps, wire::GAP_REASON_BUSY, &LinkGap::reason) > 0;
}

}  // namespace

void trace_capture_with_time_check(TraceService& service, Asn local_asn, std::string_view capture,
                                   TraceOptions options, TraceService::Callback on_done) {
  // This member need not have seen the packets of its own sources.
  if (options.time != TraceTime::kCaptureTime || options.source ||
      capture.size() > kMaxRetriedCaptureBytes) {
    return service.trace_capture(capture, options, std::move(on_done));
  }
  const auto copy = std::make_shared<const std::string>(capture);
  service.trace_capture(capture, options, [=, &service](Result<TraceResult> result) {
    const auto indexes =
        result ? list_unseen_majority(*result, local_asn) : std::vector<uint32_t>();
    if (indexes.empty()) return on_done(std::move(result));
    const auto first_result = std::make_shared<TraceResult>(std::move(*result));
    const auto handle_check = [=, &service](const Result<TraceResult>& check) {
      if (!check) return on_done(tl::unexpected(check.error()));
      if (has_matched_majority(*check)) {
        return service.trace_capture(*copy, {TraceTime::kAnyUnlessExpired, options.recursion},
                                     on_done);
      }
      if (std::ranges::any_of(check->unreached, has_missed_lookup))
        return on_done(make_error(ErrorCode::kBusy, "too busy to check the capture's timestamps"));
      on_done(std::move(*first_result));
    };
    service.trace_packets(select_check_packets(*copy, indexes), handle_check,
                          {.time = TraceTime::kAny, .is_local = true});
  });
}

}  // namespace bifrost
