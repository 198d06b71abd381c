#include "reflection/reflected_replies.h"

#include <algorithm>
#include <array>

namespace bifrost {
namespace {

struct ReflectedService {
  uint16_t port = 0;
  std::string_view name;
};

// Sorted by port.
constexpr auto kReflectedServices = std::to_array<ReflectedService>(
    {{17, "QOTD"},          {19, "Chargen"},      {53, "DNS"},          {69, "TFTP"},
     {111, "Portmap"},      {123, "NTP"},         {137, "NetBIOS"},     {161, "SNMP"},
     {177, "XDMCP"},        {389, "CLDAP"},       {427, "SLP"},         {520, "RIP"},
     {623, "IPMI"},         {1194, "OpenVPN"},    {1434, "SQL Server"}, {1900, "SSDP"},
     {3283, "ARMS"},        {3389, "RDP"},        {3478, "STUN"},       {3702, "WS-Discovery"},
     {5351, "NAT-PMP"},     {5353, "mDNS"},       {5683, "CoAP"},       {10001, "Ubiquiti"},
     {10074, "TP-240"},     {11211, "Memcached"}, {27015, "Steam"},     {32414, "Plex"},
     {37810, "DHDiscover"}, {47808, "BACnet"}});

}  // namespace

std::string_view get_service_name(uint16_t port) {
  const auto* service =
      std::ranges::lower_bound(kReflectedServices, port, {}, &ReflectedService::port);
  return service != kReflectedServices.end() && service->port == port ? service->name : "";
}

std::map<uint16_t, ReflectedReplies> find_reflected_replies(const WeightedSamples& samples,
                                                            std::optional<uint16_t> alerted_port) {
  std::map<uint16_t, ReflectedReplies> replies;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    const DigestInput& input = samples.samples[index].input;
    if (input.get_protocol() != kProtocolUdp || samples.details[index].flow == FlowLabel::kProven)
      continue;
    const std::optional<uint16_t> port = input.get_source_port();
    if (!port || (port != alerted_port && get_service_name(*port).empty())) continue;
    ReflectedReplies& service = replies[*port];
    service.inputs.push_back(input);
    service.fraction += 1 / static_cast<double>(samples.samples.size());
  }
  return replies;
}

std::optional<double> find_normal_reply_pps(const NormalTraffic& normal, uint16_t port) {
  if (normal.packets.empty() && !normal.is_silent) return std::nullopt;
  double pps = 0;
  for (const ObservedPacket& packet : normal.packets) {
    if (!packet.is_provisional && packet.input.get_protocol() == kProtocolUdp &&
        packet.input.get_source_port() == port) {
      pps += packet.weight_pps;
    }
  }
  return std::max(pps, normal.unseen_pps);
}

void ReflectorSet::add_reflector(const IpAddress& address) {
  if (current_.size() == kMaxGenerationSize) previous_ = std::exchange(current_, {});
  previous_.erase(address);
  current_.insert(address);
}

}  // namespace bifrost
