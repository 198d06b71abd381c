#include "common/decimal_text.h"

#include <charconv>
#include <cmath>

#include "common/text.h"

namespace bifrost {
namespace {

template <typename Number>
Result<std::string> reformat_number(std::string_view text, std::string_view description) {
  const std::string trimmed_text = normalize_text(text);
  std::string_view digits = trimmed_text;
  if (digits.starts_with('+') && !digits.starts_with("+-")) digits.remove_prefix(1);
  Number value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error == std::errc::result_out_of_range) {
    return make_input_error("{} is out of range", quote_text(text));
  }
  if (error != std::errc() || end != digits.end() || !std::isfinite(value)) {
    return make_input_error("{} is not {}", quote_text(text), description);
  }
  return fmt::to_string(value);
}

}  // namespace

Result<std::string> normalize_decimal(std::string_view text, NumberType type) {
  if (type == NumberType::kReal) return reformat_number<double>(text, "a finite decimal number");
  if (type == NumberType::kSigned) return reformat_number<int64_t>(text, "a decimal integer");
  return reformat_number<uint64_t>(text, "a non-negative decimal integer");
}

}  // namespace bifrost
