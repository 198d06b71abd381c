// The answers of an RPKI cache must give only valid, sorted ROAs.
#include <algorithm>
#include <cstdlib>

#include "publication/rtr_session.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  RtrSession session(1);
  RoaTable table;
  size_t offset = 0;
  for (size_t end = 1; end <= size; ++end) {
    if (!session.is_query_pending()) session.start_query();
    const Result<size_t> consumed_size = session.consume_input(input.substr(offset, end - offset));
    if (!consumed_size) break;
    offset += *consumed_size;
    if (std::optional<RoaTransfer> transfer = session.take_transfer())
      table = apply_roa_changes(std::move(table), std::move(transfer->changes));
  }
  const auto is_valid = [](const Roa& roa) {
    return roa.prefix.length <= roa.max_length &&
           roa.max_length <= roa.prefix.address.get_bit_count();
  };
  for (const auto& [asn, roas] : table) {
    if (roas.empty() || !std::ranges::all_of(roas, is_valid) ||
        std::ranges::adjacent_find(roas, std::greater_equal()) != roas.end()) {
      std::abort();
    }
  }
  return 0;
}
