#include "roster/roster_loader.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "common/fault_counter.h"
#include "common/files.h"
#include "common/metrics.h"
#include "common/recent_warnings.h"
#include "roster/join_history.h"
#include "roster/revocations.h"

namespace bifrost {
namespace {

constexpr Duration kPollInterval = 2s;
constexpr const char* kVersionFile = "roster_version.toml";
constexpr const char* kReceivedRosterFile = "received_roster.toml";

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

// Another roster of the version of `received` could undo its removals. One that this manager has
// accepted already stays valid.
Result<> check_version_conflict(const Roster& roster, const std::filesystem::path& roster_file,
                                const Roster& received,
                                const std::filesystem::path& data_directory) {
  const uint64_t version = roster.get_version();
  if (received.get_version() != version ||
      check_accepted_version(roster, roster_file, data_directory).value_or(0) == version) {
    return {};
  }
  return check_succession(roster, roster_file, version, hash_roster(received));
}

// `newest` is the roster with the highest version that this manager knows, or null.
Result<Membership> accept_membership(const RosterConfig& config, Asn local_asn,
                                     const std::filesystem::path& data_directory,
                                     const SignedRoster* newest) {
  BIFROST_ASSIGN(Membership membership, read_membership(config, local_asn, data_directory));
  const Roster& roster = *membership.roster;
  BIFROST_TRY(check_accepted_version(roster, config.file, data_directory));
  if (newest != nullptr && verify_roster(*newest, membership.trust)) {
    BIFROST_TRY(check_version_conflict(roster, config.file, newest->roster, data_directory));
  }
  return membership;
}

// A failure does not keep `roster` from taking effect, because it may remove a member.
Result<> store_accepted_version(const Roster& roster, const std::filesystem::path& data_directory) {
  BIFROST_ASSIGN(const uint64_t accepted_version,
                 check_accepted_version(roster, {}, data_directory));
  if (roster.get_version() == accepted_version) return {};
  return write_file_atomically(data_directory / kVersionFile,
                               fmt::format("version = {}\nhash = \"{}\"\n", roster.get_version(),
                                           encode_base64(hash_roster(roster))));
}

Result<> store_roster_history(const Roster& file_roster, const Roster& installed_roster,
                              const std::filesystem::path& data_directory, int64_t now_unix_ms) {
  BIFROST_TRY(store_accepted_version(file_roster, data_directory));
  return store_member_joins(installed_roster, data_directory, now_unix_ms);
}

// Returns the first key that `roster` lists, or else that a CA which it lists has added.
const PrivateKey* find_signing_key(const Roster& roster, Asn local_asn,
                                   const std::vector<PrivateKey>& keys,
                                   const KeyRotation* rotation) {
  const Member* member = roster.find_member(local_asn);
  if (member == nullptr) return nullptr;
  auto key = std::ranges::find_first_of(keys, member->signing_keys, {}, &PrivateKey::public_key);
  if (key == keys.end() && rotation != nullptr &&
      std::ranges::count(member->ca_certificates, rotation->revocation_list.ca_certificate) > 0) {
    key = std::ranges::find_first_of(keys, rotation->added_keys, {}, &PrivateKey::public_key);
  }
  return key != keys.end() ? &*key : nullptr;
}

// Returns the roster of `membership`, or `newest` if that installs itself. `newest` may be null.
std::shared_ptr<const Roster> select_installed_roster(
    const RosterConfig& config, Asn local_asn, const Membership& membership,
    const std::shared_ptr<const SignedRoster>& newest) {
  if (!config.auto_install || !newest ||
      newest->roster.get_version() <= membership.roster->get_version() ||
      find_signing_key(newest->roster, local_asn, membership.signing_keys,
                       membership.key_rotation.get()) == nullptr) {
    return membership.roster;
  }
  return {newest, &newest->roster};
}

void report_loaded_roster(const Roster& roster) {
  get_gauge("roster_version", "Version of the roster in force.")
      .Set(static_cast<double>(roster.get_version()));
  spdlog::info("loaded roster version {} with {} members", roster.get_version(),
               roster.get_members().size());
}

prometheus::Counter& get_failure_counter() {
  return get_counter("roster_reload_failures_total", "Roster reloads that were refused.");
}

prometheus::Gauge& get_failure_gauge() {
  return get_gauge("roster_reload_failed", "1 if the latest reload of the roster was refused.");
}

prometheus::Counter& get_received_error_counter() {
  return get_counter("received_roster_errors_total",
                     "Rosters from peers that were invalid, or could not be stored or read back.");
}

void report_received_error(const Error& error) {
  get_received_error_counter().Increment();
  spdlog::warn("roster from a peer: {}", error.message);
}

Result<> store_received_roster(const std::filesystem::path& path, const SignedRoster& roster,
                               const AllianceTrust& trust) {
  const Result<SignedRoster> stored = read_verified_roster(path, trust);
  if (stored && stored->roster.get_version() >= roster.roster.get_version()) return {};
  return write_file_atomically(path, format_roster(roster));
}

}  // namespace

RosterConfig read_roster_config(const TomlTable& root) {
  const TomlTable table = root.get_table("roster");
  return {table.get_path("file"), table.get_path("trust_file"), table.get_path("signing_key_file"),
          table.get_bool("auto_install", false)};
}

Result<Membership> read_membership(const RosterConfig& config, Asn local_asn,
                                   const std::filesystem::path& data_directory) {
  BIFROST_ASSIGN(const AllianceTrust trust, read_trust_file(config.trust_file));
  BIFROST_ASSIGN(SignedRoster file, read_verified_roster(config.file, trust));
  const auto signed_roster = std::make_shared<const SignedRoster>(std::move(file));
  const Roster& roster = signed_roster->roster;
  if (roster.find_member(local_asn) == nullptr) {
    return make_error(ErrorCode::kForbidden, "{}: roster version {} does not list {}",
                      config.file.native(), roster.get_version(), local_asn);
  }
  BIFROST_ASSIGN(const auto keys, read_private_keys(config.signing_key_file));
  BIFROST_ASSIGN(const auto rotation, read_key_rotation(config.signing_key_file));
  const PrivateKey* key = find_signing_key(roster, local_asn, keys, rotation.get());
  if (key == nullptr) {
    if (const auto newer = read_auto_installed_roster(config, local_asn, data_directory))
      key = find_signing_key(newer->roster, local_asn, keys, rotation.get());
  }
  BIFROST_ASSIGN(const auto retired_keys, read_retired_keys(config.signing_key_file));
  const std::vector<PublicKey>& listed_keys = roster.find_member(local_asn)->signing_keys;
  const bool lists_only_retired_keys =
      key == nullptr && config.auto_install &&
      std::ranges::find_first_of(listed_keys, retired_keys) != listed_keys.end();
  if (lists_only_retired_keys) key = &keys.back();
  if (key != nullptr) {
    return Membership{
        {signed_roster, &roster}, *key, signed_roster, trust, keys, rotation, retired_keys,
        lists_only_retired_keys};
  }
  return make_error(ErrorCode::kForbidden,
                    "{} holds none of the signing_keys that roster version {} lists for {}",
                    config.signing_key_file.native(), roster.get_version(), local_asn);
}

std::optional<SignedRoster> read_auto_installed_roster(
    const RosterConfig& config, Asn local_asn, const std::filesystem::path& data_directory) {
  if (!config.auto_install) return std::nullopt;
  Result<SignedRoster> received =
      read_trust_file(config.trust_file)
          .and_then(std::bind_front(read_verified_roster, data_directory / kReceivedRosterFile));
  if (!received || received->roster.find_member(local_asn) == nullptr) return std::nullopt;
  const Result<SignedRoster> file = read_roster_file(config.file);
  if (!file || file->roster.get_version() >= received->roster.get_version()) return std::nullopt;
  return std::move(*received);
}

Result<> check_received_roster_access(const std::filesystem::path& data_directory) {
  const Result<std::string> text = read_file(data_directory / kReceivedRosterFile);
  if (text || text.error().code == ErrorCode::kNotFound) return {};
  return make_error(text.error().code, "the manager may have installed a later roster: {}",
                    text.error().message);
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

Result<> check_received_roster(const Membership& membership,
                               const std::filesystem::path& roster_file,
                               const std::filesystem::path& data_directory) {
  const auto received =
      read_verified_roster(data_directory / kReceivedRosterFile, membership.trust);
  if (!received) return {};  // The manager starts without it too.
  return check_version_conflict(*membership.roster, roster_file, received->roster, data_directory);
}

Result<std::unique_ptr<RosterLoader>> RosterLoader::create(
    EventLoop& loop, const RosterConfig& config, Asn local_asn,
    const std::filesystem::path& data_directory) {
  // Taken first, so that a change during the load is noticed.
  std::string fingerprint = compute_file_fingerprint(config);
  auto received = read_trust_file(config.trust_file).and_then([&](const AllianceTrust& trust) {
    return read_verified_roster(data_directory / kReceivedRosterFile, trust);
  });
  BIFROST_ASSIGN(const Membership membership, accept_membership(config, local_asn, data_directory,
                                                                received ? &*received : nullptr));
  const auto installed =
      select_installed_roster(config, local_asn, membership,
                              received ? std::make_shared<const SignedRoster>(*received) : nullptr);
  const uint64_t previous_version =
      check_accepted_version(*membership.roster, config.file, data_directory).value_or(0);
  const Result<> write_result = store_roster_history(*membership.roster, *installed, data_directory,
                                                     to_unix_ms(loop.wall_now()));
  std::unique_ptr<RosterLoader> loader(
      new RosterLoader(loop, config, local_asn, data_directory, membership));
  if (installed == membership.roster && previous_version < installed->get_version())
    loader->replaced_version_ = previous_version;
  loader->file_fingerprint_ = std::move(fingerprint);
  loader->handle_version_write(write_result);
  if (received || received.error().code != ErrorCode::kNotFound) {
    loader->keep_if_newest(std::move(received));
  }
  loader->update_holder();
  report_loaded_roster(*loader->holder_.get());
  loader->poll_files();
  return loader;
}

RosterLoader::RosterLoader(EventLoop& loop, RosterConfig config, Asn local_asn,
                           std::filesystem::path data_directory, const Membership& membership)
    : loop_(loop),
      config_(std::move(config)),
      local_asn_(local_asn),
      data_directory_(std::move(data_directory)),
      installed_(membership),
      newest_(membership.signed_roster),
      holder_(membership.roster, read_recent_joins(data_directory_, to_unix_ms(loop.wall_now()))),
      signer_(local_asn, membership.signing_key) {
  // Exported from 0, so that the first failure is an increase.
  get_failure_counter();
  get_failure_gauge();
  get_received_error_counter();
  holder_.subscribe([this] { update_signer(); });
}

void RosterLoader::prefer_signing_key(const PublicKey& key) {
  preferred_key_ = key;
  update_signer();
}

// Members of earlier releases know only the keys that the roster itself lists.
void RosterLoader::update_signer() {
  const auto is_listed = [&](const Roster& roster, const PrivateKey& key) {
    const Member* member = roster.find_member(local_asn_);
    return member != nullptr && std::ranges::count(member->signing_keys, key.public_key) > 0;
  };
  const auto get_rank = [&](const PrivateKey& key) {
    return std::tuple(is_listed(*holder_.get(), key), key.public_key == preferred_key_,
                      is_listed(*holder_.get_base(), key));
  };
  signer_ =
      Ed25519Signer(local_asn_, *std::ranges::max_element(installed_.signing_keys, {}, get_rank));
  for (const auto& handler : signer_handlers_) handler();
}

Result<> RosterLoader::check_signing_key() const {
  const Member* member = holder_.get()->find_member(local_asn_);
  if (std::ranges::count(member->signing_keys, signer_.get_public_key()) > 0) return {};
  return make_error(ErrorCode::kUnavailable,
                    "no key of {} is valid, so other members refuse this replica's requests and "
                    "answers; copy the member's latest signing key file to this host",
                    config_.signing_key_file.native());
}

std::vector<PublicKey> RosterLoader::list_own_keys() const {
  std::vector<PublicKey> keys = installed_.retired_keys;
  if (installed_.key_rotation)
    std::ranges::copy(installed_.key_rotation->revoked_keys, std::back_inserter(keys));
  for (const PrivateKey& key : installed_.signing_keys) {
    std::erase(keys, key.public_key);
    keys.push_back(key.public_key);
  }
  return keys;
}

void RosterLoader::reload(std::function<void()> on_loaded) {
  const auto membership = std::make_shared<Result<Membership>>();
  run_read_(
      [this, membership, newest = newest_, version = installed_.roster->get_version()] {
        *membership = accept_membership(config_, local_asn_, data_directory_, newest.get());
        if (*membership && (*membership)->lists_only_retired_keys &&
            (*membership)->roster->get_version() > version) {
          *membership =
              make_error(ErrorCode::kForbidden, "{} lists only retired signing_keys of {}",
                         config_.file.native(), local_asn_);
        }
      },
      [this, membership, on_loaded = std::move(on_loaded)] {
        apply_membership(*membership);
        if (!*membership) return;
        start_version_write();
        if (on_loaded) on_loaded();
      });
}

void RosterLoader::start_version_write() {
  const auto result = std::make_shared<Result<>>();
  loop_.run_blocking(
      [this, file_roster = installed_.roster,
       installed = select_installed_roster(config_, local_asn_, installed_, newest_), result,
       now_ms = to_unix_ms(loop_.wall_now())] {
        *result = store_roster_history(*file_roster, *installed, data_directory_, now_ms);
      },
      [this, result] { handle_version_write(*result); });
}

void RosterLoader::handle_version_write(const Result<>& result) {
  if (result) return;
  static FaultCounter failures("roster_version_write_failures_total",
                               "Failed attempts to store the accepted roster version.");
  failures.record(loop_, "cannot store the accepted roster version: {}", result.error().message);
  file_fingerprint_.clear();  // The next poll tries again.
}

void RosterLoader::receive_roster(std::string text, const NodeId& sender,
                                  std::function<void()> on_done) {
  const auto roster = std::make_shared<Result<SignedRoster>>();
  run_read_(
      [roster, sender, text = std::move(text), trust = installed_.trust] {
        *roster = parse_verified_roster(text, to_string(sender), trust);
      },
      [this, roster, trust = installed_.trust, on_done = std::move(on_done)] {
        const uint64_t previous_version = get_newest_version();
        // A reload may have replaced the trust file meanwhile.
        if (trust == installed_.trust) keep_if_newest(*roster);
        // Without a roster that was installed just now, a key rotation would revoke every key.
        if (get_newest_version() > previous_version) {
          unstored_roster_ = newest_;
          start_roster_write();
          reload();
        }
        on_done();
      });
}

void RosterLoader::start_roster_write() {
  if (unstored_roster_ != newest_) unstored_roster_.reset();  // A roster file has replaced it.
  if (!unstored_roster_ || std::exchange(is_writing_roster_, true)) return;
  const auto result = std::make_shared<Result<>>();
  loop_.run_blocking(
      [this, result, roster = unstored_roster_, trust = installed_.trust] {
        *result = store_received_roster(data_directory_ / kReceivedRosterFile, *roster, trust);
      },
      [this, result, roster = unstored_roster_] {
        is_writing_roster_ = false;
        const bool had_failed = std::exchange(has_roster_write_failed_, !*result);
        if (*result) {
          clear_warning("roster_not_stored");
          if (unstored_roster_ == roster) unstored_roster_.reset();
          return start_roster_write();
        }
        if (had_failed) return;
        get_received_error_counter().Increment();
        set_warning("roster_not_stored",
                    "cannot store the roster from a peer yet: " + result->error().message);
      });
}

void RosterLoader::poll_files() {
  start_roster_write();
  if (std::string fingerprint = compute_file_fingerprint(config_);
      fingerprint != file_fingerprint_) {
    file_fingerprint_ = std::move(fingerprint);
    reload();
  }
  poll_timer_ = loop_.schedule_coalesced(kPollInterval, [this] { poll_files(); });
}

void RosterLoader::apply_membership(const Result<Membership>& membership) {
  const uint64_t current_version = installed_.roster->get_version();
  get_failure_gauge().Set(membership ? 0 : 1);
  if (membership) clear_warning("roster_reload");
  if (!membership) {
    get_failure_counter().Increment();
    // A file that could not be read may become readable without changing.
    if (membership.error().code == ErrorCode::kIo) file_fingerprint_.clear();
    set_warning("roster_reload", fmt::format("roster reload failed, keeping version {}: {}",
                                             current_version, membership.error().message));
  } else if (membership->roster->get_version() >= current_version) {
    installed_ = *membership;
    if (get_newest_version() <= installed_.roster->get_version() ||
        !verify_roster(*newest_, installed_.trust)) {
      newest_ = installed_.signed_roster;
    }
  }
  update_holder();
  if (!membership) return;
  report_loaded_roster(*holder_.get());
  for (const auto& handler : reload_handlers_) handler();
  update_signer();
}

void RosterLoader::keep_if_newest(Result<SignedRoster> roster) {
  if (!roster) return report_received_error(roster.error());
  if (roster->roster.get_version() > get_newest_version()) {
    newest_ = std::make_shared<const SignedRoster>(std::move(*roster));
  }
}

void RosterLoader::update_holder() {
  const auto roster = select_installed_roster(config_, local_asn_, installed_, newest_);
  const std::pair versions(roster->get_version(), get_newest_version());
  // A roster under a new trust file may have the version of one that was installed automatically.
  if (std::exchange(applied_versions_, versions) == versions &&
      (versions.first != versions.second || *roster == *holder_.get_base())) {
    return;
  }
  get_gauge("roster_newest_version", "Highest version of a valid roster, installed or from a peer.")
      .Set(static_cast<double>(versions.second));
  if (versions.first == versions.second) {
    clear_warning("roster_not_installed");
    return holder_.set(roster);
  }
  set_warning(
      "roster_not_installed",
      fmt::format("roster version {} is installed; applying only the revocations of version "
                  "{}. Its new members, prefixes and keys are refused until you run "
                  "`bifrost roster install`",
                  versions.first, versions.second));
  holder_.set(std::make_shared<const Roster>(apply_revocations(
      *installed_.roster, newest_->roster, local_asn_, installed_.signing_key.public_key)));
}

}  // namespace bifrost
