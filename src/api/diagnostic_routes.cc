#include "api/trace_response.h"
#include "capture/capture_file.h"
#include "manager/manager.h"
#include "packet/sample_batch.h"

namespace bifrost {
namespace {

constexpr Duration kMaxSampleAge = 1s;
constexpr Duration kSampleTimeout = 1500ms;

Json convert_connection(const PeerReport& peer) {
  Json json = {{"node", to_string(peer.node)},
               {"address", to_string(peer.address)},
               {"connected", peer.status.has_value()},
               {"last_error", peer.last_error}};
  if (peer.status) {
    json["responsive"] = peer.status->is_responsive;
    json["round_trip_ms"] = 1e3 * to_seconds(peer.status->round_trip);
    json["clock_offset_ms"] = 1e3 * to_seconds(peer.status->wall_clock_offset);
    json["certificate_expiry_unix_s"] = to_unix_json(peer.certificate_expiry);
  }
  return json;
}

Result<> list_connections(Manager& manager, const ApiCall& call) {
  const Transport& transport = manager.get_transport();
  Json connections = Json::array();
  for (const PeerReport& peer : transport.list_peers()) {
    connections.push_back(convert_connection(peer));
  }
  call.reply.send_json(
      {{"node", to_string(transport.get_local_node())},
       {"certificate_expiry_unix_s", to_unix_seconds(transport.get_certificate_expiry())},
       {"connections", std::move(connections)}});
  return {};
}

wire::SampleRequest make_sample_request(const Prefix& destination, TimePoint now) {
  wire::SampleRequest request;
  *request.mutable_filter()->mutable_destination() = to_wire(destination);
  request.set_direction(wire::DIRECTION_OUT);
  request.set_after_ns((now - kMaxSampleAge).time_since_epoch().count());
  request.set_min_count(1);
  request.set_max_count(1);
  request.set_is_passive(true);
  request.set_timeout_ms(to_milliseconds(kSampleTimeout));
  return request;
}

// Collects one sample from each probe, and then traces them.
struct LiveTrace {
  Manager& manager;
  ApiReply reply;
  size_t pending_count = 0;
  std::vector<CapturedPacket> packets;

  void add_response(const Result<wire::SampleResponse>& response) {
    const auto batch = response.and_then(
        [](const auto& message) { return SampleBatchView::create(message.samples()); });
    if (batch && !batch->empty()) {
      const EventLoop& loop = manager.get_loop();
      const Sample sample =
          batch->get_sample(0, TimePoint(Duration(response->reference().time_ns())));
      packets.push_back({sample.input, loop.wall_now() - (loop.now() - sample.time)});
    }
    if (--pending_count > 0) return;
    manager.get_traces().trace_packets(packets, std::bind_front(send_trace_result, reply));
  }
};

Result<> trace_live_packets(Manager& manager, const ApiCall& call) {
  if (!call.query.contains("destination")) return make_input_error("destination is required");
  BIFROST_ASSIGN(const Prefix destination, parse_prefix(call.query.at("destination")));
  const Asn asn = manager.get_transport().get_local_node().asn;
  if (!manager.get_roster()->may_protect(asn, destination)) {
    return make_error(ErrorCode::kForbidden, "{} may not protect {}", asn, destination);
  }
  const std::vector<Link>& links = manager.get_probes().get_links();
  if (links.empty()) return make_input_error("this manager's configuration has no [[links]]");

  const auto trace = std::make_shared<LiveTrace>(LiveTrace{manager, call.reply, links.size()});
  for (const Link& link : links) {
    manager.get_probes().request_samples(
        link.id, make_sample_request(destination, manager.get_loop().now()), 2 * kSampleTimeout,
        [trace](const Result<wire::SampleResponse>& response) { trace->add_response(response); });
  }
  return {};
}

}  // namespace

void add_diagnostic_routes(std::vector<Route>& routes) {
  routes.push_back({"GET", "/v1/connections", list_connections, Access::kReadOnly});
  routes.push_back({.method = "POST",
                    .path = "/v1/traces/live",
                    .handle = trace_live_packets,
                    .query_names = {"destination"}});
}

}  // namespace bifrost
