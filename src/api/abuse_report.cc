#include "api/abuse_report.h"

#include <fmt/format.h>

#include <map>
#include <ranges>
#include <tuple>

#include "api/incident_report.h"
#include "api/resources.h"
#include "api/sample_header.h"
#include "common/peer_table.h"
#include "lease/decision_service.h"
#include "lease/lease.h"
#include "reflection/reflected_replies.h"

namespace bifrost {
namespace {

// Concurrent leases with the same match share one rule, and each of them reports its counter.
class DropTotal {
 public:
  void add_status(const wire::LeaseStatus& status) {
    const std::string& id = status.lease_id();
    const wire::Limit& limit = status.limit();
    std::set<std::string>& holder_ids =
        holder_ids_[{limit.link(), limit.direction(), limit.filter().SerializeAsString()}];
    if (!counter_indexes_.contains(id) || (has_rule(status.state()) && !holder_ids.contains(id))) {
      counter_indexes_[id] =
          holder_ids.empty() ? next_counter_index_++ : counter_indexes_.at(*holder_ids.begin());
    }
    // The replicas' records may be out of order, so an identifier overrules their sequence.
    if (const uint64_t counter_id = status.drop_counter_id()) {
      size_t& index = counter_indexes_.at(id);
      if (!indexes_by_counter_id_.contains(counter_id) && identified_indexes_.contains(index))
        index = next_counter_index_++;
      index = indexes_by_counter_id_.try_emplace(counter_id, index).first->second;
      identified_indexes_.insert(index);
    }
    if (has_rule(status.state())) {
      holder_ids.insert(id);
    } else {
      holder_ids.erase(id);
    }
    if (!status.has_dropped_packet_count()) return;
    uint64_t& count = counts_[counter_indexes_.at(id)];
    count = std::max(count, status.dropped_packet_count());
  }

  std::optional<uint64_t> sum_counts() const {
    std::optional<uint64_t> total;
    for (const uint64_t count : counts_ | std::views::values) total = total.value_or(0) + count;
    return total;
  }

 private:
  std::map<std::tuple<std::string, int, std::string>, std::set<std::string>> holder_ids_;
  std::map<std::string, size_t> counter_indexes_;  // By lease id.
  std::map<size_t, uint64_t> counts_;              // One for each installation of a rule.
  std::map<uint64_t, size_t> indexes_by_counter_id_;
  std::set<size_t> identified_indexes_;
  size_t next_counter_index_ = 0;
};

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
