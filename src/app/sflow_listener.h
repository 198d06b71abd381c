// Receives sFlow datagrams at a manager, as a source of samples for a victim whose link has no
// probe. sFlow has no authentication, so only configured agents are accepted; a forged sample still
// places no limit, because it matches no probe's digests.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/files.h"
#include "common/toml_reader.h"
#include "evidence/sample_set.h"
#include "rpc/asio_loop.h"

namespace bifrost {

struct SflowConfig {
  Endpoint listen;
  std::vector<Prefix> agents;  // Accepted source addresses.
};

// Returns nullopt if `root` has no [sflow] table.
std::optional<SflowConfig> read_sflow_config(const TomlTable& root);

class SflowListener {
 public:
  using SampleHandler = std::function<void(SampleSet)>;

  SflowListener(AsioLoop& loop, SampleHandler on_samples)
      : loop_(loop), on_samples_(std::move(on_samples)) {}

  // Call at most once.
  Result<> start_listening(const SflowConfig& config);

 private:
  void receive_datagrams();
  Result<> add_datagram(const Endpoint& sender, ByteSpan datagram);

  AsioLoop& loop_;
  SampleHandler on_samples_;
  std::vector<Prefix> agents_;
  FileDescriptor socket_;
  std::vector<Sample> pending_samples_;
  Timer descriptor_watch_;
  Timer delivery_timer_;
};

}  // namespace bifrost
