#include "api/list_filter.h"

#include <algorithm>
#include <charconv>
#include <ctime>

#include "common/text.h"

namespace bifrost {
namespace {

constexpr size_t kMaxPageSize = 1000;
// A smaller number is more likely a year, a date without dashes or an age without its unit.
constexpr int64_t kMinUnixSeconds = 100'000'000;
constexpr int64_t kMaxUnixSeconds = 7'258'118'400;  // 2200-01-01, within the range of WallTime.

std::optional<Duration> parse_age(std::string_view text) {
  constexpr std::array<std::pair<char, Duration>, 5> kUnits = {
      {{'S', 1s}, {'M', 1min}, {'H', 1h}, {'D', 24h}, {'W', 7 * 24h}}};
  for (const auto& [letter, unit] : kUnits) {
    if (!text.ends_with(letter)) continue;
    const auto count = parse_unsigned(text.substr(0, text.size() - 1), 50 * 365 * 24h / unit);
    if (count) return unit * static_cast<int64_t>(*count);
  }
  return std::nullopt;
}

// `day_offset_s` is added to a date without a time.
std::optional<double> parse_calendar_time(const std::string& text, int day_offset_s) {
  std::tm fields{};
  const char* rest = strptime(text.c_str(), "%Y-%m-%d", &fields);
  if (rest == nullptr) return std::nullopt;
  // timegm() turns February 30 into a day of March.
  const int day = fields.tm_mday;
  const auto day_start_s = static_cast<double>(timegm(&fields));
  if (fields.tm_mday != day) return std::nullopt;
  if (*rest == '\0') return day_start_s + day_offset_s;
  if (*rest != 'T' && *rest != ' ') return std::nullopt;
  rest = strptime(rest + 1, "%H:%M", &fields);
  if (rest == nullptr) return std::nullopt;
  double seconds = 0;
  if (*rest == ':') {
    const auto result =
        std::from_chars(rest + 1, text.data() + text.size(), seconds, std::chars_format::fixed);
    if (result.ec != std::errc() || !(seconds >= 0 && seconds < 61)) return std::nullopt;
    rest = result.ptr;
  }
  fields.tm_gmtoff = 0;
  if (*rest != '\0' && std::string_view(rest) != " UTC") {
    rest = strptime(rest, "%z", &fields);
    if (rest == nullptr || *rest != '\0') return std::nullopt;
  }
  return day_start_s + fields.tm_hour * 3600 + fields.tm_min * 60 + seconds -
         static_cast<double>(fields.tm_gmtoff);
}

// Without `now`, an age is an error.
Result<WallTime> parse_time(std::string_view name, std::string_view value,
                            std::optional<WallTime> now, int day_offset_s) {
  std::string text = normalize_text(value);
  std::ranges::transform(text, text.begin(), [](unsigned char byte) { return toupper(byte); });
  if (const std::optional<Duration> age = parse_age(text); age && now) return *now - *age;
  double unix_s = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, unix_s, std::chars_format::fixed).ptr != end)
    unix_s = parse_calendar_time(text, day_offset_s).value_or(0);
  if (unix_s >= kMinUnixSeconds && unix_s <= kMaxUnixSeconds) return WallTime(from_seconds(unix_s));
  return make_input_error(
      "{} is {}; expected a date such as 2027-01-10, a time such as 2027-01-10T05:30:00Z, {}", name,
      quote_text(value), now ? "Unix seconds, or an age such as 24h or 7d" : "or Unix seconds");
}

}  // namespace

Result<WallTime> parse_absolute_time(std::string_view text) {
  return parse_time("the time", text, std::nullopt, 0);
}

Result<ListFilter> read_list_filter(const QueryParameters& query, WallTime now) {
  ListFilter filter;
  for (const auto& [name, value] : query) {
    if (value.empty()) continue;
    if (name == "destination") {
      BIFROST_ASSIGN(filter.destination, parse_prefix(value));
    } else if (name == "since") {
      BIFROST_ASSIGN(filter.start_time, parse_time(name, value, now, 0));
    } else if (name == "until") {
      BIFROST_ASSIGN(filter.end_time, parse_time(name, value, now, 24h / 1s));
    }
  }
  if (filter.start_time > filter.end_time) return make_input_error("since is later than until");
  return filter;
}

Result<size_t> read_page_size(const QueryParameters& query, size_t default_size) {
  if (!query.contains("limit")) return default_size;
  const size_t size = parse_unsigned(query.at("limit"), kMaxPageSize).value_or(0);
  if (size == 0) return make_input_error("limit must be an integer from 1 to {}", kMaxPageSize);
  return size;
}

}  // namespace bifrost
