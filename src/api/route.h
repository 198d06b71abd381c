// The API is a table of routes. A route declares what the server checks before the handler runs.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "api/json.h"
#include "api/tokens.h"
#include "http/http_message.h"

namespace bifrost {

class Authenticator;
class Manager;
class Signer;
struct RouteState;

inline constexpr size_t kMaxJsonBodyBytes = 1 << 20;
inline constexpr size_t kMaxCaptureBytes = 64 << 20;

// Runs on the HTTP thread, which keeps formatting off the manager's loop. It must own its data.
using ResponseBuilder = std::function<HttpResponse()>;

// Completes one request. Copyable; call one method, once.
class ApiReply {
 public:
  explicit ApiReply(std::function<void(ResponseBuilder)> send) : send_(std::move(send)) {}

  void send(ResponseBuilder build_response) const { send_(std::move(build_response)); }
  void send_json(Json body) const;
  void send_error(Error error) const;

 private:
  std::function<void(ResponseBuilder)> send_;
};

struct ApiCall {
  std::string_view route_path;
  std::string id;  // The path's {id} segment.
  QueryParameters query;
  std::string body;
  Principal token;
  ApiReply reply;
  std::optional<TimePoint> arrival_time;               // See HttpRequest.
  std::string if_match;                                // See api/versions.h.
  std::shared_ptr<const Authenticator> authenticator;  // These two are for a sign-in.
  const Signer* signer = nullptr;
  RouteState* state = nullptr;

  // Returns the query parameter's value, which must be one of `choices`; by default the first.
  Result<std::string_view> get_choice(const std::string& name,
                                      std::initializer_list<std::string_view> choices) const;
};

enum class Access { kPublic, kReadOnly, kOperator };

// What a route offers to a token that is scoped to prefixes. Its role must suffice as well.
enum class ScopedAccess {
  kNone,       // Status 403.
  kIncident,   // {id} must name an incident within the scope; the handler restricts its response.
  kByHandler,  // The handler restricts both the request and the response to the scope.
};

struct Route {
  std::string_view method;
  std::string_view path;  // May contain one "{id}".
  // Runs on the manager's loop. Returns an error, or replies now or later.
  Result<> (*handle)(Manager& manager, const ApiCall& call) = nullptr;
  Access access = Access::kOperator;
  std::vector<std::string_view> query_names;
  size_t max_body_bytes = 1024;       // By default, enough for a client that always sends "{}".
  bool needs_history = false;         // Waits while the replica catches up, and reads a quorum.
  bool is_bulk = false;               // Runs after other requests and is the first to be refused.
  bool checks_later_changes = false;  // After a pause, waits until the history is current.
  ScopedAccess scoped_access = ScopedAccess::kNone;
  bool ignores_query = false;
};

struct RouteMatch {
  const Route* route = nullptr;
  std::string id;
  QueryParameters query;
};

// Fails with 404, 405, or 400 for a query parameter that the route does not declare.
tl::expected<RouteMatch, HttpResponse> match_route(const std::vector<Route>& routes,
                                                   const HttpRequest& request);

// Fails with kForbidden if the role or the scope of `principal` excludes `route`.
Result<> check_access(const Route& route, const Principal& principal);

HttpResponse make_json_response(const Json& body, int status = 200);

std::vector<Route> list_routes();
void add_audit_routes(std::vector<Route>& routes);
void add_console_routes(std::vector<Route>& routes);
void add_diagnostic_routes(std::vector<Route>& routes);
void add_history_routes(std::vector<Route>& routes);
void add_incident_list_route(std::vector<Route>& routes);
// Includes the previous two.
void add_incident_routes(std::vector<Route>& routes);
void add_lease_routes(std::vector<Route>& routes);
void add_session_routes(std::vector<Route>& routes);
void add_spoofing_routes(std::vector<Route>& routes);
void add_status_routes(std::vector<Route>& routes);
void add_trace_routes(std::vector<Route>& routes);

}  // namespace bifrost
