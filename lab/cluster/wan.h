// The network between members, for scenarios with `impair` faults. TCP must see real packet loss,
// so the lab then runs in a network namespace of its own, where policy routing sends the managers'
// packets through a TUN device and this relay. Synthetic traffic and the APIs bypass it.
#pragma once

#include <mutex>
#include <set>

#include "common/clock.h"
#include "lab/cluster/layout.h"
#include "lab/scenario/random.h"

namespace bifrost::lab {

bool needs_wan(const Scenario& scenario);

// Moves this process, which must have one thread, into a namespace with only a loopback interface.
Result<> enter_wan_namespace();

class Wan {
 public:
  Wan(const Scenario& scenario, const Layout& layout);

  // Requires enter_wan_namespace(). The relay's thread runs until the process ends.
  Result<> start_relay();
  // Thread-safe.
  void set_fault_active(const FaultSpec& fault, bool is_active);

 private:
  struct ActiveFault {
    std::array<TimePoint, 2> link_idle_times{};  // Indexed by `is_inbound`.
    std::set<std::string> new_connections;       // Address and port of each dialer.
  };

  [[noreturn]] void relay_packets();
  // Both return nullopt for a dropped packet.
  std::optional<Duration> compute_delay(std::string_view packet, TimePoint now);
  std::optional<Duration> apply_impairment(const Impairment& impairment, ActiveFault& state,
                                           std::string_view packet, bool is_inbound, TimePoint now);

  const Scenario& scenario_;
  const Layout& layout_;
  std::map<uint32_t, Asn> address_owners_;
  FileDescriptor device_;
  Random random_;
  std::mutex mutex_;
  std::map<size_t, ActiveFault> active_faults_;  // By index.
};

}  // namespace bifrost::lab
