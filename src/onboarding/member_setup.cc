#include "onboarding/member_setup.h"

#include <sodium.h>

#include "onboarding/member_keys.h"
#include "onboarding/member_layout.h"
#include "onboarding/starter_config.h"

namespace bifrost {
namespace {

using std::filesystem::path;

constexpr uint16_t kDefaultEnforcerPort = 7420;

}  // namespace

Result<Endpoint> choose_address(const Member& member, const std::optional<Endpoint>& address,
                                Role role, uint16_t default_port) {
  if (address) return *address;
  if (member.managers.size() == 1) return Endpoint{"127.0.0.1", default_port};
  return make_input_error("--{} is required: all {} managers must be able to reach that address",
                          role, member.managers.size());
}

std::string generate_token() {
  std::array<uint8_t, 24> bytes;
  randombytes_buf(bytes.data(), bytes.size());
  return fmt::format("{:02x}\n", fmt::join(bytes, ""));
}

Result<FileChanges> initialize_member(const path& directory, const MemberSetup& setup) {
  const Member& member = setup.member;
  BIFROST_ASSIGN(const Endpoint enforcer_address,
                 choose_address(member, setup.enforcer, Role::kEnforcer, kDefaultEnforcerPort));
  const CertifiedKey ca = create_ca(member.asn, SystemClock().wall_now());
  FileChanges changes = format_member_keys(directory, member, {{ca}, {generate_private_key()}});
  for (const char* token_file : {kOperatorTokenFile, kReadOnlyTokenFile}) {
    changes.push_back({directory / token_file, generate_token(), FileMode::kDaemonSecret});
  }
  for (const ManagerAddress& manager : member.managers) {
    BIFROST_ASSIGN(
        changes.emplace_back(),
        issue_credential_file(directory, ca, {member.asn, Role::kManager, manager.name}));
    changes.push_back({directory / get_manager_config_file(manager.name),
                       format_manager_config(directory, setup, manager, enforcer_address)});
  }
  BIFROST_ASSIGN(changes.emplace_back(),
                 issue_credential_file(directory, ca, {member.asn, Role::kEnforcer, "0"}));
  changes.push_back({directory / kEnforcerConfigFile,
                     format_enforcer_config(directory, setup, enforcer_address)});
  for (const FileChange& change : changes) BIFROST_TRY(require_absent(change.path));
  return changes;
}

}  // namespace bifrost
