#include "lab/cluster/wan.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/wait.h>

#include <thread>

#include "lab/cluster/processes.h"
#include "packet/byte_order.h"

namespace bifrost::lab {
namespace {

// The lab's daemons use IPv4 without options.
constexpr size_t kWanProtocolOffset = 9;
constexpr size_t kWanSourceOffset = 12;
constexpr size_t kWanDestinationOffset = 16;
constexpr size_t kWanPortsOffset = 20;
constexpr size_t kWanTcpFlagsOffset = 33;
constexpr size_t kWanMtu = 1500;

// Packets that arrive from the device have loopback addresses. Its rules precede the local table.
constexpr std::string_view kWanSetupScript = R"(
ip link set wan txqueuelen 10000 up
for setting in wan/route_localnet=1 wan/accept_local=1 wan/rp_filter=0 all/rp_filter=0; do
  echo "${setting#*=}" >"/proc/sys/net/ipv4/conf/${setting%=*}"
done
ip route add default dev wan table 1
ip rule add pref 2 lookup local
ip rule del pref 0
)";

Result<> run_shell_script(const std::string& script) {
  BIFROST_ASSIGN(const pid_t pid, spawn_process({"/bin/sh", "-ec", script}, "/dev/stderr"));
  int wait_status = 0;
  if (waitpid(pid, &wait_status, 0) == pid && wait_status == 0) return {};
  return make_error(ErrorCode::kUnavailable, "cannot configure the lab's network namespace");
}

std::string get_socket_address(std::string_view packet, bool is_source) {
  return std::string(packet.substr(is_source ? kWanSourceOffset : kWanDestinationOffset, 4))
      .append(packet.substr(kWanPortsOffset + (is_source ? 0 : 2), 2));
}

}  // namespace

bool needs_wan(const Scenario& scenario) {
  return std::ranges::count(scenario.faults, FaultAction::kImpair, &FaultSpec::action) > 0;
}

Result<> enter_wan_namespace() {
  if (unshare(CLONE_NEWNET) != 0) {
    return make_system_error("create", "a network namespace (an impair fault needs root)");
  }
  return run_shell_script("ip link set lo up");
}

Wan::Wan(const Scenario& scenario, const Layout& layout)
    : scenario_(scenario), layout_(layout), random_(scenario.seed) {
  for (const auto& [asn, network] : layout.networks) {
    const uint32_t listen_address = ntohl(inet_addr(network.loopback_address.c_str()));
    address_owners_[listen_address] = address_owners_[listen_address + 1] = asn;
  }
}

Result<> Wan::start_relay() {
  device_ = FileDescriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{.ifr_ifrn = {"wan"}};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (!device_ || ioctl(device_.get(), TUNSETIFF, &request) != 0) {
    return make_system_error("create", "a TUN device");
  }
  std::set<uint16_t> ports;
  for (const auto& [asn, network] : layout_.networks) {
    for (const NodeLayout& manager : network.managers) ports.insert(manager.tls.port);
  }
  std::string script(kWanSetupScript);
  for (const uint16_t port : ports) {
    for (const char* selector : {"sport", "dport"}) {
      script += fmt::format("ip rule add pref 1 iif lo {} {} lookup 1\n", selector, port);
    }
  }
  BIFROST_TRY(run_shell_script(script));
  std::thread(&Wan::relay_packets, this).detach();
  return {};
}

void Wan::set_fault_active(const FaultSpec& fault, bool is_active) {
  const std::lock_guard lock(mutex_);
  if (is_active) {
    active_faults_.try_emplace(fault.index);
  } else {
    active_faults_.erase(fault.index);
  }
}

void Wan::relay_packets() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const SystemClock clock;
  std::multimap<TimePoint, std::string> delayed_packets;
  std::array<char, kWanMtu> buffer;
  while (true) {
    const TimePoint now = clock.now();
    while (!delayed_packets.empty() && delayed_packets.begin()->first <= now) {
      const std::string packet =
          std::move(delayed_packets.extract(delayed_packets.begin()).mapped());
      std::ignore = write(device_.get(), packet.data(), packet.size());
    }
    const ssize_t size = read(device_.get(), buffer.data(), buffer.size());
    if (size < 0) {
      const Duration timeout = delayed_packets.empty() ? 1s : delayed_packets.begin()->first - now;
      const timespec interval{timeout / 1s, (timeout % 1s).count()};
      pollfd readable{device_.get(), POLLIN};
      ppoll(&readable, 1, &interval, nullptr);
    } else if (const std::string_view packet(buffer.data(), size);
               const auto delay = compute_delay(packet, now)) {
      delayed_packets.emplace(now + *delay, packet);
    }
  }
}

std::optional<Duration> Wan::compute_delay(std::string_view packet, TimePoint now) {
  constexpr char kVersionAndLength = 0x45;
  if (!packet.starts_with(kVersionAndLength)) return std::nullopt;
  const auto source = address_owners_.find(load_big_u32(&to_byte_span(packet)[kWanSourceOffset]));
  const auto destination =
      address_owners_.find(load_big_u32(&to_byte_span(packet)[kWanDestinationOffset]));
  if (source == address_owners_.end() || destination == address_owners_.end() ||
      source->second == destination->second) {
    return 0s;
  }
  Duration delay = from_seconds(scenario_.round_trip_ms / 2000);
  const std::lock_guard lock(mutex_);
  for (auto& [index, state] : active_faults_) {
    const FaultSpec& fault = scenario_.faults[index];
    const bool is_inbound = destination->second == fault.nodes[0].asn;
    if (!is_inbound && source->second != fault.nodes[0].asn) continue;
    const auto added_delay = apply_impairment(fault.impairment, state, packet, is_inbound, now);
    if (!added_delay) return std::nullopt;
    delay += *added_delay;
  }
  return delay;
}

std::optional<Duration> Wan::apply_impairment(const Impairment& impairment, ActiveFault& state,
                                              std::string_view packet, bool is_inbound,
                                              TimePoint now) {
  if (impairment.drops_connections && packet[kWanProtocolOffset] == IPPROTO_TCP) {
    constexpr char kSynFlag = 0x02;
    const std::string source = get_socket_address(packet, true);
    if (packet[kWanTcpFlagsOffset] == kSynFlag) state.new_connections.insert(source);
    if (!state.new_connections.contains(source) &&
        !state.new_connections.contains(get_socket_address(packet, false))) {
      return std::nullopt;
    }
  }
  if (packet.size() > impairment.path_mtu ||
      random_.draw_chance(is_inbound ? impairment.inbound_loss : impairment.outbound_loss)) {
    return std::nullopt;
  }
  constexpr Duration kBufferDuration = 100ms;
  TimePoint& idle_time = state.link_idle_times[is_inbound];
  if (idle_time - now > kBufferDuration) return std::nullopt;
  idle_time = std::max(idle_time, now) + from_seconds(8 * packet.size() / impairment.rate_bps);
  return idle_time - now + from_seconds(is_inbound ? impairment.queue_ms / 1000 : 0);
}

}  // namespace bifrost::lab
