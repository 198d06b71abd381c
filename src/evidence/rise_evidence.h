// A link without history may carry legitimate traffic that a partial baseline of the victim has
// missed, however large it is. These functions look for other evidence that its traffic is new.
#pragma once

#include "evidence/link_baselines.h"

namespace bifrost {

// Allows for the errors of two rates and of a sample fraction.
inline constexpr double kMinPathRiseFactor = 1.25;

// True if `pps` of `entry` does not fit into the earlier rate of a link on its samples' path. That
// link belongs to the victim or to the entry's member, or there are such links in two members.
bool has_rise_on_path(const ConfirmedEntry& entry, double pps, const RoundResult& round,
                      const LinkBaselines& baselines);

// Returns the flood that the links with a history show. It omits stages that began after the onset,
// whose age is `onset_age`, because an alert's figure may precede them.
double get_dated_flood_pps(const RoundResult& round, Duration onset_age);

}  // namespace bifrost
