#include "api/membership_routes.h"
#include "api/resources.h"
#include "api/versions.h"
#include "common/text.h"
#include "manager/manager.h"
#include "publication/publication_service.h"

namespace bifrost {
namespace {

constexpr size_t kDefaultPrefixPageSize = 1000;
constexpr size_t kMaxPrefixPageSize = 100'000;

Json convert_basis(PrefixBasis basis) {
  constexpr std::array kNames = {"", "roster", "roa", "customer_roa", "grant"};
  return basis == PrefixBasis::kNone ? Json() : Json(kNames.at(size_t(basis)));
}

Json convert_prefix_entry(const PrefixListingPage::Entry& entry) {
  return {{"prefix", to_string(entry.prefix)},
          {"sources", entry.sources},
          {"validated_by", convert_basis(entry.basis)},
          {"protected", entry.is_protected}};
}

Json convert_validation_inputs(const PublicationService& service) {
  Json json = {{"rpki", nullptr}, {"bmp_routers", Json::array()}};
  if (const RpkiStatus* rpki = service.get_rpki_status()) {
    json["rpki"] = {{"connected_cache",
                     rpki->connected_cache ? Json(to_string(*rpki->connected_cache)) : Json()},
                    {"sync_unix_s", to_unix_json(rpki->sync_time)},
                    {"roa_count", rpki->roa_count}};
  }
  for (const auto& [address, is_connected] : service.get_bmp_station().list_routers())
    json["bmp_routers"].push_back({{"address", to_string(address)}, {"connected", is_connected}});
  return json;
}

struct Withdrawal {
  std::vector<Prefix> prefixes;  // Sorted.
  ChunkList previous_chunks;     // The API's publication before the request.
};

std::vector<Prefix> list_unpublished_prefixes(const Withdrawal& withdrawal) {
  std::vector<Prefix> unpublished;
  std::ranges::set_difference(withdrawal.prefixes, join_chunks(withdrawal.previous_chunks),
                              std::back_inserter(unpublished));
  return unpublished;
}

void send_prefixes(const PublicationService& service, Asn asn, PrefixSelection selection,
                   const ApiReply& reply, Withdrawal withdrawal = {}) {
  Result<PrefixSnapshot> snapshot = service.take_snapshot(asn);
  if (!snapshot) return reply.send_error(snapshot.error());
  const auto page = std::make_shared<PrefixListingPage>();
  const auto unpublished = std::make_shared<std::vector<Prefix>>();
  const auto build_response = [page, unpublished, asn,
                               inputs = convert_validation_inputs(service)] {
    Json json = {{"asn", asn.value},
                 {"prefixes", convert_all(page->entries, convert_prefix_entry)},
                 {"next", page->has_more ? Json(to_string(page->entries.back().prefix)) : Json()},
                 {"valid_count", page->valid_count},
                 {"invalid_count", page->invalid_count},
                 {"source_counts", page->source_counts}};
    for (const Prefix& prefix : *unpublished) json["not_published"].push_back(to_string(prefix));
    json.update(inputs);
    return make_json_response(json);
  };
  service.get_environment().run_in_background(
      [page, unpublished, snapshot = std::move(*snapshot), selection = std::move(selection),
       withdrawal = std::move(withdrawal)] {
        *page = list_prefixes(snapshot, selection);
        if (!withdrawal.prefixes.empty()) *unpublished = list_unpublished_prefixes(withdrawal);
      },
      [reply, build_response] { reply.send(build_response); });
}

Result<> get_prefixes(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(PublicationService* const service, manager.get_publications());
  BIFROST_ASSIGN(const auto state, call.get_choice("state", {"all", "valid", "invalid"}));
  PrefixSelection selection{.max_count = kDefaultPrefixPageSize};
  if (state != "all") selection.is_valid = state == "valid";
  Asn asn = manager.get_transport().get_local_node().asn;
  if (call.query.contains("asn")) {
    BIFROST_ASSIGN(asn, parse_asn(call.query.at("asn")));
  }
  if (call.query.contains("after")) {
    BIFROST_ASSIGN(selection.after, parse_prefix(call.query.at("after")));
  }
  if (call.query.contains("limit")) {
    selection.max_count = parse_unsigned(call.query.at("limit"), kMaxPrefixPageSize).value_or(0);
    if (selection.max_count == 0)
      return make_input_error("limit must be an integer from 1 to {}", kMaxPrefixPageSize);
  }
  auto send = [service, asn, selection = std::move(selection), reply = call.reply] {
    send_prefixes(*service, asn, selection, reply);
  };
  // The ETag follows every change in the registers, so the list must have them too.
  const bool is_lagging = asn == manager.get_transport().get_local_node().asn &&
                          service->get_api_prefixes().has_unpublished_changes();
  is_lagging ? service->wait_until_applied(std::move(send)) : send();
  return {};
}

// An absent field is an empty list. The result is sorted and distinct.
Result<std::vector<Prefix>> read_prefix_field(const Json& body, const std::string& name) {
  const Json& field = get_field(body, name);
  if (!field.is_null() && !field.is_array()) return make_input_error("{} must be a list", name);
  std::vector<Prefix> prefixes;
  for (const Json& element : field) {
    const Result<Prefix> prefix = element.is_string()
                                      ? parse_prefix(element.get_ref<const std::string&>())
                                      : make_input_error("expected a string");
    if (!prefix)
      return make_input_error("{}[{}]: {}", name, prefixes.size(), prefix.error().message);
    prefixes.push_back(*prefix);
  }
  sort_and_deduplicate(prefixes);
  return prefixes;
}

Result<Version> choose_version(Manager& manager, const ApiCall& call) {
  RegisterStore& registers = manager.get_registers();
  BIFROST_TRY(manager.get_roster()->check_membership(manager.get_transport().get_local_node()));
  BIFROST_ASSIGN(const auto version, read_request_version(registers, manager.get_loop(), call));
  return version ? *version : registers.create_version();
}

// Replies with the selected prefixes once the change is stored and this manager applies it.
RegisterStore::WriteCallback make_prefix_reply(PublicationService& service,
                                               PrefixSelection selection, const ApiReply& reply,
                                               Withdrawal withdrawal = {}) {
  return [&service, selection = std::move(selection), reply,
          withdrawal = std::move(withdrawal)](const Result<WriteOutcome>& outcome) {
    if (!outcome) return reply.send_error(outcome.error());
    service.wait_until_applied([&service, selection, reply, withdrawal, outcome = *outcome] {
      if (const Result<>& result = service.get_api_prefixes().get_publication_result(); !result) {
        return reply.send_error({result.error().code, "the change is stored, but not in force: " +
                                                          result.error().message});
      }
      if (!outcome.is_confirmed())
        return reply.send([outcome] { return make_unconfirmed_response("the change", outcome); });
      send_prefixes(service, service.get_environment().transport.get_local_node().asn, selection,
                    reply, withdrawal);
    });
  };
}

std::vector<MembershipAudit::Change> describe_prefix_changes(std::span<const Prefix> added,
                                                             std::span<const Prefix> withdrawn) {
  std::vector<MembershipAudit::Change> changes;
  for (const Prefix& prefix : withdrawn) changes.push_back({"prefixes", to_string(prefix), ""});
  for (const Prefix& prefix : added) changes.push_back({"prefixes", "", to_string(prefix)});
  return changes;
}

Result<> change_prefixes(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(PublicationService* const service, manager.get_publications());
  BIFROST_ASSIGN(const Json body, parse_json_object(call.body));
  BIFROST_TRY(reject_unknown_fields(body, {"add", "withdraw"}));
  BIFROST_ASSIGN(const auto added, read_prefix_field(body, "add"));
  BIFROST_ASSIGN(const auto withdrawn, read_prefix_field(body, "withdraw"));
  std::vector<Prefix> named;
  std::ranges::merge(added, withdrawn, std::back_inserter(named));
  if (named.empty()) return make_input_error("expected a prefix in add or withdraw");
  if (const auto repeated = std::ranges::adjacent_find(named); repeated != named.end())
    return make_input_error("{} is in both add and withdraw", *repeated);
  BIFROST_ASSIGN(const Version version, choose_version(manager, call));
  BIFROST_ASSIGN(PrefixSnapshot snapshot,
                 service->take_snapshot(manager.get_transport().get_local_node().asn));
  BIFROST_TRY(service->get_api_prefixes().change_prefixes(
      version, added, withdrawn,
      make_prefix_reply(*service, {std::move(named)}, call.reply,
                        {withdrawn, snapshot.sources[std::string(kApiSource)]})));
  service->get_prefix_audit().record_changes(describe_prefix_changes(added, withdrawn),
                                             call.token.name);
  return {};
}

struct PrefixReplacement {
  std::vector<Prefix> prefixes;
  std::vector<MembershipAudit::Change> changes;
};

Result<PrefixReplacement> parse_replacement(std::string_view text, const ChunkList& published) {
  BIFROST_ASSIGN(const Json body, parse_json_object(text));
  BIFROST_TRY(reject_unknown_fields(body, {"prefixes"}));
  if (get_field(body, "prefixes").is_null()) return make_input_error("prefixes is required");
  PrefixReplacement replacement;
  BIFROST_ASSIGN(replacement.prefixes, read_prefix_field(body, "prefixes"));
  const std::vector<Prefix> previous = join_chunks(published);
  std::vector<Prefix> added;
  std::vector<Prefix> withdrawn;
  std::ranges::set_difference(replacement.prefixes, previous, std::back_inserter(added));
  std::ranges::set_difference(previous, replacement.prefixes, std::back_inserter(withdrawn));
  if (added.size() + withdrawn.size() <= kMaxChangedPrefixCount) {
    replacement.changes = describe_prefix_changes(added, withdrawn);
  } else {
    replacement.changes = {{"prefix_count", std::to_string(previous.size()),
                            std::to_string(replacement.prefixes.size())}};
  }
  return replacement;
}

Result<> replace_prefixes(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(PublicationService* const service, manager.get_publications());
  BIFROST_ASSIGN(const Version version, choose_version(manager, call));
  BIFROST_ASSIGN(PrefixSnapshot snapshot,
                 service->take_snapshot(manager.get_transport().get_local_node().asn));
  const auto replacement = std::make_shared<Result<PrefixReplacement>>();
  service->get_environment().run_in_background(
      [replacement, body = call.body, published = snapshot.sources[std::string(kApiSource)]] {
        *replacement = parse_replacement(body, published);
      },
      [service, replacement, version, actor = call.token.name, reply = call.reply] {
        const Result<> result = replacement->and_then([&](const PrefixReplacement& list) {
          const PrefixSelection invalid{.is_valid = false, .max_count = kDefaultPrefixPageSize};
          return service->get_api_prefixes().replace_prefixes(
              version, list.prefixes, make_prefix_reply(*service, invalid, reply));
        });
        if (!result) return reply.send_error(result.error());
        service->get_prefix_audit().record_changes((*replacement)->changes, actor);
      });
  return {};
}

}  // namespace

void add_prefix_routes(std::vector<Route>& routes) {
  routes.push_back({.method = "GET",
                    .path = "/v1/prefixes",
                    .handle = get_prefixes,
                    .access = Access::kReadOnly,
                    .query_names = {"after", "asn", "limit", "state"},
                    .needs_history = true,
                    .is_bulk = true});
  routes.push_back({.method = "PATCH",
                    .path = "/v1/prefixes",
                    .handle = change_prefixes,
                    .max_body_bytes = kMaxJsonBodyBytes,
                    .needs_history = true});
  routes.push_back({.method = "PUT",
                    .path = "/v1/prefixes",
                    .handle = replace_prefixes,
                    .max_body_bytes = kMaxCaptureBytes,
                    .needs_history = true,
                    .is_bulk = true});
}

}  // namespace bifrost
