#include "publication/publication_service.h"

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr Duration kApplyTimeout = 10s;
constexpr Duration kApplyPollInterval = 10ms;
constexpr Duration kCatchUpPollInterval = 100ms;

RtrEnvironment make_rtr_environment(const PublicationEnvironment& environment) {
  return {environment.loop, environment.run_in_background,
          [&loop = environment.loop](const Endpoint& cache) { return connect_tcp(loop, cache); }};
}

}  // namespace

PublicationService::PublicationService(const PublicationEnvironment& environment, RpkiConfig rpki,
                                       BmpConfig bmp, const std::filesystem::path& data_directory)
    : environment_(environment),
      exchange_(environment.loop, environment.transport, environment.loader.get_holder(),
                environment.loader.get_signer()),
      store_(environment.loop, exchange_, data_directory / "publications.sqlite"),
      rtr_(rpki.caches.empty()
               ? nullptr
               : std::make_unique<RtrClient>(make_rtr_environment(environment), std::move(rpki),
                                             data_directory / "roas")),
      authority_(environment.loop, environment.run_in_background, environment.loader.get_holder(),
                 exchange_, rtr_ ? rtr_->get_roas() : nullptr),
      audit_(environment.loop, environment.log, environment.loader,
             environment.transport.get_local_node()),
      prefix_audit_(environment.loop, environment.registers, environment.log,
                    environment.loader.get_holder(), environment.transport.get_local_node()),
      api_prefixes_(environment.loop, environment.run_in_background, environment.registers,
                    std::bind_front(&RegisterReplica::has_quorum, &environment.registers),
                    exchange_),
      survey_(environment.loop, environment.requester),
      rotator_(environment.loop, environment.loader, environment.transport, exchange_,
               api_prefixes_, survey_,
               [this](const RevocationList& list, bool is_new) {
                 environment_.transport.add_revocation_list(list);
                 if (is_new) audit_.record_revocations(list);
               }),
      renewer_(environment.loop, environment.loader, environment.registers,
               environment.transport.get_local_node().asn),
      bmp_(environment.loop, environment.run_in_background, std::move(bmp),
           environment.loader.get_holder(), exchange_) {
  RosterHolder& holder = environment.loader.get_holder();
  const auto roster = holder.get_base();
  // A roster that installed itself is lost with the disk. One that was just installed is current.
  const bool may_be_outdated = environment.loader.get_config().auto_install &&
                               environment.loader.get_replaced_version() == 0;
  if (rtr_ || may_be_outdated ||
      std::ranges::any_of(roster->get_members(), &Member::has_publication_rights)) {
    PublishedState state = holder.get_published_state();
    state.is_incomplete = true;
    state.uses_rpki = rtr_ != nullptr;
    state.start_version = may_be_outdated ? roster->get_version() : 0;
    holder.set_published_state(std::move(state));
    // By then, a lease that no informed replica renews has expired.
    poll_catch_up(environment.loop.now() + kMaxRuleLifetime, 0s);
  }
}

void PublicationService::finish_catch_up() {
  RosterHolder& roster = environment_.loader.get_holder();
  PublishedState state = roster.get_published_state();
  state.is_incomplete = false;
  roster.set_published_state(std::move(state));
}

void PublicationService::poll_catch_up(TimePoint deadline, Duration synchronized_duration) {
  // A new roster can make further publications valid, which the peers then send again.
  const uint64_t version = environment_.loader.get_newest_version();
  const bool is_synchronized = std::exchange(catch_up_version_, version) == version &&
                               exchange_.is_synchronized() &&
                               (!rtr_ || rtr_->get_status().connected_cache);
  if ((is_synchronized && synchronized_duration >= kAnnouncementTimeout &&
       authority_.is_current()) ||
      environment_.loop.now() >= deadline) {
    return finish_catch_up();
  }
  catch_up_timer_ = environment_.loop.schedule(
      kCatchUpPollInterval,
      std::bind_front(&PublicationService::poll_catch_up, this, deadline,
                      is_synchronized ? synchronized_duration + kCatchUpPollInterval : 0s));
}

Result<> PublicationService::start() {
  set_rpki_failure_gauge(false);
  if (rtr_) rtr_->start(std::bind_front(&PrefixAuthority::set_roas, &authority_));
  return bmp_.start_listening();
}

Result<PrefixSnapshot> PublicationService::take_snapshot(Asn asn) const {
  PrefixSnapshot snapshot{environment_.loader.get_holder().get(), asn, authority_.get_roas()};
  if (snapshot.roster->find_member(asn) == nullptr)
    return make_error(ErrorCode::kNotFound, "{} is not in the roster", asn);
  for (const auto& [key, publication] : select_publications(exchange_.get_publications(), asn)) {
    if (!publication.chunks.empty() && key.source != "roster")
      snapshot.sources[key.source] = publication.chunks;
  }
  return snapshot;
}

void PublicationService::wait_until_applied(std::function<void()> on_done) {
  waiters_.emplace(environment_.loop.now() + kApplyTimeout, std::move(on_done));
  notify_waiters();
}

void PublicationService::notify_waiters() {
  const bool is_applied =
      api_prefixes_.is_current() && authority_.is_current(exchange_.get_local_node().asn);
  while (!waiters_.empty() && (is_applied || waiters_.begin()->first <= environment_.loop.now()))
    waiters_.extract(waiters_.begin()).mapped()();
  if (!waiters_.empty())
    waiter_timer_ = environment_.loop.schedule(kApplyPollInterval, [this] { notify_waiters(); });
}

}  // namespace bifrost
