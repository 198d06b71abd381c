#include "api/abuse_report.h"

#include <fmt/format.h>

#include <map>
#include <ranges>

#include "api/drop_total.h"
#include "api/incident_report.h"
#include "api/resources.h"
#include "api/sample_header.h"
#include "common/peer_table.h"
#include "lease/decision_service.h"
#include "lease/lease.h"
#include "reflection/reflected_replies.h"

namespace bifrost {
namespace {

// One lease over time. Its drop counter restarts when the rule is installed again.
class LeaseHistory {
 public:
  void add_status(const wire::LeaseStatus& status, std::optional<double> unix_s) {
    drop_total_.add_status(status);
    if (!requested_unix_s_) requested_unix_s_ = unix_s;
    if (is_live(status.state())) {
      ended_unix_s_.reset();
    } else if (!ended_unix_s_) {
      ended_unix_s_ = unix_s;
    }
    const Peers earlier_peers = std::exchange(status_, status).peers();
    for (const wire::Peer& peer : earlier_peers) merge_peer(peer, *status_.mutable_peers());
  }

  Json convert() const {
    Json json = convert_lease(status_);
    if (const auto count = drop_total_.sum_counts()) json["dropped_packet_count"] = *count;
    if (requested_unix_s_) json["requested_unix_s"] = *requested_unix_s_;
    if (ended_unix_s_) json["ended_unix_s"] = *ended_unix_s_;
    return json;
  }

 private:
  wire::LeaseStatus status_;
  DropTotal drop_total_;
  std::optional<double> requested_unix_s_;
  std::optional<double> ended_unix_s_;
};

Json convert_member_or_asn(const Roster& roster, Asn asn) {
  const Member* member = roster.find_member(asn);
  return convert_member(member ? *member : Member{.asn = asn});
}

Section describe_reported_rules(const Json& leases) {
  Section section{.title = "Rules",
                  .column_names = {"Link", "Match", "Rate", "Requested", "Ended", "Dropped",
                                   "Own probe's evidence", "State"}};
  for (const Json& lease : leases) {
    const auto describe_time = [&](const char* field) {
      return lease.contains(field) ? format_unix_time(lease.at(field)) : "-";
    };
    section.rows.push_back({describe_link(lease), describe_traffic(lease),
                            describe_lease_rate(lease), describe_time("requested_unix_s"),
                            describe_time("ended_unix_s"), describe_drop_count(lease),
                            describe_evidence(lease), describe_lease_state(lease)});
  }
  return section;
}

// Explains a lease on a reflection's requests, and the leases on its replies.
Section describe_forged_requests(const Json& lease, const Json& leases) {
  constexpr int kDnsPort = 53;
  const int port = lease.at("destination_port");
  std::set<std::string> reply_links;
  for (const Json& other : leases) {
    const bool is_dns = port == kDnsPort && other.at("vector") == "dns_response";
    if (!other.contains("forged_source") && (is_dns || other.value("source_port", -1) == port))
      reply_links.insert(describe_link(other));
  }
  const std::string_view service = get_service_name(port);
  return {.title = fmt::format("Requests with the victim's address, on {}", describe_link(lease)),
          .paragraph =
              lease.at("forgery_proven")
                  ? "The victim's digests show that its network did not send these requests, so "
                    "the sender behind this link forges source addresses. Filter the link's "
                    "sources (BCP 38)."
                  : "The victim could not prove that these requests are forged. Its operator "
                    "has ordered the limit.",
          .properties = {
              {"Requests", fmt::format("from {} to {}{}reflectors on UDP port {}",
                                       lease.value("forged_source", ""), service,
                                       service.empty() ? "" : " ", port)},
              {"Replies",
               fmt::format("from port {} to {}; {}", port, lease.value("forged_source", ""),
                           reply_links.empty() ? "not limited in this network"
                                               : fmt::format("limited here on {}",
                                                             fmt::join(reply_links, ", ")))}}};
}

}  // namespace

Json build_abuse_report(const wire::LeaseStatus& subject, const std::set<std::string>& incident_ids,
                        const std::vector<wire::Event>& events,
                        const std::vector<wire::LeaseStatus>& live_leases, const Roster& roster,
                        Asn local_asn) {
  const auto is_covered = [&](const wire::LeaseStatus& status) {
    return status.requester_asn() == subject.requester_asn() &&
           incident_ids.contains(status.incident_id()) && status.has_limit();
  };
  std::map<std::string, LeaseHistory> histories;
  DropTotal drop_total;
  std::map<std::string, const wire::LeaseSamples*> samples;
  // A replica that was partitioned has repeated the other's decisions.
  std::set<std::pair<uint64_t, std::string>> decisions;
  for (const wire::Event& event : std::views::reverse(events)) {
    if (event.has_lease_samples()) {
      samples.emplace(event.lease_samples().lease_id(), &event.lease_samples());
    }
    // An approval holds the status from before the decision.
    if (event.lease().action() == wire::LEASE_ACTION_APPROVED) continue;
    for (const wire::LeaseStatus& status : event.lease().leases()) {
      const bool is_repeated = event.decision_time() != 0 &&
                               !decisions.emplace(event.decision_time(), status.lease_id()).second;
      if (!is_covered(status) || is_repeated) continue;
      histories[status.lease_id()].add_status(status, get_record_unix_ms(event) / 1e3);
      drop_total.add_status(status);
    }
  }
  for (const wire::LeaseStatus& status : live_leases) {
    if (!is_covered(status)) continue;
    histories[status.lease_id()].add_status(status, std::nullopt);
    drop_total.add_status(status);
  }

  Json report = {{"incident_id", subject.incident_id()},
                 {"member", convert_member_or_asn(roster, local_asn)},
                 {"requester", convert_member_or_asn(roster, {subject.requester_asn()})},
                 {"leases", Json::array()}};
  for (const auto& [id, history] : histories) {
    Json lease = history.convert();
    lease["sample_headers"] =
        samples.contains(id) ? convert_sample_headers(samples.at(id)->inputs()) : Json::array();
    report["leases"].push_back(std::move(lease));
  }
  if (const auto count = drop_total.sum_counts()) report["dropped_packet_count"] = *count;
  return report;
}

Document describe_abuse_report(const Json& report) {
  const MemberDirectory members(Json::array({report.at("member"), report.at("requester")}));
  const uint32_t requester = report.at("requester").at("asn");
  Document document = {
      {.title = "Flood through " + members.get_label(report.at("member").at("asn")),
       .properties = {{"Victim's member", members.get_label(requester)},
                      {"Contact", members.get_contact(requester)},
                      {"Incident", report.at("incident_id")},
                      {"Dropped packets", describe_drop_count(report)}}},
      describe_reported_rules(report.at("leases"))};
  for (const Json& lease : report.at("leases")) {
    if (lease.contains("forged_source"))
      document.push_back(describe_forged_requests(lease, report.at("leases")));
    if (lease.at("sample_headers").empty()) continue;
    document.push_back(describe_sample_headers(lease.at("sample_headers")));
    document.back().paragraph =
        fmt::format("Seen by this member's probe on {}: {}. Legitimate packets may match too.",
                    describe_link(lease), describe_traffic(lease));
  }
  return document;
}

}  // namespace bifrost
