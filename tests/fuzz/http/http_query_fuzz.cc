#include "http/http_client.h"
#include "http/http_message.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  // Parses the URL and connects nowhere. The missing CA file ends an https setup early.
  std::ignore = bifrost::HttpClient::create({.url = text, .ca_file = "absent.crt"});
  const auto parameters = bifrost::parse_query(text);
  if (!parameters) bifrost::make_error_response(parameters.error());
  return 0;
}
