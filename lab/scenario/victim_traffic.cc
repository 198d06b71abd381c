#include "lab/scenario/victim_traffic.h"

namespace bifrost::lab {
namespace {

// Indexed by VictimKind. A `pps` is a share.
constexpr std::array<std::string_view, kVictimKindNames.size()> kVictimFlows = {
    R"([{"id": "quic", "pps": 0.38, "vector": "udp", "destination_port": 443, "application": "quic",
         "sessions": {"count": 4000}, "replies": {"fraction": 0.5, "payload_size": 1250},
         "payload_sizes": [{"share": 85, "min": 30, "max": 60}, {"share": 7, "min": 61, "max": 1199},
                           {"share": 8, "min": 1200, "max": 1350}]},
        {"id": "https", "pps": 0.6, "vector": "tcp_ack", "destination_port": 443,
         "sessions": {"count": 8000}, "replies": {"fraction": 0.5, "payload_size": 1400},
         "payload_sizes": [{"share": 80, "min": 0, "max": 0}, {"share": 20, "min": 40, "max": 1400}]},
        {"id": "connections", "pps": 0.02, "destination_port": 443}])",
    R"([{"id": "queries", "pps": 0.995, "vector": "udp", "destination_port": 53, "application": "dns",
         "replies": {"payload_size": 120}, "payload_sizes": [{"min": 28, "max": 70}]},
        {"id": "connections", "pps": 0.005, "destination_port": 53}])",
    R"([{"id": "queries", "pps": 0.7, "vector": "udp", "destination_port": 53, "application": "dns",
         "replies": {"payload_size": 120}, "payload_sizes": [{"min": 28, "max": 70}]},
        {"id": "responses", "pps": 0.3, "vector": "dns_response", "application": "dns",
         "solicited": true, "destination_ports": {"min": 1024, "max": 65535},
         "payload_sizes": [{"share": 90, "min": 50, "max": 400}, {"share": 10, "min": 401, "max": 1232}]}])",
    R"([{"id": "players", "pps": 0.998, "vector": "udp", "destination_port": 27015,
         "sessions": {"count": 3000, "zipf_exponent": 0.3, "mean_duration_s": 600},
         "replies": {"fraction": 0.7, "payload_size": 400}, "payload_sizes": [{"min": 40, "max": 220}]},
        {"id": "connections", "pps": 0.002, "destination_port": 443}])",
    R"([{"id": "tunnels", "pps": 1, "vector": "udp", "destination_port": 51820,
         "application": "wireguard", "sessions": {"count": 2000, "mean_duration_s": 600},
         "replies": {"fraction": 0.7, "payload_size": 1424},
         "payload_sizes": [{"share": 55, "min": 96, "max": 96}, {"share": 20, "min": 97, "max": 1423},
                           {"share": 25, "min": 1424, "max": 1424}]}])",
    R"([{"id": "quic", "pps": 0.33, "vector": "udp", "source_port": 443, "application": "quic",
         "solicited": true, "destination_ports": {"min": 1024, "max": 65535},
         "sessions": {"count": 5000, "mean_duration_s": 20}, "replies": {"fraction": 0.2, "payload_size": 40},
         "payload_sizes": [{"share": 85, "min": 1250, "max": 1250}, {"share": 15, "min": 30, "max": 1249}]},
        {"id": "downloads", "pps": 0.56, "vector": "tcp_ack", "source_port": 443, "solicited": true,
         "destination_ports": {"min": 1024, "max": 65535},
         "sessions": {"count": 10000, "mean_duration_s": 20}, "replies": {"fraction": 0.3},
         "payload_sizes": [{"share": 75, "min": 1400, "max": 1400}, {"share": 25, "min": 0, "max": 1399}]},
        {"id": "calls", "pps": 0.09, "vector": "udp", "solicited": true,
         "destination_ports": {"min": 1024, "max": 65535},
         "sessions": {"count": 1000, "zipf_exponent": 0.5, "mean_duration_s": 120},
         "replies": {"fraction": 0.8, "payload_size": 300}, "payload_sizes": [{"min": 60, "max": 1200}]},
        {"id": "responses", "pps": 0.018, "vector": "dns_response", "application": "dns", "solicited": true,
         "destination_ports": {"min": 1024, "max": 65535}, "payload_sizes": [{"min": 50, "max": 400}]},
        {"id": "pings", "pps": 0.002, "vector": "icmp"}])",
    R"([{"id": "players", "pps": 0.15, "vector": "udp", "destination_port": 27015,
         "sessions": {"count": 1000, "zipf_exponent": 0.3, "mean_duration_s": 600},
         "replies": {"fraction": 0.7, "payload_size": 400}, "payload_sizes": [{"min": 40, "max": 220}]},
        {"id": "https", "pps": 0.5, "vector": "tcp_ack", "destination_port": 443,
         "sessions": {"count": 8000}, "replies": {"fraction": 0.5, "payload_size": 1400},
         "payload_sizes": [{"share": 80, "min": 0, "max": 0}, {"share": 20, "min": 40, "max": 1400}]},
        {"id": "backups", "pps": 0.15, "vector": "tcp_ack", "destination_port": 22,
         "sessions": {"count": 20, "mean_duration_s": 60}, "replies": {"fraction": 0.3},
         "payload_sizes": [{"min": 1400, "max": 1400}]},
        {"id": "downloads", "pps": 0.17, "vector": "tcp_ack", "source_port": 443, "solicited": true,
         "destination_ports": {"min": 32768, "max": 60999}, "sessions": {"count": 500},
         "replies": {"fraction": 0.3},
         "payload_sizes": [{"share": 75, "min": 1400, "max": 1400}, {"share": 25, "min": 0, "max": 1399}]},
        {"id": "responses", "pps": 0.01, "vector": "dns_response", "application": "dns", "solicited": true,
         "destination_ports": {"min": 32768, "max": 60999}, "payload_sizes": [{"min": 50, "max": 400}]},
        {"id": "connections", "pps": 0.018, "destination_port": 443},
        {"id": "pings", "pps": 0.002, "vector": "icmp"}])"};

// Indexed by FloodKind.
constexpr std::array<std::string_view, kFloodKindNames.size()> kFloodFlows = {
    R"({"destination_port": 443, "headers": {"tcp_mss": 0}})",
    R"({"destination_port": 443})",
    R"({"vector": "tcp_ack", "destination_port": 443,
        "payload_sizes": [{"share": 1, "min": 0, "max": 0}, {"share": 1, "min": 40, "max": 1400}]})",
    R"({"vector": "udp", "source_port": 123, "destination_ports": {"min": 1024, "max": 65535},
        "source_pool": {"seed": 7, "prefix_count": 3000, "unseen_fraction": 0},
        "payload_sizes": [{"min": 440, "max": 440}]})",
    R"({"vector": "dns_response", "application": "dns", "destination_ports": {"min": 1024, "max": 65535},
        "source_pool": {"seed": 7, "prefix_count": 3000, "unseen_fraction": 0},
        "payload_sizes": [{"min": 1300, "max": 1450}]})",
    R"({"vector": "udp", "destination_ports": {"min": 1, "max": 65535},
        "payload_sizes": [{"min": 20, "max": 1400}]})",
    R"({"vector": "udp", "payload_sizes": [{"min": 1440, "max": 1440}]})",
    R"({})",
    R"({"vector": "fragment", "payload_sizes": [{"min": 1432, "max": 1432}]})",
    R"({"vector": "icmp", "payload_sizes": [{"min": 1000, "max": 1000}]})"};

}  // namespace

VictimTraffic get_victim_traffic(VictimKind victim) {
  VictimTraffic traffic;
  traffic.flows = Json::parse(kVictimFlows.at(static_cast<size_t>(victim)));
  traffic.is_prefix = victim == VictimKind::kCgnat || victim == VictimKind::kHosting;
  if (traffic.flows[0].contains("destination_port")) {
    traffic.udp_port = traffic.flows[0]["destination_port"].get<uint16_t>();
  }
  traffic.has_tcp_sessions = traffic.is_prefix || victim == VictimKind::kWeb;
  return traffic;
}

Json build_flood(FloodKind flood, VictimKind victim) {
  const VictimTraffic traffic = get_victim_traffic(victim);
  Json flow = Json::parse(kFloodFlows.at(static_cast<size_t>(flood)));
  if (flood == FloodKind::kCopiedUdp) {
    flow = traffic.flows[0];
    // Only a DNS server replies to a datagram outside a session.
    if (flow.erase("sessions") > 0) flow.erase("replies");
    flow.erase("solicited");
  } else if (flood == FloodKind::kLargeUdp) {
    flow["destination_port"] = traffic.udp_port.value_or(443);
  } else if (flood == FloodKind::kCopiedSyn && victim == VictimKind::kDns) {
    flow["destination_port"] = *traffic.udp_port;
  }
  flow["id"] = kFloodKindNames.at(static_cast<size_t>(flood));
  flow["attack"] = true;
  return flow;
}

Json build_new_service() {
  return Json::parse(R"({"id": "new-service", "vector": "udp", "destination_port": 3478,
      "sessions": {"count": 1000, "zipf_exponent": 0.3, "mean_duration_s": 600},
      "replies": {"fraction": 0.8, "payload_size": 100}, "payload_sizes": [{"min": 20, "max": 100}]})");
}

bool is_separable(FloodKind flood, VictimKind victim) {
  switch (flood) {
    case FloodKind::kCopiedSyn:
      return victim == VictimKind::kResolver || victim == VictimKind::kVpn ||
             victim == VictimKind::kCgnat;
    case FloodKind::kAck:
      return victim == VictimKind::kCgnat || !get_victim_traffic(victim).has_tcp_sessions;
    case FloodKind::kRandomUdp:
      return victim != VictimKind::kCgnat;
    case FloodKind::kCopiedUdp:
      return false;
    default:
      return true;
  }
}

}  // namespace bifrost::lab
