#include "roster/join_history.h"

#include <spdlog/spdlog.h>

#include "common/clock.h"
#include "common/files.h"
#include "common/toml_reader.h"

namespace bifrost {
namespace {

constexpr const char* kJoinFile = "member_joins.toml";
// A requester can understate its version, so a link must not stay an edge for good.
constexpr Duration kMaxRolloutDuration = 7 * 24h;

struct MemberJoin {
  uint64_t version = 0;
  int64_t unix_ms = 0;
  bool operator==(const MemberJoin&) const = default;
};
using MemberJoins = std::map<Asn, MemberJoin>;

Result<MemberJoins> read_member_joins(const std::filesystem::path& data_directory) {
  BIFROST_ASSIGN(const TomlTable root, read_toml_file(data_directory / kJoinFile));
  MemberJoins joins;
  for (const TomlTable& member : root.get_tables("members")) {
    MemberJoin& join = joins[Asn{static_cast<uint32_t>(member.get_integer("asn", 0, UINT32_MAX))}];
    join.version = member.get_integer("version", 0, INT64_MAX);
    join.unix_ms = member.get_integer("unix_ms", 0, INT64_MAX);
  }
  BIFROST_TRY(root.finish());
  return joins;
}

}  // namespace

Result<> store_member_joins(const Roster& roster, const std::filesystem::path& data_directory,
                            int64_t now_unix_ms) {
  const Result<MemberJoins> stored = read_member_joins(data_directory);
  if (!stored && stored.error().code != ErrorCode::kNotFound) {
    spdlog::warn("replacing {}: {}", kJoinFile, stored.error().message);
  }
  MemberJoins joins;
  std::string text;
  for (const Member& member : roster.get_members()) {
    MemberJoin& join = joins[member.asn];
    if (stored) {
      join = stored->contains(member.asn) ? stored->at(member.asn)
                                          : MemberJoin{roster.get_version(), now_unix_ms};
    }
    text += fmt::format("[[members]]\nasn = {}\nversion = {}\nunix_ms = {}\n", member.asn.value,
                        join.version, join.unix_ms);
  }
  return stored == joins ? Result<>() : write_file_atomically(data_directory / kJoinFile, text);
}

JoinVersions read_recent_joins(const std::filesystem::path& data_directory, int64_t now_unix_ms) {
  JoinVersions versions;
  for (const auto& [asn, join] : read_member_joins(data_directory).value_or(MemberJoins())) {
    if (join.unix_ms > now_unix_ms - to_milliseconds(kMaxRolloutDuration))
      versions[asn] = join.version;
  }
  return versions;
}

}  // namespace bifrost
