#include "api/prefix_tenure.h"

#include <algorithm>

namespace bifrost {
namespace {

constexpr Duration kTenureRetryInterval = 100ms;

std::string get_tenure_key(const std::string& holder) {
  return "tenure/" + holder;
}

// The value is a JSON object with a start time for each prefix, in Unix ms.
std::string encode_tenure(const PrefixStartTimes& start_times) {
  Json value = Json::object();
  for (const auto& [prefix, time] : start_times) value[to_string(prefix)] = to_unix_ms(time);
  return serialize_json(value);
}

bool has_history_since(const AccessScope& scope) {
  return scope.history_start_time != WallTime();
}

// Returns nothing for a holder that is known to be new, if `history_since` dates its prefixes.
std::optional<PrefixStartTimes> read_tenure(const RegisterStore& registers,
                                            const std::string& holder, bool is_dated) try {
  const wire::Register* entry = registers.find_register(get_tenure_key(holder));
  if (entry == nullptr && !(is_dated && registers.is_caught_up())) return PrefixStartTimes();
  if (entry == nullptr) return std::nullopt;
  const Json value = Json::parse(entry->value());
  PrefixStartTimes start_times;
  for (const auto& [prefix, time_ms] : value.items())
    start_times[parse_prefix(prefix).value()] = from_unix_ms(time_ms);
  return start_times;
} catch (const std::exception&) {
  return PrefixStartTimes();
}

PrefixStartTimes compute_start_times(const std::optional<PrefixStartTimes>& recorded,
                                     const std::vector<Prefix>& prefixes, WallTime now) {
  PrefixStartTimes start_times;
  for (const Prefix& prefix : prefixes) {
    start_times[prefix] = recorded ? find_start_time(*recorded, prefix).value_or(now) : WallTime();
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

void record_claimed_prefixes(RegisterStore& registers, const Principal& principal, WallTime now) {
  for (const PrefixGrant& grant : principal.scope->grants) {
    if (!grant.holder.starts_with(kPersonHolderPrefix) || !registers.is_caught_up()) continue;
    const std::optional<PrefixStartTimes> recorded = read_tenure(registers, grant.holder, false);
    PrefixStartTimes start_times = compute_start_times(recorded, grant.prefixes, now);
    // The claims of an earlier session do not show that a prefix has left since.
    for (const auto& [prefix, time] : *recorded) {
      if (principal.session_start_time_us &&
          from_unix_ms(*principal.session_start_time_us / 1000) < time) {
        start_times.emplace(prefix, time);
      }
    }
    if (start_times == recorded) continue;
    registers.merge_register(registers.create_version(),
                             {get_tenure_key(grant.holder), encode_tenure(start_times)});
  }
}

std::shared_ptr<const AccessScope> add_prefix_start_times(const RegisterStore& registers,
                                                          AccessScope scope, WallTime now) {
  for (const PrefixGrant& grant : scope.grants) {
    const bool is_dated =
        has_history_since(scope) && !grant.holder.starts_with(kPersonHolderPrefix);
    for (const auto& [prefix, time] :
         compute_start_times(read_tenure(registers, grant.holder, is_dated), grant.prefixes, now)) {
      WallTime& start_time = scope.prefix_start_times.try_emplace(prefix, time).first->second;
      start_time = std::min(start_time, time);
    }
  }
  return std::make_shared<const AccessScope>(std::move(scope));
}

void PrefixTenureRecorder::record_config(const ApiConfig& config) {
  HolderPrefixes prefixes;
  const auto add_grants = [&](const std::shared_ptr<const AccessScope>& scope) {
    if (!scope) return;
    for (const PrefixGrant& grant : scope->grants) {
      std::ranges::copy(grant.prefixes, std::back_inserter(prefixes[grant.holder].prefixes));
      prefixes[grant.holder].has_history_since &= has_history_since(*scope);
    }
  };
  for (const TokenConfig& token : config.tokens) add_grants(token.scope);
  if (config.oidc) {
    for (const OidcGrant& grant : config.oidc->grants) add_grants(grant.scope);
  }
  pending_configs_.emplace_back(std::move(prefixes), loop_.wall_now());
  write_registers();
}

void PrefixTenureRecorder::write_registers() {
  if (!registers_.is_caught_up()) {
    retry_timer_ = loop_.schedule(kTenureRetryInterval, [this] { write_registers(); });
    return;
  }
  for (const auto& [config, time] : std::exchange(pending_configs_, {})) {
    for (const auto& [holder, prefixes] : config) write_register(holder, prefixes, time);
  }
}

// Another replica's file may be newer, so only a prefix that has left this one's is removed.
void PrefixTenureRecorder::write_register(const std::string& holder,
                                          const ConfiguredPrefixes& configured, WallTime time) {
  const std::vector<Prefix>& prefixes = configured.prefixes;
  const std::optional<PrefixStartTimes> recorded =
      read_tenure(registers_, holder, configured.has_history_since);
  const auto previous_scope = make_scope({std::exchange(written_prefixes_[holder], prefixes)});
  PrefixStartTimes start_times = compute_start_times(recorded, prefixes, time);
  for (const auto& entry : recorded.value_or(PrefixStartTimes())) {
    if (!previous_scope->contains(entry.first)) start_times.insert(entry);
  }
  if (start_times == recorded) return;
  registers_.merge_register(registers_.create_version(),
                            {get_tenure_key(holder), encode_tenure(start_times)});
}

}  // namespace bifrost
