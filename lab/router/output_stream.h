// A batched connection to a probe's feed or to another router. It reconnects by itself. Output is
// dropped only while it is disconnected, so a probe can report every loss as a coverage gap.
#pragma once

#include "rpc/tcp.h"

namespace bifrost::lab {

class OutputStream {
 public:
  // `preamble` starts every connection.
  OutputStream(AsioLoop& loop, Endpoint endpoint, std::string preamble = "");
  OutputStream(const OutputStream&) = delete;

  // Further calls do nothing.
  void start_connecting();

  std::string& get_buffer() { return buffer_; }
  void flush();
  // Returns the flushed bytes that the socket has not accepted yet.
  size_t get_backlog_bytes() const { return stream_ ? stream_->get_queued_bytes() : 0; }
  // The output stays in the buffer, as it would in the socket of a stalled connection.
  void skip_next_flush() { skips_flush_ = true; }

 private:
  void connect();
  void schedule_reconnection();

  AsioLoop& loop_;
  Endpoint endpoint_;
  std::string preamble_;
  std::string buffer_;
  std::unique_ptr<TcpStream> stream_;
  bool is_started_ = false;
  bool is_connected_ = false;
  bool skips_flush_ = false;
  Timer reconnection_timer_;
};

}  // namespace bifrost::lab
