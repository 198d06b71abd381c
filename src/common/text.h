// Helpers for text that users type or other members send.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace bifrost {

// Removes surrounding whitespace and converts ASCII letters to lower case.
std::string normalize_text(std::string_view text);

// Removes a byte order mark and surrounding whitespace from a file that holds one value.
std::string_view trim_file_text(std::string_view text);

// Returns nullopt unless all of `text` is a decimal number of at most `max_value`.
std::optional<uint64_t> parse_unsigned(std::string_view text, uint64_t max_value);

// A string field of a protobuf message can be parsed only if this is true.
bool is_valid_utf8(std::string_view text);

// Quotes, escapes and truncates untrusted text for an error message or a log line.
std::string quote_text(std::string_view text);

}  // namespace bifrost
