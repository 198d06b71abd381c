#include "capture/interface_offloads.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "common/files.h"

namespace bifrost {
namespace {

// Linux has had 64 feature bits since 3.3. It reports its count before it writes the names.
constexpr size_t kMaxFeatureCount = 256;

constexpr std::array<std::string_view, 3> kReceiveOffloads = {"rx-gro", "rx-gro-hw", "rx-lro"};
// Generic segmentation is absent because it happens before a packet socket sees the frame.
constexpr std::array<std::string_view, 3> kTransmitOffloads = {
    "tx-tcp-segmentation", "tx-tcp6-segmentation", "tx-udp-segmentation"};

// The layouts of ethtool_sset_info, ethtool_gstrings and ethtool_gfeatures, whose flexible array
// members C++ cannot embed.
struct FeatureCountRequest {
  uint32_t command = ETHTOOL_GSSET_INFO;
  uint32_t reserved = 0;
  uint64_t set_mask = 1 << ETH_SS_FEATURES;
  uint32_t count = 0;
};

struct FeatureNameRequest {
  uint32_t command = ETHTOOL_GSTRINGS;
  uint32_t string_set = ETH_SS_FEATURES;
  uint32_t count = 0;
  std::array<std::array<char, ETH_GSTRING_LEN>, kMaxFeatureCount> names{};
};

struct FeatureStateRequest {
  uint32_t command = ETHTOOL_GFEATURES;
  uint32_t block_count = kMaxFeatureCount / 32;
  std::array<ethtool_get_features_block, kMaxFeatureCount / 32> blocks{};
};

}  // namespace

Result<std::vector<std::string>> list_merging_offloads(const std::string& interface_name,
                                                       bool captures_sent_frames) {
  const FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const auto send_request = [&](void* data) -> Result<> {
    ifreq request{};
    interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_data = static_cast<char*>(data);
    if (ioctl(descriptor.get(), SIOCETHTOOL, &request) == 0) return {};
    return make_system_error("read the offloads of", interface_name);
  };
  FeatureCountRequest features;
  BIFROST_TRY(send_request(&features));
  if (features.count > kMaxFeatureCount) {
    return make_error(ErrorCode::kTooLarge, "{} has {} features", interface_name, features.count);
  }
  FeatureNameRequest names;
  BIFROST_TRY(send_request(&names));
  FeatureStateRequest states;
  BIFROST_TRY(send_request(&states));

  std::vector<std::string> offloads;
  for (size_t index = 0; index < features.count; ++index) {
    if ((states.blocks[index / 32].active >> index % 32 & 1) == 0) continue;
    const std::string_view name = names.names[index].data();
    if (std::ranges::count(kReceiveOffloads, name) > 0 ||
        (captures_sent_frames && std::ranges::count(kTransmitOffloads, name) > 0)) {
      offloads.emplace_back(name);
    }
  }
  return offloads;
}

}  // namespace bifrost
