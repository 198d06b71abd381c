#include <gmock/gmock.h>

#include "api/route.h"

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
  std::vector<std::string> expected = {"GET /v1/session", "GET /v1/version"};
  EXPECT_THAT(list_permitted_routes(TokenRole::kReadOnly),
              testing::UnorderedElementsAreArray(expected));
  EXPECT_THAT(list_permitted_routes(TokenRole::kOperator),
              testing::UnorderedElementsAreArray(expected));
}

TEST(RouteAccessTest, RouteWithoutADeclarationIsClosedToScopedTokens) {
  const Route route{"GET", "/v1/new", nullptr, Access::kReadOnly};
  EXPECT_TRUE(check_access(route, {"staff", TokenRole::kReadOnly}));
  EXPECT_FALSE(check_access(route, {"customer", TokenRole::kOperator, make_scope({})}));
}

}  // namespace
}  // namespace bifrost
