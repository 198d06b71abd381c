#include "api/verdict_text.h"

#include <fmt/format.h>

#include "api/document.h"

namespace bifrost {

std::string explain_verdict(const wire::IncidentFindings::Entry& entry) {
  // The verdict outlasts the rate that caused it.
  const std::string rate =
      entry.has_judged_pps() ? "rate of " + format_rate(entry.judged_pps()) : "rate";
  const std::string ceiling = entry.has_ceiling_pps()
                                  ? "its ceiling of " + format_rate(entry.ceiling_pps())
                                  : "the destination's ceiling";
  const std::string labels =
      fmt::format("{} suspect and {} normal samples", entry.suspect_count(), entry.normal_count());
  switch (entry.reason()) {
    case wire::VERDICT_REASON_UNSPECIFIED:
      return "No reason was recorded.";
    case wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE:
      return fmt::format("Too many of its SYNs are answered but complete no handshake ({}).",
                         labels);
    case wire::VERDICT_REASON_SIGNATURE_MATCHED:
      return fmt::format("Its packets have the flood's signature ({}).", labels);
    case wire::VERDICT_REASON_ABOVE_CEILING:
      return fmt::format("Its {} exceeds {}, as of the verdict.", rate, ceiling);
    case wire::VERDICT_REASON_LIMIT_EXCEEDED:
      return "Its traffic still exceeds the limit on this link.";
    case wire::VERDICT_REASON_HANDSHAKES_COMPLETE:
      return fmt::format("Its handshakes complete, so the sources are real ({}).", labels);
    case wire::VERDICT_REASON_WITHIN_CEILING:
      return fmt::format("Its {} is within {}.", rate, ceiling);
    case wire::VERDICT_REASON_OUTSIDE_SIGNATURE:
      return "Its packets lack the flood's signature.";
    case wire::VERDICT_REASON_NEGLIGIBLE_SHARE:
      return "Its share of the flood is negligible.";
    case wire::VERDICT_REASON_TOO_FEW_LABELS:
      return fmt::format("Too few of its packets could be classified ({}).", labels);
    case wire::VERDICT_REASON_NO_CEILING:
      return "Its packets cannot be classified, and its usual rate is unknown.";
    case wire::VERDICT_REASON_WITHIN_BUDGET:
      return fmt::format("Its {} looks like a flood, but the destination is within its budget.",
                         rate);
    case wire::VERDICT_REASON_SUSPECT:
      return fmt::format("Its {} looks like a flood, but only flow export shows it.", rate);
    case wire::VERDICT_REASON_POSSIBLE_CROWD:
      return fmt::format("Its {} exceeds {}, but a crowd would look the same.", rate, ceiling);
    default:
      return "The reason is unknown to this release.";
  }
}

std::string explain_proposal(const wire::IncidentFindings::Proposal& proposal) {
  switch (proposal.reason()) {
    case wire::PROPOSAL_REASON_WITHIN_BUDGET:
      return "The destination is within its budget.";
    case wire::PROPOSAL_REASON_POSSIBLE_CROWD:
      return "The traffic may be a crowd of clients.";
    case wire::PROPOSAL_REASON_SUSPECT:
      return "No digest confirms the link's flow export.";
    case wire::PROPOSAL_REASON_HARMFUL:
      return "The rule is estimated to lose more legitimate traffic than it saves.";
    case wire::PROPOSAL_REASON_MANUAL_MODE:
      return "The prefix is in manual mode.";
    case wire::PROPOSAL_REASON_OBSERVE_MODE:
      return "The prefix is in observe mode, and the link cannot count a dry run.";
    default:
      return "The reason is unknown to this release.";
  }
}

std::string explain_overload(wire::OverloadCause cause) {
  switch (cause) {
    case wire::OVERLOAD_CAUSE_UNTRACED:
      return "The traffic has no known entry. Contact the members at the boundaries.";
    case wire::OVERLOAD_CAUSE_UNENFORCED_LIMIT:
      return "An ordered limit is not in force. Contact its member.";
    case wire::OVERLOAD_CAUSE_OPERATOR_CHOICE:
      return "The flood passes because of a proposal, an override, the prefix's mode or the "
             "tolerated rate.";
    case wire::OVERLOAD_CAUSE_INSEPARABLE_FLOOD:
      return "No rule can tell the flood from the clients, so the limits pass what the victim can "
             "serve.";
    case wire::OVERLOAD_CAUSE_POSSIBLE_CROWD:
      return "The remaining traffic lacks the flood's signature and may be a crowd, so its limits "
             "are only proposed.";
    case wire::OVERLOAD_CAUSE_NO_FLOOD_VERDICT:
      return "The remaining traffic has no flood verdict, so a limit would drop clients.";
    default:
      return "The cause is unknown to this release.";
  }
}

}  // namespace bifrost
