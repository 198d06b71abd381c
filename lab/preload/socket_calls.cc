// Delays and partitions the process's mutual TLS connections. A partition holds bytes and delivers
// them when it ends, as TCP's retransmission does. Bytes in flight when a socket closes are lost.
// The daemons' streams use send() and recv() on non-blocking sockets, and their datagram
// sockets sendto() and recvfrom(), so no other call is covered. A partition drops datagrams.
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

#include <cerrno>
#include <chrono>
#include <csignal>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <unordered_map>

#include "lab/preload/interpose.h"

namespace bifrost::lab {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxHeldBytes = 64 << 20;  // Per connection.
constexpr std::chrono::milliseconds kRetryInterval(2);

struct Connection {
  int descriptor = -1;  // Negative once closed.
  bool is_tls = false;
  std::chrono::nanoseconds delay{};
  size_t unsent_byte_count = 0;  // Delayed or in `due_output`.
  std::string due_output;
};
using ConnectionPointer = std::shared_ptr<Connection>;

// Adds the calling thread's CPU time during its lifetime to the time spent on sending.
class SendTimer {
 public:
  SendTimer() = default;
  SendTimer(const SendTimer&) = delete;
  ~SendTimer() { control_block->io.send_cpu_ns += read_thread_cpu_ns() - start_ns_; }

 private:
  static int64_t read_thread_cpu_ns() {
    timespec time{};
    syscall(SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1'000'000'000 + time.tv_nsec;
  }

  int64_t start_ns_ = read_thread_cpu_ns();
};

ssize_t count_send(ssize_t byte_count) {
  ++control_block->io.send_count;
  control_block->io.sent_bytes += std::max<ssize_t>(byte_count, 0);
  return byte_count;
}

ssize_t reset_connection() {
  errno = ECONNRESET;
  return -1;
}

std::chrono::nanoseconds get_send_delay(const sockaddr_in& local, const sockaddr_in& peer) {
  const uint32_t peer_address = peer.sin_addr.s_addr;
  const bool is_remote = peer_address != local.sin_addr.s_addr &&
                         peer_address != control_block->listen_address &&
                         peer_address != control_block->source_address;
  return std::chrono::nanoseconds(is_remote ? control_block->send_delay_ns : 0);
}

// Returns the local address of a socket that is bound to a TLS port.
std::optional<sockaddr_in> find_tls_address(int descriptor) {
  sockaddr_in local{};
  socklen_t size = sizeof(local);
  if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&local), &size) != 0 ||
      local.sin_family != AF_INET || !is_tls_port(ntohs(local.sin_port))) {
    return std::nullopt;
  }
  return local;
}

Connection classify_socket(int descriptor) {
  sockaddr_in local{};
  sockaddr_in peer{};
  socklen_t size = sizeof(local);
  if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&local), &size) != 0 ||
      local.sin_family != AF_INET ||
      getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &size) != 0) {
    return {descriptor};
  }
  // Accepted sockets inherit SO_REUSEADDR from their listener, and dialed ones do not have it.
  int is_accepted = 0;
  size = sizeof(is_accepted);
  getsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_accepted, &size);
  return {descriptor,
          is_tls_port(ntohs(is_accepted ? local.sin_port : peer.sin_port)) &&
              local.sin_addr.s_addr != htonl(INADDR_LOOPBACK),
          get_send_delay(local, peer)};
}

class NetworkEmulator {
 public:
  ssize_t send_bytes(int descriptor, const void* bytes, size_t size, int flags) {
    if (control_block->send_delay_ns == 0 && control_block->outbound_partition_count == 0 &&
        !has_sender_) {
      return BIFROST_NEXT(send)(descriptor, bytes, size, flags);
    }
    std::unique_lock lock(mutex_);
    const ConnectionPointer& connection = get_connection(descriptor);
    if (!connection->is_tls ||
        (connection->delay.count() == 0 && connection->unsent_byte_count == 0 &&
         control_block->outbound_partition_count == 0)) {
      lock.unlock();
      return BIFROST_NEXT(send)(descriptor, bytes, size, flags);
    }
    if (connection->unsent_byte_count > kMaxHeldBytes) return reset_connection();
    connection->unsent_byte_count += size;
    segments_.push_back({Clock::now() + connection->delay, connection,
                         std::string(static_cast<const char*>(bytes), size)});
    schedule_sender(segments_.back().due_time);
    return static_cast<ssize_t>(size);
  }

  void delay_datagram(int descriptor, std::string bytes, const sockaddr_in& destination,
                      std::chrono::nanoseconds delay) {
    const std::lock_guard lock(mutex_);
    segments_.push_back(
        {Clock::now() + delay, get_connection(descriptor), std::move(bytes), destination});
    schedule_sender(segments_.back().due_time);
  }

  ssize_t receive_bytes(int descriptor, void* buffer, size_t size, int flags) {
    if (control_block->inbound_partition_count == 0 || !block_reader(descriptor)) {
      return BIFROST_NEXT(recv)(descriptor, buffer, size, flags);
    }
    errno = EAGAIN;
    return -1;
  }

  bool is_reader_blocked(int descriptor) {
    if (control_block->inbound_partition_count == 0) return false;
    const std::lock_guard lock(mutex_);
    const auto entry = connections_.find(descriptor);
    return entry != connections_.end() && blocked_readers_.contains(entry->second);
  }

  void remove_connection(int descriptor) {
    const std::lock_guard lock(mutex_);
    if (const auto node = connections_.extract(descriptor)) node.mapped()->descriptor = -1;
  }

 private:
  struct Segment {
    Clock::time_point due_time;
    ConnectionPointer connection;
    std::string bytes;
    std::optional<sockaddr_in> destination;  // Of a datagram.
  };

  const ConnectionPointer& get_connection(int descriptor) {
    ConnectionPointer& connection = connections_[descriptor];
    if (!connection) connection = std::make_shared<Connection>(classify_socket(descriptor));
    return connection;
  }

  // Returns false for a connection that partitions do not affect.
  bool block_reader(int descriptor) {
    const std::lock_guard lock(mutex_);
    const ConnectionPointer& connection = get_connection(descriptor);
    if (!connection->is_tls) return false;
    blocked_readers_.insert(connection);
    schedule_sender(Clock::now() + kRetryInterval);
    return true;
  }

  // With a condition variable, the thread would wake once more per segment, to set its timeout.
  void schedule_sender(Clock::time_point time) {
    if (time >= wakeup_time_) return;
    wakeup_time_ = time;
    if (!has_sender_.exchange(true)) {
      timer_descriptor_ = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC);
      std::thread(&NetworkEmulator::run_sender, this).detach();
    }
    const std::chrono::nanoseconds uptime = time.time_since_epoch();
    constexpr std::chrono::seconds kSecond(1);
    const itimerspec expiry{.it_value = {uptime / kSecond, (uptime % kSecond).count()}};
    timerfd_settime(timer_descriptor_, TFD_TIMER_ABSTIME, &expiry, nullptr);
  }

  // The daemon's edge-triggered epoll has already reported the held input. Setting SO_RCVLOWAT
  // makes the kernel report it again.
  void wake_readers() {
    const int byte_count = 1;
    for (const ConnectionPointer& connection : blocked_readers_) {
      setsockopt(connection->descriptor, SOL_SOCKET, SO_RCVLOWAT, &byte_count, sizeof(byte_count));
    }
    blocked_readers_.clear();
  }

  // Returns false if output remains. The daemon sees a socket error on its next read.
  static bool flush_output(const ConnectionPointer& connection) {
    if (connection->descriptor < 0) return true;
    if (control_block->outbound_partition_count > 0) return false;
    std::string& output = connection->due_output;
    const long count = syscall(SYS_sendto, connection->descriptor, output.data(), output.size(),
                               MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
    if (count < 0 && errno == EAGAIN) return false;
    const size_t removed_count = count < 0 ? output.size() : count;
    connection->unsent_byte_count -= removed_count;
    output = output.substr(removed_count);
    output.shrink_to_fit();
    return output.empty();
  }

  [[noreturn]] void run_sender() {
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    std::set<ConnectionPointer> due_connections;
    while (true) {
      uint64_t expiry_count = 0;
      std::ignore = read(timer_descriptor_, &expiry_count, sizeof(expiry_count));
      const SendTimer timer;
      const std::lock_guard lock(mutex_);
      wakeup_time_ = Clock::time_point::max();
      const Clock::time_point now = Clock::now();
      for (; !segments_.empty() && segments_.front().due_time <= now; segments_.pop_front()) {
        const auto& [due_time, connection, bytes, destination] = segments_.front();
        if (destination) {
          syscall(SYS_sendto, connection->descriptor, bytes.data(), bytes.size(), MSG_DONTWAIT,
                  &*destination, sizeof(*destination));
        } else {
          connection->due_output += bytes;
          due_connections.insert(connection);
        }
      }
      std::erase_if(due_connections, flush_output);
      if (control_block->inbound_partition_count == 0) wake_readers();
      if (!due_connections.empty() || !blocked_readers_.empty()) {
        schedule_sender(now + kRetryInterval);
      } else if (!segments_.empty()) {
        schedule_sender(segments_.front().due_time);
      }
    }
  }

  std::mutex mutex_;
  int timer_descriptor_ = -1;
  Clock::time_point wakeup_time_ = Clock::time_point::max();
  std::unordered_map<int, ConnectionPointer> connections_;
  std::deque<Segment> segments_;
  std::set<ConnectionPointer> blocked_readers_;
  std::atomic<bool> has_sender_ = false;
};

// Never destroyed, because the sender thread and calls of close() outlive static destructors.
NetworkEmulator& get_emulator() {
  static auto* const emulator = new NetworkEmulator;
  return *emulator;
}

}  // namespace
}  // namespace bifrost::lab

// Binds the source address, which tells the accepting side whether the peer is in its own network.
BIFROST_INTERPOSE int connect(int descriptor, const sockaddr* address, socklen_t size) {
  const auto* target = reinterpret_cast<const sockaddr_in*>(address);
  if (address->sa_family == AF_INET && bifrost::lab::is_tls_port(ntohs(target->sin_port)) &&
      ntohl(target->sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET) {
    const int enabled = 1;
    setsockopt(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof(enabled));
    const sockaddr_in source{AF_INET, 0, {bifrost::lab::control_block->source_address}};
    if (bind(descriptor, reinterpret_cast<const sockaddr*>(&source), sizeof(source))) return -1;
  }
  return BIFROST_NEXT(connect)(descriptor, address, size);
}

BIFROST_INTERPOSE ssize_t send(int descriptor, const void* bytes, size_t size, int flags) {
  using namespace bifrost::lab;
  const SendTimer timer;
  return count_send(get_emulator().send_bytes(descriptor, bytes, size, flags));
}

BIFROST_INTERPOSE ssize_t recv(int descriptor, void* buffer, size_t size, int flags) {
  return bifrost::lab::get_emulator().receive_bytes(descriptor, buffer, size, flags);
}

BIFROST_INTERPOSE ssize_t sendto(int descriptor, const void* bytes, size_t size, int flags,
                                 const sockaddr* address, socklen_t address_size) {
  using namespace bifrost::lab;
  const SendTimer timer;
  count_send(static_cast<ssize_t>(size));
  if (const auto local = address != nullptr ? find_tls_address(descriptor) : std::nullopt) {
    if (control_block->outbound_partition_count > 0) return static_cast<ssize_t>(size);
    const auto& destination = *reinterpret_cast<const sockaddr_in*>(address);
    if (const auto delay = get_send_delay(*local, destination); delay.count() > 0) {
      get_emulator().delay_datagram(descriptor, {static_cast<const char*>(bytes), size},
                                    destination, delay);
      return static_cast<ssize_t>(size);
    }
  }
  return BIFROST_NEXT(sendto)(descriptor, bytes, size, flags, address, address_size);
}

BIFROST_INTERPOSE ssize_t recvfrom(int descriptor, void* buffer, size_t size, int flags,
                                   sockaddr* address, socklen_t* address_size) {
  const bool is_dropped = bifrost::lab::control_block->inbound_partition_count > 0 &&
                          bifrost::lab::find_tls_address(descriptor);
  while (true) {
    const ssize_t result =
        BIFROST_NEXT(recvfrom)(descriptor, buffer, size, flags, address, address_size);
    if (result < 0 || !is_dropped) return result;
  }
}

// Asio re-arms a socket before each wait. With held input, that would report it again at once and
// make a partitioned daemon spin.
BIFROST_INTERPOSE int epoll_ctl(int poll_set, int operation, int descriptor,
                                epoll_event* event) noexcept {
  if (operation == EPOLL_CTL_MOD && bifrost::lab::get_emulator().is_reader_blocked(descriptor))
    return 0;
  return BIFROST_NEXT(epoll_ctl)(poll_set, operation, descriptor, event);
}

BIFROST_INTERPOSE int close(int descriptor) {
  bifrost::lab::get_emulator().remove_connection(descriptor);
  return BIFROST_NEXT(close)(descriptor);
}
