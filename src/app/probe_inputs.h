// Opens a probe's inputs and runs each on the event loop or on threads of its own. Destroy it
// before the recorders.
#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "app/probe_config.h"
#include "rpc/asio_loop.h"

namespace bifrost {

// Adds the offloads that are on at the `inputs`' interfaces, and the causes of recent losses.
void add_input_problems(const std::vector<InputConfig>& inputs, wire::ProbeStatus& status);

class ProbeInputs {
 public:
  ProbeInputs(AsioLoop& loop, RecorderGroup& recorders, std::filesystem::path data_directory)
      : loop_(loop), recorders_(recorders), data_directory_(std::move(data_directory)) {}

  // Call before the loop runs.
  Result<> start_input(const InputConfig& config);

 private:
  AsioLoop& loop_;
  RecorderGroup& recorders_;
  const std::filesystem::path data_directory_;
  std::vector<std::unique_ptr<CaptureInput>> inputs_;
  std::vector<Timer> descriptor_watches_;
  std::vector<std::jthread> threads_;
};

}  // namespace bifrost
