#include "tests/simulation/schedule_length.h"

namespace bifrost::simulation {
namespace {

constexpr double kDeadlineSlackSeconds = 3;
constexpr double kFaultRecoverySeconds = 5;
constexpr double kRenewalSeconds = 70;
constexpr double kWithdrawalSeconds = 85;
constexpr double kCloseSeconds = 22;
// Generators stop their floods up to this long before the end.
constexpr double kFinalSeconds = 5;

double get_last_change_s(const lab::Scenario& scenario) {
  double last_s = 0;
  const auto add_change = [&](double time_s) {
    if (time_s <= scenario.duration_s + kFaultRecoverySeconds) last_s = std::max(last_s, time_s);
  };
  for (const lab::AlertSpec& alert : scenario.alerts) add_change(alert.at_s);
  for (const lab::ActionSpec& action : scenario.actions) add_change(action.at_s);
  for (const lab::FlowSpec& flow : scenario.flows) {
    if (flow.is_attack) add_change(flow.start_s);
  }
  for (const lab::FaultSpec& fault : scenario.faults) {
    if (fault.until_s) add_change(*fault.until_s + kFaultRecoverySeconds);
  }
  return last_s;
}

}  // namespace

void extend_schedule(lab::Json& scenario, lab::Random& random) {
  const lab::Scenario original = lab::parse_scenario(scenario).value();
  const double flood_length_s =
      random.draw_chance(0.1) ? kRenewalSeconds : original.limit_deadline_s + kDeadlineSlackSeconds;
  const double flood_stop_s = std::ceil(get_last_change_s(original) + flood_length_s);
  double duration_s = flood_stop_s + (random.draw_chance(0.15) ? kWithdrawalSeconds : 0);
  for (const lab::AlertSpec& alert : original.alerts) {
    if (alert.close_s) duration_s = std::max(duration_s, std::ceil(*alert.close_s) + kCloseSeconds);
  }
  duration_s = std::max(duration_s, original.duration_s);
  scenario["duration_s"] = duration_s;
  // The parser appends the flows of a reflection's replies.
  for (size_t index = 0; index < scenario["flows"].size(); ++index) {
    const lab::FlowSpec& flow = original.flows[index];
    if (flow.stop_s < original.duration_s - (flow.is_attack ? kFinalSeconds : 0)) continue;
    scenario["flows"][index]["stop_s"] =
        std::max(flow.stop_s, flow.is_attack ? flood_stop_s : duration_s);
  }
}

}  // namespace bifrost::simulation
