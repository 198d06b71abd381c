#include "trace/shared_keys.h"

namespace bifrost {
namespace {

// A step takes about 2 ms, and 1,000 members take just over a second.
constexpr int kKeysPerStep = 16;
constexpr Duration kKeyStepInterval = 20ms;

}  // namespace

void SharedKeys::prepare_keys(const std::shared_ptr<const Roster>& roster) {
  decltype(keys_) previous_keys = std::exchange(keys_, {});
  for (const Member& member : roster->get_members()) {
    for (const PublicKey& key : member.signing_keys) keys_.insert(previous_keys.extract(key));
  }
  timer_ = loop_.schedule(kKeyStepInterval, [this, roster] { derive_next_keys(roster, 0); });
}

void SharedKeys::derive_next_keys(const std::shared_ptr<const Roster>& roster,
                                  size_t member_index) {
  const std::vector<Member>& members = roster->get_members();
  for (int derived_count = 0; member_index < members.size(); ++member_index) {
    if (derived_count >= kKeysPerStep) {
      timer_ =
          loop_.schedule(kKeyStepInterval, [=, this] { derive_next_keys(roster, member_index); });
      return;
    }
    for (const PublicKey& key : members[member_index].signing_keys) {
      derived_count += keys_.contains(key) ? 0 : 1;
      get_key(key);
    }
  }
}

std::optional<SharedKey> SharedKeys::get_key(const PublicKey& peer_key) {
  const PublicKey own_key = signer_.get_public_key();
  if (std::exchange(own_key_, own_key) != own_key) keys_.clear();
  const auto [entry, is_new] = keys_.try_emplace(peer_key);
  if (is_new) entry->second = signer_.derive_shared_key(peer_key);
  return entry->second;
}

}  // namespace bifrost
