// The traffic to which an operator's override applies after its incident has been widened.
#pragma once

#include "packet/traffic_filter.h"
#include "proto/incident_event.pb.h"

namespace bifrost {

// An incident without a vector limits these parts of a UDP flood under their own vectors.
bool is_udp_part(Vector vector);

// Compares neither the links nor the destinations.
bool applies_to_rule(const wire::IncidentEvent::LinkOverride& choice, const TrafficFilter& rule);

}  // namespace bifrost
