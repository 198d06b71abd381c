#include "capture/interface_drop_monitor.h"

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>
#include <pthread.h>

#include <condition_variable>
#include <cstring>
#include <thread>

namespace bifrost {
namespace {

// Drivers copy their NIC's counters at least this often.
constexpr Duration kMaxNicCounterDelay = 2s;

struct LinkCounters {
  rtnl_link_stats64 statistics{};
  bool is_veth = false;
  int peer_index = 0;
  std::optional<uint32_t> peer_namespace_id;  // Absent in the same namespace.
};

int read_kind_attribute(const nlattr* attribute, void* counters) {
  if (mnl_attr_get_type(attribute) == IFLA_INFO_KIND)
    static_cast<LinkCounters*>(counters)->is_veth =
        std::strcmp(mnl_attr_get_str(attribute), "veth") == 0;
  return MNL_CB_OK;
}

int read_counter_attribute(const nlattr* attribute, void* data) {
  LinkCounters& counters = *static_cast<LinkCounters*>(data);
  const int type = mnl_attr_get_type(attribute);
  if (type == IFLA_LINKINFO) mnl_attr_parse_nested(attribute, read_kind_attribute, data);
  if (type == IFLA_LINK) counters.peer_index = int(mnl_attr_get_u32(attribute));
  if (type == IFLA_LINK_NETNSID) counters.peer_namespace_id = mnl_attr_get_u32(attribute);
  if (type == IFLA_STATS64) {
    std::memcpy(&counters.statistics, mnl_attr_get_payload(attribute),
                std::min<size_t>(mnl_attr_get_payload_len(attribute), sizeof(rtnl_link_stats64)));
  }
  return MNL_CB_OK;
}

// The kernel replies during the request.
std::optional<LinkCounters> query_link_counters(const FileDescriptor& socket, int interface_index,
                                                std::optional<uint32_t> namespace_id) {
  alignas(nlmsghdr) std::array<char, 32 << 10> buffer;
  nlmsghdr* const message = mnl_nlmsg_put_header(buffer.data());
  message->nlmsg_type = RTM_GETLINK;
  message->nlmsg_flags = NLM_F_REQUEST;
  static_cast<ifinfomsg*>(mnl_nlmsg_put_extra_header(message, sizeof(ifinfomsg)))->ifi_index =
      interface_index;
  if (namespace_id) mnl_attr_put_u32(message, IFLA_TARGET_NETNSID, *namespace_id);
  if (send(socket.get(), message, message->nlmsg_len, 0) < 0 ||
      !mnl_nlmsg_ok(message, int(recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT))) ||
      message->nlmsg_type != RTM_NEWLINK) {
    return std::nullopt;
  }
  LinkCounters counters;
  mnl_attr_parse(message, sizeof(ifinfomsg), read_counter_attribute, &counters);
  return counters;
}

}  // namespace

class InterfaceDropMonitor::Poller {
 public:
  void add_monitor(std::weak_ptr<InterfaceDropMonitor> monitor) {
    const std::lock_guard lock(mutex_);
    monitors_.push_back(std::move(monitor));
  }

 private:
  void poll_monitors(const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "drop counters");
    std::condition_variable_any stop_condition;
    std::unique_lock lock(mutex_);
    while (!stop_condition.wait_for(lock, stop_token, kPollInterval,
                                    [&] { return stop_token.stop_requested(); })) {
      std::erase_if(monitors_, [](const auto& monitor) { return monitor.expired(); });
      const auto monitors = monitors_;
      lock.unlock();
      for (const auto& weak_monitor : monitors) {
        if (const auto monitor = weak_monitor.lock()) monitor->poll_counters();
      }
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::vector<std::weak_ptr<InterfaceDropMonitor>> monitors_;
  std::jthread thread_{std::bind_front(&Poller::poll_monitors, this)};
};

Result<std::shared_ptr<InterfaceDropMonitor>> InterfaceDropMonitor::open(int interface_index) {
  auto monitor = std::make_shared<InterfaceDropMonitor>();
  monitor->socket_ = FileDescriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (!monitor->socket_) return make_system_error("open", "a netlink socket");
  monitor->interface_index_ = interface_index;
  monitor->poll_counters();
  static Poller poller;
  poller.add_monitor(monitor);
  return monitor;
}

// rx_dropped is omitted, because it counts frames that the stack rejects after their capture.
std::optional<InterfaceDropMonitor::Reading> InterfaceDropMonitor::read_counters() const {
  const TimePoint now = SystemClock().now();
  const auto link = query_link_counters(socket_, interface_index_, std::nullopt);
  if (!link) return std::nullopt;
  const rtnl_link_stats64& counts = link->statistics;
  if (!link->is_veth) {
    return Reading{now - kMaxNicCounterDelay,
                   counts.rx_missed_errors + counts.rx_fifo_errors + counts.rx_over_errors,
                   counts.rx_packets};
  }
  const auto peer = query_link_counters(socket_, link->peer_index, link->peer_namespace_id);
  if (!peer) return std::nullopt;
  return Reading{now, peer->statistics.tx_dropped, counts.rx_packets};
}

void InterfaceDropMonitor::poll_counters() {
  const std::optional<Reading> reading = read_counters();
  if (!reading) return;
  const std::optional<Reading> previous = std::exchange(last_reading_, reading);
  // A driver's reset lowers the counters, and shows as a loss of the carrier.
  if (!previous || reading->drop_count <= previous->drop_count) return;
  const std::lock_guard lock(mutex_);
  drop_start_ = std::min(drop_start_, previous->time);
  drops_.drop_count += reading->drop_count - previous->drop_count;
  drops_.received_count +=
      reading->received_count - std::min(previous->received_count, reading->received_count);
}

InterfaceDrops InterfaceDropMonitor::take_drops() {
  const std::lock_guard lock(mutex_);
  if (drops_.drop_count == 0) return {};
  drops_.max_age = SystemClock().now() - std::exchange(drop_start_, TimePoint::max());
  return std::exchange(drops_, {});
}

}  // namespace bifrost
