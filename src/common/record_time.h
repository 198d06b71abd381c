#pragma once

#include "proto/event.pb.h"

namespace bifrost {

// The time of the change that `event` records, which precedes that of a later copy.
inline int64_t get_record_unix_ms(const wire::Event& event) {
  return event.has_original_unix_ms() ? event.original_unix_ms() : event.unix_ms();
}

}  // namespace bifrost
