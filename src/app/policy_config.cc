#include "app/policy_config.h"

#include "lease/rule.h"

namespace bifrost {
namespace {

constexpr Duration kMaxRevocationHold = 24h * 30;

wire::PolicyMode read_mode(const TomlTable& table) {
  const std::string mode = table.get_choice("mode", {"automatic", "manual", "dry_run"});
  if (mode == "automatic") return wire::POLICY_MODE_AUTOMATIC;
  return mode == "manual" ? wire::POLICY_MODE_MANUAL : wire::POLICY_MODE_DRY_RUN;
}

RequesterPolicy read_requester_policy(const TomlTable& table, RequesterPolicy policy) {
  if (table.contains("mode")) policy.mode = read_mode(table);
  for (const auto& [key, mode] : {std::pair("shared_prefix_mode", &policy.shared_prefix_mode),
                                  {"sampled_link_mode", &policy.sampled_link_mode}}) {
    if (!table.contains(key)) continue;
    const bool is_manual = table.get_choice(key, {"automatic", "manual"}) == "manual";
    *mode = is_manual ? wire::POLICY_MODE_MANUAL : wire::POLICY_MODE_AUTOMATIC;
  }
  policy.min_rate.pps =
      table.get_number("min_rate_pps", kMinRuleRate.pps, kMaxRuleRate.pps, policy.min_rate.pps);
  policy.min_ipv4_prefix_length =
      table.get_integer("min_ipv4_prefix_length", 0, 32, policy.min_ipv4_prefix_length);
  policy.min_ipv6_prefix_length =
      table.get_integer("min_ipv6_prefix_length", 0, 128, policy.min_ipv6_prefix_length);
  policy.max_rules = table.get_integer("max_rules", 0, kMaxRuleCount, policy.max_rules);
  policy.allow_fallback = table.get_bool("allow_fallback", policy.allow_fallback);
  policy.share_samples = table.get_bool("share_samples", policy.share_samples);
  return policy;
}

}  // namespace

Policy read_policy(const TomlTable& table) {
  Policy policy;
  policy.defaults = read_requester_policy(table, {.shared_prefix_mode = wire::POLICY_MODE_MANUAL});
  policy.protected_destinations = table.get_list("protected_destinations", parse_prefix);
  policy.revocation_hold = from_seconds(table.get_number(
      "revocation_hold_s", 0, to_seconds(kMaxRevocationHold), to_seconds(policy.revocation_hold)));
  for (const TomlTable& entry : table.get_tables("requesters")) {
    const Asn asn = entry.get("asn", parse_asn);
    if (!policy.requesters.emplace(asn, read_requester_policy(entry, policy.defaults)).second) {
      entry.reject_value("asn", fmt::format("{} is listed twice", asn));
    }
  }
  return policy;
}

}  // namespace bifrost
