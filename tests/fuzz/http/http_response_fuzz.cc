#include "tests/support/scripted_http_server.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::ignore = bifrost::receive_scripted_response({reinterpret_cast<const char*>(data), size});
  return 0;
}
