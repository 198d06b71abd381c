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

bool is_normal_reply(const ObservedPacket& packet, uint16_t port) {
  return !packet.is_provisional && packet.input.get_protocol() == kProtocolUdp &&
         packet.input.get_source_port() == port;
}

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

std::vector<IpAddress> find_reflectors(const ReflectedReplies& replies, uint16_t port,
                                       std::span<const TrafficGroup> groups,
                                       const NormalTraffic& normal) {
  const auto matches_signature = [&](const DigestInput& input) {
    return std::ranges::any_of(groups, [&](const TrafficGroup& group) {
      return group.is_signature && group.filter.matches(input);
    });
  };
  const bool has_signature = std::ranges::any_of(replies.inputs, matches_signature) ||
                             std::ranges::any_of(groups, [&](const TrafficGroup& group) {
                               return group.is_signature && group.filter.source_port == port;
                             });
  // A profile has only the sources' networks, which reflectors may share with the victim's servers.
  const auto get_server_key = [&](const DigestInput& input) {
    return std::pair(get_source_network(input.get_source()),
                     has_signature ? input.get_upper_layer_length() : 0);
  };
  std::set<std::pair<Prefix, int>> servers;
  for (const ObservedPacket& packet : normal.packets) {
    if (is_normal_reply(packet, port)) servers.insert(get_server_key(packet.input));
  }
  std::vector<IpAddress> reflectors;
  for (const DigestInput& input : replies.inputs) {
    if (!servers.contains(get_server_key(input)) && (!has_signature || matches_signature(input)))
      reflectors.push_back(input.get_source());
  }
  return reflectors;
}

std::optional<NormalReplies> find_normal_replies(const NormalTraffic& normal, uint16_t port) {
  if (normal.packets.empty() && !normal.is_silent) return std::nullopt;
  NormalReplies replies;
  for (const ObservedPacket& packet : normal.packets) {
    if (!is_normal_reply(packet, port)) continue;
    replies.pps += packet.weight_pps;
    if (packet.is_proven()) replies.proven_pps += packet.weight_pps;
  }
  replies.pps = std::max(replies.pps, normal.unseen_pps);
  return replies;
}

void ReflectorSet::add_reflector(const IpAddress& address) {
  if (current_.size() == kMaxGenerationSize) previous_ = std::exchange(current_, {});
  previous_.erase(address);
  current_.insert(address);
}

}  // namespace bifrost
