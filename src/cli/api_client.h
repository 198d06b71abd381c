// Finds a manager's API and calls it. Each setting comes from the first of: its flag, its
// environment variable, the manager's configuration file.
#pragma once

#include <memory>
#include <string>

#include "api/json.h"
#include "http/http_client.h"

namespace bifrost {

inline constexpr std::string_view kDefaultManagerConfigFile = "/etc/bifrost/manager.toml";

// An empty string is an absent flag.
struct ConnectionFlags {
  std::string url;
  std::string token;
  std::string token_file;
  std::string ca_file;
  std::string config_file;
  double timeout_s = 30;
};

class ApiClient {
 public:
  static Result<ApiClient> create(ConnectionFlags flags);

  // Returns the body of a 2xx response, or the server's error message. Repeats a request that was
  // refused with 503 until the timeout; every API request is idempotent. A change gets a version
  // first, so that no late copy of it can replace a later change.
  Result<std::string> fetch_text(HttpRequest request);
  Result<Json> fetch_json(const HttpRequest& request);

 private:
  // Empty if the manager runs an earlier release.
  Result<std::string> fetch_entity_tag(const HttpRequest& change);

  std::unique_ptr<HttpClient> http_client_;
  Duration timeout_{};
};

}  // namespace bifrost
