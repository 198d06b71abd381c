#include "api/api_server.h"

#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "api/authenticator.h"
#include "api/prefix_tenure.h"
#include "api/route_dispatch.h"
#include "api/route_state.h"
#include "api/scope_limiter.h"
#include "common/metrics.h"
#include "manager/manager.h"
#include "rpc/asio_loop.h"

namespace bifrost {
namespace {

// Above a burst of 1,000 alerts on separate connections.
constexpr size_t kMaxConnectionCount = 2048;

void count_response(int status) {
  get_counter("api_responses_total", "Responses of the HTTP API",
              {{"status", std::to_string(status)}})
      .Increment();
}

class ThreadedApiServer final : public ApiServer {
 public:
  ThreadedApiServer(EventLoop& loop, Manager& manager, RosterHolder& roster, const Signer& signer)
      : manager_(manager),
        signer_(signer),
        local_asn_(manager.get_transport().get_local_node().asn),
        roster_(roster.get()),
        tenure_recorder_(loop, manager.get_registers()),
        queue_(loop, manager.get_log(), manager.get_registers()) {
    roster.subscribe([this, &roster] {
      http_loop_->post([this, current = roster.get()] { roster_ = current; });
    });
  }

  ~ThreadedApiServer() override {
    if (!thread_.joinable()) return;
    http_loop_->post([this] { http_loop_->stop(); });
    thread_.join();
  }

  Result<> listen(const ApiConfig& config) {
    if (config.oidc) {
      BIFROST_ASSIGN(provider_, OidcProvider::create(config.oidc->provider));
      provider_->start();
      oidc_ = config.oidc;
    }
    BIFROST_ASSIGN(authenticator_, Authenticator::create(config, provider_.get()));
    BIFROST_ASSIGN(http_server_,
                   HttpServer::listen(http_loop_->get_io_context(),
                                      {.listen = config.listen,
                                       .tls = config.tls,
                                       .max_connection_count = kMaxConnectionCount},
                                      std::bind_front(&ThreadedApiServer::handle_request, this),
                                      std::bind_front(&ThreadedApiServer::check_headers, this)));
    spdlog::info("serving the API and console at {}://{}/", config.tls ? "https" : "http",
                 http_server_->get_endpoint());
    tenure_recorder_.record_config(config);
    thread_ = std::thread([this] { http_loop_->run(); });
    return {};
  }

  Endpoint get_endpoint() const override { return http_server_->get_endpoint(); }

  Result<> reload(ApiConfig config) override {
    // Of [api.oidc], only the grants change without a restart. Its removal removes them all.
    std::vector<OidcGrant> grants = config.oidc.value_or(OidcConfig{}).grants;
    config.oidc = oidc_;
    if (config.oidc) config.oidc->grants = std::move(grants);
    std::packaged_task<Result<>()> task([&]() -> Result<> {
      BIFROST_ASSIGN(auto authenticator, Authenticator::create(config, provider_.get()));
      BIFROST_TRY(http_server_->reload_certificate());
      authenticator_ = std::move(authenticator);
      return {};
    });
    std::future<Result<>> result = task.get_future();
    http_loop_->post([task = std::make_shared<decltype(task)>(std::move(task))] { (*task)(); });
    BIFROST_TRY(result.get());
    tenure_recorder_.record_config(config);
    return {};
  }

 private:
  struct AuthorizedRequest {
    RouteMatch match;
    Principal token;
  };

  tl::expected<AuthorizedRequest, HttpResponse> authorize_request(
      const HttpRequest& request) const {
    auto match = match_route(routes_, request);
    if (match && match->route->access == Access::kPublic)
      return AuthorizedRequest{std::move(*match)};
    const Result<Principal> token = authenticator_->authenticate(
        get_header(request.headers, "authorization"), roster_->find_member(local_asn_));
    if (!token) {
      return tl::unexpected(token.error().code == ErrorCode::kInvalidArgument
                                ? make_unauthorized_response(token.error().message)
                                : make_error_response(token.error()));
    }
    if (!match) return tl::unexpected(std::move(match.error()));
    if (const Result<> access = check_access(*match->route, *token); !access)
      return tl::unexpected(make_error_response(access.error()));
    return AuthorizedRequest{std::move(*match), *token};
  }

  tl::expected<HttpBodyLimit, HttpResponse> check_headers(const HttpRequest& request) {
    auto authorized = authorize_request(request);
    if (authorized) {
      const Route& route = *authorized->match.route;
      const AccessScope* scope = authorized->token.scope.get();
      Result<> capacity = queue_.check_capacity(route.is_bulk);
      if (scope != nullptr) {
        capacity = limiter_.admit_request(*scope, route.method != "GET", http_loop_->now());
        if (capacity) return HttpBodyLimit{std::min(route.max_body_bytes, kMaxScopedBodyBytes)};
      }
      if (capacity) return HttpBodyLimit{route.max_body_bytes, route.is_bulk};
      authorized = tl::unexpected(make_error_response(capacity.error()));
    }
    count_response(authorized.error().status);
    return tl::unexpected(std::move(authorized.error()));
  }

  void handle_request(HttpRequest request, HttpResponder respond) {
    // The token may have been revoked while the body was in transit.
    auto authorized = authorize_request(request);
    if (!authorized) return respond(std::move(authorized.error()));
    auto& [match, token] = *authorized;
    const Route& route = *match.route;
    ApiCall call{route.path,
                 std::move(match.id),
                 std::move(match.query),
                 std::move(request.body),
                 std::move(token),
                 create_reply(route, std::move(respond)),
                 request.arrival_time,
                 std::string(get_header(request.headers, "if-match")),
                 authenticator_,
                 &signer_,
                 &route_state_};
    QueuedCall queued = make_queued_call(manager_, route, std::move(call));
    // A change takes effect even if its client no longer waits for the response.
    if (request.method == "GET") queued.cancellation = request.disconnection;
    queue_.push(std::move(queued));
  }

  // The manager's services may keep a reply for longer than this server exists, so the reply
  // refers to its responder by number.
  ApiReply create_reply(const Route& route, HttpResponder respond) {
    const uint64_t request_id = next_request_id_++;
    pending_requests_[request_id] = {&route, http_loop_->now(), std::move(respond)};
    return ApiReply(
        [this, request_id, weak_loop = std::weak_ptr(http_loop_)](ResponseBuilder build) {
          if (const auto loop = weak_loop.lock()) {
            loop->post([this, request_id, build = std::move(build)] {
              send_response(request_id, build());
            });
          }
        });
  }

  void send_response(uint64_t request_id, HttpResponse response) {
    const PendingRequest request = std::move(pending_requests_.extract(request_id).mapped());
    count_response(response.status);
    get_latency_histogram(
        "api_request_duration_seconds", "Time from a complete request to its response",
        {{"route", fmt::format("{} {}", request.route->method, request.route->path)}})
        .Observe(to_seconds(http_loop_->now() - request.start_time));
    request.respond(std::move(response));
  }

  struct PendingRequest {
    const Route* route = nullptr;
    TimePoint start_time;
    HttpResponder respond;
  };

  Manager& manager_;
  const Signer& signer_;
  const Asn local_asn_;
  std::optional<OidcConfig> oidc_;  // As at the start.
  std::unique_ptr<OidcProvider> provider_;
  const std::vector<Route> routes_ = list_routes();
  const std::shared_ptr<AsioLoop> http_loop_ = std::make_shared<AsioLoop>();

  // Used only on the HTTP thread once it runs.
  std::shared_ptr<const Roster> roster_;
  std::shared_ptr<const Authenticator> authenticator_;
  ScopeLimiter limiter_;
  std::unique_ptr<HttpServer> http_server_;
  std::map<uint64_t, PendingRequest> pending_requests_;
  uint64_t next_request_id_ = 0;

  RouteState route_state_;                // Used only on the manager's loop.
  PrefixTenureRecorder tenure_recorder_;  // Likewise.
  CallQueue queue_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<ApiServer>> ApiServer::start(const ApiConfig& config, EventLoop& loop,
                                                    Manager& manager, RosterHolder& roster,
                                                    const Signer& signer) {
  auto server = std::make_unique<ThreadedApiServer>(loop, manager, roster, signer);
  BIFROST_TRY(server->listen(config));
  return server;
}

}  // namespace bifrost
