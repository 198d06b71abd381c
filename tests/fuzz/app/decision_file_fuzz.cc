#include <cstdlib>

#include "app/decision_file.h"
#include "enforcer/decision_keeper.h"
#include "tests/support/simulated_loop.h"

// The input is a file, and also the payload of a file with a valid checksum.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  parse_decision_file(to_string_view({data, size}));
  wire::StoredDecisions merged;
  merge_appended_messages(to_string_view({data, size}), to_string_view({data, size}), merged);
  wire::StoredDecisions payload;
  if (!payload.ParseFromArray(data, static_cast<int>(size))) return 0;
  const auto stored = parse_decision_file(format_decision_file(payload));
  if (!stored) std::abort();

  SimulatedLoop loop;
  LeaseTable table({});
  DecisionKeeper keeper(loop, Asn{1}, table, [] {});
  keeper.attach_storage(stored, nullptr);
  for (const wire::Decision& decision : keeper.list_shared_decisions()) {
    if (!table.get_decisions().contains(decision)) std::abort();
  }
  return 0;
}
