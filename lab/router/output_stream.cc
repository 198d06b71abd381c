#include "lab/router/output_stream.h"

namespace bifrost::lab {
namespace {

constexpr Duration kReconnectionDelay = 250ms;
constexpr size_t kMaxQueuedBytes = 32 << 20;

}  // namespace

OutputStream::OutputStream(AsioLoop& loop, Endpoint endpoint, std::string preamble)
    : loop_(loop), endpoint_(std::move(endpoint)), preamble_(std::move(preamble)) {}

void OutputStream::start_connecting() {
  if (!std::exchange(is_started_, true)) connect();
}

void OutputStream::flush() {
  const bool is_skipped = std::exchange(skips_flush_, false);
  if (buffer_.empty()) return;
  const size_t held_bytes = is_skipped ? buffer_.size() : 0;
  if (is_connected_ && stream_->get_queued_bytes() + held_bytes > kMaxQueuedBytes)
    schedule_reconnection();
  if (is_connected_ && is_skipped) return;
  if (is_connected_) stream_->write(buffer_);
  buffer_.clear();
}

void OutputStream::connect() {
  stream_ = connect_tcp(loop_, endpoint_);
  stream_->write(preamble_);
  stream_->start({.on_connected = [this] { is_connected_ = true; },
                  .on_closed = [this](const Error&) { schedule_reconnection(); }});
}

void OutputStream::schedule_reconnection() {
  is_connected_ = false;
  reconnection_timer_ = loop_.schedule(kReconnectionDelay, [this] { connect(); });
  stream_.reset();
}

}  // namespace bifrost::lab
