// How an enforcer's state machine writes one of its files.
#pragma once

#include <functional>

namespace bifrost {

enum class WriteMode {
  kReplace,
  // Merges the message into the stored one, at a cost that depends only on its own size. It fails
  // unless this process has replaced the file, and no write has failed since.
  kAppend,
};

using StoreCallback = std::function<void(bool is_stored)>;
// `on_done` runs on the loop, after the call. Start the next write only after it.
template <typename Message>
using StoreFunction =
    std::function<void(const Message& message, WriteMode mode, StoreCallback on_done)>;

}  // namespace bifrost
