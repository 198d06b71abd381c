// Connects a flow collector to a manager's queries, orders and incidents.
#include "manager/flow_answer.h"
#include "manager/manager.h"

namespace bifrost {

FlowCollector& Manager::start_flow_collector(FlowConfig config, DetectorOptions detector,
                                             std::shared_ptr<FileSystem> file_system) {
  const Asn local_asn = get_transport().get_local_node().asn;
  flows_.emplace(get_loop(), environment_.roster,
                 FlowCollectorOptions{
                     local_asn, std::move(config), std::move(detector), std::move(file_system),
                     std::bind_front(&Manager::handle_flood_alert, this, LinkId{kFlowDetectorName}),
                     std::bind_front(&Manager::add_flow_samples, this)});
  probes_.set_flow_source(&*flows_);
  responder_.set_flow_reporter(
      [this, local_asn](const IncomingRequest& request, wire::QueryAnswer& answer) {
        add_flow_links(request, probes_, *get_roster(), local_asn, answer);
      });
  return *flows_;
}

}  // namespace bifrost
