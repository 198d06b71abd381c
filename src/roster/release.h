#pragma once

namespace bifrost {

// Returns the version of this program, which managers tell each other.
const char* get_release();

}  // namespace bifrost
