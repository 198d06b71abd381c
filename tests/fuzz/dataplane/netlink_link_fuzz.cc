#include <cstdlib>

#include "dataplane/routed_interface.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  const std::string_view reply(reinterpret_cast<const char*>(data), size);
  const auto kind = parse_master_kind(reply);
  if (kind && (reply.find(*kind) == reply.npos || kind->find('\0') != kind->npos)) std::abort();
  return 0;
}
