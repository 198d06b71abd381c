// Message boundaries inside the TLS stream. A frame is a 1-byte type, a 3-byte big-endian payload
// length and a serialized message.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"

namespace bifrost {

// A receiver skips frames of other types.
enum class FrameType : uint8_t {
  kEnvelope = 1,
  kHeartbeat = 2,
  kCertificateUpdate = 3,
  kRevocationList = 4,
  kRosterTransfer = 5
};

inline constexpr size_t kFrameHeaderBytes = 4;
inline constexpr size_t kMaxFramePayloadBytes = 8 << 20;

struct Frame {
  FrameType type;
  std::string_view payload;
};

// Returns false, and appends nothing, when `message` exceeds kMaxFramePayloadBytes.
bool append_frame(FrameType type, const google::protobuf::MessageLite& message,
                  std::string& output);

// Removes the first frame from `input`. Returns nullopt while that frame is incomplete.
Result<std::optional<Frame>> take_frame(std::string_view& input);

}  // namespace bifrost
