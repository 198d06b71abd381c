#include "probe/decoded_setup.h"

#include "packet/traffic_filter.h"

namespace bifrost {

Result<std::vector<Prefix>> decode_prefixes(
    const google::protobuf::RepeatedPtrField<wire::Prefix>& messages) {
  std::vector<Prefix> prefixes;
  for (const wire::Prefix& message : messages) {
    BIFROST_ASSIGN(prefixes.emplace_back(), from_wire(message));
  }
  return prefixes;
}

Result<std::shared_ptr<const DecodedSetup>> SetupDecoder::decode_setup(
    const wire::ProbeSetup& setup) {
  const uint64_t id = setup.protected_space_id();
  if (latest_ && id != 0 && latest_->protected_space->get_id() == id) return latest_;
  BIFROST_ASSIGN(auto own_prefixes, decode_prefixes(setup.own_prefixes()));
  BIFROST_ASSIGN(const auto protected_prefixes, decode_prefixes(setup.protected_prefixes()));
  latest_ = std::make_shared<const DecodedSetup>(
      std::move(own_prefixes), make_prefix_set(to_address_ranges(protected_prefixes)),
      std::make_shared<const ProtectedSpace>(id, protected_prefixes));
  return latest_;
}

}  // namespace bifrost
