// The [detector] table of a configuration file.
#pragma once

#include "common/toml_reader.h"
#include "probe/flood_detector.h"

namespace bifrost {

DetectorOptions read_detector(const TomlTable& table);

}  // namespace bifrost
