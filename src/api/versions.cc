#include "api/versions.h"

#include "common/protocol_limits.h"
#include "common/request_version.h"
#include "common/text.h"

namespace bifrost {
namespace {

// Of another replica's tag over the local next version, while both advance by 1 us per read.
constexpr Duration kMaxIssuedVersionLead = 1ms;

// A proxy that compresses a response marks its tag as weak, and a shell may remove the quotes.
std::optional<Version> parse_entity_tag(std::string_view text) {
  if (text.starts_with("W/")) text.remove_prefix(2);
  if (text.size() >= 2 && text.front() == '"' && text.back() == '"')
    text = text.substr(1, text.size() - 2);
  const size_t separator = text.find('-');
  if (separator == std::string_view::npos) return std::nullopt;
  const auto time_us = parse_unsigned(text.substr(0, separator), INT64_MAX);
  const auto writer_id = parse_unsigned(text.substr(separator + 1), UINT64_MAX);
  if (!time_us || !writer_id || *time_us == 0) return std::nullopt;
  return Version{*time_us, *writer_id};
}

}  // namespace

std::string format_entity_tag(Version version) {
  return fmt::format("\"{}-{}\"", version.time_us, version.writer_id);
}

Result<std::optional<Version>> read_request_version(const RegisterStore& registers,
                                                    const Clock& clock, const ApiCall& call) {
  if (call.if_match.empty() || call.if_match == "*")
    return get_delayed_version(clock, call.arrival_time);
  const std::optional<Version> version = parse_entity_tag(call.if_match);
  if (!version) {
    return make_input_error("If-Match is {}; expected the ETag of one earlier response",
                            quote_text(call.if_match));
  }
  BIFROST_TRY(registers.check_version(*version));
  // Each change could otherwise move the member's versions further ahead of its clocks. After a
  // backward step of a clock, the tags that the replicas hand out are ahead too.
  const bool is_issued =
      registers
          .check_version({version->time_us + (2 * kMaxClockSkew - kMaxIssuedVersionLead) / 1us})
          .has_value();
  if (call.token.scope && !is_issued &&
      from_unix_ms(version->time_us / 1000) > clock.wall_now() + 2 * kMaxClockSkew)
    return make_input_error(
        "If-Match is ahead of this manager's clock; send the request without it");
  return version;
}

HttpResponse make_unconfirmed_response(std::string_view change, WriteOutcome outcome) {
  return make_error_response(
      503, "unconfirmed",
      fmt::format(
          "{} is applied, but not confirmed: {} of the required {} nodes have stored it, so "
          "a failure can undo it",
          change, outcome.copy_count, outcome.required_count));
}

}  // namespace bifrost
