#include "roster/release.h"

namespace bifrost {

const char* get_release() {
  return BIFROST_VERSION;
}

}  // namespace bifrost
