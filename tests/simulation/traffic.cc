#include "tests/simulation/traffic.h"

namespace bifrost::simulation {
namespace {

constexpr Duration kTickInterval = 50ms;

}  // namespace

Traffic::Traffic(World& world, Alliance& alliance, const lab::Forwarder::PacketHandler& on_delivery)
    : world_(world), alliance_(alliance), now_s_(world.get_time_s()), counted_since_s_(now_s_) {
  const auto make_next_hop_handler = [this](Asn asn) {
    return [this, &next = forwarders_[asn]](const lab::Packet& packet) {
      next->forward_packet(packet, now_s_, world_.loop.now());
    };
  };
  for (const lab::NetworkSpec& network : world.scenario.networks) {
    const auto get_mirror = [this, asn = network.asn](const std::string& link,
                                                      Direction direction) {
      return make_mirror_handler({asn, Role::kProbe, link}, direction);
    };
    forwarders_[network.asn].emplace(
        world.scenario, network.asn, alliance.get_router(network.asn), kTickInterval,
        lab::Forwarder::Outputs{get_mirror, make_next_hop_handler, on_delivery});
  }
  world_.loop.post_after(kTickInterval / 2, [this] { run_tick(); });
}

lab::Forwarder::PacketHandler Traffic::make_mirror_handler(const NodeId& probe,
                                                           Direction direction) {
  return [this, &mirror = mirrors_[probe], direction](const lab::Packet& packet) {
    std::optional<DigestInput>& input = inputs_[static_cast<size_t>(packet.kind)];
    if (!input) input = build_digest_input(packet.spec);
    mirror.push_back({*input, packet.spec.ttl, direction});
  };
}

void Traffic::run_tick() {
  world_.loop.post_after(kTickInterval, [this] { run_tick(); });
  const double previous_s = std::exchange(now_s_, world_.get_time_s());
  const TimePoint now = world_.loop.now();
  packets_.clear();
  for (auto& [asn, forwarder] : forwarders_) {
    alliance_.get_router(asn).advance_time(now);
    forwarder->generate_packets(previous_s, now_s_, now, packets_);
  }
  // One draw per tick keeps later ticks independent of this tick's packet count.
  std::ranges::shuffle(packets_, lab::Random(world_.get_random_stream("traffic")()));
  for (const lab::Packet& packet : packets_) {
    inputs_.fill(std::nullopt);
    const lab::PathSpec& path = world_.scenario.flows[packet.flow_index].paths[packet.path_index];
    forwarders_.at(path.hops[packet.hop_index].asn)->forward_packet(packet, now_s_, now);
  }
  for (auto& [node, mirrored_packets] : mirrors_) {
    if (mirrored_packets.empty() || alliance_.is_mirror_held(node)) continue;
    if (ProbeProcess* probe = alliance_.find_probe(node)) probe->mirror_packets(mirrored_packets);
    mirrored_packets.clear();
  }
  if (std::floor(now_s_) > std::floor(counted_since_s_)) report_counts();
}

void Traffic::report_counts() {
  const double start_s = std::exchange(counted_since_s_, now_s_);
  for (auto& [asn, forwarder] : forwarders_) {
    Json flows = forwarder->take_counts();
    if (flows.empty()) continue;
    world_.record_event("traffic",
                        {{"asn", asn.value}, {"start_s", start_s}, {"flows", std::move(flows)}});
  }
}

}  // namespace bifrost::simulation
