// The earlier names of functions in filter_algebra.h.
#pragma once

#include "packet/filter_algebra.h"

namespace bifrost {

inline constexpr auto& may_overlap = intersects_as_wider;
inline constexpr auto& may_share_vector = intersects_by_vector;

}  // namespace bifrost
