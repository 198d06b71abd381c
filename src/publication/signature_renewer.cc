#include "publication/signature_renewer.h"

#include <algorithm>

namespace bifrost {
namespace {

// A batch takes a few milliseconds of the event loop.
constexpr size_t kRenewalBatchSize = 32;
constexpr Duration kRenewalInterval = 5ms;

}  // namespace

SignatureRenewer::SignatureRenewer(EventLoop& loop, RosterLoader& loader,
                                   RegisterReplica& registers, Asn local_asn)
    : loader_(loader),
      registers_(registers),
      local_asn_(local_asn),
      task_(loop, kRenewalInterval, [this](const auto& on_done) {
        renew_signatures();
        on_done();
      }) {
  loader.add_signer_handler([this] { update_keys(); });
  registers.subscribe("", [this](auto) { task_.request_run(); });
  registers.set_first_read_verifier([this](const std::string& content, const auto& signature) {
    return is_signed_by_any(known_keys_, content, signature);
  });
  update_keys();
}

void SignatureRenewer::update_keys() {
  std::vector<PublicKey> known_keys = loader_.list_own_keys();
  const PublicKey key_in_use = loader_.get_signer().get_public_key();
  const auto roster = loader_.get_holder().get();
  const std::vector<PublicKey>& valid_keys = roster->find_member(local_asn_)->signing_keys;
  std::vector<PublicKey> current_keys;
  if (std::ranges::count(valid_keys, key_in_use) > 0) {
    current_keys = {key_in_use};
    const auto later_keys = std::ranges::find(known_keys, key_in_use);
    std::ranges::copy_if(valid_keys, std::back_inserter(current_keys), [&](const PublicKey& key) {
      return std::ranges::find(known_keys, key) > later_keys;
    });
  }
  if (known_keys == known_keys_ && current_keys == current_keys_) return;
  known_keys_ = std::move(known_keys);
  current_keys_ = std::move(current_keys);
  has_new_keys_ = true;
  task_.request_run();
}

void SignatureRenewer::renew_signatures() {
  if (std::exchange(has_new_keys_, false)) {
    checked_change_number_ = 0;
    registers_.verify_rejected_registers();
  }
  if (current_keys_.empty()) return;
  const auto& changes = registers_.get_changes();
  for (size_t count = 0; count < kRenewalBatchSize; ++count) {
    const auto change = changes.upper_bound(checked_change_number_);
    if (change == changes.end()) return;
    checked_change_number_ = change->first;
    const wire::Register& entry = *change->second.entry;
    if (!is_signed_by_any(current_keys_, serialize_register_content(entry), entry.signature()))
      registers_.sign_again(entry);
  }
  task_.request_run();
}

bool SignatureRenewer::is_signed_by_any(const std::vector<PublicKey>& keys,
                                        const std::string& content,
                                        const std::string& signature) const {
  const std::string hash = hash_payload(SignatureDomain::kRegister, local_asn_, content);
  return std::ranges::any_of(
      keys, [&](const PublicKey& key) { return verify_bytes(key, hash, signature); });
}

}  // namespace bifrost
