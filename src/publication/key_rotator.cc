#include "publication/key_rotator.h"

#include <spdlog/spdlog.h>

#include "common/recent_warnings.h"

namespace bifrost {
namespace {

constexpr Duration kReleaseCheckInterval = 60s;

}  // namespace

KeyRotator::KeyRotator(EventLoop& loop, RosterLoader& loader, PublicationExchange& exchange,
                       VersionSurvey& survey, RevocationHandler revoke_certificates)
    : loop_(loop),
      loader_(loader),
      exchange_(exchange),
      survey_(survey),
      revoke_certificates_(std::move(revoke_certificates)) {
  loader.add_reload_handler([this] { start_rotation(); });
  start_rotation();
}

void KeyRotator::start_rotation() {
  const std::shared_ptr<const KeyRotation>& rotation = loader_.get_key_rotation();
  if (rotation && rotation_ && rotation->new_key == rotation_->new_key) return;
  rotation_ = rotation;
  key_timer_.cancel();
  clear_warning("key_rotation");
  if (!rotation_) return certificate_timer_.cancel();
  publish_keys(rotation_->addition);
  const Publication* revocation = exchange_.find_own_publication(kRevokedKeysSource);
  if (revocation != nullptr && revocation->message.payload() == rotation_->revocation.payload()) {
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
  survey_.fetch_versions([this, rotation = rotation_](const MemberVersions& versions) {
    if (rotation != rotation_) return;
    const auto old_member = std::ranges::find_if(
        versions.answers, [](const auto& answer) { return answer.second.release.empty(); });
    if (old_member != versions.answers.end() && !is_new_key_in_roster()) {
      set_warning("key_rotation",
                  fmt::format("the previous signing key stays in use, because the release of {} "
                              "knows only the roster's keys; send member.toml to the roster's "
                              "maintainer, or wait for that member's upgrade",
                              old_member->first));
      key_timer_ = loop_.schedule(kReleaseCheckInterval, [this] { switch_key_if_supported(); });
      return;
    }
    clear_warning("key_rotation");
    loader_.prefer_signing_key(rotation_->new_key);
    key_timer_ = loop_.schedule(rotation_->grace_period / 2,
                                [this] { publish_keys(rotation_->revocation); });
  });
}

bool KeyRotator::is_new_key_in_roster() const {
  const auto roster = loader_.get_holder().get_base();
  const Member* member = roster->find_member(exchange_.get_local_node().asn);
  return member != nullptr && std::ranges::count(member->signing_keys, rotation_->new_key) > 0;
}

void KeyRotator::publish_keys(const wire::Signed& message) {
  if (const Result<> result = exchange_.publish_keys(message); !result)
    set_warning("key_rotation", "cannot rotate the signing key: " + result.error().message);
}

}  // namespace bifrost
