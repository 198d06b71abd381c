// Carries out the rotation that the signing key file describes. It publishes the new key at once.
// The grace period starts at a reload or start with a certificate that the rotation does not
// revoke. It signs with the new key after half of that period, and revokes the earlier signing keys
// and node certificates at its end. No message is therefore signed with a key that its receiver
// lacks. A key of the roster stays in use until every member has reported that all of its managers
// accept published keys.
#pragma once

#include <set>

#include "publication/api_prefix_list.h"
#include "publication/publication_exchange.h"
#include "publication/version_survey.h"
#include "roster/roster_loader.h"
#include "rpc/tls_transport.h"

namespace bifrost {

class KeyRotator {
 public:
  // `is_new` is false if an earlier process or another replica has applied `list`.
  using RevocationHandler = std::function<void(const RevocationList& list, bool is_new)>;

  KeyRotator(EventLoop& loop, RosterLoader& loader, const TlsTransport& transport,
             PublicationExchange& exchange, const ApiPrefixList& api_prefixes,
             VersionSurvey& survey, RevocationHandler revoke_certificates);

  // Call once an operator's reload has read the certificates and the key file.
  void handle_reload() { start_rotation(true); }

 private:
  void start_rotation(bool has_loaded_certificates);
  void revoke_keys(TimePoint deadline);
  void switch_key_if_supported();
  void publish_keys(const wire::Signed& message);
  void switch_key();
  std::optional<std::string> find_deferral_reason(const MemberVersions& versions);
  bool revokes_valid_roster_key() const;
  bool has_own_key(const Roster& roster, const PublicKey& key) const;

  EventLoop& loop_;
  RosterLoader& loader_;
  const TlsTransport& transport_;
  PublicationExchange& exchange_;
  const ApiPrefixList& api_prefixes_;
  VersionSurvey& survey_;
  RevocationHandler revoke_certificates_;
  std::shared_ptr<const KeyRotation> rotation_;  // The latest one that has started.
  // Their latest answer shows that they accept the new key. Empty after a restart.
  std::set<Asn> ready_members_;
  Duration check_interval_{};
  Timer key_timer_;
  Timer certificate_timer_;
};

}  // namespace bifrost
