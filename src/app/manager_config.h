#pragma once

#include <filesystem>
#include <vector>

#include "api/api_config.h"
#include "api/webhook_sender.h"
#include "app/ixf_export.h"
#include "app/node_config.h"
#include "app/publication_config.h"
#include "catalog/prefix_settings.h"
#include "common/link.h"
#include "flow/flow_receiver.h"
#include "lease/policy.h"
#include "probe/flood_detector.h"
#include "roster/roster_loader.h"
#include "rpc/tls_transport.h"

namespace bifrost {

struct ManagerConfig {
  NodeConfig node;
  RosterConfig roster;
  RpkiConfig rpki;
  BmpConfig bmp;
  ApiConfig api;
  Policy policy;
  std::vector<PrefixSettings> prefixes;
  // For the destinations without one in `prefixes`. See journal/verdict-gate.md.
  wire::VerdictPolicy verdict_policy = wire::VERDICT_POLICY_GATED;
  FlowConfig flows;
  DetectorOptions detector;  // For the sampled links.
  std::optional<WebhookConfig> webhook;
  std::vector<Link> links;
  // Probes, enforcers, and the replicas whose address differs from the roster's.
  PeerAddresses own_nodes;
};

Result<ManagerConfig> read_manager_config(const std::filesystem::path& path,
                                          IxfFileCache& ixf_cache);
// Here a faulty ixf_file is an error.
Result<ManagerConfig> parse_manager_config(const TomlTable& root);

}  // namespace bifrost
