#include "manager/circuit_checker.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "common/recent_warnings.h"

namespace bifrost {
namespace {

// By the member that lists them, and its peer.
using CircuitIds = std::map<std::pair<Asn, Asn>, std::set<std::string>>;

void check_circuit_ids(Asn responder, const wire::QueryAnswer& answer, CircuitIds& circuit_ids) {
  std::set<Asn> peers;
  for (const wire::ParallelLink& link : answer.parallel_links()) {
    circuit_ids[{responder, Asn{link.peer_asn()}}].insert(link.circuit_id());
    peers.insert(Asn{link.peer_asn()});
  }
  for (const Asn peer : peers) {
    const std::set<std::string>& own_ids = circuit_ids.at({responder, peer});
    const auto peer_ids = circuit_ids.find({peer, responder});
    if (peer_ids == circuit_ids.end() || peer_ids->second == own_ids) continue;
    record_warning(
        "circuit_id",
        fmt::format("the links between {} and {} have the circuit_id values [{}] and "
                    "[{}]; unless they are equal, an entry beside them may not be named",
                    responder, peer, fmt::join(own_ids, ", "), fmt::join(peer_ids->second, ", ")));
  }
}

}  // namespace

void CircuitChecker::send_request(wire::Request request, RequestOptions options,
                                  AnswerHandler on_answer, CompletionHandler on_done) {
  auto check_answer = [on_answer = std::move(on_answer),
                       circuit_ids = std::make_shared<CircuitIds>()](Asn responder,
                                                                     wire::Answer& answer) {
    check_circuit_ids(responder, answer.query(), *circuit_ids);
    if (on_answer) on_answer(responder, answer);
  };
  requester_.send_request(std::move(request), std::move(options), std::move(check_answer),
                          std::move(on_done));
}

}  // namespace bifrost
