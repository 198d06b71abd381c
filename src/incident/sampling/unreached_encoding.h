// The form in which findings list their unreached members.
#pragma once

#include "proto/incident.pb.h"
#include "trace/unreached.h"

namespace bifrost {

wire::DriverReport::Unreached encode_unreached(const UnreachedMember& member);
std::vector<UnreachedMember> decode_unreached(
    const google::protobuf::RepeatedPtrField<wire::DriverReport::Unreached>& messages);

}  // namespace bifrost
