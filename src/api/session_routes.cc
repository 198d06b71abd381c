// Signing in and out. The console sends the browser to the provider, and the manager redeems the
// code, so the provider needs no CORS setup and a client secret stays on the manager.
#include <spdlog/spdlog.h>

#include "api/authenticator.h"
#include "api/resources.h"
#include "api/route.h"
#include "api/session_token.h"
#include "api/versions.h"
#include "common/metrics.h"
#include "common/text.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

// Has what a client needs in place of the status, which a scoped token may not read.
Result<> get_session(Manager& manager, const ApiCall& call) {
  const Asn asn = manager.get_transport().get_local_node().asn;
  const Member* member = manager.get_roster()->find_member(asn);
  const Principal& token = call.token;
  call.reply.send_json(
      {{"name", token.name},
       {"role", to_string(token.role)},
       {"prefixes", token.scope ? convert_prefixes(token.scope->prefixes) : Json()},
       {"signed_in", token.session_start_time_us.has_value()},
       {"asn", asn.value},
       {"member_name", member ? member->name : ""},
       {"unix_s", to_unix_seconds(manager.get_loop().wall_now())}});
  return {};
}

Result<> get_sign_in_options(Manager&, const ApiCall& call) {
  Json oidc;
  if (const OidcProvider* provider = call.authenticator->get_provider()) {
    const Result<std::string> url = provider->get_authorization_url();
    oidc = {{"authorization_url", url ? Json(*url) : Json()}};
  }
  call.reply.send_json({{"oidc", oidc}});
  return {};
}

Result<AuthorizationCode> parse_sign_in_request(std::string_view body) {
  BIFROST_ASSIGN(const Json object, parse_json_object(body));
  BIFROST_TRY(reject_unknown_fields(object, {"code", "code_verifier", "redirect_uri", "nonce"}));
  AuthorizationCode code;
  for (const auto& [name, value] : {std::pair("code", &code.code),
                                    {"code_verifier", &code.code_verifier},
                                    {"redirect_uri", &code.redirect_uri},
                                    {"nonce", &code.nonce}}) {
    const Json& field = get_field(object, name);
    if (!field.is_string() || field.get_ref<const std::string&>().empty())
      return make_input_error("{} must be a string", name);
    *value = field;
  }
  return code;
}

Result<Json> create_session(Manager& manager, const ApiCall& call, const Json& claims) {
  const OidcConfig& config = call.authenticator->get_oidc_config();
  BIFROST_ASSIGN(OidcIdentity identity, read_identity(claims, config.name_claim, config.grants));
  BIFROST_ASSIGN(const Principal principal, apply_grants(identity, config.grants));
  const Session session{config.provider.issuer, std::move(identity),
                        manager.get_registers().create_version().time_us,
                        manager.get_loop().wall_now() + config.session_lifetime};
  BIFROST_ASSIGN(const std::string token, sign_session(session, *call.signer));
  spdlog::info("{} signed in, with the subject {}", quote_text(principal.name),
               quote_text(claims.at("sub").get<std::string>()));
  return Json{{"token", token}, {"expiry_unix_s", to_unix_seconds(session.expiry_time)}};
}

Result<> sign_in(Manager& manager, const ApiCall& call) {
  OidcProvider* provider = call.authenticator->get_provider();
  if (provider == nullptr)
    return make_error(ErrorCode::kNotFound, "this manager has no [api.oidc]");
  BIFROST_ASSIGN(AuthorizationCode code, parse_sign_in_request(call.body));
  const auto send_session = [&manager, call](const Result<Json>& claims) {
    const Result<Json> session =
        claims.and_then(std::bind_front(create_session, std::ref(manager), call));
    get_counter("oidc_sign_ins_total", "Sign-ins by outcome.",
                {{"outcome", session ? "accepted" : "refused"}})
        .Increment();
    session ? call.reply.send_json(*session) : call.reply.send_error(session.error());
  };
  return provider->redeem_code(std::move(code), [&manager, send_session](Result<Json> claims) {
    manager.get_loop().post(std::bind_front(send_session, std::move(claims)));
  });
}

Result<> end_sessions(Manager& manager, const ApiCall& call, const std::string& name) {
  RegisterStore& registers = manager.get_registers();
  BIFROST_ASSIGN(const auto version, read_request_version(registers, manager.get_loop(), call));
  std::vector<RegisterWrite> writes;
  for (const std::string& key : list_sign_out_keys(name)) writes.push_back({key, ""});
  return registers.write(
      version.value_or(registers.create_version()), std::move(writes),
      [reply = call.reply, name](const Result<WriteOutcome>& outcome) {
        if (!outcome) return reply.send_error(outcome.error());
        if (outcome->is_confirmed()) return reply.send_json({{"signed_out", name}});
        reply.send(std::bind_front(make_unconfirmed_response, "the sign-out", *outcome));
      });
}

Result<> sign_out(Manager& manager, const ApiCall& call) {
  if (call.token.session_start_time_us) return end_sessions(manager, call, call.token.name);
  call.reply.send_json({{"signed_out", nullptr}});
  return {};
}

Result<> sign_out_person(Manager& manager, const ApiCall& call) {
  const auto parameter = call.query.find("name");
  if (parameter == call.query.end() || !parameter->second.starts_with(kOidcActorPrefix)) {
    return make_input_error("name must be a person as the audit log names them, such as {}{}",
                            kOidcActorPrefix, "alice@example.net");
  }
  BIFROST_TRY(end_sessions(manager, call, parameter->second));
  wire::Event event;
  event.set_actor(call.token.name);
  event.mutable_configuration()->set_action("sessions_ended");
  wire::ConfigurationEvent::Change& change = *event.mutable_configuration()->add_changes();
  change.set_name("sessions");
  change.set_old_value(parameter->second);
  manager.get_log().append_with_retry(std::move(event), nullptr);
  return {};
}

}  // namespace

void add_session_routes(std::vector<Route>& routes) {
  routes.push_back({.method = "GET",
                    .path = "/v1/session",
                    .handle = get_session,
                    .access = Access::kReadOnly,
                    .scoped_access = ScopedAccess::kByHandler});
  routes.push_back({.method = "DELETE",
                    .path = "/v1/session",
                    .handle = sign_out,
                    .access = Access::kReadOnly,
                    .needs_history = true,
                    .scoped_access = ScopedAccess::kByHandler});
  routes.push_back({.method = "DELETE",
                    .path = "/v1/sessions",
                    .handle = sign_out_person,
                    .query_names = {"name"},
                    .needs_history = true});
  routes.push_back({"GET", "/v1/sign-in", get_sign_in_options, Access::kPublic});
  routes.push_back({.method = "POST",
                    .path = "/v1/sign-in",
                    .handle = sign_in,
                    .access = Access::kPublic,
                    .max_body_bytes = kMaxTokenBytes});
}

}  // namespace bifrost
