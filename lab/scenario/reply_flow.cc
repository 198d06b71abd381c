#include "lab/scenario/reply_flow.h"

#include "packet/packet_builder.h"
#include "packet/traffic_filter.h"

namespace bifrost::lab {

FlowSpec read_reply_flow(JsonReader& reader, FlowSpec& requests, size_t index) {
  constexpr uint16_t kDefaultReplyPayloadSize = 1200;
  constexpr uint32_t kMaxReplyCount = 100;
  reader.require({"paths"});
  if (requests.vector != wire::VECTOR_UDP || !requests.destination_port ||
      requests.source_prefixes.size() != 1 || requests.sessions || requests.replies ||
      requests.is_solicited) {
    reader.fail(
        "reflection needs the vector udp, destination_port and one of source_prefixes, and "
        "excludes sessions, replies and solicited");
    return {};
  }
  ReflectionSpec& reflection = requests.reflection.emplace(ReflectionSpec{uint32_t(index)});
  reader.read_number("reply_count", reflection.reply_count, 1, kMaxReplyCount);
  const bool is_dns = requests.destination_port ==
                      get_vector_definition(wire::VECTOR_DNS_RESPONSE, false).source_port;
  FlowSpec replies{.id = requests.id + "-replies",
                   .is_attack = requests.is_attack,
                   .destination = requests.source_prefixes.front(),
                   .vector = is_dns ? wire::VECTOR_DNS_RESPONSE : wire::VECTOR_UDP,
                   .pps = requests.pps * reflection.reply_count,
                   .start_s = requests.start_s,
                   .stop_s = requests.stop_s,
                   .predates_probes = requests.predates_probes,
                   .ramp_s = requests.ramp_s,
                   .pulse = requests.pulse,
                   .source_prefixes = {requests.destination},
                   .source_port = requests.destination_port,
                   .destination_port = requests.source_port,
                   .headers = {.payload_size = kDefaultReplyPayloadSize},
                   .application = requests.application,
                   .is_reflected = true};
  if (!requests.source_port) replies.destination_ports = {1024, UINT16_MAX};
  reader.read_number("payload_size", replies.headers.payload_size, 0, kMaxPayloadSize);
  return replies;
}

}  // namespace bifrost::lab
