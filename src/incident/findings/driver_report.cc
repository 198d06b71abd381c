#include "incident/findings/driver_report.h"

namespace bifrost {

wire::DriverReport build_driver_report(const IncidentDriver& driver, bool was_impaired) {
  wire::DriverReport report;
  *report.mutable_findings() = driver.get_findings();
  for (const UnreachedMember& member : driver.get_unreached()) {
    *report.add_unreached() = encode_unreached(member);
  }
  *report.mutable_nonces() = driver.list_nonces();
  report.set_is_impaired(driver.is_impaired().value_or(was_impaired));
  report.set_has_completed_round(driver.is_impaired().has_value());
  return report;
}

void age_findings(wire::IncidentFindings& findings, Duration elapsed) {
  const auto age_lease = [&](wire::IncidentFindings::Lease& lease) {
    lease.set_flood_age_ms(
        std::min<int64_t>(lease.flood_age_ms() + to_milliseconds(elapsed), UINT32_MAX));
    wire::LeaseStatus& status = *lease.mutable_status();
    if (status.expires_in_ms() == 0) return;
    status.set_expires_in_ms(
        std::max<int64_t>(0, status.expires_in_ms() - to_milliseconds(elapsed)));
    if (status.expires_in_ms() == 0) status.set_state(wire::LEASE_STATE_EXPIRED);
  };
  std::ranges::for_each(*findings.mutable_limits(), age_lease);
  std::ranges::for_each(*findings.mutable_request_limits(), age_lease);
  if (findings.has_redirect()) age_lease(*findings.mutable_redirect()->mutable_lease());
}

}  // namespace bifrost
