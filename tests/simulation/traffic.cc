#include "tests/simulation/traffic.h"

namespace bifrost::simulation {
namespace {

constexpr Duration kTickInterval = 50ms;

}  // namespace

Traffic::Traffic(World& world, Alliance& alliance, DeliveryHandler on_delivery)
    : world_(world),
      alliance_(alliance),
      on_delivery_(std::move(on_delivery)),
      counted_since_s_(world.get_time_s()) {
  const lab::Scenario& scenario = world.scenario;
  for (uint32_t flow_index = 0; flow_index < scenario.flows.size(); ++flow_index) {
    auto& flow_steps = steps_.emplace_back();
    for (const lab::PathSpec& path : scenario.flows[flow_index].paths) {
      sources_.emplace_back(scenario, flow_index, flow_steps.size());
      flow_steps.push_back(build_steps(flow_index, path));
    }
  }
  world_.loop.post_after(kTickInterval / 2, [this] { run_tick(); });
}

std::vector<Traffic::Step> Traffic::build_steps(uint32_t flow_index, const lab::PathSpec& path) {
  std::vector<Step> steps;
  for (const lab::Hop& hop : path.hops) {
    for (const Direction direction : kDirections) {
      const std::string& link =
          direction == wire::DIRECTION_IN ? hop.inbound_link : hop.outbound_link;
      steps.push_back(
          {&link, direction, &alliance_.get_router(hop.asn), &counts_[hop.asn][flow_index]});
      if (world_.scenario.has_probe(hop.asn, link)) {
        steps.back().mirror = &mirrors_[{hop.asn, Role::kProbe, link}];
      }
    }
  }
  return steps;
}

void Traffic::run_tick() {
  world_.loop.post_after(kTickInterval, [this] { run_tick(); });
  const double now_s = world_.get_time_s();
  for (const lab::NetworkSpec& network : world_.scenario.networks) {
    alliance_.get_router(network.asn).advance_time(world_.loop.now());
  }
  std::vector<lab::Packet> packets;
  for (lab::FlowSource& source : sources_) {
    source.generate_packets(now_s - to_seconds(kTickInterval), now_s, packets);
  }
  // One draw per tick keeps later ticks independent of this tick's packet count.
  std::ranges::shuffle(packets, lab::Random(world_.get_random_stream("traffic")()));
  for (lab::Packet& packet : packets) forward_packet(packet);
  for (auto& [node, mirrored_packets] : mirrors_) {
    if (mirrored_packets.empty()) continue;
    if (ProbeProcess* probe = alliance_.find_probe(node)) probe->mirror_packets(mirrored_packets);
    mirrored_packets.clear();
  }
  if (std::floor(now_s) > std::floor(counted_since_s_)) report_counts(now_s);
}

void Traffic::forward_packet(lab::Packet& packet) {
  const std::vector<Step>& steps = steps_[packet.flow_index][packet.path_index];
  const DigestInput input = build_digest_input(packet.spec);
  ++steps.front().counts->offered;
  for (const Step& step : steps) {
    if (step.direction == wire::DIRECTION_OUT) --packet.spec.ttl;
    if (step.mirror != nullptr) step.mirror->push_back({input, packet.spec.ttl, step.direction});
    if (!step.router->admit_packet(*step.link, step.direction, packet.spec)) {
      ++step.counts->dropped;
      return;
    }
  }
  ++steps.back().counts->delivered;
  packet.delivered_s = world_.get_time_s();
  on_delivery_(packet);
}

void Traffic::report_counts(double now_s) {
  const double start_s = std::exchange(counted_since_s_, now_s);
  for (auto& [asn, flow_counts] : counts_) {
    Json flows = Json::array();
    for (auto& [flow_index, counts] : flow_counts) {
      if (counts.offered + counts.dropped + counts.delivered == 0) continue;
      flows.push_back({{"flow", world_.scenario.flows[flow_index].id},
                       {"offered_count", std::exchange(counts.offered, 0)},
                       {"dropped_count", std::exchange(counts.dropped, 0)},
                       {"delivered_count", std::exchange(counts.delivered, 0)}});
    }
    if (flows.empty() || now_s < 1) continue;
    world_.record_event("traffic",
                        {{"asn", asn.value}, {"start_s", start_s}, {"flows", std::move(flows)}});
  }
}

}  // namespace bifrost::simulation
