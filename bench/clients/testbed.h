// The namespaces and daemons of one cell. No namespace has a route out of the cell.
//
//   outside == transit, clean == ingress (AS64513) -- home (AS64512) -- victim
//
// The clients' kernel sends to a dead end, the interface "tap", from which the traffic mixer takes
// the packets and forwards them among the flood's. Replies return through the kernels alone.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/clients/cell.h"
#include "bench/clients/population.h"
#include "bench/clients/test_router.h"
#include "tests/support/network_namespace.h"

namespace bifrost::bench {

class Testbed {
 public:
  Testbed(const Cell& cell, const CellOptions& options, std::filesystem::path directory);
  Testbed(const Testbed&) = delete;
  ~Testbed();

  // Returns when both managers are ready. The daemons end with the calling thread.
  Result<> start();

  const NetworkNamespace& get_outside() const { return outside_; }
  const NetworkNamespace& get_victim() const { return victim_; }

  // Alerts the victim's manager, and returns the incident's ID.
  Result<std::string> send_alert() const;
  Result<nlohmann::json> fetch_incident(const std::string& id) const;
  Result<> close_incident(const std::string& id) const;
  Result<nlohmann::json> fetch_ingress_leases() const;
  // Returns the packets that reached the victim, by DSCP.
  Result<std::map<int, uint64_t>> read_delivered_counts() const;
  Result<> check_daemons() const;

 private:
  Result<> create_links();
  Result<> configure_routes() const;
  Result<> configure_victim() const;
  Result<> configure_members() const;
  Result<> start_test_router();
  Result<> start_daemons(const std::string& member);
  const NetworkNamespace& get_router(const std::string& member) const;
  Result<nlohmann::json> call_manager(const std::string& member, const std::string& method,
                                      const std::string& path, const std::string& body = "") const;

  const Cell& cell_;
  const CellOptions& options_;
  const AddressPlan plan_;
  const std::filesystem::path directory_;
  NetworkNamespace outside_, ingress_, home_, victim_;
  BpfFileSystem bpf_file_system_;
  TestRouter test_router_;
  std::map<pid_t, std::filesystem::path> daemon_logs_;
};

}  // namespace bifrost::bench
