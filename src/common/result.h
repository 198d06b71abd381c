// Errors are values: a function that can fail on outside input returns a Result.
#pragma once

#include <fmt/core.h>

#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace bifrost {

enum class ErrorCode {
  kInvalidArgument,
  kForbidden,
  kNotFound,
  kTooLarge,
  kBusy,
  kUnavailable,
  kTimeout,
  kCorrupt,
  kIo,
  kConflict,
};

struct Error {
  ErrorCode code = ErrorCode::kInvalidArgument;
  std::string message;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

template <typename... Args>
tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Args...> format,
                                 Args&&... args) {
  return tl::unexpected<Error>(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

template <typename... Args>
tl::unexpected<Error> make_input_error(fmt::format_string<Args...> format, Args&&... args) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Args>(args)...);
}

}  // namespace bifrost

// Returns the error of `expression`, a Result, from the enclosing function.
#define BIFROST_TRY(expression)                                  \
  do {                                                           \
    if (auto&& try_result = (expression); !try_result) {         \
      return tl::unexpected<bifrost::Error>(try_result.error()); \
    }                                                            \
  } while (false)

// Like BIFROST_TRY, and moves the value to `target`: BIFROST_ASSIGN(auto asn, parse_asn(text)).
#define BIFROST_ASSIGN(target, expression) \
  BIFROST_ASSIGN_WITH_NAME(BIFROST_CONCAT(assign_result_, __COUNTER__), target, expression)

// NOLINTBEGIN(bugprone-macro-parentheses): `name` and `target` are declarators.
#define BIFROST_ASSIGN_WITH_NAME(name, target, expression)        \
  auto name = (expression);                                       \
  if (!name) return tl::unexpected<bifrost::Error>(name.error()); \
  target = std::move(*name)
// NOLINTEND(bugprone-macro-parentheses)
#define BIFROST_CONCAT(left, right) BIFROST_CONCAT_TOKENS(left, right)
#define BIFROST_CONCAT_TOKENS(left, right) left##right
