#include "app/node_config.h"

#include "roster/revocation_list.h"

namespace bifrost {

NodeConfig read_node_config(const TomlTable& root, Role role) {
  const TomlTable tls = root.get_table("tls");
  return {
      .id = {root.get("asn", parse_asn), role, root.get_name("name")},
      .listen = root.get("listen", parse_endpoint),
      .data_directory = root.get_path("data_directory"),
      .metrics_listen = root.get_optional("metrics_listen", parse_endpoint),
      .log_level =
          root.get_choice("log_level", {"debug", "info", "warn", "warning", "error"}, "info"),
      .log_format = root.get_choice("log_format", {"text", "json"}, "text"),
      .tls = {tls.get_path("ca_file"), tls.get_path("certificate_file"), tls.get_path("key_file")},
      .file = root.get_file_path(),
      .settings = root.format_settings()};
}

Result<TlsCredentials> load_credentials(const NodeConfig& config) {
  const TlsConfig& tls = config.tls;
  TlsCredentials credentials;
  BIFROST_ASSIGN(credentials.ca_certificates, read_certificates(tls.ca_file));
  BIFROST_TRY(read_revocation_lists(tls.ca_file));
  BIFROST_ASSIGN(const auto certificates, read_certificates(tls.certificate_file));
  credentials.node.certificate = certificates.front();
  BIFROST_ASSIGN(credentials.node.key, read_private_key(tls.key_file));

  const Result<NodeId> node = verify_credentials(credentials, SystemClock().wall_now());
  if (!node) {
    return make_input_error("{} is not valid with ca_file {} and key_file {}: {}",
                            tls.certificate_file.native(), tls.ca_file.native(),
                            tls.key_file.native(), node.error().message);
  }
  if (*node != config.id) {
    return make_input_error("{} is the certificate of {}, but this node is configured as {}",
                            tls.certificate_file.native(), *node, config.id);
  }
  return credentials;
}

}  // namespace bifrost
