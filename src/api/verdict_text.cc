#include "api/verdict_text.h"

#include <fmt/format.h>

#include "api/document.h"

namespace bifrost {

std::string explain_verdict(const wire::IncidentFindings::Entry& entry) {
  const std::string rate = entry.is_offered_unknown()
                               ? "last known rate"
                               : "rate of " + format_rate(entry.offered_pps());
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
      return fmt::format("Its {} exceeds {}.", rate, ceiling);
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
    default:
      return "The reason is unknown to this release.";
  }
}

}  // namespace bifrost
