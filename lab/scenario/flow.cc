#include "lab/scenario/flow.h"

#include <algorithm>
#include <cmath>

namespace bifrost::lab {
namespace {

// Integrates the ramp's factor from the flow's start to `age_s`.
double integrate_ramp(double ramp_s, double age_s) {
  return age_s >= ramp_s ? age_s - ramp_s / 2 : age_s * age_s / ramp_s / 2;
}

// Integrates the rate, as a fraction of the peak, from the flow's start to `time_s`.
double integrate_rate(const FlowSpec& flow, double time_s) {
  if (flow.backlog && time_s > flow.backlog->start_s && time_s < flow.backlog->stop_s) {
    time_s = flow.backlog->start_s;
  }
  const double age_s = std::min(time_s, flow.stop_s) - flow.start_s;
  if (age_s <= 0) return flow.predates_probes && flow.ramp_s == 0 ? age_s : 0;
  if (!flow.pulse) return integrate_ramp(flow.ramp_s, age_s);
  const double period_s = flow.pulse->on_s + flow.pulse->off_s;
  const double pulse_count = std::floor(age_s / period_s);
  const double last_pulse_s = std::min(age_s - pulse_count * period_s, flow.pulse->on_s);
  return pulse_count * integrate_ramp(flow.ramp_s, flow.pulse->on_s) +
         integrate_ramp(flow.ramp_s, std::max(0.0, last_pulse_s));
}

}  // namespace

double FlowSpec::count_packets(double from_s, double to_s) const {
  return pps * std::max(0.0, integrate_rate(*this, to_s) - integrate_rate(*this, from_s));
}

}  // namespace bifrost::lab
