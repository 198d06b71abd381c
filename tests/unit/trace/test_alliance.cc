#include "tests/unit/trace/test_alliance.h"

#include <spdlog/spdlog.h>

#include "packet/packet_builder.h"
#include "packet/sample_batch.h"

namespace bifrost {
namespace {

// The alliance's loop, with one manager's timers passed through `timer_interceptor`.
class ManagerLoop final : public EventLoop {
 public:
  ManagerLoop(TestAlliance& alliance, NodeId node) : alliance_(alliance), node_(std::move(node)) {}

  TimePoint now() const override {
    return alliance_.loop.now() + (alliance_.get_used_time ? alliance_.get_used_time(node_) : 0s);
  }
  WallTime wall_now() const override { return alliance_.loop.wall_now(); }
  void post(std::function<void()> callback) override {
    if (!alliance_.get_used_time) return alliance_.loop.post(std::move(callback));
    alliance_.loop.post([this, callback] { alliance_.timer_interceptor(node_, callback); });
  }
  void run_blocking(std::function<void()> work, std::function<void()> on_done) override {
    alliance_.loop.run_blocking(std::move(work), std::move(on_done));
  }
  uint64_t generate_random() override { return alliance_.loop.generate_random(); }
  Duration get_busy_duration() const override {
    return alliance_.get_busy_duration ? alliance_.get_busy_duration(node_) : 0s;
  }

  Timer schedule(Duration delay, std::function<void()> callback) override {
    if (!alliance_.timer_interceptor) return alliance_.loop.schedule(delay, std::move(callback));
    auto timer = std::make_shared<Timer>();
    const auto run_unless_canceled = [weak_timer = std::weak_ptr(timer), callback] {
      if (!weak_timer.expired()) callback();
    };
    *timer = alliance_.loop.schedule(delay, [this, run_unless_canceled] {
      alliance_.timer_interceptor(node_, run_unless_canceled);
    });
    return Timer([timer = std::move(timer)]() mutable { timer.reset(); });
  }

 private:
  TestAlliance& alliance_;
  NodeId node_;
};

}  // namespace

Edges generate_edges(uint32_t member_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  Edges edges;
  for (uint32_t asn = 2; asn <= member_count; ++asn) {
    for (int index = 0; index < 2; ++index) {
      const uint32_t candidate_count = 1 + random() % (asn - 1);
      edges.emplace_back(1 + random() % candidate_count, asn);
    }
  }
  return edges;
}

NodeId make_manager_id(uint32_t asn, int replica_index) {
  return {{asn}, Role::kManager, std::to_string(replica_index)};
}

wire::Request make_query(std::string_view destination) {
  const Sample sample{build_digest_input({.destination = *parse_address(destination)})};
  wire::Request request;
  request.set_priority(wire::PRIORITY_FIRST_ROUND);
  request.set_incident_id("incident");
  *request.mutable_query()->mutable_samples() = encode_sample_batch({&sample, 1}, {}, 1s, 1s);
  return request;
}

TestAlliance::TestAlliance(const Edges& edges, int replica_count, DelegationLimits limits,
                           const std::function<Duration(uint32_t, uint32_t)>& get_round_trip) {
  spdlog::set_level(spdlog::level::err);
  std::map<uint32_t, std::vector<Asn>> neighbors;
  for (const auto& [left, right] : edges) {
    neighbors[left].push_back({right});
    neighbors[right].push_back({left});
  }
  std::vector<Member> members;
  members.reserve(neighbors.size());
  for (const auto& [asn, list] : neighbors) {
    members.push_back(
        make_test_member({asn}, {fmt::format("10.{}.0.0/16", asn % 256)}, list, replica_count));
  }
  const auto roster = make_test_roster(members);
  for (const auto& [asn, list] : neighbors) {
    for (int index = 0; index < replica_count; ++index) {
      add_manager(make_manager_id(asn, index), roster, limits);
    }
  }
  for (const auto& [left, right] : edges) {
    for (int index = 0; index < replica_count * replica_count; ++index) {
      network.connect(make_manager_id(left, index / replica_count),
                      make_manager_id(right, index % replica_count),
                      get_round_trip ? get_round_trip(left, right) : kRoundTrip);
    }
  }
  network.set_interceptor(
      [this](const NodeId& sender, const NodeId& receiver, wire::Envelope& message) {
        if (message.has_delegation()) ++delegation_count;
        if (message.has_delegation_reply()) ++reply_counts[sender.asn.value];
        if (frozen_.contains(sender) || frozen_.contains(receiver)) return false;
        const bool is_ping = message.body_case() == wire::Envelope::BODY_NOT_SET;
        ping_count += is_ping ? 1 : 0;
        return is_ping || !interceptor || interceptor(sender, receiver, message);
      });
}

void TestAlliance::add_manager(const NodeId& node, const std::shared_ptr<const Roster>& roster,
                               const DelegationLimits& limits) {
  Manager& manager =
      managers.emplace(node, Manager{RosterHolder(roster), FakeSigner(node.asn)}).first->second;
  manager.loop = std::make_unique<ManagerLoop>(*this, node);
  manager.service = std::make_unique<DelegationService>(*manager.loop, network.get_transport(node),
                                                        manager.roster, manager.signer, limits);
  manager.service->set_handler(
      wire::Request::kQuery,
      [this, asn = node.asn.value](const IncomingRequest& request, const ReplyFunction& reply) {
        ++execution_counts[asn];
        if (handlers.contains(asn)) return handlers[asn](request, reply);
        wire::Answer answer;
        answer.mutable_query();
        loop.post_after(5ms, [reply, answer] { reply(answer); });
      });
}

std::shared_ptr<RequestResult> TestAlliance::start_request(wire::Request request,
                                                           std::vector<Asn> targets,
                                                           uint32_t origin) {
  auto result = std::make_shared<RequestResult>();
  const TimePoint start = loop.now();
  managers.at(make_manager_id(origin))
      .service->send_request(
          std::move(request),
          {std::move(targets),
           {start},
           kTimeout,
           [result](Asn asn) { result->unroutable.insert(asn.value); }},
          [this, result, start](Asn responder, wire::Answer&) {
            result->answered.insert(responder.value);
            result->last_answer_delay = loop.now() - start;
          },
          [this, result, start](const std::vector<MemberFailure>& failures) {
            for (const MemberFailure& failure : failures) {
              result->failures[failure.asn.value] = to_string(failure.reason);
            }
            result->completion_delay = loop.now() - start;
          });
  return result;
}

RequestResult TestAlliance::run_request(wire::Request request, std::vector<Asn> targets) {
  const auto result = start_request(std::move(request), std::move(targets));
  loop.run_for(kTimeout);
  return *result;
}

void TestAlliance::kill_manager(const NodeId& node) {
  for (const auto& [other, manager] : managers) network.disconnect(node, other);
}

void TestAlliance::partition_manager(const NodeId& node) {
  frozen_.insert(node);
}

void TestAlliance::freeze_manager(const NodeId& node) {
  partition_manager(node);
  set_responsive(node, false);
}

void TestAlliance::set_responsive(const NodeId& node, bool is_responsive) {
  for (const auto& [other, manager] : managers) {
    if (network.get_transport(node).get_peer_status(other)) {
      network.set_responsive(node, other, is_responsive);
    }
  }
}

}  // namespace bifrost
