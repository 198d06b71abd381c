#include "api/abuse_report.h"
#include "api/list_filter.h"
#include "api/merged_incident_search.h"
#include "api/resources.h"
#include "api/route.h"
#include "api/versions.h"
#include "common/text.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

constexpr size_t kMaxReportEventCount = 20'000;

DecisionService::Callback make_decision_callback(const ApiCall& call) {
  return [reply = call.reply](const Result<DecisionOutcome>& outcome) {
    if (!outcome) return reply.send_error(outcome.error());
    if (const std::optional<std::string>& message = outcome->storage_error) {
      return reply.send([message] { return make_error_response(503, "unconfirmed", *message); });
    }
    reply.send_json({{"leases", convert_all(outcome->leases, convert_lease)},
                     {"copy_count", outcome->copy_count},
                     {"stored_by_enforcer", outcome->is_stored_by_enforcer},
                     {"applied", outcome->is_applied}});
  };
}

Result<> list_leases(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const auto state, call.get_choice("state", {"current", "ended"}));
  BIFROST_ASSIGN(const auto filter, read_list_filter(call.query, manager.get_loop().wall_now()));
  OrderService& orders = manager.get_orders();
  orders.fetch_leases([&orders, filter, lists_ended = state == "ended", reply = call.reply](
                          std::vector<wire::LeaseStatus> leases, bool is_complete) {
    if (lists_ended) leases = orders.list_ended_leases();
    if (filter.destination) {
      std::erase_if(leases, [&](const wire::LeaseStatus& lease) {
        const Result<Prefix> prefix = from_wire(get_owned_prefix(lease.limit().filter()));
        return !prefix || !filter.selects_destination(*prefix);
      });
    }
    reply.send([leases = std::move(leases), is_complete] {
      return make_json_response(
          {{"leases", convert_all(leases, convert_lease)}, {"complete", is_complete}});
    });
  });
  return {};
}

Result<> approve_lease(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const auto name,
                 call.get_choice("expected_state", {"any", "awaiting_approval", "revoked"}));
  ApprovalCondition condition;
  if (name == "awaiting_approval") condition.state = wire::LEASE_STATE_AWAITING_APPROVAL;
  if (name == "revoked") condition.state = wire::LEASE_STATE_REVOKED;
  if (const auto text = call.query.find("revocation_id"); text != call.query.end()) {
    condition.revocation_id = parse_unsigned(text->second, UINT64_MAX);
    if (!condition.revocation_id) return make_input_error("revocation_id must be an integer");
  }
  BIFROST_ASSIGN(const std::optional<Version> version,
                 read_request_version(manager.get_registers(), manager.get_loop(), call));
  manager.get_orders().get_decisions().approve_lease(call.id, condition, call.token.name,
                                                     make_decision_callback(call), version);
  return {};
}

void send_abuse_report(Manager& manager, const wire::LeaseStatus& subject,
                       const std::set<std::string>& incident_ids, bool is_json,
                       const ApiReply& reply) {
  const auto is_relevant = [incident_ids](const wire::Event& event) {
    const auto is_selected = [&](const std::string& id) { return incident_ids.contains(id); };
    return is_selected(event.lease_samples().incident_id()) ||
           std::ranges::any_of(event.lease().leases(), is_selected,
                               &wire::LeaseStatus::incident_id);
  };
  manager.get_log().read_backward(
      {}, kMaxReportEventCount, is_relevant,
      [=, &manager](Result<std::vector<wire::Event>> result) {
        if (!result) return reply.send_error(result.error());
        reply.send([subject, incident_ids, is_json, events = std::move(*result),
                    leases = manager.get_orders().list_leases(), roster = manager.get_roster(),
                    asn = manager.get_transport().get_local_node().asn]() -> HttpResponse {
          const Json report =
              build_abuse_report(subject, incident_ids, events, leases, *roster, asn);
          if (is_json) return make_json_response(report);
          return {200, render_markdown(describe_abuse_report(report)),
                  "text/markdown; charset=utf-8"};
        });
      });
}

void send_abuse_report(Manager& manager, const wire::LeaseStatus& subject, bool is_json,
                       const ApiReply& reply) {
  find_merged_incident_ids(manager.get_log(), subject.incident_id(), Asn{subject.requester_asn()},
                           [=, &manager](const Result<std::set<std::string>>& ids) {
                             if (!ids) return reply.send_error(ids.error());
                             send_abuse_report(manager, subject, *ids, is_json, reply);
                           });
}

// The audit log outlasts the list of ended leases, so the lease is searched there.
void send_abuse_report(Manager& manager, const std::string& id, bool is_json, const ApiReply& reply,
                       bool has_flushed) {
  const auto find_lease = [id](const wire::Event& event) -> const wire::LeaseStatus* {
    const auto& leases = event.lease().leases();
    const auto lease = std::ranges::find(leases, id, &wire::LeaseStatus::lease_id);
    return lease == leases.end() ? nullptr : &*lease;
  };
  manager.get_log().read_backward(
      {}, 1, find_lease,
      [&manager, find_lease, id, is_json, reply,
       has_flushed](const Result<std::vector<wire::Event>>& events) {
        if (!events) return reply.send_error(events.error());
        // The record of a new lease may still wait for a shared commit.
        if (events->empty() && !has_flushed) {
          return manager.get_log().flush([&manager, id, is_json, reply](const auto&) {
            send_abuse_report(manager, id, is_json, reply, true);
          });
        }
        if (events->empty()) {  // The record of another replica may be on its way.
          const std::vector<wire::LeaseStatus> leases = manager.get_orders().list_leases();
          const auto lease = std::ranges::find(leases, id, &wire::LeaseStatus::lease_id);
          if (lease != leases.end()) return send_abuse_report(manager, *lease, is_json, reply);
        }
        if (events->empty() && manager.get_log().get_state() != HistoryState::kCurrent) {
          return reply.send_error(
              {ErrorCode::kUnavailable,
               fmt::format(
                   "this replica's history has no lease {}, but another replica may have it",
                   quote_text(id))});
        }
        if (events->empty()) {
          return reply.send_error({ErrorCode::kNotFound, "there is no lease " + quote_text(id)});
        }
        send_abuse_report(manager, *find_lease(events->front()), is_json, reply);
      });
}

Result<> get_abuse_report(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const auto format, call.get_choice("format", {"markdown", "json"}));
  send_abuse_report(manager, call.id, format == "json", call.reply, false);
  return {};
}

Result<> revoke_lease(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const std::optional<Version> version,
                 read_request_version(manager.get_registers(), manager.get_loop(), call));
  manager.get_orders().get_decisions().revoke_lease(call.id, call.token.name,
                                                    make_decision_callback(call), version);
  return {};
}

Result<> revoke_all_leases(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const std::optional<Version> version,
                 read_request_version(manager.get_registers(), manager.get_loop(), call));
  manager.get_orders().get_decisions().revoke_all_leases(call.token.name,
                                                         make_decision_callback(call), version);
  return {};
}

}  // namespace

void add_lease_routes(std::vector<Route>& routes) {
  routes.push_back({.method = "GET",
                    .path = "/v1/leases",
                    .handle = list_leases,
                    .access = Access::kReadOnly,
                    .query_names = {"destination", "state"},
                    .needs_history = true});
  // A revocation is an emergency stop, so it waits for no catch-up and no quorum read.
  routes.push_back({.method = "DELETE",
                    .path = "/v1/leases",
                    .handle = revoke_all_leases,
                    .checks_later_changes = true});
  routes.push_back({.method = "DELETE",
                    .path = "/v1/leases/{id}",
                    .handle = revoke_lease,
                    .checks_later_changes = true});
  routes.push_back({.method = "GET",
                    .path = "/v1/leases/{id}/report",
                    .handle = get_abuse_report,
                    .access = Access::kReadOnly,
                    .query_names = {"format"},
                    .needs_history = true});
  routes.push_back({.method = "POST",
                    .path = "/v1/leases/{id}/approval",
                    .handle = approve_lease,
                    .query_names = {"expected_state", "revocation_id"},
                    .needs_history = true});
}

}  // namespace bifrost
