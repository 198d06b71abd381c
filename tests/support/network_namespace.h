// Anonymous kernel objects for tests and benchmarks with real packets. They end with the process,
// and a namespace's only links are veth pairs to other such namespaces. Both need root.
#pragma once

#include <string>

#include "common/files.h"

namespace bifrost {

class NetworkNamespace {
 public:
  // Moves the calling thread into a namespace for its own lifetime. Sockets, threads and processes
  // that the thread creates meanwhile stay there.
  class [[nodiscard]] Scope {
   public:
    explicit Scope(const NetworkNamespace& target);
    Scope(const Scope&) = delete;
    ~Scope();

   private:
    FileDescriptor previous_;
  };

  static Result<NetworkNamespace> create();

  // Runs shell commands inside, stopping at the first failure, and returns their output.
  Result<std::string> run_script(const std::string& script) const;

  // Both ends are up, with offloads disabled and the MAC address kVethAddress. `peer` may be this
  // namespace.
  Result<> add_veth(const std::string& name, const NetworkNamespace& peer,
                    const std::string& peer_name) const;

  // Returns a socket that sends frames out of `interface` and receives those of the EtherType
  // `protocol` (0: none).
  Result<FileDescriptor> open_packet_socket(const std::string& interface,
                                            uint16_t protocol = 0) const;

 private:
  FileDescriptor descriptor_;
};

inline constexpr std::string_view kVethAddress = "02:00:00:00:00:01";

// A BPF file system that is mounted nowhere.
class BpfFileSystem {
 public:
  static Result<BpfFileSystem> create();
  std::filesystem::path get_path() const;  // Also valid in other processes.

 private:
  FileDescriptor mount_;
};

}  // namespace bifrost
