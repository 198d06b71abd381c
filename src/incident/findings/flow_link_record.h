// The rates and shares of the entries on sampled links. The victim's samples do not show those
// links, so both come from counts. Like an EntryRecord, it is for people.
#pragma once

#include "incident/sampling/entry_rates.h"

namespace bifrost {

class FlowLinkRecord {
 public:
  // Continues from the previous driver's last report.
  void inherit_findings(const wire::IncidentFindings& findings);
  // Call with every outcome, after its counts have been recorded.
  void record_outcome(const RoundOutcome& outcome, const CountFinder& find_count,
                      double victim_pps);
  // Completes the entries that `findings` has on sampled links.
  void add_to_findings(wire::IncidentFindings& findings) const;

 private:
  struct LinkRate {
    double peak_pps = 0;
    // When the link last had half of its peak.
    double share = 0;
    double pps = peak_pps;
  };

  void bound_shares(wire::IncidentFindings& findings) const;

  std::map<DirectedLink, LinkRate> links_;
};

}  // namespace bifrost
