#include "api/membership_routes.h"
#include "api/route.h"

namespace bifrost {

std::vector<Route> list_routes() {
  std::vector<Route> routes;
  add_trace_routes(routes);
  add_diagnostic_routes(routes);
  add_incident_routes(routes);
  add_lease_routes(routes);
  add_spoofing_routes(routes);
  add_audit_routes(routes);
  add_session_routes(routes);
  add_status_routes(routes);
  add_prefix_routes(routes);
  add_roster_routes(routes);
  add_console_routes(routes);
  return routes;
}

}  // namespace bifrost
