// A manager takes an enforcer's register only with the member's signature, so a register must not
// keep the signature of a key that is being replaced. This checks every register after a start or a
// change of the keys, and each new one, and signs those again. The replica passes them on.
//
// An enforcer can miss that, and a rotation need not wait for it: a manager's first read of an
// enforcer also accepts the earlier keys that its signing key file lists.
#pragma once

#include "publication/coalescing_task.h"
#include "roster/roster_loader.h"
#include "store/register_replica.h"

namespace bifrost {

class SignatureRenewer {
 public:
  // Construct before `registers` starts. The renewer must live as long as `loop` runs.
  SignatureRenewer(EventLoop& loop, RosterLoader& loader, RegisterReplica& registers,
                   Asn local_asn);

 private:
  void update_keys();
  void renew_signatures();
  bool is_signed_by_any(const std::vector<PublicKey>& keys, const std::string& content,
                        const std::string& signature) const;

  RosterLoader& loader_;
  RegisterReplica& registers_;
  const Asn local_asn_;
  std::vector<PublicKey> known_keys_;
  // The key in use, and the valid keys that it does not replace. Empty if it is not valid.
  std::vector<PublicKey> current_keys_;
  bool has_new_keys_ = false;
  uint64_t checked_change_number_ = 0;
  CoalescingTask task_;
};

}  // namespace bifrost
