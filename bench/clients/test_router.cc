#include "bench/clients/test_router.h"

namespace bifrost::bench {

TestRouter::~TestRouter() {
  loop_.post([this] { loop_.stop(); });
}

Result<> TestRouter::start(std::unique_ptr<RouterProtocol> protocol) {
  protocol_ = std::move(protocol);
  const auto handle_input = [this](std::string_view input) {
    const Result<size_t> size = protocol_->handle_input(input, *stream_);
    if (!size) record_error(size.error());
    return size.value_or(input.size());
  };
  const auto accept_enforcer = [=, this](std::unique_ptr<TcpStream> stream) {
    if (stream_) return;
    stream_ = std::move(stream);
    stream_->start(
        {.on_data = handle_input, .on_closed = std::bind_front(&TestRouter::record_error, this)});
  };
  BIFROST_ASSIGN(const Endpoint endpoint, parse_endpoint(kTestRouterAddress));
  BIFROST_ASSIGN(listener_, listen_tcp(loop_, endpoint, accept_enforcer));
  thread_ = std::jthread([this] { loop_.run(); });
  return {};
}

void TestRouter::record_error(const Error& error) {
  const std::scoped_lock lock(mutex_);
  if (status_) status_ = make_error(error.code, "the test router failed: {}", error.message);
}

Result<> TestRouter::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

}  // namespace bifrost::bench
