#include "api/prefix_tenure.h"

#include <algorithm>

namespace bifrost {
namespace {

constexpr Duration kTenureRetryInterval = 100ms;

std::string get_tenure_key(const PrefixGrant& grant) {
  return "tenure/" + grant.holder;
}

// The value is a JSON object with `history_since`, and a start time for each prefix, in Unix ms.
std::string encode_tenure(const PrefixGrant& grant, const PrefixStartTimes& start_times) {
  Json value = {{"history_since", to_unix_ms(grant.history_start_time)},
                {"prefixes", Json::object()}};
  for (const auto& [prefix, time] : start_times)
    value["prefixes"][to_string(prefix)] = to_unix_ms(time);
  return serialize_json(value);
}

// Returns nothing if the operator's history_since applies to all prefixes, because it is new.
std::optional<PrefixStartTimes> read_tenure(const RegisterStore& registers,
                                            const PrefixGrant& grant) try {
  const wire::Register* entry = registers.find_register(get_tenure_key(grant));
  if (entry == nullptr && !registers.is_caught_up()) return PrefixStartTimes();
  if (entry == nullptr) return std::nullopt;
  const Json value = Json::parse(entry->value());
  if (value.at("history_since") != to_unix_ms(grant.history_start_time)) return std::nullopt;
  PrefixStartTimes start_times;
  for (const auto& [prefix, time_ms] : value.at("prefixes").items())
    start_times[parse_prefix(prefix).value()] = from_unix_ms(time_ms);
  return start_times;
} catch (const std::exception&) {
  return PrefixStartTimes();
}

PrefixStartTimes compute_start_times(const RegisterStore& registers, const PrefixGrant& grant,
                                     WallTime now) {
  const std::optional<PrefixStartTimes> recorded = read_tenure(registers, grant);
  PrefixStartTimes start_times;
  for (const Prefix& prefix : grant.prefixes) {
    start_times[prefix] =
        recorded ? find_start_time(*recorded, prefix).value_or(now) : grant.history_start_time;
    if (!recorded) continue;
    // A prefix that was widened keeps the history of its earlier parts.
    for (auto part = recorded->upper_bound(prefix);
         part != recorded->end() && prefix.contains(part->first); ++part) {
      start_times.insert(*part);
    }
  }
  return start_times;
}

}  // namespace

std::shared_ptr<const AccessScope> add_prefix_start_times(const RegisterStore& registers,
                                                          AccessScope scope, WallTime now) {
  for (const PrefixGrant& grant : scope.grants) {
    for (const auto& [prefix, time] : compute_start_times(registers, grant, now)) {
      WallTime& start_time = scope.prefix_start_times.try_emplace(prefix, time).first->second;
      start_time = std::min(start_time, time);
    }
  }
  return std::make_shared<const AccessScope>(std::move(scope));
}

void PrefixTenureRecorder::record_config(const ApiConfig& config) {
  const auto add_grants = [&](const std::shared_ptr<const AccessScope>& scope) {
    if (!scope) return;
    for (const PrefixGrant& grant : scope->grants)
      pending_grants_.emplace_back(grant, loop_.wall_now());
  };
  for (const TokenConfig& token : config.tokens) add_grants(token.scope);
  if (config.oidc) {
    for (const OidcGrant& grant : config.oidc->grants) add_grants(grant.scope);
  }
  write_registers();
}

void PrefixTenureRecorder::write_registers() {
  if (pending_grants_.empty()) return;
  if (!registers_.is_caught_up()) {
    retry_timer_ = loop_.schedule(kTenureRetryInterval, [this] { write_registers(); });
    return;
  }
  for (const auto& [grant, time] : std::exchange(pending_grants_, {})) {
    const std::string value = encode_tenure(grant, compute_start_times(registers_, grant, time));
    const wire::Register* entry = registers_.find_register(get_tenure_key(grant));
    if (entry == nullptr || entry->value() != value)
      registers_.merge_register(registers_.create_version(), {get_tenure_key(grant), value});
  }
}

}  // namespace bifrost
