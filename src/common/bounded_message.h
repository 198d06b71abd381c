// A parsed message can take over a hundred times its serialized size, so a limit on a frame's bytes
// does not bound memory.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string_view>

namespace bifrost {

inline constexpr size_t kMaxParsedMessageBytes = 48 << 20;

// Parses a peer's message. Fails if `bytes` are malformed, or if the objects of `message` would
// exceed kMaxParsedMessageBytes, not counting the contents of its strings.
[[nodiscard]] bool parse_bounded_message(std::string_view bytes,
                                         google::protobuf::MessageLite& message);

}  // namespace bifrost
