#include "capture/stream_listener.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "capture/sockets.h"
#include "common/recent_warnings.h"
#include "common/text.h"

namespace bifrost {
namespace {

size_t read_stream_count(const std::filesystem::path& path) {
  return parse_unsigned(read_file(path).value_or(""), UINT16_MAX).value_or(1);
}

}  // namespace

void count_refused_stream() {
  get_counter("probe_refused_streams_total",
              "Connections over an input's limit or from an unlisted sender.")
      .Increment();
}

StreamListener::StreamListener(FileDescriptor socket, const PcapStreamOptions& options,
                               size_t reader_count)
    : socket_(std::move(socket)),
      senders_(options.senders),
      name_(to_string(get_local_endpoint(socket_))),
      count_path_(options.stream_count_path),
      readers_(reader_count),
      expected_count_(read_stream_count(count_path_)),
      stored_count_(expected_count_),
      feeds_(expected_count_) {}

// An operator restarts the probe to confirm that some of the streams were removed.
StreamListener::~StreamListener() {
  if (pending_write_.valid()) stored_count_ = pending_write_.get();
  if (feeds_.get_missing_count() > 0 && feeds_.get_stream_count() > 0) {
    expected_count_ = feeds_.get_stream_count();
  }
  if (needs_count_write()) store_feed_count(expected_count_);
}

StreamListener::NewConnections StreamListener::take_connections(size_t reader_index) {
  const std::lock_guard lock(mutex_);
  bool has_backlog = has_waiting_connection();
  for (size_t i = 0; has_backlog && i < kMaxConnectionsPerReader && accept_connection(); ++i) {
    has_backlog = has_waiting_connection();
  }
  return {std::exchange(readers_[reader_index].new_sockets, {}), has_backlog};
}

StreamRegistry::Handle StreamListener::add_feed(TimePoint now) {
  const std::lock_guard lock(mutex_);
  return feeds_.add_stream(now);
}

void StreamListener::remove_feed(StreamRegistry::Handle feed, bool is_broken,
                                 TimePoint last_data_time, TimePoint now) {
  const std::lock_guard lock(mutex_);
  feeds_.remove_stream(feed, is_broken, last_data_time, now);
}

void StreamListener::remove_connection(size_t reader_index) {
  const std::lock_guard lock(mutex_);
  --readers_[reader_index].connection_count;
}

// The count is written on another thread, because capture never waits for the disk.
void StreamListener::update_feed_count(TimePoint now) {
  constexpr Duration kMinWriteInterval = 1s;
  const std::lock_guard lock(mutex_);
  expected_count_ = feeds_.count_expected_streams(now);
  if (pending_write_.valid()) {
    if (pending_write_.wait_for(0s) != std::future_status::ready) return;
    stored_count_ = pending_write_.get();
  }
  if (!needs_count_write() || now < next_write_time_) return;
  next_write_time_ = now + kMinWriteInterval;
  pending_write_ =
      std::async(std::launch::async, &StreamListener::store_feed_count, this, expected_count_);
}

TimePoint StreamListener::get_connected_since() const {
  const std::lock_guard lock(mutex_);
  return feeds_.get_complete_since();
}

void StreamListener::warn_about_missing_feeds() const {
  const std::lock_guard lock(mutex_);
  if (feeds_.get_missing_count() == 0 || feeds_.get_stream_count() == 0) return;
  record_warning(name_ + "missing",
                 fmt::format("input {}: {} of {} streams have ended; reconnect them, or restart "
                             "the probe if they were removed on purpose",
                             name_, feeds_.get_missing_count(),
                             feeds_.get_missing_count() + feeds_.get_stream_count()));
}

bool StreamListener::needs_count_write() const {
  return !count_path_.empty() && stored_count_ != expected_count_;
}

std::optional<size_t> StreamListener::store_feed_count(size_t count) const {
  const Result<> result = write_file_atomically(count_path_, std::to_string(count));
  if (result) return count;
  record_warning(name_ + "count", fmt::format("input {}: {}", name_, result.error().message));
  return std::nullopt;
}

bool StreamListener::is_allowed_sender(const Endpoint& sender) const {
  const Result<IpAddress> address = parse_peer_address(sender.host);
  return senders_.empty() || std::ranges::any_of(senders_, [&](const Prefix& prefix) {
           return address && prefix.contains(*address);
         });
}

// Every drain() asks this, and accept4() allocates a socket even if no connection is waiting.
bool StreamListener::has_waiting_connection() const {
  pollfd listener{socket_.get(), POLLIN};
  return poll(&listener, 1, 0) != 0;
}

bool StreamListener::accept_connection() {
  Reader& reader = *std::ranges::min_element(readers_, {}, &Reader::connection_count);
  if (reader.new_sockets.size() == kMaxConnectionsPerReader) return false;
  sockaddr_storage address{};
  socklen_t size = sizeof(address);
  FileDescriptor descriptor(accept4(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size,
                                    SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!descriptor) return false;
  if (!is_allowed_sender(to_endpoint(address))) {
    // Any host can cause this, so the log gets only the 1st, 2nd, 4th and so on.
    if (std::has_single_bit(++unlisted_connection_count_)) {
      spdlog::warn("input {}: refused {}, which is not in senders", name_, to_endpoint(address));
    }
    count_refused_stream();
    return true;
  }
  ++reader.connection_count;
  reader.new_sockets.push_back({std::move(descriptor), to_endpoint(address)});
  return true;
}

}  // namespace bifrost
