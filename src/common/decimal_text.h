// The C library reads "053" as octal and "0x10" as hexadecimal, saturates on overflow, and wraps
// "-1" for an unsigned type. Numbers that users type are converted here first.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace bifrost {

enum class NumberType { kUnsigned, kSigned, kReal };

// Returns the text of the same decimal number that strtoull(), strtoll() or strtold() read exactly.
Result<std::string> normalize_decimal(std::string_view text, NumberType type);

}  // namespace bifrost
