// A simulated machine: a clock, a disk and at most one running daemon.
#pragma once

#include "tests/simulation/process_transport.h"
#include "tests/support/memory_event_storage.h"
#include "tests/support/memory_file_system.h"

namespace bifrost::simulation {

struct Disk {
  MemoryEventStorage events;
  MemoryFileSystem segments;
  std::optional<wire::StoredDecisions> decisions;
};

struct Host;

// Destroying it kills the daemon.
class Process {
 public:
  Process(World& world, Host& host);
  virtual ~Process() = default;

  ProcessLoop loop;
  ProcessTransport transport;
};

struct Host {
  NodeId node;
  HostClock clock;
  int boot_count = 0;
  PartitionCounts partitions;
  Disk disk;
  int stop_count = 0;  // Faults that keep the daemon from running.
  int pause_count = 0;
  int full_disk_count = 0;
  int mirror_hold_count = 0;
  std::unique_ptr<Process> process;
};

inline Process::Process(World& world, Host& host)
    : loop(world, host.clock, host.node), transport(world, loop, host.partitions, host.node) {}

}  // namespace bifrost::simulation
