#include "capture/offload_detector.h"

#include <algorithm>
#include <utility>

#include "capture/offload.h"

namespace bifrost {
namespace {

// Chance matches complete such a cluster less than once in 10^16 packets.
constexpr size_t kClusterSize = 7;
constexpr uint64_t kClusterFrameCount = 1024;
constexpr Duration kActivationByCluster = 10s;
constexpr Duration kActivationByOversizedPacket = 1h;

// The capturing host's own packets have partial checksums under transmit checksum offload. Linux
// sends with a TTL of 64, and BGP speakers with 1 or 255.
bool is_locally_sent(const ParsedPacket& packet) {
  return packet.ttl == 1 || packet.ttl == 64 || packet.ttl == 255;
}

}  // namespace

std::vector<DigestInput> OffloadDetector::inspect_frames(std::span<const ByteSpan> frames,
                                                         LinkType link_type,
                                                         size_t max_upper_layer_length) {
  std::vector<DigestInput> uncertain_inputs;
  const uint64_t previous_count = inspected_count_;
  for (size_t index = 0; index < frames.size(); ++index) {
    if (link_type == LinkType::kEthernet) {
      index =
          std::ranges::find_if_not(frames.begin() + ptrdiff_t(index), frames.end(),
                                   [](ByteSpan frame) { return has_plain_final_checksum(frame); }) -
          frames.begin();
      if (index == frames.size()) break;
    }
    if (has_final_checksum(frames[index], link_type)) [[likely]] {
      continue;
    }
    const auto packet = parse_packet(frames[index], link_type);
    if (!packet || packet->input.get_upper_layer_length() > max_upper_layer_length ||
        !may_differ_from_wire(*packet)) {
      continue;
    }
    if (!is_active_) uncertain_inputs.push_back(packet->input);
    inspected_count_ = previous_count + index + 1;
    add_partial_checksum(*packet);
  }
  inspected_count_ = previous_count + frames.size();
  return uncertain_inputs;
}

void OffloadDetector::record_oversized_packet() {
  activate_for(kActivationByOversizedPacket);
}

OffloadDetector::Findings OffloadDetector::finish_interval(TimePoint start, TimePoint end) {
  for (Candidate& candidate : candidates_) candidate.start = std::min(candidate.start, start);
  active_until_ = std::max(active_until_, end + std::exchange(pending_activation_, {}));
  is_active_ = active_until_ > end;
  return std::exchange(findings_, {});
}

void OffloadDetector::add_partial_checksum(const ParsedPacket& packet) {
  if (is_active_) ++findings_.merged_count;
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    return inspected_count_ - candidate.frame_number >= kClusterFrameCount;
  });
  // A flood of identical packets repeats one chance match.
  if (is_locally_sent(packet) ||
      std::ranges::count(candidates_, packet.input, &Candidate::input) > 0) {
    return;
  }
  candidates_.push_back({packet.input, inspected_count_, TimePoint::max(), is_active_});
  if (candidates_.size() < kClusterSize) return;
  for (const Candidate& candidate : std::exchange(candidates_, {})) {
    if (candidate.is_reported) continue;
    ++findings_.merged_count;
    findings_.start = std::min(findings_.start, candidate.start);
  }
  activate_for(kActivationByCluster);
}

void OffloadDetector::activate_for(Duration duration) {
  is_active_ = true;
  pending_activation_ = std::max(pending_activation_, duration);
}

}  // namespace bifrost
