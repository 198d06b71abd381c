// A manager's settings for flow export.
#pragma once

#include "common/link.h"
#include "common/toml_reader.h"
#include "flow/flow_receiver.h"

namespace bifrost {

// Reads [flows], [sflow], and the `exporter` and `ifindexes` of each of `links`, which are those of
// the [[links]] tables. Sets Link::is_sampled.
FlowConfig read_flow_config(const TomlTable& root, std::vector<Link>& links);

}  // namespace bifrost
