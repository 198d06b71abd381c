#include <cstdlib>

#include "common/protocol_limits.h"
#include "dataplane/nftables_listing.h"

// The input is the output of every list command.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  const NftablesConfig config{.interfaces = {{{"edge"}, "eth0"}}};
  const auto run_script = [&](const std::string& script) -> Result<std::string> {
    if (script.find_first_of(";\"\n") != script.npos) std::abort();
    return std::string(to_string_view({data, size}));
  };
  const auto listing = read_nftables_listing(config, run_script, nullptr, {});
  if (!listing) return 0;
  for (const auto& [match, entry] : listing->rules) {
    if (entry.rule.expiry > TimePoint(kMaxRuleLifetime) || match.link.value != "edge" ||
        !validate_filter(match.filter)) {
      std::abort();
    }
  }
  return 0;
}
