#include "incident/driver_report.h"

namespace bifrost {
namespace {

void add_unreached(const UnreachedMember& member, wire::DriverReport& report) {
  wire::DriverReport::Unreached& message = *report.add_unreached();
  message.set_asn(member.asn.value);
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
}

}  // namespace

wire::DriverReport build_driver_report(const IncidentDriver& driver, bool was_impaired) {
  wire::DriverReport report;
  *report.mutable_findings() = driver.get_findings();
  for (const UnreachedMember& member : driver.get_unreached()) add_unreached(member, report);
  report.set_is_impaired(driver.is_impaired().value_or(was_impaired));
  report.set_has_completed_round(driver.is_impaired().has_value());
  if (const FloodProfile* profile = driver.get_final_profile()) {
    *report.mutable_profile() = encode_profile_rates(*profile);
    if (profile->onset) report.set_onset_ns(profile->onset->time_since_epoch().count());
  }
  return report;
}

wire::IncidentEvent::Profile encode_profile_rates(const FloodProfile& profile) {
  wire::IncidentEvent::Profile message;
  message.set_baseline_pps(profile.baseline_pps);
  message.set_peak_pps(profile.peak_pps);
  message.set_has_partial_baseline(profile.has_partial_baseline);
  message.set_onset_error_ms(to_milliseconds(profile.onset_error));
  message.set_has_uncorroborated_onset(profile.has_uncorroborated_onset);
  message.set_revision(profile.revision);
  message.set_has_short_baseline(profile.has_short_baseline);
  return message;
}

FloodProfile decode_profile_rates(const wire::IncidentEvent::Profile& message) {
  return {.baseline_pps = message.baseline_pps(),
          .peak_pps = message.peak_pps(),
          .has_short_baseline = message.has_short_baseline(),
          .has_partial_baseline = message.has_partial_baseline(),
          .revision = message.revision(),
          .onset_error = 1ms * message.onset_error_ms(),
          .has_uncorroborated_onset = message.has_uncorroborated_onset()};
}

std::vector<UnreachedMember> get_unreached_members(const wire::DriverReport& report) {
  std::vector<UnreachedMember> members;
  for (const wire::DriverReport::Unreached& message : report.unreached()) {
    UnreachedMember& member = members.emplace_back(Asn{message.asn()});
    if (message.has_failure()) {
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

std::string serialize_final_findings(wire::IncidentFindings findings) {
  constexpr size_t kMaxByteCount = 256 << 10;
  findings.clear_limits();
  const auto truncate_list = [&](auto* list) {
    while (!list->empty() && findings.ByteSizeLong() > kMaxByteCount) {
      list->erase(list->begin() + list->size() / 2, list->end());
    }
  };
  truncate_list(findings.mutable_minor_entries());
  truncate_list(findings.mutable_path());
  truncate_list(findings.mutable_reentries());
  truncate_list(findings.mutable_boundaries());
  truncate_list(findings.mutable_ingress());
  return findings.SerializeAsString();
}

void age_findings(wire::IncidentFindings& findings, Duration elapsed) {
  for (wire::IncidentFindings::Lease& lease : *findings.mutable_limits()) {
    wire::LeaseStatus& status = *lease.mutable_status();
    if (status.expires_in_ms() == 0) continue;
    status.set_expires_in_ms(
        std::max<int64_t>(0, status.expires_in_ms() - to_milliseconds(elapsed)));
    if (status.expires_in_ms() == 0) status.set_state(wire::LEASE_STATE_EXPIRED);
  }
}

}  // namespace bifrost
