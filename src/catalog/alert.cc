#include "catalog/alert.h"

#include <fmt/format.h>
#include <sodium.h>

#include <array>
#include <span>

#include "packet/byte_order.h"

namespace bifrost {

std::optional<Alert> decode_alert(const wire::IncidentEvent::Opened& message,
                                  const std::string& actor) {
  const auto filter = from_wire(message.filter());
  if (!filter) return std::nullopt;
  Alert alert{.filter = *filter,
              .infers_vector = message.infers_vector(),
              .actor = actor,
              .is_from_webhook = message.is_from_webhook(),
              .is_scoped = message.is_scoped()};
  alert.dominant_vectors.assign(message.dominant_vectors().begin(),
                                message.dominant_vectors().end());
  if (message.has_observed_pps()) alert.observed_rate = PacketRate{message.observed_pps()};
  if (message.has_observed_bps()) alert.observed_bit_rate = BitRate{message.observed_bps()};
  if (message.has_tolerated_pps()) alert.tolerated_rate = PacketRate{message.tolerated_pps()};
  return alert;
}

wire::IncidentEvent::Opened encode_alert(const Alert& alert) {
  wire::IncidentEvent::Opened message;
  *message.mutable_filter() = to_wire(alert.filter);
  message.set_infers_vector(alert.infers_vector);
  message.set_is_from_webhook(alert.is_from_webhook);
  message.set_is_scoped(alert.is_scoped);
  message.mutable_dominant_vectors()->Assign(alert.dominant_vectors.begin(),
                                             alert.dominant_vectors.end());
  if (alert.observed_rate) message.set_observed_pps(alert.observed_rate->pps);
  if (alert.observed_bit_rate) message.set_observed_bps(alert.observed_bit_rate->bps);
  if (alert.tolerated_rate) message.set_tolerated_pps(alert.tolerated_rate->pps);
  return message;
}

std::string derive_identifier(std::string_view content, Version version) {
  const std::string identity = fmt::format("{} {} {}", content, version.time_us, version.writer_id);
  std::array<uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), to_byte_span(identity).data(), identity.size(),
                     nullptr, 0);
  return fmt::format("{:02x}", fmt::join(std::span(hash).first<8>(), ""));
}

std::string derive_incident_id(const TrafficFilter& filter, Version version) {
  return derive_identifier(to_string(filter), version);
}

}  // namespace bifrost
