// Caches the keys that the local member shares with each other member. A large alliance derives
// them in advance, because a first survey would otherwise cost more than signatures do.
#pragma once

#include <map>

#include "common/event_loop.h"
#include "roster/signature.h"

namespace bifrost {

class SharedKeys {
 public:
  SharedKeys(EventLoop& loop, const Signer& signer) : loop_(loop), signer_(signer) {}

  // Forgets the keys that `roster` lacks, and derives its new ones in short steps.
  void prepare_keys(const std::shared_ptr<const Roster>& roster);

  PublicKey get_public_key() const { return signer_.get_public_key(); }
  // `peer_key` is in the roster, which bounds the cache. Returns nullopt if it is invalid.
  std::optional<SharedKey> get_key(const PublicKey& peer_key);

 private:
  void derive_next_keys(const std::shared_ptr<const Roster>& roster, size_t member_index);

  EventLoop& loop_;
  const Signer& signer_;
  PublicKey own_key_;  // That `keys_` were derived with.
  std::map<PublicKey, std::optional<SharedKey>> keys_;
  Timer timer_;
};

}  // namespace bifrost
