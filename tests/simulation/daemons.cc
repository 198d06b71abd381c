#include "tests/simulation/daemons.h"

#include "api/route_dispatch.h"
#include "app/prefix_config.h"
#include "lab/cluster/node_settings.h"
#include "lab/scenario/link_rates.h"

namespace bifrost::simulation {
namespace {

HttpResponse read_body_stream(HttpResponse response) {
  if (const auto stream = std::exchange(response.body_stream, {})) {
    const size_t size_bytes = response.body.size() + stream->size_bytes;
    while (response.body.size() < size_bytes) response.body += stream->read_chunk();
  }
  return response;
}

std::vector<Link> list_links(const lab::Scenario& scenario, Asn asn) {
  std::vector<Link> links;
  for (const lab::LinkSpec& link : scenario.links) {
    const lab::LinkEnd* end = link.find_end(asn);
    if (end == nullptr) continue;
    links.push_back({.id = {link.id},
                     .kind = link.kind,
                     .peer_asn = link.is_edge() ? Asn{} : link.get_far_asn(asn),
                     .probe = end->has_probe ? std::optional(Endpoint{}) : std::nullopt,
                     .enforcer_name = kEnforcerName,
                     .circuit_id = link.is_edge() ? "" : link.id});
  }
  return links;
}

// Throws for a setting that is not simulated, because the checker would assume that it applies.
Policy make_policy(const lab::Scenario& scenario, Asn asn) {
  RequesterPolicy policy{.min_rate = {RequesterPolicy().min_rate.pps / scenario.rate_scale}};
  for (const auto& [key, value] : scenario.get_network(asn).policy.items()) {
    if (key == "mode") {
      if (value == "manual") policy.mode = wire::POLICY_MODE_MANUAL;
      if (value == "dry_run") policy.mode = wire::POLICY_MODE_DRY_RUN;
    } else if (key == "min_rate_pps") {
      policy.min_rate.pps = value;
    } else if (key == "max_rules") {
      policy.max_rules = value;
    } else if (key == "allow_fallback") {
      policy.allow_fallback = value;
    } else if (key == "share_samples") {
      policy.share_samples = value;
    } else {
      throw std::invalid_argument(fmt::format("policy setting {} is not simulated", key));
    }
  }
  return {.defaults = policy};
}

// Throws for an invalid entry.
std::vector<PrefixSettings> make_prefix_settings(const lab::Scenario& scenario, Asn asn) {
  const std::string text = lab::format_toml_document(
      {{"prefixes", lab::list_prefix_settings(scenario, scenario.get_network(asn))}});
  const TomlTable root = parse_toml(text, "prefix_settings").value();
  std::vector<PrefixSettings> entries = read_prefixes(root, {});
  if (const Result<> result = root.finish(); !result)
    throw std::invalid_argument(result.error().message);
  return entries;
}

std::vector<Route> make_routes() {
  std::vector<Route> routes;
  add_incident_routes(routes);
  add_lease_routes(routes);
  add_status_routes(routes);
  add_trace_routes(routes);
  return routes;
}

std::shared_ptr<FileSystem> get_file_system(Host& host) {
  return {std::shared_ptr<void>(), &host.disk.segments};
}

std::unique_ptr<DigestStore> open_store(const lab::Scenario& scenario, EventLoop& loop,
                                        Host& host) {
  // The smallest buckets hold a second of kMaxSmallLinkPps.
  constexpr double kSmallLinkPps = 2000;
  constexpr double kMaxSmallLinkPps = 100'000;
  const double peak_pps =
      lab::compute_peak_rates(scenario)[scenario.link_indexes.at(host.node.name)];
  return DigestStore::open(loop, get_file_system(host),
                           {.link_rate = {peak_pps > kMaxSmallLinkPps ? peak_pps : kSmallLinkPps},
                            .boot_id = std::to_string(host.boot_count)})
      .value();
}

// An enforcer's connection to its router. A command waits while the enforcer is paused.
class RouterStream final : public TcpStream {
 public:
  RouterStream(World& world, ProcessLoop& loop, lab::RuleTable& router)
      : world_(world), loop_(loop), router_(router) {}

  void start(Handlers handlers) override {
    handlers_ = std::make_shared<Handlers>(std::move(handlers));
    loop_.deliver_input([weak_handlers = std::weak_ptr(handlers_)] {
      const auto handlers = weak_handlers.lock();
      if (handlers && handlers->on_connected) handlers->on_connected();
    });
  }

  void write(std::string_view bytes) override {
    const auto execute = [&world = world_, &loop = loop_, &router = router_,
                          line = std::string(bytes), weak_handlers = std::weak_ptr(handlers_)] {
      const TimePoint now = world.loop.now();
      const std::string reply =
          format_socket_reply(router.execute_command(parse_socket_command(line, now).value(), now));
      loop.deliver_input(
          [weak_handlers, reply] {
            if (const auto handlers = weak_handlers.lock()) handlers->on_data(reply);
          },
          kDelay);
    };
    loop_.deliver_input(execute, kDelay);
  }

  size_t get_queued_bytes() const override { return 0; }
  void set_reading_paused(bool) override {}
  Endpoint get_local_endpoint() const override { return {}; }
  Endpoint get_remote_endpoint() const override { return {}; }

 private:
  static constexpr Duration kDelay = 2ms;

  World& world_;
  ProcessLoop& loop_;
  lab::RuleTable& router_;
  std::shared_ptr<Handlers> handlers_;
};

}  // namespace

ManagerProcess::ManagerProcess(World& world, Host& host, std::shared_ptr<const Roster> roster)
    : Process(world, host),
      roster_(std::move(roster)),
      signer_(host.node.asn),
      manager_({loop, transport, roster_, signer_, host.disk.events},
               list_links(world.scenario, host.node.asn),
               make_policy(world.scenario, host.node.asn)),
      calls_(loop, manager_.get_log(), manager_.get_registers()) {
  manager_.get_incidents().set_prefix_settings(
      make_prefix_settings(world.scenario, host.node.asn),
      world.scenario.is_gated ? wire::VERDICT_POLICY_GATED : wire::VERDICT_POLICY_STRICT);
  if (const Result<> result = manager_.start(); !result)
    throw std::runtime_error(result.error().message);
}

void ManagerProcess::handle_request(const HttpRequest& request,
                                    const std::function<void(HttpResponse)>& respond) {
  static const std::vector<Route> routes = make_routes();
  const RouteMatch match = match_route(routes, request).value();
  const ApiCall call{
      match.route->path,
      match.id,
      match.query,
      request.body,
      {.name = "simulation", .role = TokenRole::kOperator},
      ApiReply([respond](const ResponseBuilder& build) { respond(read_body_stream(build())); }),
      loop.now(),
      std::string(get_header(request.headers, "If-Match")),
      nullptr,
      nullptr,
      &route_state_};
  // The request waits in the socket while the process is paused.
  loop.deliver_input(
      [this, call, route = match.route] { calls_.push(make_queued_call(manager_, *route, call)); });
}

ProbeProcess::ProbeProcess(World& world, Host& host)
    : Process(world, host),
      mirror_random_(world.get_random_stream(fmt::format("mirror {}", host.node))),
      store_(open_store(world.scenario, loop, host)),
      service_(loop, transport, *store_,
               {.detector = {.is_enabled = false}, .rate_file_system = get_file_system(host)}),
      sink_(service_.get_recorders().add_recorder(kDirections)) {
  service_.get_recorders().add_drain_handler([this] { drain_input(); });
}

void ProbeProcess::mirror_packets(std::vector<MirroredPacket> packets) {
  const Duration delay = draw_duration(mirror_random_, 0s, ProbeOptions().max_mirror_delay);
  input_.emplace_back(loop.now() + delay, std::move(packets));
  loop.deliver_input([this] { drain_input(); }, delay);
}

void ProbeProcess::drain_input() {
  thread_local std::array<PacketBatch, 2> batches;
  const auto flush = [&](Direction direction) {
    if (batches[direction].packet_count > 0) sink_.record_packets(direction, batches[direction]);
    batches[direction].clear();
  };
  for (; !input_.empty() && input_.front().first <= loop.now(); input_.pop_front()) {
    for (const MirroredPacket& packet : input_.front().second) {
      PacketBatch& batch = batches[packet.direction];
      batch.inputs[batch.packet_count] = packet.input;
      batch.ttls[batch.packet_count++] = packet.ttl;
      if (batch.get_free_count() == 0) flush(packet.direction);
    }
  }
  for (const Direction direction : kDirections) flush(direction);
  sink_.mark_drained(loop.now());
}

EnforcerProcess::EnforcerProcess(World& world, Host& host, lab::RuleTable& router)
    : Process(world, host),
      data_plane_(loop, [&] { return std::make_unique<RouterStream>(world, loop, router); }),
      service_(loop, transport, data_plane_, world.scenario.get_network(host.node.asn).max_rules),
      registers_(loop, transport, host.disk.events) {
  registers_.start().map_error([](const Error& error) { throw std::runtime_error(error.message); });
  // As in the daemon, the write is asynchronous, so a kill can lose it.
  service_.attach_decision_storage(
      host.disk.decisions,
      [this, &host](const wire::StoredDecisions& decisions, WriteMode mode, const auto& on_done) {
        const bool has_space = host.full_disk_count == 0;
        loop.run_blocking(
            [&host, decisions, mode, has_space] {
              if (!has_space) return;
              if (mode == WriteMode::kReplace) host.disk.decisions.emplace();
              if (host.disk.decisions) host.disk.decisions->MergeFrom(decisions);
            },
            std::bind_front(on_done, has_space));
      });
}

}  // namespace bifrost::simulation
