// Sends the input to a server on loopback. The byte 0xff ends a segment, and 0xfe stands for 9,000
// letters, so that short inputs reach the size limits.
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "http/http_server.h"
#include "tests/support/counter_watcher.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  namespace asio = boost::asio;
  static asio::io_context context;
  static const auto server =
      HttpServer::listen(
          context, {.listen = {"127.0.0.1", 0}},
          [](const HttpRequest&, const HttpResponder& respond) { respond({200, "{}"}); },
          [](const HttpRequest&) { return HttpBodyLimit{32 << 10}; })
          .value();
  const CounterWatcher exceptions("http_exceptions_total", {});
  asio::ip::tcp::socket socket(context);
  socket.connect({asio::ip::address_v4::loopback(), server->get_endpoint().port});
  socket.set_option(asio::ip::tcp::no_delay(true));
  // A reset leaves no connection in TIME_WAIT, which would exhaust the ports.
  socket.set_option(asio::socket_base::linger(true, 0));
  std::string segment;
  for (size_t index = 0; index <= size; ++index) {
    if (index < size && data[index] != 0xff) {
      segment += data[index] == 0xfe ? std::string(9'000, 'x') : std::string(1, data[index]);
      continue;
    }
    send(socket.native_handle(), segment.data(), segment.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    segment.clear();
    context.poll();
  }
  socket.close();
  context.poll();
  if (exceptions.get_increase() != 0) std::abort();
  return 0;
}
