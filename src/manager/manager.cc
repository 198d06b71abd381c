#include "manager/manager.h"

#include "common/request_version.h"
#include "manager/ignored_alerts.h"

namespace bifrost {
namespace {

RegisterSigner make_register_signer(const ManagerEnvironment& environment) {
  return {
      [environment](std::string content) {
        return environment.signer.sign(SignatureDomain::kRegister, std::move(content)).signature();
      },
      [environment](std::string content, const std::string& signature) {
        wire::Signed message;
        message.set_signer_asn(environment.transport.get_local_node().asn.value);
        message.set_payload(std::move(content));
        message.set_signature(signature);
        return environment.signer.verify(SignatureDomain::kRegister, message,
                                         *environment.roster.get());
      }};
}

}  // namespace

Manager::Manager(const ManagerEnvironment& environment, std::vector<Link> links, Policy policy)
    : environment_(environment),
      registers_(environment.loop, environment.transport, environment.storage,
                 make_register_signer(environment),
                 std::bind_front(&ReplicatedLog::write_registers, &log_)),
      log_(environment.loop, environment.transport, environment.storage),
      probes_(environment.loop, environment.transport, environment.roster, std::move(links)),
      delegation_(environment.loop, environment.transport, environment.roster, environment.signer),
      requester_(environment.loop, circuit_checker_, delegation_.get_surveys(), environment.roster),
      orders_(environment.loop, environment.transport, log_, registers_, environment.roster,
              probes_, std::move(policy)),
      limit_requests_(environment.loop, orders_, environment.roster,
                      environment.transport.get_local_node().asn),
      responder_(environment.loop, probes_, std::bind_front(&OrderService::build_report, &orders_),
                 std::bind_front(&LimitRequestHandler::place_limits, &limit_requests_)),
      link_sampler_(environment.loop, probes_, environment.roster,
                    environment.transport.get_local_node().asn,
                    std::bind_front(&OrderService::build_report, &orders_)),
      capture_clock_(environment.loop, environment.transport, environment.roster,
                     probes_.get_links()),
      traces_(environment.loop, requester_, capture_clock_, environment.roster,
              environment.transport.get_local_node().asn),
      incidents_(environment.loop, environment.transport, registers_, log_, environment.roster,
                 requester_, probes_, [this] {
                   const std::vector<EnforcerView> enforcers = orders_.list_enforcers();
                   return !enforcers.empty() &&
                          std::ranges::all_of(enforcers, &EnforcerView::is_connected);
                 }) {
  delegation_.set_handler(wire::Request::kQuery,
                          sources_.wrap_handler(std::bind_front(&Manager::handle_query, this)));
  delegation_.set_handler(wire::Request::kOrder,
                          sources_.wrap_handler(std::bind_front(&Manager::handle_order, this)));
  delegation_.get_surveys().set_handler(
      std::bind_front(&QueryResponder::handle_surveys, &responder_));
  orders_.set_report_handler(std::bind_front(&CountPublisher::handle_lease_change, &publisher_));
  orders_.set_complete_decisions_handler([this] {
    if (log_.is_verified()) return;
    // The imported decisions must reach the disk first.
    std::ignore = registers_.write({}, {}, [this](const Result<WriteOutcome>& outcome) {
      if (outcome) log_.mark_verified();
    });
  });
  log_.set_commit_handler([this] { registers_.start_write(); });
  probes_.set_alert_handler(std::bind_front(&Manager::handle_flood_alert, this));
  // A new roster changes the links too.
  probes_.add_link_handler([this] {
    update_replicas();
    capture_clock_.set_links(probes_.get_links());
    orders_.update_links();
  });
  update_replicas();
}

void Manager::handle_query(const IncomingRequest& request, ReplyFunction reply) {
  const wire::Query& query = request.request->query();
  orders_.record_settings_version(request.origin, query.settings_version());
  if (!query.sampled_links().empty()) return link_sampler_.handle_query(request, std::move(reply));
  if (query.has_subscription()) return publisher_.handle_query(request, std::move(reply));
  responder_.handle_query(request, std::move(reply));
}

void Manager::handle_order(const IncomingRequest& request, ReplyFunction reply) {
  if (request.request->order().count_report().empty())
    return orders_.handle_order(request, std::move(reply));
  incidents_.get_count_receiver().handle_report(request, std::move(reply));
}

Result<> Manager::start() {
  BIFROST_TRY(registers_.start());
  return log_.start();
}

void Manager::add_flow_samples(SampleSet samples) {
  const std::shared_ptr<const Roster> roster = get_roster();
  const Member* member = roster->find_member(get_transport().get_local_node().asn);
  if (member == nullptr) return;
  std::erase_if(samples.samples, [&](const Sample& sample) {
    return !member->may_protect(sample.input.get_destination());
  });
  if (!samples.samples.empty()) incidents_.add_flow_samples(samples);
}

void Manager::update_replicas() {
  const Asn local_asn = get_transport().get_local_node().asn;
  const auto roster = get_roster();
  std::vector<NodeId> managers;
  if (const Member* member = roster->find_member(local_asn)) {
    for (const ManagerAddress& manager : member->managers) {
      managers.push_back({local_asn, Role::kManager, manager.name});
    }
  }
  log_.set_replicas(managers);
  std::set<NodeId> nodes(managers.begin(), managers.end());
  for (const Link& link : probes_.get_links()) {
    if (!link.enforcer_name.empty()) nodes.insert({local_asn, Role::kEnforcer, link.enforcer_name});
  }
  registers_.set_members(std::move(nodes));
}

void Manager::handle_flood_alert(const LinkId& link, const wire::FloodAlert& message) {
  const auto log_error = [link](const Error& error) {
    report_ignored_alert("detector", fmt::format("the flood alert of link {}", link), error);
  };
  const Result<TrafficFilter> filter = from_wire(message.filter());
  if (!filter) return log_error(filter.error());
  Alert alert{.filter = *filter,
              .observed_rate = PacketRate{message.observed_pps()},
              .actor = kDetectorActorPrefix + link.value};
  alert.dominant_vectors.assign(message.dominant_vectors().begin(),
                                message.dominant_vectors().end());
  alert.holds.assign(message.holds().begin(), message.holds().end());
  if (message.has_time_ns())
    alert.version = get_delayed_version(get_loop(), TimePoint(Duration(message.time_ns())));
  if (message.observed_bps() > 0) alert.observed_bit_rate = BitRate{message.observed_bps()};
  incidents_.submit_alert(alert, [log_error](const Result<IncidentChange>& change) {
    if (!change) log_error(change.error());
  });
}

}  // namespace bifrost
