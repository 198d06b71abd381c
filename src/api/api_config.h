// The [api] table of a manager's configuration. The CLI reads it too, to find the manager.
#pragma once

#include <vector>

#include "api/oidc_grants.h"
#include "api/oidc_provider.h"
#include "common/toml_reader.h"
#include "http/http_server.h"

namespace bifrost {

struct OidcConfig {
  OidcProviderConfig provider;
  std::string name_claim;
  Duration session_lifetime = 8h;
  std::vector<OidcGrant> grants;
};

struct ApiConfig {
  Endpoint listen = {"127.0.0.1", 7480};
  std::optional<HttpTlsFiles> tls;
  std::vector<TokenConfig> tokens;
  std::optional<OidcConfig> oidc;
};

// Records problems in `root`, the whole document. Does not read the token files.
ApiConfig read_api_config(const TomlTable& root);

}  // namespace bifrost
