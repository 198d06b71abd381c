#include "publication/key_rotator.h"

#include <spdlog/spdlog.h>

#include "common/recent_warnings.h"

namespace bifrost {
namespace {

constexpr Duration kMinReleaseCheckInterval = 1s;
constexpr Duration kMaxReleaseCheckInterval = 60s;
constexpr Duration kAdoptionPollInterval = 100ms;
// The holder of an exposed key must not be able to delay its revocation further.
constexpr Duration kAdoptionTimeout = 10s;

}  // namespace

KeyRotator::KeyRotator(EventLoop& loop, RosterLoader& loader, const TlsTransport& transport,
                       PublicationExchange& exchange, const ApiPrefixList& api_prefixes,
                       VersionSurvey& survey, RevocationHandler revoke_certificates)
    : loop_(loop),
      loader_(loader),
      transport_(transport),
      exchange_(exchange),
      api_prefixes_(api_prefixes),
      survey_(survey),
      revoke_certificates_(std::move(revoke_certificates)) {
  loader.add_reload_handler([this] { start_rotation(false); });
  start_rotation(true);
}

void KeyRotator::start_rotation(bool has_loaded_certificates) {
  const std::shared_ptr<const KeyRotation>& rotation = loader_.get_key_rotation();
  // Repeated, because a roster from before a restore may have lacked the CA.
  rotation ? publish_keys(rotation->addition) : clear_warning("key_publication");
  if (rotation && rotation_ && rotation->new_key == rotation_->new_key) return;
  const Publication* revocation = exchange_.find_own_publication(kRevokedKeysSource);
  const bool is_complete = rotation && revocation != nullptr &&
                           revocation->message.payload() == rotation->revocation.payload();
  // The key file is polled, but the certificates change only at a reload. The rotation lacks the
  // serial number of a loaded certificate that was renewed since.
  if (rotation &&
      ((!has_loaded_certificates && !is_complete) ||
       rotation->revocation_list.serial_numbers.contains(transport_.get_own_serial_number()))) {
    return;
  }
  rotation_ = rotation;
  key_timer_.cancel();
  ready_members_.clear();
  check_interval_ = kMinReleaseCheckInterval;
  clear_warning("key_rotation");
  if (!rotation_) return certificate_timer_.cancel();
  if (is_complete) {
    loader_.prefer_signing_key(rotation_->new_key);
    return revoke_certificates_(rotation_->revocation_list, false);
  }
  spdlog::info("rotating the node keys; the previous ones are revoked in {} s",
               rotation_->grace_period / 1s);
  key_timer_ = loop_.schedule(rotation_->grace_period / 2, [this] { switch_key_if_supported(); });
  certificate_timer_ = loop_.schedule(
      rotation_->grace_period, [this] { revoke_certificates_(rotation_->revocation_list, true); });
}

// A member of an earlier release would refuse this member's requests and answers.
void KeyRotator::switch_key_if_supported() {
  if (!revokes_valid_roster_key()) return switch_key();
  survey_.fetch_versions([this, rotation = rotation_](const MemberVersions& versions) {
    if (rotation != rotation_) return;
    const std::optional<std::string> reason = find_deferral_reason(versions);
    if (!reason) return switch_key();
    set_warning("key_rotation",
                fmt::format("the previous signing key stays in use, because {}; after an exposure, "
                            "run `bifrost member retire-keys` and change the roster",
                            *reason));
    key_timer_ = loop_.schedule(check_interval_, [this] { switch_key_if_supported(); });
    check_interval_ = std::min(2 * check_interval_, kMaxReleaseCheckInterval);
  });
}

void KeyRotator::switch_key() {
  clear_warning("key_rotation");
  loader_.prefer_signing_key(rotation_->new_key);
  key_timer_ = loop_.schedule(rotation_->grace_period / 2,
                              [this] { revoke_keys(loop_.now() + kAdoptionTimeout); });
}

// A restored member adopts the other members' copy of its prefix list only under a valid key.
void KeyRotator::revoke_keys(TimePoint deadline) {
  if (!api_prefixes_.awaits_adoption() || loop_.now() >= deadline)
    return publish_keys(rotation_->revocation);
  key_timer_ = loop_.schedule(kAdoptionPollInterval, [this, deadline] { revoke_keys(deadline); });
}

// Updates `ready_members_` from `versions`. Returns nullopt if it contains every member.
std::optional<std::string> KeyRotator::find_deferral_reason(const MemberVersions& versions) {
  std::optional<std::string> reason;
  for (const MemberFailure& failure : versions.failures) {
    if (!ready_members_.contains(failure.asn))
      reason = fmt::format("{} has not reported its release", failure.asn);
  }
  for (const auto& [asn, answer] : versions.answers) {
    // The roster version would be that of the one replica which has answered.
    if (answer.release.empty()) {
      ready_members_.erase(asn);
      reason = fmt::format("the release of {} knows only the roster's keys", asn);
    } else if (!answer.has_disconnected_replica) {
      ready_members_.insert(asn);
    } else if (!ready_members_.contains(asn)) {
      reason = fmt::format("a manager of {} is down, and its release is unknown", asn);
    }
  }
  return reason;
}

// An earlier release accepts only the roster's keys, so no member can depend on another key.
bool KeyRotator::revokes_valid_roster_key() const {
  const RosterHolder& holder = loader_.get_holder();
  return std::ranges::any_of(rotation_->revoked_keys, [&](const PublicKey& key) {
    return has_own_key(*holder.get_base(), key) && has_own_key(*holder.get(), key);
  });
}

bool KeyRotator::has_own_key(const Roster& roster, const PublicKey& key) const {
  const Member* member = roster.find_member(exchange_.get_local_node().asn);
  return member != nullptr && std::ranges::count(member->signing_keys, key) > 0;
}

void KeyRotator::publish_keys(const wire::Signed& message) {
  const Result<> result = exchange_.publish_keys(message);
  if (result) return clear_warning("key_publication");
  set_warning("key_publication", "cannot rotate the signing key: " + result.error().message);
}

}  // namespace bifrost
