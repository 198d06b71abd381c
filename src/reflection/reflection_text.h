// The names and explanations of a reflection's findings, for the log, the API and the reports.
#pragma once

#include <string_view>

#include "proto/incident.pb.h"

namespace bifrost {

std::string_view get_action_name(wire::Reflection::Action action);
std::string_view get_risk_name(wire::RequestRisk risk);
// One sentence. Empty for REQUEST_RISK_NONE.
std::string_view explain_risk(wire::RequestRisk risk);

}  // namespace bifrost
