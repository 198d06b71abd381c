// The state that the readers of one listening socket of a pcap stream input share: which reader
// gets a new connection, and whether all expected streams are connected. Thread-safe.
#pragma once

#include <future>
#include <mutex>
#include <string>
#include <vector>

#include "capture/pcap_stream_input.h"
#include "capture/stream_registry.h"

namespace bifrost {

inline constexpr size_t kMaxConnectionsPerReader = 64;

void count_refused_stream();

struct AcceptedSocket {
  FileDescriptor descriptor;
  Endpoint sender;
};

class StreamListener {
 public:
  struct NewConnections {
    std::vector<AcceptedSocket> sockets;
    bool has_backlog = false;  // Further connections, which may hold packets, are not accepted yet.
  };

  StreamListener(FileDescriptor socket, const PcapStreamOptions& options, size_t reader_count);
  ~StreamListener();

  const FileDescriptor& get_socket() const { return socket_; }
  const std::string& get_name() const { return name_; }

  // Assigns each waiting connection to the least loaded reader, and returns this reader's new ones.
  NewConnections take_connections(size_t reader_index);
  void remove_connection(size_t reader_index);

  StreamRegistry::Handle add_feed(TimePoint now);
  void remove_feed(StreamRegistry::Handle feed, bool is_broken, TimePoint last_data_time,
                   TimePoint now);
  void update_feed_count(TimePoint now);
  // TimePoint::max() while a feed is missing.
  TimePoint get_connected_since() const;
  void warn_about_missing_feeds() const;

 private:
  struct Reader {
    size_t connection_count = 0;
    std::vector<AcceptedSocket> new_sockets;
  };

  bool needs_count_write() const;
  // Returns `count`, or nullopt if the write failed.
  std::optional<size_t> store_feed_count(size_t count) const;
  bool is_allowed_sender(const Endpoint& sender) const;
  bool has_waiting_connection() const;
  bool accept_connection();

  const FileDescriptor socket_;
  const std::vector<Prefix> senders_;
  const std::string name_;
  const std::filesystem::path count_path_;
  mutable std::mutex mutex_;
  std::vector<Reader> readers_;
  uint64_t unlisted_connection_count_ = 0;
  size_t expected_count_;
  std::optional<size_t> stored_count_;
  std::future<std::optional<size_t>> pending_write_;
  TimePoint next_write_time_ = TimePoint::min();
  StreamRegistry feeds_;  // Connections that have sent a valid file header.
};

}  // namespace bifrost
