// A scenario describes an alliance, its traffic, its clients and its faults. docs/lab.md defines
// the file format. Times in seconds count from the scenario's start.
#pragma once

#include <cmath>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/enum_names.h"
#include "common/identifiers.h"
#include "lab/scenario/flow.h"
#include "lease/rule.h"

namespace bifrost::lab {

using Json = nlohmann::ordered_json;

inline constexpr int kMaxNetworkCount = 4000;
inline constexpr int kDefaultManagerCount = 2;

struct NetworkSpec {
  Asn asn;
  std::vector<Prefix> prefixes;
  int manager_count = kDefaultManagerCount;
  int max_rules = 200;
  std::optional<double> rule_changes_per_s;
  RuleFeatures rule_features = kAllRuleFeatures;  // What its router enforces.
  double clock_skew_ms = 0;                       // Of the managers and the enforcer.
  Json policy = Json::object();                   // The managers' [policy] table.
  Json detector;  // The probes' [detector] table. Null disables the detector.
  Json prefix_settings = Json::array();  // The managers' [[prefixes]] entries.
  // The networks whose managers this network's managers connect to. See connect_networks().
  std::set<Asn> neighbors;
};

// Delays the packets toward the flows' destinations before they cross one end of a link: inbound on
// the link itself, and outbound inside the network.
struct QueueSpec {
  Direction direction = wire::DIRECTION_OUT;
  double delay_s = 0;
  double start_s = 0;
  double release_interval_s = 0;  // If positive, packets leave only at its multiples.
  // From this time, packets leave at `drain_factor` times their arrival rate until none waits.
  double drain_s = INFINITY;
  double drain_factor = 2;
};

struct LinkEnd {
  Asn asn;
  bool has_probe = true;
  double clock_skew_ms = 0;
  std::optional<uint64_t> memory_limit_bytes;
  std::optional<QueueSpec> queue;
};

struct LinkSpec {
  std::string id;
  LinkKind kind = wire::LINK_KIND_EXTERNAL;
  std::vector<LinkEnd> ends;  // Two for a member link, otherwise one.
  // With the Ethernet framing. It limits the flows' packets that leave a network on this link.
  std::optional<double> capacity_bps;
  bool is_tapped = false;  // The probe does not see the packets that exceed the capacity.

  bool is_edge() const { return kind != wire::LINK_KIND_MEMBER; }
  const LinkEnd* find_end(Asn asn) const;
  Asn get_far_asn(Asn asn) const { return ends.front().asn == asn ? ends.back().asn : ends[0].asn; }
};

// A victim that serves a uniform sample of the flows' packets with this destination and vector.
struct ServiceSpec {
  Prefix destination;
  Vector vector = wire::VECTOR_ANY;
  std::optional<uint16_t> destination_port;
  double capacity_pps = 0;
};

struct SampleUploadSpec {
  double per_s = 5000;
  double start_s = 0;
  double stop_s = 0;
};

// Applies to the inbound direction of `link`.
struct OverrideSpec {
  double at_s = 0;
  Asn asn;
  std::string link;
  std::string mode;
  std::optional<double> rate_pps;
};

struct AlertSpec {
  std::string id;
  double at_s = 0;
  Asn asn;
  Prefix destination;
  std::optional<Vector> vector;
  Json request_body;
  std::optional<SampleUploadSpec> samples;
  std::optional<double> close_s;
  std::optional<double> poll_until_s;  // The lab otherwise polls its incident until `down`.
  std::vector<OverrideSpec> overrides;
};

enum class OperatorAction { kRevoke, kApprove };

// Indexed by OperatorAction.
inline constexpr std::array<std::string_view, 2> kOperatorActionNames = {"revoke", "approve"};

// Applies to every lease that the member lists on `link` at `at_s`.
struct ActionSpec {
  double at_s = 0;
  OperatorAction action = OperatorAction::kRevoke;
  Asn asn;
  std::string link;  // Empty for all links.
};

struct TraceSpec {
  double at_s = 0;
  Asn asn;
  size_t flow_index = 0;
  double sent_s = 0;
  int packet_count = 100;
};

struct QueryLoadSpec {
  Asn asn;
  double start_s = 0;
  double stop_s = 0;
  double packets_per_s = 0;
  int packets_per_request = 1;
};

enum class FaultAction {
  kKill,
  kPause,
  kWipeDisk,
  kRestoreOldDisk,
  kPowerLoss,
  kPartition,
  kPartitionOutbound,
  kStepClock,
  kSlow,
  kFullDisk,
  kHoldMirror,
  kImpair,
  kSlowSync,
};

// Indexed by FaultAction.
inline constexpr std::array<std::string_view, 13> kFaultActionNames = {
    "kill",       "pause",     "wipe_disk",          "restore_old_disk",
    "power_loss", "partition", "partition_outbound", "step_clock",
    "slow",       "full_disk", "hold_mirror",        "impair",
    "slow_sync"};

// The actions that generators draw unless others are named. Adding one changes every seed's faults.
inline constexpr auto kDefaultFaultActionNames = std::span(kFaultActionNames).first<8>();

// What happens to the packets between one member's managers and those of other members.
struct Impairment {
  double inbound_loss = 0;
  double outbound_loss = 0;
  double queue_ms = 0;             // Added to the delay of inbound packets.
  double rate_bps = 1e12;          // In each direction.
  size_t path_mtu = 1500;          // Larger packets are dropped without an ICMP error.
  bool drops_connections = false;  // Like a firewall that has lost the state of TCP connections.

  bool is_partition() const { return inbound_loss == 1 || outbound_loss == 1; }
};

struct FaultSpec {
  size_t index = 0;
  double at_s = 0;
  std::optional<double> until_s;
  FaultAction action = FaultAction::kKill;
  std::string target;
  std::vector<NodeId> nodes;  // The expansion of `target`.
  // The step of kStepClock, the running time per period of kSlow, or the delay of kSlowSync.
  double value_ms = 0;
  double period_ms = 1000;  // For kSlow.
  double snapshot_s = 0;    // For kRestoreOldDisk.
  Impairment impairment;    // For kImpair.
};

// Every reference between the parts of a parsed scenario is valid.
struct Scenario {
  uint64_t seed = 1;
  double duration_s = 0;
  double rate_scale = 1000;
  double round_trip_ms = 0;
  double alert_hedge_ms = 500;  // An unacknowledged alert then goes to the next replica too.
  double warm_up_s = 5;
  double name_deadline_s = 10;
  double limit_deadline_s = 30;
  double victim_answer_pps = 5000;  // For each destination address.
  // The checker applies the promises of the managers' policy.
  bool is_gated = true;
  bool has_shared_probes = false;  // See assign_probe_processes().
  double background_mean_pps = 0;
  double background_zipf_exponent = 0.8;
  uint32_t background_destination_count = 16;  // For each direction of each link.
  std::vector<NetworkSpec> networks;
  std::vector<LinkSpec> links;
  std::vector<FlowSpec> flows;
  std::vector<ServiceSpec> services;
  std::vector<AlertSpec> alerts;
  std::vector<ActionSpec> actions;
  std::vector<TraceSpec> traces;
  std::vector<QueryLoadSpec> query_loads;
  std::vector<FaultSpec> faults;
  std::vector<double> usage_times_s;  // Ascending.
  std::map<Asn, size_t> network_indexes;
  std::map<std::string, size_t> link_indexes;

  const NetworkSpec& get_network(Asn asn) const { return networks[network_indexes.at(asn)]; }
  const LinkSpec& get_link(const std::string& id) const { return links[link_indexes.at(id)]; }
  // Returns the default policy's lowest limit, divided by `rate_scale`.
  double get_min_rate_pps() const;
  // Returns the destinations of all flows and alerts.
  std::vector<Prefix> list_destinations() const;
  // Returns false for an empty or unknown `link`.
  bool has_probe(Asn asn, const std::string& link) const;

  // Returns the number of manager-to-manager hops from `origin` to each network that it can reach
  // without entering `excluded`.
  std::map<Asn, int> count_hops(Asn origin, const std::set<Asn>& excluded = {}) const;
  // Makes the ends of each member link neighbors. A part of the alliance that no member link joins
  // to the first network becomes its neighbor as well, so that queries reach every member.
  void connect_networks();
};

// Errors name the JSON pointer of the offending value.
Result<Scenario> parse_scenario(const Json& document);
// `path` is used only in error messages.
Result<Scenario> parse_scenario_text(std::string_view text, const std::filesystem::path& path);
Result<Scenario> load_scenario(const std::filesystem::path& path);

// Returns the index of `text` in `names`. `kind` describes them in the error message.
Result<size_t> find_name(std::string_view kind, std::span<const std::string_view> names,
                         std::string_view text);
Result<FaultAction> parse_fault_action(std::string_view text);
std::string to_string(FaultAction action);
Result<OperatorAction> parse_operator_action(std::string_view text);
std::string to_string(OperatorAction action);
// Accepts "all", "flowspec" and "none".
Result<RuleFeatures> parse_rule_features(std::string_view text);
Result<Asn> parse_known_asn(const Scenario& scenario, std::string_view text);
// Returns the one or more nodes of a fault target.
Result<std::vector<NodeId>> parse_target(const Scenario& scenario, std::string_view text);
// Returns the node in the syntax of a fault target, such as "probe:a-b@64512".
std::string format_target(const NodeId& node);

}  // namespace bifrost::lab
