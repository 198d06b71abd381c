#include "reflection/reflection_text.h"

#include <array>

namespace bifrost {
namespace {

struct RiskText {
  std::string_view name;
  std::string_view explanation;
};

// Indexed by wire::RequestRisk.
constexpr std::array<RiskText, wire::RequestRisk_ARRAYSIZE> kRiskTexts = {
    {{"none", ""},
     {"shared_link", "The victim's own queries cross this link, and the rule may match them."},
     {"other_requests",
      "The link also carries requests of other lengths, which may be the victim's own."},
     {"coverage_gap", "A probe has a gap, so the victim may have sent these requests."},
     {"unseen_queries",
      "The victim normally gets replies from this service, but no own probe sees its queries."},
     {"unprobed_exit",
      "The victim's member has a link without a probe, by which they may have left."},
     {"multihomed",
      "The prefix lacks multihomed = false or has two members, so another site may have sent "
      "them."},
     {"sent_by_member",
      "They came through the victim's own member, so the victim may have sent them."}}};

const RiskText& get_risk_text(wire::RequestRisk risk) {
  static constexpr RiskText kUnknownRisk{"unknown", "A newer release has found a risk."};
  return wire::RequestRisk_IsValid(risk) ? kRiskTexts[risk] : kUnknownRisk;
}

}  // namespace

std::string_view get_action_name(wire::Reflection::Action action) {
  constexpr std::array<std::string_view, wire::Reflection::Action_ARRAYSIZE> kNames = {
      "none", "ordered", "proposed", "lifted"};
  return wire::Reflection::Action_IsValid(action) ? kNames[action] : "unknown";
}

std::string_view get_risk_name(wire::RequestRisk risk) {
  return get_risk_text(risk).name;
}

std::string_view explain_risk(wire::RequestRisk risk) {
  return get_risk_text(risk).explanation;
}

}  // namespace bifrost
