#include "tests/simulation/shrinker.h"

#include <algorithm>
#include <regex>

namespace bifrost::simulation {
namespace {

using lab::Json;
using JsonPointer = Json::json_pointer;

class ScenarioShrinker {
 public:
  ScenarioShrinker(Json& document, const std::function<bool(const lab::Scenario&)>& is_failing)
      : document_(document), is_failing_(is_failing) {}

  // The parts that cost the most CPU time come first. Returns true if it removed anything.
  bool run_pass() {
    const Json original = document_;
    for (const char* key : {"traces", "query_loads", "usage_samples", "faults", "background"}) {
      try_remove_field(JsonPointer(), key);
    }
    for (const char* key :
         {"/traces", "/query_loads", "/actions", "/alerts", "/flows", "/faults"}) {
      for (const JsonPointer& element : list_elements(JsonPointer(key)))
        try_remove_element(element);
    }
    for (const JsonPointer& alert : list_elements(JsonPointer("/alerts"))) {
      for (const char* key : {"samples", "close_s", "tolerated_pps"}) try_remove_field(alert, key);
      for (const JsonPointer& choice : list_elements(alert / "overrides"))
        try_remove_element(choice);
    }
    for (const JsonPointer& flow : list_elements(JsonPointer("/flows"))) {
      for (const JsonPointer& path : list_elements(flow / "paths")) try_remove_path(flow, path);
      for (const char* key : {"distinct_packet_count", "source_prefixes", "source_pool", "headers",
                              "ramp_s", "pulse", "backlog", "ack_loss_fraction", "handshakes"})
        try_remove_field(flow, key);
    }
    for (const JsonPointer& network : list_elements(JsonPointer("/networks"))) {
      if (try_remove_network(network)) continue;
      for (const char* key :
           {"policy", "max_rules", "rule_features", "manager_count", "clock_skew_ms"}) {
        try_remove_field(network, key);
      }
    }
    for (const JsonPointer& link : list_elements(JsonPointer("/links"))) {
      if (try_remove_element(link)) continue;
      for (const JsonPointer& end : list_elements(link / "ends")) {
        for (const char* key : {"probe", "clock_skew_ms"}) try_remove_field(end, key);
      }
    }
    return document_ != original;
  }

 private:
  static void erase_element(Json& document, const JsonPointer& element) {
    document[element.parent_pointer()].erase(std::stoul(element.back()));
  }

  // The last element comes first, so that a removal leaves the following pointers valid.
  std::vector<JsonPointer> list_elements(const JsonPointer& array) const {
    std::vector<JsonPointer> elements;
    for (size_t index = document_.contains(array) ? document_.at(array).size() : 0; index-- > 0;) {
      elements.push_back(array / index);
    }
    return elements;
  }

  bool try_candidate(Json candidate) {
    const Result<lab::Scenario> scenario = lab::parse_scenario(candidate);
    if (!scenario || !is_failing_(*scenario)) return false;
    document_ = std::move(candidate);
    return true;
  }

  void try_remove_field(const JsonPointer& object, const char* key) {
    Json candidate = document_;
    if (candidate[object].erase(key) > 0) try_candidate(std::move(candidate));
  }

  bool try_remove_element(const JsonPointer& element) {
    Json candidate = document_;
    erase_element(candidate, element);
    return try_candidate(std::move(candidate));
  }

  void try_remove_path(const JsonPointer& flow, const JsonPointer& path) {
    Json candidate = document_;
    double share_sum = 0;
    for (const Json& other : candidate[flow / "paths"]) share_sum += other.value("share", 1.0);
    Json& pps = candidate[flow / "pps"];
    pps = pps.get<double>() * (1 - candidate[path].value("share", 1.0) / share_sum);
    erase_element(candidate, path);
    try_candidate(std::move(candidate));
  }

  // Also removes the network's links.
  bool try_remove_network(const JsonPointer& network) {
    Json candidate = document_;
    const Json& asn = document_[network / "asn"];
    std::erase_if(candidate["links"].get_ref<Json::array_t&>(), [&](const Json& link) {
      return std::ranges::any_of(link["ends"], [&](const Json& end) { return end["asn"] == asn; });
    });
    erase_element(candidate, network);
    return try_candidate(std::move(candidate));
  }

  Json& document_;
  const std::function<bool(const lab::Scenario&)>& is_failing_;
};

}  // namespace

bool is_same_violation(const lab::Violation& first, const lab::Violation& second) {
  const std::regex number(R"( -?[0-9.]+(?=[ :,;]|$))");
  return first.promise == second.promise && std::regex_replace(first.message, number, "") ==
                                                std::regex_replace(second.message, number, "");
}

void shrink_scenario(Json& document, const std::function<bool(const lab::Scenario&)>& is_failing) {
  ScenarioShrinker shrinker(document, is_failing);
  while (shrinker.run_pass()) {
  }
}

}  // namespace bifrost::simulation
