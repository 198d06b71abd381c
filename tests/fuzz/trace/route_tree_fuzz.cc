// Reads a delegation's routes, and checks that the route to each delegated member is consistent.
#include <cstdlib>

#include "trace/routing.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  wire::Delegation delegation;
  if (!delegation.ParseFromArray(data, static_cast<int>(size))) return 0;
  const RouteTree tree = RouteTree::read_from(delegation, {1});
  std::vector<Asn> targets;
  for (const uint32_t asn : delegation.delegated_asns()) {
    const HopPath path = tree.get_path(targets.emplace_back(Asn{asn}));
    if (!path.empty() && tree.get_first_hop({asn}) != path.front().to) std::abort();
  }
  wire::Delegation forwarded;
  tree.write_to(forwarded, targets);
  if (forwarded.route_asns_size() > delegation.route_asns_size()) std::abort();
  return 0;
}
