// Reads the [dataplane] table of a FlowSpec enforcer.
#pragma once

#include "common/toml_reader.h"
#include "dataplane/flowspec_config.h"

namespace bifrost {

FlowSpecConfig read_flowspec_config(const TomlTable& table, Asn member_asn, size_t max_rules);

}  // namespace bifrost
