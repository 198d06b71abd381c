#include "common/transport.h"

#include <algorithm>

namespace bifrost {
namespace {

// About 36 years: sums of a few such values cannot overflow.
constexpr Duration kMaxMagnitude{INT64_MAX / 8};

Duration saturate(Duration value) {
  return std::clamp(value, -kMaxMagnitude, kMaxMagnitude);
}

bool is_authorized(const NodeId& sender, Asn local_asn, wire::Envelope::BodyCase type) {
  using wire::Envelope;
  const auto is_own = [&](Role role) { return sender.asn == local_asn && sender.role == role; };
  switch (type) {
    case Envelope::kDelegation:
    case Envelope::kDelegationReply:
    case Envelope::kSurveyBatch:
    case Envelope::kPublicationSync:
      return sender.role == Role::kManager;
    case Envelope::kRosterSync:
      return sender.role == Role::kManager || is_own(Role::kEnforcer);
    case Envelope::kRegisterSync:
      return is_own(Role::kManager) || is_own(Role::kEnforcer);
    case Envelope::kReplicaSync:
    case Envelope::kIncidentSync:
    case Envelope::kForwardedCountReport:
    case Envelope::kProbeSetup:
    case Envelope::kDetectorHolds:
    case Envelope::kLookupRequest:
    case Envelope::kSummaryRequest:
    case Envelope::kSampleRequest:
    case Envelope::kEvidenceRequest:
    case Envelope::kEnforcerRequest:
      return is_own(Role::kManager);
    case Envelope::kLookupResponse:
    case Envelope::kSummaryResponse:
    case Envelope::kSampleResponse:
    case Envelope::kEvidenceResponse:
    case Envelope::kProbeStatus:
    case Envelope::kFloodAlert:
    case Envelope::kCountChange:
      return is_own(Role::kProbe);
    case Envelope::kEnforcerResponse:
    case Envelope::kEnforcerStatus:
      return is_own(Role::kEnforcer);
    case Envelope::BODY_NOT_SET:
      return true;  // A message type of a later version; it has no handler.
  }
  return false;
}

}  // namespace

wire::ReferenceTime to_wire(const TimeEstimate& estimate) {
  wire::ReferenceTime message;
  message.set_time_ns(estimate.time.time_since_epoch().count());
  message.set_error_ns(estimate.error.count());
  return message;
}

Duration compute_overload_allowance(Duration scheduling_delay) {
  // Timers are this late on a machine with idle cores too.
  constexpr Duration kUsualDelay = 10ms;
  // A fair scheduler makes a busy process wait many times longer than one that only runs timers.
  constexpr int kFactor = 64;
  constexpr Duration kMaxAllowance = 4s;
  return kFactor *
         std::clamp<Duration>(scheduling_delay - kUsualDelay, 0s, kMaxAllowance / kFactor);
}

Duration discount_burst(Duration allowance) {
  constexpr Duration kBurstAllowance = 1s;
  return std::max<Duration>(allowance - kBurstAllowance, 0s);
}

TimePoint PeerStatus::to_local_time(int64_t peer_time_ns) const {
  return TimePoint(saturate(Duration(peer_time_ns)) - saturate(clock_offset));
}

TimeEstimate PeerStatus::to_local_time(const wire::ReferenceTime& reference) const {
  return {to_local_time(reference.time_ns()),
          std::chrono::abs(saturate(Duration(reference.error_ns()))) + clock_error};
}

void Transport::set_handler(wire::Envelope::BodyCase type, MessageHandler handler) {
  message_handlers_[type] = std::move(handler);
}

void Transport::add_connection_handler(ConnectionHandler handler) {
  connection_handlers_.push_back(std::move(handler));
}

bool Transport::dispatch_message(const NodeId& sender, wire::Envelope& message) {
  if (!is_authorized(sender, local_node_.asn, message.body_case())) return false;
  const auto handler = message_handlers_.find(message.body_case());
  if (handler != message_handlers_.end()) handler->second(sender, message);
  return true;
}

void Transport::dispatch_connection_change(const NodeId& peer, bool is_connected) {
  for (const auto& handler : connection_handlers_) handler(peer, is_connected);
}

}  // namespace bifrost
