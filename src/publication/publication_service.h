// The parts of a manager that publish its member's prefixes and keys and validate the others',
// connected to each other.
#pragma once

#include "publication/api_prefix_list.h"
#include "publication/bmp_station.h"
#include "publication/key_rotator.h"
#include "publication/membership_audit.h"
#include "publication/prefix_audit.h"
#include "publication/prefix_authority.h"
#include "publication/prefix_listing.h"
#include "publication/publication_store.h"
#include "publication/rtr_client.h"
#include "publication/signature_renewer.h"
#include "roster/roster_exchange.h"
#include "rpc/tls_transport.h"
#include "store/register_replica.h"

namespace bifrost {

// Each of these outlives the service, which lives as long as `loop` runs.
struct PublicationEnvironment {
  AsioLoop& loop;
  BackgroundExecutor run_in_background;
  TlsTransport& transport;
  RosterLoader& loader;
  const RosterExchange& roster_exchange;
  RegisterReplica& registers;
  EventLog& log;
  Requester& requester;
};

class PublicationService {
 public:
  // Construct before the registers start. The stored prefixes and keys apply when it returns.
  PublicationService(const PublicationEnvironment& environment, RpkiConfig rpki, BmpConfig bmp,
                     const std::filesystem::path& data_directory);
  // Connects to the RPKI caches, and listens for routers.
  Result<> start();

  const PublicationEnvironment& get_environment() const { return environment_; }
  PrefixAuthority& get_authority() { return authority_; }
  ApiPrefixList& get_api_prefixes() { return api_prefixes_; }
  KeyRotator& get_key_rotator() { return rotator_; }
  VersionSurvey& get_survey() { return survey_; }
  MembershipAudit& get_audit() { return audit_; }
  PrefixAudit& get_prefix_audit() { return prefix_audit_; }
  const BmpStation& get_bmp_station() const { return bmp_; }
  // Returns null without an RPKI cache in the configuration.
  const RpkiStatus* get_rpki_status() const { return rtr_ ? &rtr_->get_status() : nullptr; }

  Result<PrefixSnapshot> take_snapshot(Asn asn) const;
  // `on_done` runs once this manager applies the API's changes so far, or after 10 s.
  void wait_until_applied(std::function<void()> on_done);

 private:
  void notify_waiters();
  void finish_catch_up();
  // `synchronized_duration` is how long the publications and ROAs have been complete so far.
  void poll_catch_up(TimePoint deadline, Duration synchronized_duration);

  const PublicationEnvironment environment_;
  PublicationExchange exchange_;
  PublicationStore store_;
  std::unique_ptr<RtrClient> rtr_;
  PrefixAuthority authority_;
  MembershipAudit audit_;
  PrefixAudit prefix_audit_;
  ApiPrefixList api_prefixes_;
  VersionSurvey survey_;
  KeyRotator rotator_;
  SignatureRenewer renewer_;
  BmpStation bmp_;
  std::multimap<TimePoint, std::function<void()>> waiters_;  // By deadline.
  Timer waiter_timer_;
  uint64_t catch_up_version_ = 0;  // The newest roster at the latest poll.
  Timer catch_up_timer_;
};

}  // namespace bifrost
