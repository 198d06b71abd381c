// Sampled packets of a flood, as evidence in reports.
#pragma once

#include <google/protobuf/repeated_field.h>

#include "api/document.h"
#include "api/json.h"

namespace bifrost {

// Returns the header fields of each digest input. Omits an input of the wrong size.
Json convert_sample_headers(const google::protobuf::RepeatedPtrField<std::string>& inputs);

// Takes the result of convert_sample_headers().
Section describe_sample_headers(const Json& headers);

}  // namespace bifrost
