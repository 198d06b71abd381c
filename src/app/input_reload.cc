#include "app/input_reload.h"

#include <sys/socket.h>

#include <algorithm>

#include "app/listen_addresses.h"
#include "capture/sockets.h"

namespace bifrost {
namespace {

Result<> check_stream_address(const std::vector<InputConfig>& running_inputs,
                              const Endpoint& listen) {
  const bool is_own = std::ranges::any_of(running_inputs, [&](const InputConfig& running) {
    const auto* stream = std::get_if<PcapStreamConfig>(&running.source);
    return stream != nullptr && has_common_port(stream->listen, listen);
  });
  if (!is_own) BIFROST_TRY(bind_socket(listen, SOCK_STREAM));
  return {};
}

// An absent interface does not show its receive queues, from which the threads are derived.
bool is_same_except_for_queues(const InputConfig& running, InputConfig input) {
  const AfPacketOptions* options = running.find_live_options();
  if (options == nullptr) return false;
  if (options->queue_count > 1) input.thread_count = running.thread_count;
  input.find_live_options()->queue_count = options->queue_count;
  return input == running;
}

}  // namespace

Result<> prepare_inputs(const std::vector<InputConfig>& running_inputs, Duration max_mirror_delay,
                        std::vector<InputConfig>& inputs) {
  for (InputConfig& input : inputs) {
    if (auto* stream = std::get_if<PcapStreamConfig>(&input.source)) {
      stream->max_mirror_delay = max_mirror_delay;
      BIFROST_TRY(check_stream_address(running_inputs, stream->listen));
    } else if (const auto name = input.find_absent_interface()) {
      const auto running = std::ranges::find_if(running_inputs, [&](const InputConfig& each) {
        return is_same_except_for_queues(each, input);
      });
      if (running == running_inputs.end())
        return make_error(ErrorCode::kNotFound, "interface {} does not exist", *name);
      input = *running;
    }
  }
  return {};
}

}  // namespace bifrost
