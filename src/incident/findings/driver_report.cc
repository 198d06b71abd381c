#include "incident/findings/driver_report.h"

namespace bifrost {

wire::DriverReport::Unreached encode_unreached(const UnreachedMember& member) {
  wire::DriverReport::Unreached message;
  message.set_asn(member.asn.value);
  message.set_is_pending(member.is_pending);
  if (member.failure) {
    message.mutable_failure()->set_reason(member.failure->reason);
    message.mutable_failure()->set_retry_after_ms(to_milliseconds(member.failure->retry_after));
    message.set_detail(member.failure->detail);
  }
  for (const LinkGap& gap : member.gaps) {
    auto& gap_message = *message.add_gaps();
    gap_message.set_link(gap.link.value);
    gap_message.set_direction(gap.direction);
    gap_message.set_reason(gap.reason);
    gap_message.set_start_unix_ms(to_unix_ms(gap.start));
    gap_message.set_end_unix_ms(to_unix_ms(gap.end));
    gap_message.set_lost_fraction(gap.lost_fraction);
  }
  return message;
}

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

std::vector<UnreachedMember> decode_unreached(
    const google::protobuf::RepeatedPtrField<wire::DriverReport::Unreached>& messages) {
  std::vector<UnreachedMember> members;
  for (const wire::DriverReport::Unreached& message : messages) {
    UnreachedMember& member = members.emplace_back(Asn{message.asn()});
    if (message.has_failure()) {
      member.is_pending = message.is_pending();
      member.failure = {member.asn, message.failure().reason(),
                        std::chrono::milliseconds(message.failure().retry_after_ms()),
                        message.detail()};
    }
    for (const auto& gap : message.gaps()) {
      member.gaps.push_back({LinkId{gap.link()}, gap.direction(), gap.reason(),
                             from_unix_ms(gap.start_unix_ms()), from_unix_ms(gap.end_unix_ms()),
                             gap.lost_fraction()});
    }
  }
  return members;
}

void age_findings(wire::IncidentFindings& findings, Duration elapsed) {
  const auto age_lease = [&](wire::IncidentFindings::Lease& lease) {
    wire::LeaseStatus& status = *lease.mutable_status();
    if (status.expires_in_ms() == 0) return;
    status.set_expires_in_ms(
        std::max<int64_t>(0, status.expires_in_ms() - to_milliseconds(elapsed)));
    if (status.expires_in_ms() == 0) status.set_state(wire::LEASE_STATE_EXPIRED);
  };
  std::ranges::for_each(*findings.mutable_limits(), age_lease);
  if (findings.has_redirect()) age_lease(*findings.mutable_redirect()->mutable_lease());
}

}  // namespace bifrost
