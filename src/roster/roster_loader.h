// Keeps a manager's roster and signing key current. An old roster has valid signatures too, and
// would readmit a revoked member, so the highest accepted version is stored in the data directory
// and a lower one is refused, also after a restart. That directory can be lost or restored too, so
// the revocations of a newer roster from a peer apply on top of the installed one. With
// `auto_install` that roster applies as a whole. It still leaves the stored version unchanged, so a
// new trust file recovers from stolen alliance keys.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "common/event_loop.h"
#include "common/toml_reader.h"
#include "roster/key_rotation.h"
#include "roster/roster.h"
#include "roster/roster_file.h"
#include "roster/signature.h"

namespace bifrost {

struct RosterConfig {
  std::filesystem::path file;
  std::filesystem::path trust_file;
  std::filesystem::path signing_key_file;
  bool auto_install = false;
};

// Reads the [roster] table of a manager's configuration.
RosterConfig read_roster_config(const TomlTable& root);

struct Membership {
  std::shared_ptr<const Roster> roster;
  PrivateKey signing_key;  // The first of `signing_keys` that the roster allows.
  std::shared_ptr<const SignedRoster> signed_roster;  // Owns `roster`.
  AllianceTrust trust;
  std::vector<PrivateKey> signing_keys;
  std::shared_ptr<const KeyRotation> key_rotation;  // May be null.
  std::vector<PublicKey> retired_keys;
  bool lists_only_retired_keys = false;
};

// Reads the files and checks the roster's signatures, but not its version. `data_directory` is
// needed only with auto_install, after which the roster file may list none of the current keys.
// If it lists a retired one, it is from before a rotation, and peers will supply the later roster.
Result<Membership> read_membership(const RosterConfig& config, Asn local_asn,
                                   const std::filesystem::path& data_directory = {});

// Returns the roster that the manager of `data_directory` has installed by itself, or nullopt.
std::optional<SignedRoster> read_auto_installed_roster(const RosterConfig& config, Asn local_asn,
                                                       const std::filesystem::path& data_directory);

// Fails if the caller cannot tell whether `data_directory` has a roster from a peer.
Result<> check_received_roster_access(const std::filesystem::path& data_directory);

// Returns the last version accepted in `data_directory`, or 0. Fails if `roster` is a rollback.
Result<uint64_t> check_accepted_version(const Roster& roster,
                                        const std::filesystem::path& roster_file,
                                        const std::filesystem::path& data_directory);

// Fails if the manager of `data_directory` would refuse the roster of `membership`, because it has
// received a different one of that version from a peer.
Result<> check_received_roster(const Membership& membership,
                               const std::filesystem::path& roster_file,
                               const std::filesystem::path& data_directory);

class RosterLoader {
 public:
  // Loads the roster, and from then on reloads it when one of the files changes. `data_directory`
  // must exist. The loader must live as long as `loop` runs.
  static Result<std::unique_ptr<RosterLoader>> create(EventLoop& loop, const RosterConfig& config,
                                                      Asn local_asn,
                                                      const std::filesystem::path& data_directory);

  // The roster always lists the local member.
  RosterHolder& get_holder() { return holder_; }
  Signer& get_signer() { return signer_; }
  const RosterConfig& get_config() const { return config_; }
  const AllianceTrust& get_trust() const { return installed_.trust; }
  // Returns the earlier version if the roster file changed while no manager ran, and otherwise 0.
  uint64_t get_replaced_version() const { return replaced_version_; }

  const std::shared_ptr<const KeyRotation>& get_key_rotation() const {
    return installed_.key_rotation;
  }
  // Fails if the other members refuse what this manager signs.
  Result<> check_signing_key() const;
  // Signs with `key` whenever it is valid, instead of the oldest valid key.
  void prefer_signing_key(const PublicKey& key);
  // Returns every key of the signing key file: the retired and revoked ones, and then those with a
  // private half, oldest first.
  std::vector<PublicKey> list_own_keys() const;
  // `handler` runs whenever the signer's key or the member's other keys may have changed.
  void add_signer_handler(std::function<void()> handler) {
    signer_handlers_.push_back(std::move(handler));
  }
  // `handler` runs after each successful reload.
  void add_reload_handler(std::function<void()> handler) {
    reload_handlers_.push_back(std::move(handler));
  }

  using ReadExecutor =
      std::function<void(std::function<void()> work, std::function<void()> on_done)>;
  // Replaces EventLoop::run_blocking() for reading and verifying rosters, so that a removal does
  // not wait for a stalled write.
  void set_read_executor(ReadExecutor executor) { run_read_ = std::move(executor); }

  // For SIGHUP. Works in the background; a failure is logged and changes nothing. `on_loaded` runs
  // after a success.
  void reload(std::function<void()> on_loaded = nullptr);

  // The installed roster, or a newer one from a peer. The holder notifies of each change.
  const SignedRoster& get_newest_roster() const { return *newest_; }
  uint64_t get_newest_version() const { return newest_->roster.get_version(); }

  // Stores the roster file `text` and applies it or its revocations, if it has the quorum's
  // signatures and is the newest. `on_done` runs after that, also for an invalid roster.
  void receive_roster(std::string text, const NodeId& sender, std::function<void()> on_done);

 private:
  RosterLoader(EventLoop& loop, RosterConfig config, Asn local_asn,
               std::filesystem::path data_directory, const Membership& membership);

  void poll_files();
  void start_roster_write();
  void apply_membership(const Result<Membership>& membership);
  void start_version_write();
  void handle_version_write(const Result<>& result);
  void keep_if_newest(Result<SignedRoster> roster);
  void update_holder();
  void update_signer();

  EventLoop& loop_;
  ReadExecutor run_read_ = std::bind_front(&EventLoop::run_blocking, &loop_);
  const RosterConfig config_;
  const Asn local_asn_;
  const std::filesystem::path data_directory_;
  Membership installed_;
  std::shared_ptr<const SignedRoster> newest_;
  // The versions of the roster that is installed, by either means, and of `newest_`.
  std::pair<uint64_t, uint64_t> applied_versions_;
  uint64_t replaced_version_ = 0;
  std::shared_ptr<const SignedRoster> unstored_roster_;  // From a peer; each poll tries again.
  bool is_writing_roster_ = false;
  bool has_roster_write_failed_ = false;
  std::optional<PublicKey> preferred_key_;
  std::vector<std::function<void()>> reload_handlers_;
  std::vector<std::function<void()>> signer_handlers_;
  RosterHolder holder_;
  Ed25519Signer signer_;
  std::string file_fingerprint_;
  Timer poll_timer_;
};

}  // namespace bifrost
