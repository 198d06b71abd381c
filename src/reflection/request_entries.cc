#include "reflection/request_entries.h"

#include <ranges>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr double kMinLengthFraction = 0.1;
// If the common lengths cover less, the requests are as irregular as real queries.
constexpr double kMinRegularFraction = 0.5;
constexpr size_t kMinOtherRequestCount = 2;
constexpr double kMinRequestPps = 5;
constexpr double kMinPeakFraction = 0.01;
// Requests that the member has sent are listed only above this multiple of the victim's own.
constexpr double kMinOwnRiseFactor = 4;
constexpr Duration kCrossingHoldTime = 10min;
// While neither a count nor a drop counter is available.
constexpr Duration kMaxUncountedTime = 10min;
// A rule's first drops are reported within this time.
constexpr Duration kMaxDropReportDelay = 20s;
// Two probes and a drop counter measure the victim's queries over different intervals.
constexpr double kOwnQueryMarginFactor = 2;
// Stands for the lengths of an inherited sign. No UDP packet has it.
constexpr uint16_t kUnknownRequestLength = 0;

using Requests = std::vector<EnteredRequest>;

bool is_sent(const EnteredRequest& request) {
  return request.origin >= SampleOrigin::kSent;
}

uint16_t get_request_length(const EnteredRequest& request) {
  return request.sample.input.get_upper_layer_length();
}

bool targets_reflectors(const Requests& requests, const ReflectorSet& reflectors) {
  std::set<IpAddress> targets;
  for (const EnteredRequest& request : requests) {
    if (const IpAddress address = request.sample.input.get_destination();
        reflectors.contains(address))
      targets.insert(address);
  }
  // Several spoofers may divide a few reflectors among them.
  return targets.size() >= std::clamp<size_t>(reflectors.size() / 4, 1, kMinReflectorCount);
}

std::optional<Confirmation> confirm_requests(const LinkConfirmer& confirmer,
                                             const DirectedLink& link, const Requests& requests) {
  std::vector<uint64_t> hashes;
  for (const EnteredRequest& request : requests) hashes.push_back(request.input_hash);
  return confirmer.confirm_link(link, hashes);
}

// Returns the requests of each common length that go to the reflectors, or nothing if those are too
// few of `requests`. Those of `known_lengths` are known to go there.
std::vector<Requests> group_by_length(const Requests& requests, const ReflectorSet& reflectors,
                                      const std::set<uint16_t>& known_lengths) {
  std::map<uint16_t, Requests> by_length;
  for (const EnteredRequest& request : requests)
    by_length[get_request_length(request)].push_back(request);
  std::vector<Requests> groups;
  double covered_fraction = 0;
  for (auto& [length, group] : by_length) {
    const double fraction = double(group.size()) / double(requests.size());
    if (fraction < kMinLengthFraction) continue;
    if (!known_lengths.contains(length) && !targets_reflectors(group, reflectors)) continue;
    covered_fraction += fraction;
    groups.push_back(std::move(group));
  }
  if (covered_fraction < kMinRegularFraction) groups.clear();
  return groups;
}

const wire::RateReport* find_rule_rates(const RequestOutcome& outcome, const LinkObservation& link,
                                        const TrafficFilter& rule) {
  const size_t index = std::ranges::find(*outcome.filters, rule) - outcome.filters->begin();
  return index < std::min(outcome.filters->size(), link.rates.size()) ? &link.rates[index]
                                                                      : nullptr;
}

// True if the probes of the victim's member have counted `rule` on each of its listed customer
// links.
bool has_own_counts(const RequestOutcome& outcome, const TrafficFilter& rule) {
  const MemberObservation* member = outcome.result->find_member(outcome.result->get_origin());
  return member != nullptr && std::ranges::all_of(member->links, [&](const LinkObservation& link) {
           const wire::RateReport* rates = find_rule_rates(outcome, link, rule);
           return link.kind != wire::LINK_KIND_CUSTOMER || !link.is_inbound() ||
                  (rates != nullptr && rates->is_exact());
         });
}

// Returns an upper bound on the rate of the victim's own queries that match `rule`.
double bound_own_query_pps(const RequestOutcome& outcome, const TrafficFilter& rule) {
  const MemberObservation* member = outcome.result->find_member(outcome.result->get_origin());
  if (member == nullptr) return 0;
  double pps = 0;
  for (const LinkObservation& link : member->links) {
    if (link.kind != wire::LINK_KIND_CUSTOMER || !link.is_inbound()) continue;
    if (const wire::RateReport* rates = find_rule_rates(outcome, link, rule))
      pps += std::max<double>(rates->offered_pps(), rates->peak_pps());
  }
  return kOwnQueryMarginFactor * pps;
}

// A rule may drop the packets before the probe counts them. Drops of up to `own_pps` are no sign of
// forged requests.
void record_drops(const TrackedLease& lease, double own_pps, RequestEntry& entry) {
  if (lease.reported_drop_count == 0 || lease.drop_time <= entry.drop_time) return;
  if (entry.drop_time == TimePoint::min() || lease.reported_drop_count < entry.drop_count ||
      double(lease.reported_drop_count - entry.drop_count) >=
          own_pps * to_seconds(lease.drop_time - entry.drop_time)) {
    entry.flood_time = std::max(entry.flood_time, lease.drop_time);
  }
  entry.drop_time = lease.drop_time;
  entry.drop_count = lease.reported_drop_count;
}

// True if `outcome` has a current drop counter of `lease`, which is at member `asn`.
bool has_current_drop_count(const TrackedLease& lease, Asn asn, const RequestOutcome& outcome) {
  const auto report = outcome.reports.find(asn);
  // Without a nonce, the responder had no enforcer to ask.
  return report != outcome.reports.end() && !report->second.nonce().empty() &&
         lease.is_in_force() && lease.status->has_dropped_packet_count() &&
         lease.state_time < outcome.query_time - kMaxDropReportDelay;
}

QueryCrossings find_rule_crossings(const DirectedLink& link, const EntryContext& context) {
  return find_query_crossings(context.window, link,
                              context.leases.get_rule_support(link).is_router_wide());
}

auto find_link_entries(auto& entries, const DirectedLink& link) {
  const auto first = entries.lower_bound({link, {}});
  return std::ranges::subrange(first, std::find_if(first, entries.end(), [&](const auto& element) {
                                 return element.first.link != link;
                               }));
}

}  // namespace

bool RequestEntry::is_active(TimePoint now) const {
  return flood_time > count_time - kLimitHoldTime && flood_time > now - kMaxUncountedTime;
}

void RequestEntries::record_outcome(const EntryContext& context) {
  const TimePoint now = context.now;
  record_counts(context);
  const bool has_samples = context.outcome.result->get_sample_count() > 0;
  std::map<LimitKey, wire::RequestRisk> confirmed;
  std::erase_if(entries_, [&](const auto& element) {
    const auto& [key, entry] = element;
    return entry.is_boundary() &&
           (!entry.is_active(now) || context.outcome.sampled_members.contains(key.link.asn) ||
            context.outcome.result->find_member(entry.boundary_asn) != nullptr);
  });
  if (has_samples) {
    const LinkConfirmer confirmer(context.window, {});
    for (const auto& [link, requests] : collect_link_requests(context.window)) {
      if (requests.requests.size() >= kMinGroupSampleCount)
        confirmed.merge(confirm_entries(link, requests, confirmer, context));
      record_other_requests(link, requests, context);
    }
  }
  for (auto& [key, entry] : entries_) {
    const QueryCrossings crossings = find_rule_crossings(key.link, context);
    update_signs(key, crossings.is_crossed, context);
    // Once a rule is found safe, only a sign of real queries or the operator's knowledge ends that.
    const bool was_safe = entry.risk == wire::REQUEST_RISK_NONE;
    wire::RequestRisk risk = entry.risk;
    if (const auto origin_risk = confirmed.find(key); origin_risk != confirmed.end() && !was_safe) {
      risk = std::max(origin_risk->second, context.exit_risk);
      if (!context.queries.are_visible(now) && context.queries.is_complete())
        risk = std::max(risk, wire::REQUEST_RISK_UNSEEN_QUERIES);
      if (!context.queries.is_complete() || (crossings.is_unknown && !is_shared(key.link, now)))
        risk = std::max(risk, wire::REQUEST_RISK_COVERAGE_GAP);
    }
    if (context.exit_risk == wire::REQUEST_RISK_MULTIHOMED)
      risk = std::max(risk, context.exit_risk);
    const wire::RequestRisk link_risk = find_link_risk(key, context);
    // A sign outlasts a gap, and the next driver learns of it only from the risk.
    const bool is_sign_hidden =
        risk == wire::REQUEST_RISK_COVERAGE_GAP && link_risk == wire::REQUEST_RISK_OTHER_REQUESTS;
    entry.risk = is_sign_hidden ? link_risk : std::max(risk, link_risk);
    if (entry.risk != wire::REQUEST_RISK_COVERAGE_GAP)
      entry.is_forgery_proven = entry.risk <= wire::REQUEST_RISK_SHARED_LINK;
  }
  std::erase_if(signs_, [&](const auto& element) {
    return find_link_entries(entries_, element.first).empty() &&
           find_link_entries(recalled_keys_, element.first).empty();
  });
}

void RequestEntries::record_counts(const EntryContext& context) {
  const RequestOutcome& outcome = context.outcome;
  for (auto& [key, entry] : entries_) {
    const LinkObservation* link = outcome.result->find_link(key.link);
    const wire::RateReport* rates = link ? find_rule_rates(outcome, *link, key.rule) : nullptr;
    // An answer omits a link without traffic.
    const bool is_counted =
        link ? rates != nullptr : outcome.result->find_member(key.link.asn) != nullptr;
    // At the victim's member, the customer links may carry the requests themselves.
    const bool has_own_queries =
        is_shared(key.link, context.now) && entry.risk != wire::REQUEST_RISK_SENT_BY_MEMBER;
    // A probe that has not answered leaves the earlier bound in place.
    const double own_pps = entry.own_pps =
        has_own_queries ? std::max(bound_own_query_pps(outcome, key.rule),
                                   has_own_counts(outcome, key.rule) ? 0 : entry.own_pps)
                        : 0;
    const bool lacks_probe = link ? rates == nullptr || link->has_missing_probe() : !is_counted;
    for (const auto& [lease_key, lease] : context.leases.find_link_leases(key.link)) {
      if (lease_key.rule != key.rule) continue;
      record_drops(lease, own_pps, entry);
      if (lacks_probe && has_current_drop_count(lease, key.link.asn, outcome))
        entry.count_time = std::max(entry.count_time, outcome.query_time);
    }
    // The first report of a watch has no rate yet.
    if (!is_counted || (rates != nullptr && !rates->is_exact())) continue;
    const double pps = rates ? rates->offered_pps() : 0;
    entry.peak_pps = std::max(entry.peak_pps, pps);
    const double min_pps = own_pps + std::max(kMinRequestPps, kMinPeakFraction * entry.peak_pps);
    // The requests may take the members of a LAG whose probes are missing.
    if (pps < min_pps && link != nullptr && link->has_missing_probe()) continue;
    entry.count_time = outcome.query_time;
    entry.offered_pps = pps;
    if (entry.offered_pps >= min_pps) {
      entry.flood_time = std::max(entry.flood_time, outcome.query_time);
    } else if (rates != nullptr && rates->peak_pps() >= min_pps) {
      entry.flood_time =
          std::max(entry.flood_time, outcome.query_time - 1ms * rates->peak_age_ms());
    }
  }
}

std::map<LimitKey, wire::RequestRisk> RequestEntries::confirm_entries(
    const DirectedLink& link, const LinkRequests& link_requests, const LinkConfirmer& confirmer,
    const EntryContext& context) {
  const LinkObservation& observation = *link_requests.observation;
  Requests requests = link_requests.requests;
  std::erase_if(requests, is_sent);
  // A packet that enters the victim's own member may be the victim's, on a second link.
  bool is_sent_by_member = link.asn == context.outcome.result->get_origin() &&
                           observation.kind == wire::LINK_KIND_CUSTOMER;
  if (!confirm_requests(confirmer, link, requests)) {
    if (observation.get_offered_pps() <=
        kMinOwnRiseFactor * context.queries.get_normal_pps() + kCeilingMarginPps) {
      return {};
    }
    requests = link_requests.requests;
    is_sent_by_member |= 2 * std::ranges::count_if(requests, is_sent) > std::ssize(requests);
  }
  // After a takeover, the limits leave too few replies to learn the reflectors again.
  std::set<uint16_t> known_lengths;
  for (const auto& [key, entry] : find_link_entries(entries_, link)) {
    if (key.rule.upper_layer_length && entry.is_active(context.now))
      known_lengths.insert(*key.rule.upper_layer_length);
  }
  for (const auto& [key, expiry_time] : find_link_entries(recalled_keys_, link)) {
    if (key.rule.upper_layer_length && expiry_time > context.now)
      known_lengths.insert(*key.rule.upper_layer_length);
  }
  std::vector<Requests> groups = group_by_length(requests, context.reflectors, known_lengths);
  const bool is_regular = !groups.empty();
  if (!is_regular && targets_reflectors(requests, context.reflectors)) groups = {requests};
  if (!groups.empty() && find_rule_crossings(link, context).is_crossed)
    signs_[link].crossing_time = context.now;

  std::map<LimitKey, wire::RequestRisk> risks;
  for (const Requests& group : groups) {
    const std::optional<Confirmation> confirmation = confirm_requests(confirmer, link, group);
    if (!confirmation) continue;
    const LimitKey key{link, select_rule(link, group, is_regular, context)};
    // A gap upstream makes an outbound entry look like a boundary. Its counts keep it active.
    if (const auto known = entries_.find(key);
        link_requests.boundary_asn != Asn{} && known != entries_.end() &&
        !known->second.is_boundary() && known->second.is_active(context.now)) {
      continue;
    }
    RequestEntry* entry = add_entry(key, context.now);
    if (entry == nullptr) continue;
    entry->kind = observation.kind;
    if (observation.peers) entry->peers = *observation.peers;
    entry->boundary_asn = link_requests.boundary_asn;
    entry->confirmation = *confirmation;
    entry->evidence = link_requests.errors;
    for (const EnteredRequest& request : group) entry->evidence.samples.push_back(request.sample);
    entry->flood_time = std::max(entry->flood_time, entry->evidence.get_newest_time());
    if (entry->peak_pps == 0) {
      entry->peak_pps = entry->offered_pps = observation.get_offered_pps() * double(group.size()) /
                                             double(link_requests.requests.size());
    }
    Requests unsent = group;
    std::erase_if(unsent,
                  [](const auto& request) { return request.origin != SampleOrigin::kUnsent; });
    risks[key] = is_sent_by_member                            ? wire::REQUEST_RISK_SENT_BY_MEMBER
                 : !confirm_requests(confirmer, link, unsent) ? wire::REQUEST_RISK_COVERAGE_GAP
                                                              : wire::REQUEST_RISK_NONE;
  }
  return risks;
}

TrafficFilter RequestEntries::select_rule(const DirectedLink& link,
                                          std::span<const EnteredRequest> requests, bool has_length,
                                          const EntryContext& context) const {
  const DigestInput& first = requests.front().sample.input;
  const int bit_count = first.get_source().get_bit_count();
  Prefix source{first.get_source(), bit_count};
  bool has_one_port = true;
  for (const EnteredRequest& request : requests) {
    source = find_common_prefix(source, {request.sample.input.get_source(), bit_count});
    has_one_port &= request.sample.input.get_source_port() == first.get_source_port();
  }
  TrafficFilter rule = filter_;
  rule.pattern.sources = {source};
  if (has_length) rule.upper_layer_length = first.get_upper_layer_length();
  if (has_one_port && is_shared(link, context.now)) rule.source_port = first.get_source_port();
  // The next samples of the same requests may have a longer common prefix.
  for (const LimitKey& key : find_link_entries(entries_, link) | std::views::keys) {
    TrafficFilter known = key.rule;
    known.pattern.sources = {source};
    if (known == rule && get_owned_prefix(key.rule).contains(source)) return key.rule;
  }
  return rule;
}

RequestEntry* RequestEntries::add_entry(const LimitKey& key, TimePoint now) {
  if (const auto known = entries_.find(key); known != entries_.end()) {
    // Routes may have changed since the requests ended.
    if (!known->second.is_active(now)) known->second.risk = wire::REQUEST_RISK_COVERAGE_GAP;
    return &known->second;
  }
  const auto is_same_member = [&](const auto& element) {
    return element.first.link.asn == key.link.asn;
  };
  const bool is_member_full =
      std::cmp_greater_equal(std::ranges::count_if(entries_, is_same_member), kMaxMemberEntryCount);
  if (is_member_full || entries_.size() >= kMaxEntryCount) {
    const auto oldest = std::ranges::min_element(entries_, {}, [&](const auto& element) {
      return is_member_full && !is_same_member(element) ? TimePoint::max()
                                                        : element.second.flood_time;
    });
    if (oldest->second.is_active(now)) return nullptr;
    entries_.erase(oldest);
  }
  recalled_keys_.erase(key);
  return &(entries_[key] = {.flood_time = now, .count_time = now});
}

bool RequestEntries::inherit_entry(const LimitKey& key, RequestEntry entry, TimePoint now) {
  RequestEntry* added = entries_.contains(key) ? nullptr : add_entry(key, now);
  if (added == nullptr) return false;
  inherit_sign(key, entry.risk, now);
  *added = std::move(entry);
  return true;
}

bool RequestEntries::recall_key(const LimitKey& key, wire::RequestRisk risk, TimePoint now) {
  if (entries_.contains(key) || recalled_keys_.size() >= kMaxEntryCount ||
      !recalled_keys_.try_emplace(key, now + kMaxUncountedTime).second) {
    return false;
  }
  inherit_sign(key, risk, now);
  return true;
}

void RequestEntries::inherit_sign(const LimitKey& key, wire::RequestRisk risk, TimePoint now) {
  if (risk == wire::REQUEST_RISK_SHARED_LINK) {
    signs_[key.link].crossing_time = signs_[key.link].match_times[key.rule] = now;
  } else if (risk == wire::REQUEST_RISK_OTHER_REQUESTS && key.rule.upper_layer_length) {
    signs_[key.link].other_length_times[kUnknownRequestLength] = now;
  } else if (risk == wire::REQUEST_RISK_COVERAGE_GAP) {
    // The gap may hide a match, which counts only if the link turns out to be shared.
    signs_[key.link].match_times[key.rule] = now;
  }
}

bool RequestEntries::has_recalled_keys(TimePoint now) const {
  return std::ranges::any_of(recalled_keys_ | std::views::values,
                             [&](TimePoint expiry_time) { return expiry_time > now; });
}

// Requests of another length, and rewritten copies of the victim's queries, are real queries that
// its digests do not recognize.
void RequestEntries::record_other_requests(const DirectedLink& link, const LinkRequests& requests,
                                           const EntryContext& context) {
  const auto entries = find_link_entries(entries_, link);
  if (entries.empty()) return;
  LinkSigns& signs = signs_[link];
  const auto is_flood_length = [&](uint16_t length) {
    return std::ranges::any_of(entries, [&](const auto& element) {
      return element.first.rule.upper_layer_length == length;
    });
  };
  std::vector<uint16_t> other_lengths;
  for (const EnteredRequest& request : requests.requests) {
    if (request.origin != SampleOrigin::kUnsent) continue;
    if (context.queries.has_rewritten_query(request.sample.input)) {
      signs.crossing_time = context.now;
    } else if (!is_flood_length(get_request_length(request))) {
      other_lengths.push_back(get_request_length(request));
    }
  }
  if (other_lengths.size() >= kMinOtherRequestCount) {
    for (const uint16_t length : other_lengths) signs.other_length_times[length] = context.now;
  }
  std::erase_if(signs.other_length_times, [&](const auto& element) {
    return element.second < context.now - kCrossingHoldTime || is_flood_length(element.first);
  });
}

bool RequestEntries::is_shared(const DirectedLink& link, TimePoint now) const {
  const auto signs = signs_.find(link);
  return signs != signs_.end() && signs->second.crossing_time > now - kCrossingHoldTime;
}

void RequestEntries::update_signs(const LimitKey& key, bool is_crossed,
                                  const EntryContext& context) {
  LinkSigns& signs = signs_[key.link];
  if (is_crossed) signs.crossing_time = context.now;
  if (is_shared(key.link, context.now) && context.queries.compute_matched_fraction(key.rule) > 0)
    signs.match_times[key.rule] = context.now;
  std::erase_if(signs.match_times, [&](const auto& element) {
    return element.second < context.now - kCrossingHoldTime;
  });
}

wire::RequestRisk RequestEntries::find_link_risk(const LimitKey& key,
                                                 const EntryContext& context) const {
  const auto signs = signs_.find(key.link);
  if (!key.rule.upper_layer_length ||
      (signs != signs_.end() && !signs->second.other_length_times.empty())) {
    return wire::REQUEST_RISK_OTHER_REQUESTS;
  }
  return is_shared(key.link, context.now) && (!context.queries.has_enough_samples() ||
                                              signs->second.match_times.contains(key.rule))
             ? wire::REQUEST_RISK_SHARED_LINK
             : wire::REQUEST_RISK_NONE;
}

std::vector<TrafficFilter> RequestEntries::list_counted_filters(TimePoint now) const {
  std::vector<TrafficFilter> filters = {filter_};
  for (const auto& [key, entry] : entries_) {
    if (entry.is_active(now) && !entry.is_boundary() &&
        std::ranges::count(filters, key.rule) == 0 &&
        std::cmp_less_equal(filters.size(), kMaxFurtherFilterCount)) {
      filters.push_back(key.rule);
    }
  }
  return filters;
}

}  // namespace bifrost
