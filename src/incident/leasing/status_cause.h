#pragma once

#include "proto/lease.pb.h"

namespace bifrost {

// A member of protocol revision 1 states the cause only in `detail`, with these fixed texts.
inline wire::StatusCause decode_status_cause(const wire::LeaseStatus& status) {
  if (status.cause() != wire::CAUSE_UNSPECIFIED) return status.cause();
  if (status.refusal() == wire::REFUSAL_POLICY && status.detail().starts_with("destination "))
    return wire::CAUSE_DESTINATION_REFUSED;
  if (status.detail() == "the incident is closed") return wire::CAUSE_INCIDENT_CLOSED;
  if (status.detail() == "a duplicate of the incident was closed after its latest alert")
    return wire::CAUSE_DUPLICATE_CLOSED;
  return wire::CAUSE_UNSPECIFIED;
}

}  // namespace bifrost
