#include <cstdlib>

#include "dataplane/xdp_rule_store.h"
#include "dataplane/xdp_rule_table.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  const Result<Rule> rule = decode_pinned_rule(std::string(to_string_view({data, size})));
  if (!rule || !validate_xdp_rule(*rule)) return 0;
  const HeaderPattern& pattern = rule->match.filter.pattern;
  const Result<Rule> copy = decode_pinned_rule(encode_pinned_rule(*rule));
  if (!copy || copy->match != rule->match || copy->expiry != rule->expiry ||
      std::max(pattern.sources.size(), pattern.excluded_sources.size()) > kXdpMaxSourceCount) {
    std::abort();
  }
  return 0;
}
