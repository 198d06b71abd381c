// A loopback server that answers one HTTP request with fixed bytes, and then stops sending.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <string>
#include <thread>

#include "http/http_client.h"

namespace bifrost {

// Returns what a client with `options`, whose URL is replaced, makes of `response_bytes`.
inline Result<HttpResponse> receive_scripted_response(const std::string& response_bytes,
                                                      HttpClientOptions options = {}) {
  namespace asio = boost::asio;
  static asio::io_context context;
  static asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  const std::jthread server([&] {
    asio::ip::tcp::socket socket = acceptor.accept();
    std::string input;
    boost::system::error_code ignored;
    asio::read_until(socket, asio::dynamic_buffer(input), "\r\n\r\n", ignored);
    asio::write(socket, asio::buffer(response_bytes), ignored);
    std::ignore = socket.shutdown(asio::ip::tcp::socket::shutdown_send, ignored);
    asio::read(socket, asio::dynamic_buffer(input), ignored);
  });
  options.url = "127.0.0.1:" + std::to_string(acceptor.local_endpoint().port());
  return HttpClient::create(std::move(options)).value()->send({"GET", "/"});
}

}  // namespace bifrost
