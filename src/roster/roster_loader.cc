#include "roster/roster_loader.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "common/files.h"
#include "common/metrics.h"
#include "roster/roster_file.h"

namespace bifrost {
namespace {

constexpr Duration kPollInterval = 2s;
constexpr const char* kVersionFile = "roster_version.toml";

// The result changes when one of the files is written or replaced.
std::string compute_file_fingerprint(const RosterConfig& config) {
  std::string fingerprint;
  for (const auto* path : {&config.file, &config.trust_file, &config.signing_key_file}) {
    struct stat status = {};
    stat(path->c_str(), &status);
    fingerprint += fmt::format("{} {} {} {};", status.st_ino, status.st_size, status.st_ctim.tv_sec,
                               status.st_ctim.tv_nsec);
  }
  return fingerprint;
}

Result<Membership> accept_membership(const RosterConfig& config, Asn local_asn,
                                     const std::filesystem::path& data_directory) {
  BIFROST_ASSIGN(Membership membership, read_membership(config, local_asn));
  const Roster& roster = *membership.roster;
  BIFROST_ASSIGN(const uint64_t accepted_version,
                 check_accepted_version(roster, config.file, data_directory));
  if (roster.get_version() > accepted_version) {
    BIFROST_TRY(
        write_file_atomically(data_directory / kVersionFile,
                              fmt::format("version = {}\nhash = \"{}\"\n", roster.get_version(),
                                          encode_base64(hash_roster(roster)))));
  }
  get_gauge("roster_version", "Version of the roster in force.")
      .Set(static_cast<double>(roster.get_version()));
  spdlog::info("loaded roster version {} with {} members", roster.get_version(),
               roster.get_members().size());
  return membership;
}

prometheus::Counter& get_failure_counter() {
  return get_counter("roster_reload_failures_total", "Roster reloads that were refused.");
}

}  // namespace

RosterConfig read_roster_config(const TomlTable& root) {
  const TomlTable table = root.get_table("roster");
  return {table.get_path("file"), table.get_path("trust_file"), table.get_path("signing_key_file")};
}

Result<Membership> read_membership(const RosterConfig& config, Asn local_asn) {
  BIFROST_ASSIGN(Roster roster, read_verified_roster(config.file, config.trust_file));
  const Member* member = roster.find_member(local_asn);
  if (member == nullptr) {
    return make_error(ErrorCode::kForbidden, "{}: roster version {} does not list {}",
                      config.file.native(), roster.get_version(), local_asn);
  }
  BIFROST_ASSIGN(const auto keys, read_private_keys(config.signing_key_file));
  for (const PrivateKey& key : keys) {
    if (std::ranges::count(member->signing_keys, key.public_key) > 0) {
      return Membership{std::make_shared<const Roster>(std::move(roster)), key};
    }
  }
  return make_error(ErrorCode::kForbidden,
                    "{} holds none of the signing_keys that roster version {} lists for {}",
                    config.signing_key_file.native(), roster.get_version(), local_asn);
}

Result<uint64_t> check_accepted_version(const Roster& roster,
                                        const std::filesystem::path& roster_file,
                                        const std::filesystem::path& data_directory) {
  const Result<TomlTable> record = read_toml_file(data_directory / kVersionFile);
  if (!record && record.error().code == ErrorCode::kNotFound) return 0;
  BIFROST_TRY(record);
  const uint64_t version = record->get_integer("version", 0, INT64_MAX);
  const std::string hash = record->get("hash", decode_base64);
  BIFROST_TRY(record->finish());
  BIFROST_TRY(check_succession(roster, roster_file, version, hash));
  return version;
}

Result<std::unique_ptr<RosterLoader>> RosterLoader::create(
    EventLoop& loop, const RosterConfig& config, Asn local_asn,
    const std::filesystem::path& data_directory) {
  // Taken first, so that a change during the load is noticed.
  std::string fingerprint = compute_file_fingerprint(config);
  BIFROST_ASSIGN(const Membership membership, accept_membership(config, local_asn, data_directory));
  std::unique_ptr<RosterLoader> loader(
      new RosterLoader(loop, config, local_asn, data_directory, membership));
  loader->file_fingerprint_ = std::move(fingerprint);
  loader->poll_files();
  return loader;
}

RosterLoader::RosterLoader(EventLoop& loop, RosterConfig config, Asn local_asn,
                           std::filesystem::path data_directory, const Membership& membership)
    : loop_(loop),
      config_(std::move(config)),
      local_asn_(local_asn),
      data_directory_(std::move(data_directory)),
      holder_(membership.roster),
      signer_(local_asn, membership.signing_key) {
  get_failure_counter();  // Exported from 0, so that the first failure is an increase.
}

void RosterLoader::reload() {
  const auto membership = std::make_shared<Result<Membership>>();
  loop_.run_blocking(
      [this, membership] { *membership = accept_membership(config_, local_asn_, data_directory_); },
      [this, membership] { apply_membership(*membership); });
}

void RosterLoader::poll_files() {
  if (std::string fingerprint = compute_file_fingerprint(config_);
      fingerprint != file_fingerprint_) {
    file_fingerprint_ = std::move(fingerprint);
    reload();
  }
  poll_timer_ = loop_.schedule_coalesced(kPollInterval, [this] { poll_files(); });
}

void RosterLoader::apply_membership(const Result<Membership>& membership) {
  const uint64_t current_version = holder_.get()->get_version();
  if (!membership) {
    get_failure_counter().Increment();
    spdlog::error("roster reload failed, keeping version {}: {}", current_version,
                  membership.error().message);
    return;
  }
  signer_ = Ed25519Signer(local_asn_, membership->signing_key);
  if (membership->roster->get_version() > current_version) holder_.set(membership->roster);
}

}  // namespace bifrost
