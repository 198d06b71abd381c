#pragma once

namespace bifrost {

// The profile is a sample too, and may lack this many packets of a host by chance.
inline constexpr double kProfileErrorPacketCount = 2;

}  // namespace bifrost
