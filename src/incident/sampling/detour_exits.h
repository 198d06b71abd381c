// A packet that crosses a member twice may have entered there unprobed, left the alliance and
// returned on a probed link, or the reverse. Its matches are the same. Packets that a limit on the
// probed link drops tell the two apart: in the first case they have already left on the exit.
#pragma once

#include "evidence/evidence_window.h"

namespace bifrost {

// By inbound entry and then by exit: the part of the entry's samples that also crossed the exit.
using DetourExits = std::map<DirectedLink, std::map<DirectedLink, double>>;

// An exit is an outbound edge link, other than the delivery, of a member with unprobed edge links.
// An IXP port is no exit for the packets that another member receives.
DetourExits find_detour_exits(const EvidenceWindow& window);

}  // namespace bifrost
