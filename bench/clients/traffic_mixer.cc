#include "bench/clients/traffic_mixer.h"

#include <linux/if_ether.h>
#include <sys/socket.h>

#include <algorithm>
#include <numeric>
#include <thread>

namespace bifrost::bench {
namespace {

constexpr Duration kBatchInterval = 1ms;
// After a longer stall, the traffic is omitted rather than sent as one burst.
constexpr Duration kMaxBatchInterval = 20ms;
constexpr double kQuicPacketsPerClient = 4;
constexpr double kDnsPacketsPerClient = 1;

// From 10 to 61 ms. One value for all clients would keep their retransmissions in phase with the
// kernel's timer tick, at which the XDP back end's buckets refill.
Duration get_round_trip(const IpAddress& client) {
  return 10ms + 200us * client.get_bytes().back();
}

}  // namespace

TrafficMixer::TrafficMixer(const Cell& cell, const CellOptions& options, const Testbed& testbed)
    : options_(options),
      testbed_(testbed),
      random_(options.seed),
      population_(cell.is_ipv6, random_),
      flood_(cell, population_, random_) {}

Result<> TrafficMixer::start() {
  const NetworkNamespace& outside = testbed_.get_outside();
  const IpAddress& victim = population_.get_plan().victim;
  BIFROST_TRY(flood_.load_capture());
  BIFROST_ASSIGN(tap_,
                 outside.open_packet_socket("tap-peer", victim.is_ipv6 ? ETH_P_IPV6 : ETH_P_IP));
  const int buffer_size = 8 << 20;
  setsockopt(tap_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_size, sizeof(buffer_size));
  BIFROST_ASSIGN(transit_link_, outside.open_packet_socket("transit"));
  BIFROST_ASSIGN(clean_link_, outside.open_packet_socket("clean"));
  return clients_.start_server(testbed_.get_victim(), victim);
}

int TrafficMixer::draw_arrival_count(double rate_per_s, Duration interval) {
  return std::poisson_distribution(rate_per_s * to_seconds(interval))(random_);
}

Result<> TrafficMixer::play_traffic(Duration duration, Phase phase, double flood_pps) {
  const NetworkNamespace::Scope scope(testbed_.get_outside());
  const SystemClock clock;
  for (TimePoint now = clock.now(), end_time = now + duration; now < end_time;) {
    std::this_thread::sleep_until(now + kBatchInterval);
    const TimePoint previous_time = std::exchange(now, clock.now());
    const Duration interval = std::min(now - previous_time, kMaxBatchInterval);
    clients_.handle_events(now);
    BIFROST_TRY(start_clients(draw_arrival_count(options_.client_rate, interval), phase, now));
    Batch batch;
    collect_client_frames(now, batch);
    const auto add_frames = [&](TrafficKind kind, double rate_pps, const auto& build) {
      for (int count = draw_arrival_count(rate_pps, interval); count > 0; --count) {
        batch.emplace_back(build(), kind);
      }
    };
    add_frames(kQuic, kQuicPacketsPerClient * options_.client_rate,
               [&] { return build_quic_frame(population_, random_); });
    add_frames(kDns, kDnsPacketsPerClient * options_.client_rate,
               [&] { return build_dns_frame(population_, random_); });
    if (flood_pps > 0) {
      add_frames(kFlood, flood_pps, [&] { return flood_.build_next_frame(now); });
    }
    send_batch(batch, phase);
  }
  return {};
}

Result<> TrafficMixer::start_clients(int count, Phase phase, TimePoint now) {
  for (; count > 0; --count) {
    const ClientAddress source = population_.draw_client();
    const bool is_flooded = !population_.get_plan().clean_link_prefix.contains(source.address);
    BIFROST_TRY(
        clients_.start_client(source, now, [&counts = counts_[phase], is_flooded](bool is_success) {
          for (ClientCounts* group : {&counts.all_clients, &counts.flooded_link_clients}) {
            if (group != &counts.all_clients && !is_flooded) continue;
            ++group->attempt_count;
            group->success_count += is_success ? 1 : 0;
          }
        }));
  }
  return {};
}

void TrafficMixer::collect_client_frames(TimePoint now, Batch& batch) {
  const AddressPlan& plan = population_.get_plan();
  std::array<char, ETH_FRAME_LEN> buffer;
  for (ssize_t size = 0;
       (size = recv(tap_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT)) > 0;) {
    EditableFrame frame(std::string(buffer.data(), size));
    if (frame.get_destination() != plan.victim) continue;
    if (frame.is_syn() && !plan.clean_link_prefix.contains(frame.get_source())) {
      flood_.add_template(frame);
    }
    const TimePoint due_time = now + get_round_trip(frame.get_source());
    delayed_frames_.emplace(due_time, std::move(frame));
  }
  while (!delayed_frames_.empty() && delayed_frames_.begin()->first <= now) {
    batch.emplace_back(std::move(delayed_frames_.extract(delayed_frames_.begin()).mapped()), kTcp);
  }
}

void TrafficMixer::send_batch(Batch& batch, Phase phase) {
  // The TCP segments come first in `batch`. They get random positions, but keep their order.
  std::vector<size_t> order(batch.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random_);
  size_t next_segment_index = 0;
  for (const size_t index : order) {
    auto& [frame, original_kind] =
        batch[batch[index].second == kTcp ? next_segment_index++ : index];
    const bool is_clean = original_kind != kFlood &&
                          population_.get_plan().clean_link_prefix.contains(frame.get_source());
    const TrafficKind kind = is_clean ? kCleanLink : original_kind;
    const std::string& bytes = frame.finish_frame(get_dscp(phase, kind));
    if (send((is_clean ? clean_link_ : transit_link_).get(), bytes.data(), bytes.size(), 0) > 0) {
      ++counts_[phase].sent_counts[kind];
    }
  }
}

}  // namespace bifrost::bench
