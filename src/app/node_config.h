// The settings that managers, probes and enforcers have in common.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/address.h"
#include "common/identifiers.h"
#include "common/toml_reader.h"
#include "roster/certificates.h"

namespace bifrost {

struct TlsConfig {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

struct NodeConfig {
  NodeId id;
  Endpoint listen;
  std::filesystem::path data_directory;
  std::optional<Endpoint> metrics_listen;
  std::string log_level = "info";
  std::string log_format = "text";  // Or "json".
  TlsConfig tls;
  std::filesystem::path file;
  std::map<std::string, std::string> settings;  // Of the whole file.
};

// The caller reads its role's own settings from `root` too, and then calls root.finish().
NodeConfig read_node_config(const TomlTable& root, Role role);

// Reads the [tls] files, and checks that they are valid and certify config.id.
Result<TlsCredentials> load_credentials(const NodeConfig& config);

}  // namespace bifrost
