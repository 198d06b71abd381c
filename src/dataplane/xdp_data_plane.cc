#include "dataplane/xdp_data_plane.h"

namespace bifrost {
namespace {

constexpr Duration kXdpRetryInterval = 1s;
// The programs read a clock that lags by at most one timer tick.
constexpr Duration kXdpRemovalDelay = 100ms;

}  // namespace

DataPlaneTraits XdpDataPlane::get_traits() const {
  DataPlaneTraits traits{.removal_delay = kXdpRemovalDelay,
                         .features = kAllRuleFeatures,
                         .hidden_drop_directions = {wire::DIRECTION_OUT}};
  if (!config_.uses_tc_ingress) traits.hidden_drop_directions.insert(wire::DIRECTION_IN);
  return traits;
}

void XdpDataPlane::start(AvailabilityHandler on_change) {
  on_change_ = std::move(on_change);
  connect_limiter();
}

void XdpDataPlane::connect_limiter() {
  run_operation(
      [this]() -> Result<> {
        if (!limiter_) {
          BIFROST_ASSIGN(limiter_, XdpLimiter::create(config_));
        }
        return attach_links();
      },
      [this](const Result<>& result) { result ? on_change_({}) : handle_outage(result.error()); });
}

void XdpDataPlane::set_links(std::map<LinkId, XdpLink> links) {
  link_ids_ = list_link_ids(links);
  run_operation(
      [this, links = std::move(links)]() -> Result<> {
        config_.links = links;
        if (!limiter_) return make_error(ErrorCode::kUnavailable, "the programs are not loaded");
        return limiter_->set_links(links).and_then([&] { return attach_links(); });
      },
      [this](const Result<>& result) { result ? on_change_({}) : handle_outage(result.error()); });
}

// An unavailable back end receives no removal, so a revoked rule would last until its expiry. The
// listing removes the rules of the hooks that are lost, and the others keep the back end available.
Result<> XdpDataPlane::attach_links() {
  Result<> result = limiter_->attach_links();
  return limiter_->has_rules() ? Result<>() : result;
}

void XdpDataPlane::set_rule(const Rule& rule, Callback on_done) {
  run_operation([this, rule] { return limiter_->set_rule(rule); }, std::move(on_done));
}

void XdpDataPlane::remove_rule(const RuleMatch& match, Callback on_done) {
  run_operation([this, match] { return limiter_->remove_rule(match); }, std::move(on_done));
}

void XdpDataPlane::list_rules(ListCallback on_done) {
  const auto rules = std::make_shared<std::vector<Rule>>();
  const auto warnings = std::make_shared<std::vector<std::string>>();
  const auto ended_counts = std::make_shared<DropCounts>();
  run_operation(
      [this, rules, warnings, ended_counts, now = loop_.now()]() -> Result<> {
        BIFROST_TRY(attach_links());
        *warnings = limiter_->list_warnings();
        BIFROST_ASSIGN(*rules, limiter_->list_rules(now));
        *ended_counts = limiter_->get_ended_drop_counts();
        return {};
      },
      [this, rules, warnings, ended_counts, on_done = std::move(on_done)](const Result<>& result) {
        if (!result) return handle_outage(result.error());
        ended_drop_counts_ = std::move(*ended_counts);
        on_done(*rules);
        if (std::exchange(warnings_, *warnings) != *warnings) on_change_({});
      });
}

void XdpDataPlane::run_operation(std::function<Result<>()> work, Callback on_done) {
  const auto result = std::make_shared<Result<>>();
  loop_.run_blocking([result, work = std::move(work)] { *result = work(); },
                     [this, result, on_done = std::move(on_done), outage_count = outage_count_] {
                       if (outage_count == outage_count_) on_done(*result);
                     });
}

void XdpDataPlane::handle_outage(const Error& cause) {
  ++outage_count_;
  retry_timer_ = loop_.schedule(kXdpRetryInterval, [this] { connect_limiter(); });
  on_change_(tl::make_unexpected(cause));
}

}  // namespace bifrost
