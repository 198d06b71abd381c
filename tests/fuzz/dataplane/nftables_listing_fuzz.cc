#include <cstdlib>

#include "common/protocol_limits.h"
#include "dataplane/nftables_listing.h"

// The input is the listing of a gate.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  const NftablesConfig config{.interfaces = {{{"edge"}, "eth0"}}};
  const auto run_script = [&](const std::string& script) -> Result<std::string> {
    if (script.find_first_of(";\"\n") != script.npos) std::abort();
    return std::string(to_string_view({data, size}));
  };
  const std::string table = "inet bifrost";
  const NftablesObject base{"chain", table, "inbound"};
  const NftablesObject chain{"chain", table, "rule_000000000000000a"};
  const NftablesObject counter{"counter", table, chain.name};
  const NftablesTables tables{{base, chain, counter, {"set", table, "gate_b"}},
                              {{base, {chain.name}}, {chain, {"gate_b"}}},
                              {},
                              {{counter, 0}}};
  const auto listing = build_nftables_listing(config, tables, run_script, {}, {});
  if (!listing) return 0;
  for (const auto& [match, entry] : listing->rules) {
    if (entry.rule.expiry > TimePoint(kMaxRuleLifetime) || match.link.value != "edge" ||
        !validate_filter(match.filter)) {
      std::abort();
    }
  }
  return 0;
}
