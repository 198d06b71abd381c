#pragma once

#include "catalog/prefix_settings.h"
#include "common/link.h"
#include "common/toml_reader.h"

namespace bifrost {

// Reads a manager's [[prefixes]] entries. Errors are reported by the document's finish().
std::vector<PrefixSettings> read_prefixes(const TomlTable& root, std::span<const Link> links);

}  // namespace bifrost
