// The [[links]] of a probe's configuration file, which divide its inputs among several links.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "capture/frame_options.h"
#include "common/identifiers.h"
#include "common/toml_reader.h"
#include "digest/digest_store.h"

namespace bifrost {

inline constexpr size_t kMaxProbeLinkCount = 512;
inline constexpr double kMaxLinkRatePps = 1e9;

// VLAN or tunnel identifiers. They have a direction for DirectionRule::kLink.
using LinkIdentifiers = std::map<uint32_t, std::optional<Direction>>;

struct LinkSizing {
  PacketRate link_rate{50'000};
  std::optional<size_t> memory_limit_bytes;

  bool operator==(const LinkSizing&) const = default;
};

struct ProbeLinkConfig {
  LinkId id;
  std::vector<size_t> input_indexes;
  LinkIdentifiers identifiers;
  std::optional<LinkSizing> sizing;  // Absent for the only link of a probe without [[links]].

  DigestStoreOptions get_store_options(DigestStoreOptions probe_options) const;
};

struct NamedInput {
  TomlTable table;
  std::string name;  // May be empty.
  FrameOptions frames;
};

// Without [[links]] and split inputs, returns one link with all inputs, whose name is `probe_name`.
std::vector<ProbeLinkConfig> read_probe_links(const TomlTable& root, const std::string& probe_name,
                                              const std::vector<NamedInput>& inputs);

}  // namespace bifrost
