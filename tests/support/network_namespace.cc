#include "tests/support/network_namespace.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <array>
#include <thread>

namespace bifrost {
namespace {

FileDescriptor open_thread_namespace() {
  return FileDescriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
}

// Continuing in the wrong namespace could send test traffic to a real network.
void switch_namespace(const FileDescriptor& target) {
  if (setns(target.get(), CLONE_NEWNET) != 0) std::abort();
}

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor.get());
}

}  // namespace

NetworkNamespace::Scope::Scope(const NetworkNamespace& target)
    : previous_(open_thread_namespace()) {
  switch_namespace(target.descriptor_);
}

NetworkNamespace::Scope::~Scope() {
  switch_namespace(previous_);
}

Result<NetworkNamespace> NetworkNamespace::create() {
  NetworkNamespace result;
  std::thread([&] {
    if (unshare(CLONE_NEWNET) == 0) result.descriptor_ = open_thread_namespace();
  }).join();
  if (!result.descriptor_) {
    return make_error(ErrorCode::kForbidden, "creating a network namespace needs root");
  }
  BIFROST_TRY(result.run_script("ip link set dev lo up"));
  return result;
}

Result<std::string> NetworkNamespace::run_script(const std::string& script) const {
  const Scope scope(*this);
  FILE* pipe = popen(("exec 2>&1; set -e\n" + script).c_str(), "re");
  if (pipe == nullptr) return make_system_error("run", script);
  std::string output;
  std::array<char, 4096> buffer;
  while (const size_t size = fread(buffer.data(), 1, buffer.size(), pipe)) {
    output.append(buffer.data(), size);
  }
  if (pclose(pipe) == 0) return output;
  return make_error(ErrorCode::kIo, "this script failed:\n{}\n{}", script, output);
}

Result<> NetworkNamespace::add_veth(const std::string& name, const NetworkNamespace& peer,
                                    const std::string& peer_name) const {
  BIFROST_TRY(run_script(fmt::format("ip link add name {} type veth peer name {} netns {}", name,
                                     peer_name, get_descriptor_path(peer.descriptor_))));
  constexpr std::string_view kSetup =
      "ethtool -K {0} gro off gso off tso off tx off\nip link set dev {0} address {1} up";
  BIFROST_TRY(run_script(fmt::format(kSetup, name, kVethAddress)));
  BIFROST_TRY(peer.run_script(fmt::format(kSetup, peer_name, kVethAddress)));
  return {};
}

Result<FileDescriptor> NetworkNamespace::open_packet_socket(const std::string& interface,
                                                            uint16_t protocol) const {
  const Scope scope(*this);
  FileDescriptor result(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(protocol),
                            .sll_ifindex = static_cast<int>(if_nametoindex(interface.c_str()))};
  if (!result || address.sll_ifindex == 0 ||
      bind(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error("open a packet socket on", interface);
  }
  return result;
}

Result<BpfFileSystem> BpfFileSystem::create() {
  const FileDescriptor context(fsopen("bpf", FSOPEN_CLOEXEC));
  BpfFileSystem result;
  if (context && fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    result.mount_ = FileDescriptor(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  }
  if (!result.mount_) return make_system_error("create", "a BPF file system");
  return result;
}

std::filesystem::path BpfFileSystem::get_path() const {
  return get_descriptor_path(mount_);
}

}  // namespace bifrost
