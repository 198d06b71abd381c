#include <gmock/gmock.h>

#include "api/route.h"
#include "api/scope_limiter.h"

namespace bifrost {
namespace {

std::vector<std::string> list_permitted_routes(TokenRole role) {
  const Principal customer{"customer", role, make_scope({{parse_prefix("198.18.0.0/25").value()}})};
  std::vector<std::string> names;
  for (const Route& route : list_routes()) {
    if (route.access != Access::kPublic && check_access(route, customer))
      names.push_back(fmt::format("{} {}", route.method, route.path));
  }
  return names;
}

// Before adding a route here, add its response to tests/system/test_scoped_tokens.py.
TEST(RouteAccessTest, ScopedTokenMayCallOnlyTheReviewedRoutes) {
  std::vector<std::string> expected = {"GET /v1/incidents",
                                       "GET /v1/incidents/{id}",
                                       "GET /v1/incidents/{id}/export",
                                       "GET /v1/incidents/{id}/notes",
                                       "GET /v1/incidents/{id}/report",
                                       "GET /v1/incidents/{id}/timeline",
                                       "GET /v1/session",
                                       "DELETE /v1/session",
                                       "GET /v1/version"};
  EXPECT_THAT(list_permitted_routes(TokenRole::kReadOnly),
              testing::UnorderedElementsAreArray(expected));
  expected.insert(expected.end(),
                  {"POST /v1/incidents", "DELETE /v1/incidents/{id}",
                   "POST /v1/incidents/{id}/notes", "POST /v1/webhooks/alertmanager"});
  EXPECT_THAT(list_permitted_routes(TokenRole::kOperator),
              testing::UnorderedElementsAreArray(expected));
}

TEST(RouteAccessTest, EveryScopedRouteWithAnIdentifierChecksItsIncident) {
  for (const Route& route : list_routes()) {
    if (route.path.find("{id}") == std::string_view::npos) continue;
    EXPECT_NE(route.scoped_access, ScopedAccess::kByHandler) << route.path;
  }
}

TEST(ScopeLimiterTest, PollingDelaysNeitherAlertsNorOtherScopes) {
  const AccessScope first{{parse_prefix("198.18.0.0/25").value()}};
  const AccessScope second{{parse_prefix("198.18.0.128/25").value()}};
  const TimePoint now(1h);
  ScopeLimiter limiter;
  const auto count_admitted = [&](const AccessScope& scope, bool is_change, TimePoint time) {
    int count = 0;
    for (int index = 0; index < 1000; ++index)
      count += limiter.admit_request(scope, is_change, time) ? 1 : 0;
    return count;
  };
  EXPECT_EQ(count_admitted(first, false, now), 100);
  EXPECT_EQ(count_admitted(AccessScope(first), false, now), 0);
  EXPECT_EQ(count_admitted(first, true, now), 60);
  EXPECT_EQ(count_admitted(second, false, now), 100);
  EXPECT_EQ(count_admitted({}, false, now), 0);  // The total is used up.
  EXPECT_EQ(count_admitted(first, false, now + 1s), 10);
  EXPECT_EQ(count_admitted(first, true, now + 1s), 1);
}

TEST(ScanLimiterTest, AdmitsOneScanPerScopeAndFourInAll) {
  const auto make_host_scope = [](int host) {
    return AccessScope{{parse_prefix(fmt::format("198.18.0.{}", host)).value()}};
  };
  ScanLimiter limiter;
  for (int host = 0; host < 5; ++host) {
    EXPECT_EQ(limiter.begin_scan(make_host_scope(host)).has_value(), host < 4);
    EXPECT_FALSE(limiter.begin_scan(make_host_scope(host)));
  }
  limiter.end_scan(make_host_scope(0));
  EXPECT_TRUE(limiter.begin_scan(make_host_scope(4)));
}

TEST(RouteAccessTest, RouteWithoutADeclarationIsClosedToScopedTokens) {
  const Route route{"GET", "/v1/new", nullptr, Access::kReadOnly};
  EXPECT_TRUE(check_access(route, {"staff", TokenRole::kReadOnly}));
  EXPECT_FALSE(check_access(route, {"customer", TokenRole::kOperator, make_scope({})}));
}

TEST(RouteAccessTest, QueryParameterMustBeUtf8) {
  const std::vector<Route> routes = list_routes();
  const auto match_name = [&](const std::string& name) {
    HttpRequest request;
    request.method = "DELETE";
    request.target = "/v1/sessions?name=oidc:" + name;
    return match_route(routes, request);
  };
  EXPECT_TRUE(match_name("j%C3%BCrgen"));
  for (const char* name : {"j%FCrgen", "j%C3", "%ED%A0%80", "%C0%AF", "%F4%90%80%80"}) {
    ASSERT_FALSE(match_name(name)) << name;
    EXPECT_EQ(match_name(name).error().status, 400);
  }
}

}  // namespace
}  // namespace bifrost
