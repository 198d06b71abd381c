// Decides which of the proposals of flood_signature.h is more than chance, a crowd or a transfer.
#pragma once

#include "profile/vector_traffic.h"

namespace bifrost {

struct SelectedSignature {
  TrafficFilter filter;
  bool may_be_transfer = false;  // It has few sources, and is within the destination's ceiling.
  bool may_be_crowd = false;     // It matches a known service within a crowd's rate.
};

// Returns the signature that covers most of `traffic.rest`. With `is_alert_explained`, a service
// that the profile has must exceed a crowd to be one.
std::optional<SelectedSignature> select_signature(const VectorTraffic& traffic,
                                                  bool is_alert_explained);

}  // namespace bifrost
