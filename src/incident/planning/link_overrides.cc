#include "incident/planning/link_overrides.h"

#include <cmath>

#include "catalog/override_scope.h"
#include "lease/rule.h"

namespace bifrost {
namespace {

// Rounds down in steps of 9%, because each change of an operator's rate is a new order.
double estimate_packet_bits(const PlanInput& input, const LimitKey& key) {
  constexpr double kStepsPerOctave = 8;
  constexpr double kFullPacketBits = 1500 * kBitsPerByte;
  const std::optional<LinkCount> count = input.counts.find_count(key.link, key.rule, input.now);
  if (!count || count->bits_per_packet < kBitsPerByte) return kFullPacketBits;
  return std::exp2(std::floor(kStepsPerOctave * std::log2(count->bits_per_packet)) /
                   kStepsPerOctave);
}

}  // namespace

bool matches_override(const LimitKey& key, const LinkOverride& choice) {
  return get_directed_link(choice) == key.link && applies_to_rule(choice, key.rule);
}

const LinkOverride* find_override(const PlanInput& input, const LimitKey& key) {
  const LinkOverride* result = nullptr;
  for (const LinkOverride& choice : input.settings.link_overrides) {
    if (!matches_override(key, choice)) continue;
    if (choice.mode() == LinkOverride::MODE_LIFTED) return &choice;
    if (result == nullptr || choice.vector() == key.rule.vector) result = &choice;
  }
  return result;
}

LinkOverride::Mode get_override_mode(const PlanInput& input, const LimitKey& key) {
  const LinkOverride* choice = find_override(input, key);
  return choice == nullptr ? LinkOverride::MODE_AUTOMATIC : choice->mode();
}

void apply_operator_rate(const PlanInput& input, const LimitKey& key, wire::Limit& limit) {
  const LinkOverride* choice = find_override(input, key);
  if (choice == nullptr || (!choice->has_rate_pps() && !choice->has_rate_bps())) return;
  const bool has_bit_limit =
      choice->has_rate_bps() &&
      (input.leases.get_rule_support(key.link).features() & kFeatureBitRate) != 0;
  double rate_pps = choice->has_rate_pps() ? choice->rate_pps() : kMaxRuleRate.pps;
  // Renewals compare packet rates, so a rule with a bit limit needs a realistic one too.
  if (choice->has_rate_bps() && !(has_bit_limit && choice->has_rate_pps())) {
    rate_pps = std::min(rate_pps, choice->rate_bps() / estimate_packet_bits(input, key));
  }
  if (choice->mode() == LinkOverride::MODE_AUTOMATIC) {
    return limit.set_rate_pps(std::max(limit.rate_pps(), rate_pps));
  }
  // Release 0.4.0 stored rates of 0, which no member accepts.
  limit.set_rate_pps(rate_pps > 0 ? rate_pps : 1);
  limit.set_rate_bps(has_bit_limit ? choice->rate_bps() : 0);
  limit.clear_classes();  // Their packets would pass in addition.
}

}  // namespace bifrost
