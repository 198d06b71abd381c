// What a probe's reload determines about its inputs before it closes any.
#pragma once

#include "app/probe_config.h"

namespace bifrost {

// Makes each of `inputs` whose own settings are unchanged equal to its element of `running_inputs`.
// Fails if another has an absent interface, or a `listen` address that cannot be bound.
// `max_mirror_delay` is that of the running probe.
Result<> prepare_inputs(const std::vector<InputConfig>& running_inputs, Duration max_mirror_delay,
                        std::vector<InputConfig>& inputs);

}  // namespace bifrost
