#include "cli/doctor.h"

#include <algorithm>
#include <cmath>

#include "api/document.h"
#include "common/address.h"
#include "common/protocol_limits.h"
#include "roster/certificates.h"

namespace bifrost {
namespace {

constexpr size_t kMaxTestedPrefixCount = 4;
constexpr std::array kSeverityNames = {"ok", "warning", "error"};
constexpr std::array kProblemFields = {std::pair("errors", Severity::kError),
                                       std::pair("warnings", Severity::kWarning)};

// Collects the problems that one check finds.
class Check {
 public:
  Check(std::string name, std::vector<Diagnosis>& results)
      : name_(std::move(name)), results_(results), initial_count_(results.size()) {}

  template <typename... Args>
  void report(Severity severity, fmt::format_string<Args...> format, Args&&... args) {
    // A check is reported as passed only when it found nothing.
    if (severity == Severity::kOk && results_.size() > initial_count_) return;
    results_.push_back({severity, name_, fmt::format(format, std::forward<Args>(args)...)});
  }

 private:
  std::string name_;
  std::vector<Diagnosis>& results_;
  size_t initial_count_;
};

std::string get_text(const Json& object, const char* field) {
  const Json& value = object.at(field);
  return value.is_string() ? value.get<std::string>() : value.dump();
}

void check_connectivity(const Json& connections, Check check) {
  for (const Json& peer : connections) {
    const std::string node = get_text(peer, "node");
    const std::string error = get_text(peer, "last_error");
    if (!peer.at("connected")) {
      check.report(
          Severity::kError, "{} is not connected: {}", node,
          error.empty() ? "it has not dialed this manager; see its log and the firewall" : error);
    } else if (!peer.at("responsive")) {
      check.report(Severity::kError, "{} does not answer heartbeats", node);
    }
  }
  check.report(Severity::kOk, "all {} peers are connected", connections.size());
}

void check_clocks(const Json& connections, Check check) {
  const double limit_ms = to_milliseconds(kMaxClockSkew);
  double max_offset_ms = 0;
  for (const Json& peer : connections) {
    const double offset_ms = peer.value("clock_offset_ms", 0.0);
    max_offset_ms = std::max(max_offset_ms, std::abs(offset_ms));
    if (std::abs(offset_ms) <= limit_ms) continue;
    // Up to twice the limit, both clocks may still be within it.
    check.report(std::abs(offset_ms) > 2 * limit_ms ? Severity::kError : Severity::kWarning,
                 "the clock of {} differs by {:+.0f} ms; each must be within {:.0f} ms of UTC",
                 get_text(peer, "node"), offset_ms, limit_ms);
  }
  check.report(Severity::kOk, "the largest offset is {:.0f} ms", max_offset_ms);
}

void check_certificates(const Json& response, double now_unix_s, Check check) {
  double first_expiry_unix_s = HUGE_VAL;
  const auto check_node = [&](const Json& node) {
    const double expiry_unix_s = node.value("certificate_expiry_unix_s", HUGE_VAL);
    first_expiry_unix_s = std::min(first_expiry_unix_s, expiry_unix_s);
    if (expiry_unix_s > now_unix_s + to_seconds(kExpiryWarningPeriod)) return;
    check.report(expiry_unix_s < now_unix_s ? Severity::kError : Severity::kWarning,
                 "the certificate of {} is valid only until {}; see `bifrost certificate renew`",
                 get_text(node, "node"), format_unix_time(expiry_unix_s));
  };
  check_node(response);
  for (const Json& peer : response.at("connections")) check_node(peer);
  check.report(Severity::kOk, "the first expires at {}", format_unix_time(first_expiry_unix_s));
}

bool has_match(const Json& trace, const Json& asn, const char* direction) {
  return std::ranges::any_of(trace.at("links"), [&](const Json& link) {
    return link.at("asn") == asn && link.at("direction") == direction;
  });
}

std::vector<Diagnosis> run_test_trace(ApiClient& client, uint32_t local_asn,
                                      std::vector<std::string> destinations) {
  if (destinations.empty()) return {{Severity::kOk, "trace", "skipped: no prefix is protected"}};
  destinations.resize(std::min(destinations.size(), kMaxTestedPrefixCount));
  for (const std::string& destination : destinations) {
    const auto trace = client.fetch_json({"POST", "/v1/traces/live?destination=" + destination});
    if (!trace) return {{Severity::kError, "trace", trace.error().message}};
    if (!trace->at("packets").empty()) return diagnose_trace(*trace, local_asn);
  }
  return {{Severity::kWarning, "trace",
           fmt::format("no probe saw an outbound packet to {}; choose a busy --destination",
                       fmt::join(destinations, ", "))}};
}

Result<std::vector<Diagnosis>> run_checks(ApiClient& client, const std::string& destination) {
  BIFROST_ASSIGN(const Json status, client.fetch_json({"GET", "/v1/status"}));
  BIFROST_ASSIGN(const Json connections, client.fetch_json({"GET", "/v1/connections"}));
  std::vector<std::string> destinations = status.at("prefixes");
  if (!destination.empty()) {
    BIFROST_ASSIGN(const Prefix prefix, parse_prefix(destination));
    destinations = {to_string(prefix)};
  }
  std::vector<Diagnosis> results = diagnose_connections(connections, status.at("unix_s"));
  std::ranges::move(diagnose_status(status), std::back_inserter(results));
  // Only a probe gives a packet that a trace can follow.
  if (status.at("probes").empty() && !status.value("sampled_links", Json::array()).empty())
    return results;
  std::ranges::move(run_test_trace(client, status.at("asn"), destinations),
                    std::back_inserter(results));
  return results;
}

CommandOutput format_results(const std::vector<Diagnosis>& results) {
  Json checks = Json::array();
  Section table{.column_names = {"RESULT", "CHECK", "DETAIL"}};
  for (const auto& [severity, check, message] : results) {
    const char* result = kSeverityNames.at(static_cast<size_t>(severity));
    checks.push_back({{"result", result}, {"check", check}, {"message", message}});
    table.rows.push_back({result, check, message});
  }
  return {{{"checks", std::move(checks)}}, render_text({table})};
}

}  // namespace

std::vector<Diagnosis> diagnose_connections(const Json& response, double now_unix_s) {
  std::vector<Diagnosis> results;
  check_connectivity(response.at("connections"), {"connections", results});
  check_clocks(response.at("connections"), {"clocks", results});
  check_certificates(response, now_unix_s, {"certificates", results});
  return results;
}

std::vector<Diagnosis> diagnose_status(const Json& status) {
  std::vector<Diagnosis> results;
  Check probes("probes", results);
  const Json sampled_links = status.value("sampled_links", Json::array());
  if (status.at("probes").empty() && sampled_links.empty())
    probes.report(Severity::kWarning, "no link has a probe or an exporter");
  for (const Json& probe : status.at("probes")) {
    for (const auto& [field, severity] : kProblemFields) {
      for (const std::string& problem : probe.value(field, std::vector<std::string>())) {
        probes.report(severity, "link {}: {}", get_text(probe, "link"), problem);
      }
    }
    if (probe.at("recording")) continue;
    probes.report(Severity::kError, "link {} is not being recorded; see its probe's log and inputs",
                  get_text(probe, "link"));
  }
  probes.report(Severity::kOk, "all {} are recording", status.at("probes").size());

  Check flows("flows", results);
  for (const Json& link : sampled_links) {
    if (link.at("receiving")) continue;
    flows.report(Severity::kError, "the exporter of link {} sends nothing usable to this manager",
                 get_text(link, "link"));
  }
  if (!sampled_links.empty())
    flows.report(Severity::kOk, "the exporters of all {} links are sending", sampled_links.size());

  for (const auto& [field, severity] : kProblemFields) {
    for (const std::string& problem : status.value(field, std::vector<std::string>())) {
      results.push_back({severity, "manager", problem});
    }
  }

  if (status.value("history", "") == "possibly_stale") {
    results.push_back({Severity::kError, "manager",
                       "the history is possibly stale: another replica is unreachable, or holds "
                       "changes that this one has not stored"});
  }

  if (!status.value("has_quorum", true)) {
    results.push_back({Severity::kError, "manager",
                       "changes apply but are not confirmed: no majority of the managers and "
                       "enforcers is reachable, has caught up and can store them"});
  }

  Check enforcers("enforcers", results);
  if (status.at("enforcers").empty()) enforcers.report(Severity::kWarning, "none is configured");
  for (const Json& enforcer : status.at("enforcers")) {
    for (const std::string& warning : enforcer.value("warnings", std::vector<std::string>())) {
      enforcers.report(Severity::kWarning, "enforcer {}: {}", get_text(enforcer, "name"), warning);
    }
    if (enforcer.at("connected") && enforcer.at("data_plane_ready")) continue;
    enforcers.report(Severity::kError, "enforcer {} cannot program its data plane; see its log",
                     get_text(enforcer, "name"));
  }
  // A flood from an unprobed edge link is limited outbound, on a member link.
  const bool needs_outbound_limits = status.value("has_unprobed_edge_links", false);
  Json links = status.at("probes");
  links.insert(links.end(), sampled_links.begin(), sampled_links.end());
  for (const Json& link : links) {
    if (status.at("enforcers").empty() || link.value("has_enforcer", true) ||
        link.at("kind") == "scrubber" || (link.at("kind") == "member" && !needs_outbound_limits)) {
      continue;
    }
    enforcers.report(Severity::kWarning,
                     "link {} cannot be limited; set its enforcer in the manager's [[links]]",
                     get_text(link, "link"));
  }
  enforcers.report(Severity::kOk, "every data plane is ready");
  return results;
}

std::vector<Diagnosis> diagnose_trace(const Json& trace, uint32_t local_asn) {
  std::vector<Diagnosis> results;
  Check check("trace", results);
  if (!has_match(trace, local_asn, "out")) {
    check.report(Severity::kError, "a sampled packet was not found on the link that it came from");
  } else if (!has_match(trace, local_asn, "in")) {
    check.report(Severity::kWarning, "no probe saw the packets enter this network");
  }
  for (const Json& member : trace.at("unreached")) {
    check.report(Severity::kError, "AS{} gave no complete answer: {}", get_text(member, "asn"),
                 get_text(member, "reason"));
  }
  for (const Json& link : trace.at("links")) {
    if (trace.at("complete") && link.at("direction") == "in" && link.contains("peer_asn") &&
        !has_match(trace, link.at("peer_asn"), "out")) {
      check.report(Severity::kWarning,
                   "AS{} did not record a packet that it sent to AS{} on {}; if other networks "
                   "share that port, set its kind to \"ixp\"",
                   get_text(link, "peer_asn"), get_text(link, "asn"), get_text(link, "link"));
    }
  }
  check.report(Severity::kOk, "every member answered; {} live packet(s) matched on {} links",
               trace.at("packets").size(), trace.at("links").size());
  return results;
}

Result<> run_doctor(const CommonFlags& flags, const std::string& destination) {
  std::vector<Diagnosis> results;
  BIFROST_TRY(run_api_command(flags, [&](ApiClient& client) -> Result<CommandOutput> {
    BIFROST_ASSIGN(results, run_checks(client, destination));
    return format_results(results);
  }));
  const auto error_count = std::ranges::count(results, Severity::kError, &Diagnosis::severity);
  if (error_count > 0)
    return make_error(ErrorCode::kUnavailable, "{} check(s) failed", error_count);
  return {};
}

}  // namespace bifrost
