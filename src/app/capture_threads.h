// Drains inputs on threads of their own. With more inputs than CPUs, inputs share threads.
#pragma once

#include <span>
#include <thread>
#include <vector>

#include "capture/capture_input.h"

namespace bifrost {

// Destroying the result stops the threads after their current drain(). Adjacent inputs run on
// different threads.
std::vector<std::jthread> start_capture_threads(std::span<CaptureInput* const> inputs);

}  // namespace bifrost
