#include "incident/sampling/unreached_encoding.h"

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

}  // namespace bifrost
