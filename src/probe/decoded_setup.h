// The prefixes of a wire::ProbeSetup, indexed. They are the same for all links of a probe.
#pragma once

#include <memory>
#include <vector>

#include "digest/protected_space.h"
#include "probe/prefix_index.h"
#include "proto/probe.pb.h"

namespace bifrost {

struct DecodedSetup {
  std::vector<Prefix> own_prefixes;
  std::shared_ptr<const PrefixIndex> protected_prefixes;
  std::shared_ptr<const ProtectedSpace> protected_space;
};

Result<std::vector<Prefix>> decode_prefixes(
    const google::protobuf::RepeatedPtrField<wire::Prefix>& messages);

class SetupDecoder {
 public:
  // Returns the previous result for a setup with the same protected_space_id.
  Result<std::shared_ptr<const DecodedSetup>> decode_setup(const wire::ProbeSetup& setup);

 private:
  std::shared_ptr<const DecodedSetup> latest_;
};

}  // namespace bifrost
