#include "api/route.h"

#include <fmt/format.h>

#include "common/identifiers.h"
#include "common/text.h"

namespace bifrost {
namespace {

// Returns the {id} segment, which is empty for a pattern without one.
std::optional<std::string_view> match_path(std::string_view pattern, std::string_view path) {
  constexpr std::string_view kPlaceholder = "{id}";
  const size_t offset = pattern.find(kPlaceholder);
  if (offset == std::string_view::npos) {
    return pattern == path ? std::optional<std::string_view>("") : std::nullopt;
  }
  if (!path.starts_with(pattern.substr(0, offset))) return std::nullopt;
  const std::string_view id = path.substr(offset, path.find('/', offset) - offset);
  if (path.substr(offset + id.size()) != pattern.substr(offset + kPlaceholder.size()) ||
      !validate_name(id)) {
    return std::nullopt;
  }
  return id;
}

Result<QueryParameters> read_query(const Route& route, std::string_view target) {
  if (route.ignores_query) return QueryParameters();
  BIFROST_ASSIGN(QueryParameters query, parse_query(target));
  for (const auto& [name, value] : query) {
    if (std::ranges::count(route.query_names, name) == 0) {
      return make_input_error("unknown query parameter {}; {} {} accepts [{}]", quote_text(name),
                              route.method, route.path, fmt::join(route.query_names, ", "));
    }
    if (!is_valid_utf8(value))
      return make_input_error("query parameter {} is {}; expected UTF-8", name, quote_text(value));
  }
  return query;
}

}  // namespace

void ApiReply::send_json(Json body) const {
  send([body = std::move(body)] { return make_json_response(body); });
}

void ApiReply::send_error(Error error) const {
  send([error = std::move(error)] { return make_error_response(error); });
}

Result<std::string_view> ApiCall::get_choice(
    const std::string& name, std::initializer_list<std::string_view> choices) const {
  const auto parameter = query.find(name);
  if (parameter == query.end()) return *choices.begin();
  const auto* choice = std::ranges::find(choices, normalize_text(parameter->second));
  if (choice != choices.end()) return *choice;
  return make_input_error("query parameter {} is {}; expected {}", name,
                          quote_text(parameter->second), fmt::join(choices, ", "));
}

tl::expected<RouteMatch, HttpResponse> match_route(const std::vector<Route>& routes,
                                                   const HttpRequest& request) {
  std::vector<std::string_view> allowed_methods;
  for (const Route& route : routes) {
    const std::optional<std::string_view> id = match_path(route.path, request.get_path());
    if (!id) continue;
    if (route.method != request.method) {
      allowed_methods.push_back(route.method);
      continue;
    }
    Result<QueryParameters> query = read_query(route, request.target);
    if (!query) return tl::unexpected(make_error_response(query.error()));
    return RouteMatch{&route, std::string(*id), std::move(*query)};
  }
  if (allowed_methods.empty()) {
    return tl::unexpected(make_error_response(
        {ErrorCode::kNotFound, "unknown path " + quote_text(request.get_path())}));
  }
  const std::string allowed = fmt::to_string(fmt::join(allowed_methods, ", "));
  HttpResponse response =
      make_error_response(405, "method_not_allowed", "this path accepts only " + allowed);
  response.headers["Allow"] = allowed;
  return tl::unexpected(std::move(response));
}

Result<> check_access(const Route& route, const Principal& principal) {
  if (principal.scope && route.scoped_access == ScopedAccess::kNone) {
    return make_error(ErrorCode::kForbidden, "token {} is scoped to prefixes, so it may not {} {}",
                      principal.name, route.method, route.path);
  }
  if (route.access == Access::kOperator && principal.role != TokenRole::kOperator)
    return make_error(ErrorCode::kForbidden, "token {} is read-only", principal.name);
  return {};
}

HttpResponse make_json_response(const Json& body, int status) {
  return {status, serialize_json(body)};
}

}  // namespace bifrost
