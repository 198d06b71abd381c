#pragma once

#include "common/toml_reader.h"
#include "publication/bmp_station.h"
#include "publication/rtr_client.h"

namespace bifrost {

// These read a manager's optional [rpki] and [bmp]. Errors are reported by the document's finish().
RpkiConfig read_rpki_config(const TomlTable& root);
BmpConfig read_bmp_config(const TomlTable& root);

}  // namespace bifrost
