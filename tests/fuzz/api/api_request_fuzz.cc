#include "api/alert_request.h"
#include "api/document.h"
#include "api/list_filter.h"
#include "api/note_request.h"
#include "api/override_request.h"
#include "api/route.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  static const std::vector<Route> kRoutes = {
      {.method = "GET", .path = "/a/{id}/b", .query_names = {"c"}}};
  const std::string text(reinterpret_cast<const char*>(data), size);
  std::ignore = parse_alert_request(text);
  std::ignore = parse_override_request(text);
  std::ignore = parse_tolerated_rate_request(text);
  std::ignore = parse_alertmanager_notification(text);
  std::ignore = parse_note_request(text);
  std::ignore = read_list_filter({{"since", text}}, WallTime(1'800'000'000s));
  std::ignore = parse_token(text);
  std::ignore = match_route(kRoutes, {"GET", text});
  std::ignore = Json(render_markdown({{.paragraph = text}})).dump();  // Throws on invalid UTF-8.
  return 0;
}
