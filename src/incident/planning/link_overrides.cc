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

bool has_rate(const LinkOverride& choice) {
  return choice.has_rate_pps() || choice.has_rate_bps();
}

bool has_bit_limit(const PlanInput& input, const LimitKey& key, const LinkOverride& choice) {
  return choice.has_rate_bps() &&
         (input.leases.get_rule_support(key.link).features() & kFeatureBitRate) != 0;
}

// Renewals compare packet rates, so a rule with a bit limit needs a realistic one too.
double get_packet_rate(const PlanInput& input, const LimitKey& key, const LinkOverride& choice) {
  const double rate_pps = choice.has_rate_pps() ? choice.rate_pps() : kMaxRuleRate.pps;
  if (!choice.has_rate_bps() || (has_bit_limit(input, key, choice) && choice.has_rate_pps()))
    return rate_pps;
  return std::min(rate_pps, choice.rate_bps() / estimate_packet_bits(input, key));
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
  if (choice != nullptr && choice->mode() != LinkOverride::MODE_AUTOMATIC && has_rate(*choice)) {
    // Release 0.4.0 stored rates of 0, which no member accepts.
    const double rate_pps = get_packet_rate(input, key, *choice);
    limit.set_rate_pps(rate_pps > 0 ? rate_pps : 1);
    limit.set_rate_bps(has_bit_limit(input, key, *choice) ? choice->rate_bps() : 0);
    limit.clear_classes();  // Their packets would pass in addition.
  }
  // The rates for parts of the rule's traffic are lower bounds, also under an order or a pin.
  for (const LinkOverride& part : input.settings.link_overrides) {
    if (part.mode() != LinkOverride::MODE_AUTOMATIC || !has_rate(part) ||
        !matches_override(key, part)) {
      continue;
    }
    const double rate_pps = get_packet_rate(input, key, part);
    limit.set_rate_pps(std::max(limit.rate_pps(), rate_pps));
    if (limit.rate_bps() == 0) continue;
    const double rate_bps =
        part.has_rate_bps() ? part.rate_bps() : rate_pps * estimate_packet_bits(input, key);
    limit.set_rate_bps(std::max(limit.rate_bps(), rate_bps));
  }
}

}  // namespace bifrost
