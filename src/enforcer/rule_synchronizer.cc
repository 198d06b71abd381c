#include "enforcer/rule_synchronizer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/metrics.h"
#include "lease/lease_annotation.h"

namespace bifrost {
namespace {

constexpr Duration kListingInterval = 5s;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kMinDropRateInterval = 1s;
// A router may discard the counter of an expired rule, so it is read this much earlier.
constexpr Duration kExpiryCountLead = 200ms;
// After a listing for final drop counts, none follows for this many times its duration.
constexpr int kFinalCountBackoffFactor = 10;
// A listed expiry is a lower bound that includes the listing's latency and rounding.
constexpr Duration kMaxExpiryShortfall = 1500ms;
constexpr Duration kMaxExpiryExcess = 250ms;
// The counters' file is replaced once its appended records exceed this multiple of all records.
constexpr size_t kMaxAppendedRecordFactor = 8;

bool is_nearly_equal(double listed, double needed) {
  return std::abs(listed - needed) <= 1e-5 * needed;
}

bool is_nearly_equal(PacketRate listed, PacketRate needed) {
  return is_nearly_equal(listed.pps, needed.pps);
}

bool is_nearly_equal(const ClientClasses& listed, const ClientClasses& needed) {
  return is_nearly_equal(listed.retransmitted_rate, needed.retransmitted_rate) &&
         is_nearly_equal(listed.verified_rate, needed.verified_rate) &&
         listed.verified_sources == needed.verified_sources;
}

bool is_nearly_equal(const Rule& listed, const Rule& needed) {
  return is_nearly_equal(listed.rate, needed.rate) &&
         is_nearly_equal(listed.bit_rate.value_or(BitRate{}).bps,
                         needed.bit_rate.value_or(BitRate{}).bps) &&
         is_nearly_equal(listed.classes.value_or(ClientClasses{}),
                         needed.classes.value_or(ClientClasses{})) &&
         listed.annotations == needed.annotations && listed.source_macs == needed.source_macs &&
         listed.expiry >= needed.expiry - kMaxExpiryShortfall &&
         listed.expiry <= needed.expiry + kMaxExpiryExcess;
}

bool is_equal(const Rule* installed, const std::optional<Rule>& needed) {
  if (installed == nullptr || !needed) return installed == nullptr && !needed;
  return installed->rate == needed->rate && installed->bit_rate == needed->bit_rate &&
         installed->expiry == needed->expiry && installed->annotations == needed->annotations &&
         installed->classes == needed->classes && installed->source_macs == needed->source_macs;
}

void count_failure(const char* kind) {
  get_counter("data_plane_failures_total", "Refused operations and outages of the data plane",
              {{"kind", kind}})
      .Increment();
}

}  // namespace

RuleSynchronizer::RuleSynchronizer(EventLoop& loop, DataPlane& data_plane, LeaseTable& table,
                                   std::function<void()> on_event)
    : loop_(loop),
      data_plane_(data_plane),
      table_(table),
      on_event_(std::move(on_event)),
      readiness_(make_error(ErrorCode::kUnavailable, "the data plane is not connected yet")) {
  data_plane_.start([this](const Result<>& availability) { handle_availability(availability); });
}

void RuleSynchronizer::handle_availability(const Result<>& availability) {
  if (availability) return request_listing();
  const bool was_ready = readiness_.has_value();
  const std::string message = "the data plane is unavailable: " + availability.error().message;
  if (was_ready || readiness_.error().message != message) spdlog::warn("{}", message);
  readiness_ = make_error(ErrorCode::kUnavailable, "{}", message);
  listing_timer_.cancel();
  expiry_count_timer_.cancel();
  if (!was_ready) return on_event_();  // The warnings may have changed.

  count_failure("outage");
  installed_rules_.clear();
  errors_.clear();
  in_flight_matches_.clear();
  next_final_count_time_ = TimePoint::min();
  for (const RuleMatch& match : table_.list_rule_matches()) updated_matches_.insert(match);
  on_event_();
}

void RuleSynchronizer::request_listing() {
  data_plane_.list_rules([this](const std::vector<Rule>& rules) { handle_listing(rules); });
}

void RuleSynchronizer::schedule_listing() {
  listing_timer_ = loop_.schedule(kListingInterval, [this] { request_listing(); });
  schedule_expiry_count();
}

void RuleSynchronizer::schedule_expiry_count() {
  const TimePoint now = loop_.now();
  Duration delay = Duration::max();
  for (const auto& [match, rule] : installed_rules_) {
    if (rule.dropped_packet_count && rule.expiry > now + kExpiryCountLead) {
      delay = std::min<Duration>(delay, rule.expiry - kExpiryCountLead - now);
    }
  }
  if (delay > kListingInterval) return expiry_count_timer_.cancel();
  expiry_count_timer_ = loop_.schedule(delay, [this] {
    read_final_drop_counts();
    schedule_expiry_count();
  });
}

// Operations take effect in call order, so the removals that follow need not wait for the result.
void RuleSynchronizer::read_final_drop_counts() {
  if (loop_.now() < next_final_count_time_) return;
  next_final_count_time_ = TimePoint::max();
  data_plane_.list_rules([this, start_time = loop_.now()](const std::vector<Rule>& rules) {
    next_final_count_time_ = loop_.now() + kFinalCountBackoffFactor * (loop_.now() - start_time);
    record_counts(rules);
  });
}

void RuleSynchronizer::record_counts(const std::vector<Rule>& rules) {
  std::erase_if(final_drop_counts_,
                [this](const auto& entry) { return !is_in_flight(entry.first); });
  for (const auto& [match, count] : data_plane_.get_ended_drop_counts()) {
    if (drop_counters_.contains(match)) get_drop_counter(match).record_count(count);
    retain_final_drop_count(match);
  }
  for (const Rule& rule : rules) {
    if (!rule.dropped_packet_count) continue;
    DropCounter& counter = get_drop_counter(rule.match);
    if (rule.is_counter_restored) counter.restore_count(*rule.dropped_packet_count);
    counter.record_count(*rule.dropped_packet_count);
    if (table_.list_lease_ids(rule.match).empty())
      final_drop_counts_[rule.match] = counter.get_total();
  }
}

void RuleSynchronizer::retain_final_drop_count(const RuleMatch& match) {
  const auto counter = drop_counters_.find(match);
  if (counter != drop_counters_.end() && counter->second->get_total() > 0 &&
      table_.list_lease_ids(match).empty()) {
    final_drop_counts_[match] = counter->second->get_total();
  }
}

std::optional<uint64_t> RuleSynchronizer::take_final_drop_count(const RuleMatch& match) {
  const auto entry = final_drop_counts_.extract(match);
  return entry && !match.is_count_only ? std::optional(entry.mapped()) : std::nullopt;
}

void RuleSynchronizer::measure_drop_rates() {
  std::erase_if(drop_rates_,
                [&](const auto& entry) { return !installed_rules_.contains(entry.first); });
  for (const auto& [match, rule] : installed_rules_) {
    if (!rule.dropped_packet_count || !hides_drops(match)) continue;
    DropRate current{*rule.dropped_packet_count, loop_.now()};
    DropRate& previous = drop_rates_.try_emplace(match, current).first->second;
    if (current.time < previous.time + kMinDropRateInterval) continue;
    if (current.packet_count >= previous.packet_count) {
      current.pps = static_cast<double>(current.packet_count - previous.packet_count) /
                    to_seconds(current.time - previous.time);
    }
    if (std::exchange(previous, current).pps != current.pps) updated_matches_.insert(match);
  }
}

std::optional<double> RuleSynchronizer::find_drop_pps(const RuleMatch& match) const {
  const auto rate = drop_rates_.find(match);
  return rate == drop_rates_.end() ? std::nullopt : rate->second.pps;
}

void RuleSynchronizer::attach_counter_storage(const wire::StoredDropCounters& stored,
                                              StoreFunction store) {
  store_counters_ = std::move(store);
  ledger_.load_records(stored);
}

void RuleSynchronizer::attach_lease_storage(wire::StoredLeases stored,
                                            LeaseSnapshot::StoreFunction store) {
  if (table_.get_options().is_router_wide)
    snapshot_.emplace(loop_, table_, std::move(stored), std::move(store));
}

DropCounter& RuleSynchronizer::get_drop_counter(const RuleMatch& match) {
  DropLedger::Counter& counter = drop_counters_[match];
  if (!counter) counter = std::make_shared<DropCounter>();
  return *counter;
}

// Readers add the counts of different identifiers, so a count continues only under its own.
void RuleSynchronizer::start_drop_counter(const RuleMatch& match) {
  if (drop_counters_.contains(match)) return;
  final_drop_counts_.erase(match);
  const DropLedger::Counter previous =
      match.is_count_only ? nullptr : ledger_.find_counter(table_.list_lease_ids(match));
  drop_counters_[match] = previous && previous->id != 0
                              ? previous
                              : std::make_shared<DropCounter>(DropCounter{++last_counter_id_});
  drop_counters_[match]->record_count(0);
}

void RuleSynchronizer::record_holders(const RuleMatch& match) {
  const auto counter = drop_counters_.find(match);
  if (counter == drop_counters_.end() || match.is_count_only) return;
  for (const std::string& lease_id : table_.list_lease_ids(match)) {
    has_unstored_end_ |= ledger_.record_rule(lease_id, match, counter->second);
  }
}

void RuleSynchronizer::record_lease_without_rule(const std::string& lease_id,
                                                 const RuleMatch& match) {
  if (table_.list_lease_ids(match).contains(lease_id)) return;  // It has returned meanwhile.
  if (table_.find_lease(lease_id) == nullptr) retain_final_drop_count(match);
  const Rule* rule = find_installed_rule(match);
  has_unstored_end_ |= ledger_.record_end(lease_id, rule != nullptr ? rule->expiry : loop_.now());
}

void RuleSynchronizer::store_drop_counters() {
  has_unstored_end_ = false;
  // A router-wide back end counts nothing.
  if (!store_counters_ || table_.get_options().is_router_wide) return;
  has_deferred_write_ = is_storing_;
  if (is_storing_ || (!has_failed_write_ && !ledger_.has_changed_records())) return;
  const bool may_append =
      appended_record_count_.value_or(SIZE_MAX) <
      kMaxAppendedRecordFactor * std::max<size_t>(ledger_.get_record_count(), 100);
  const WriteMode mode = may_append ? WriteMode::kAppend : WriteMode::kReplace;
  const wire::StoredDropCounters counters = ledger_.take_records(mode);
  appended_record_count_ = may_append ? *appended_record_count_ + counters.counters_size() : 0;
  is_storing_ = true;
  store_counters_(counters, mode, [this](bool is_stored) {
    is_storing_ = false;
    has_failed_write_ = !is_stored;
    if (!is_stored) appended_record_count_.reset();
    if (has_deferred_write_) store_drop_counters();
  });
}

uint64_t RuleSynchronizer::get_drop_counter_id(const RuleMatch& match) const {
  const auto counter = drop_counters_.find(match);
  return counter == drop_counters_.end() ? 0 : counter->second->id;
}

void RuleSynchronizer::restore_leases(const std::vector<Rule>& rules) {
  if (snapshot_) snapshot_->restore_leases();
  for (Rule rule : rules) {
    std::erase_if(rule.annotations, [&](const std::string& annotation) {
      const auto annotated = parse_annotation(annotation, rule.match);
      return annotated && ledger_.has_ended(annotated->lease.id, rule.expiry - kMaxExpiryExcess);
    });
    table_.restore_leases(rule, loop_.now());
    if (const auto counter = ledger_.find_counter(table_.list_lease_ids(rule.match))) {
      const uint64_t count = rule.dropped_packet_count.value_or(0);
      if (count < counter->listed_count) counter->restore_count(count);
      drop_counters_[rule.match] = counter;
      record_holders(rule.match);
    }
  }
  for (const auto& [match, count] : data_plane_.get_ended_drop_counts()) {
    const auto counter = ledger_.find_inherited_counter(match);
    if (counter && count >= counter->listed_count) counter->record_count(count);
  }
  ledger_.end_inherited_leases(loop_.now());
}

void RuleSynchronizer::handle_listing(const std::vector<Rule>& rules) {
  if (!readiness_) spdlog::info("the data plane is ready and has {} rules", rules.size());
  readiness_ = {};
  table_.expire_leases(loop_.now());
  std::map<RuleMatch, Rule> missing_rules = std::exchange(installed_rules_, {});
  if (!has_restored_leases_) restore_leases(rules);
  record_counts(rules);
  for (Rule rule : rules) {
    if (rule.dropped_packet_count)
      rule.dropped_packet_count = get_drop_counter(rule.match).get_total();
    const auto previous = missing_rules.extract(rule.match);
    if (!previous || previous.mapped().dropped_packet_count != rule.dropped_packet_count) {
      updated_matches_.insert(rule.match);
    }
    // A listing may omit the verified sources, which then are the last ones that were confirmed.
    if (rule.classes && rule.classes->verified_sources.empty() && previous &&
        previous.mapped().classes) {
      rule.classes->verified_sources = std::move(previous.mapped().classes->verified_sources);
    }
    const std::optional<Rule> needed = table_.build_rule(rule.match);
    Rule& installed = installed_rules_[rule.match];
    installed = needed && is_nearly_equal(rule, *needed) ? *needed : rule;
    installed.dropped_packet_count = rule.dropped_packet_count;
    mark_dirty(rule.match);
  }
  has_restored_leases_ = true;
  measure_drop_rates();
  for (auto& [match, counter] : drop_counters_) {
    record_holders(match);
    if (installed_rules_.contains(match)) continue;
    counter->record_count(0);
    retain_final_drop_count(match);
  }
  std::erase_if(drop_counters_, [this](const auto& element) {
    return !installed_rules_.contains(element.first) &&
           table_.list_lease_ids(element.first).empty();
  });
  for (const RuleMatch& match : table_.list_rule_matches()) {
    const bool is_missing = missing_rules.contains(match);
    // The data plane's timer has ended the rule just before its lease.
    if (is_missing && missing_rules.at(match).expiry <= loop_.now() + kMaxExpiryShortfall) continue;
    mark_dirty(match);
    if (!is_missing) continue;
    spdlog::warn("the data plane lost the rule for {}", match.filter);
    count_failure("lost_rule");
  }
  for (const auto& [match, rule] : missing_rules) updated_matches_.insert(match);
  store_drop_counters();
  schedule_listing();
  on_event_();
}

void RuleSynchronizer::send_changes() {
  dirty_matches_.merge(table_.update_counting_rules((get_features() & kFeatureCountOnly) != 0));
  if (snapshot_ && has_restored_leases_ && !dirty_matches_.empty()) snapshot_->store_leases();
  // The listing that ends an outage marks every match.
  if (!readiness_) return dirty_matches_.clear();
  if (has_unstored_end_) store_drop_counters();
  RuleChanges changes;
  for (const RuleMatch& match : std::exchange(dirty_matches_, {})) {
    if (is_in_flight(match)) continue;  // Its result marks it again.
    std::optional<Rule> rule = table_.build_rule(match);
    if (!rule && !installed_rules_.contains(match)) drop_counters_.erase(match);
    if (!is_equal(find_installed_rule(match), rule)) {
      changes.emplace_back(match, std::move(rule));
    } else if (errors_.erase(match) > 0) {
      updated_matches_.insert(match);
    }
  }
  // A rule is installed before the one that it replaces is removed, if both fit.
  const auto is_removal = [](const auto& change) { return !change.second; };
  if (std::ranges::any_of(changes, is_removal) && !std::ranges::all_of(changes, is_removal)) {
    const bool installs_first = has_room_for_all(changes);
    std::ranges::stable_partition(
        changes, [&](const auto& change) { return is_removal(change) != installs_first; });
  }
  for (const auto& [match, rule] : changes) send_change(match, rule);
}

bool RuleSynchronizer::has_room_for_all(const RuleChanges& changes) const {
  const LeaseTableOptions& options = table_.get_options();
  if (!options.get_rule_cost)
    return installed_rules_.size() + in_flight_matches_.size() + changes.size() <=
           options.max_rules;
  size_t peak_cost = 0;
  for (const auto& [match, rule] : installed_rules_) peak_cost += table_.get_rule_cost(match);
  for (const RuleMatch& match : in_flight_matches_) peak_cost += table_.get_rule_cost(match);
  for (const auto& [match, rule] : changes) peak_cost += table_.get_rule_cost(match);
  return peak_cost <= options.max_rules;
}

void RuleSynchronizer::send_change(const RuleMatch& match, const std::optional<Rule>& rule) {
  in_flight_matches_.insert(match);
  auto on_done = [this, match, rule](const Result<>& result) {
    handle_result(match, rule, result);
  };
  if (!rule) {
    if (data_plane_.get_traits().confirms_rules && !match.is_count_only) read_final_drop_counts();
    return data_plane_.remove_rule(match, std::move(on_done));
  }
  if (!installed_rules_.contains(match)) start_drop_counter(match);
  record_holders(match);
  // A router can lose a feature after the lease was granted, by reconnecting as an older version.
  const Result<> support = check_features(get_required_features(*rule), get_features());
  support ? data_plane_.set_rule(*rule, std::move(on_done)) : on_done(support);
}

void RuleSynchronizer::handle_result(const RuleMatch& match, const std::optional<Rule>& rule,
                                     const Result<>& result) {
  in_flight_matches_.erase(match);
  updated_matches_.insert(match);
  if (!result) {
    count_failure("refused");
    if (std::exchange(errors_[match], result.error().message) != result.error().message) {
      spdlog::warn("cannot update the rule for {}: {}", match.filter, result.error().message);
    }
    if (!retry_timer_) {
      retry_timer_ = loop_.schedule(kRetryInterval, [this] {
        for (const auto& error : errors_) mark_dirty(error.first);
        on_event_();
        retry_timer_.reset();
      });
    }
    return on_event_();
  }

  errors_.erase(match);
  mark_dirty(match);
  const auto previous = installed_rules_.extract(match);
  if (rule) {
    Rule& installed = installed_rules_[match] = *rule;
    if (!previous) {
      const auto counter = drop_counters_.find(match);
      drop_rates_[match] = {counter == drop_counters_.end() ? 0 : counter->second->earlier_count,
                            loop_.now()};
    }
    if (previous) installed.dropped_packet_count = previous.mapped().dropped_packet_count;
    if (const uint64_t count = get_drop_counter(match).get_total(); !previous && count > 0) {
      installed.dropped_packet_count = count;
    }
  } else {
    drop_counters_.erase(match);
    has_unstored_end_ = true;  // With the final count.
  }
  on_event_();
}

const Rule* RuleSynchronizer::find_installed_rule(const RuleMatch& match) const {
  const auto entry = installed_rules_.find(match);
  return entry == installed_rules_.end() ? nullptr : &entry->second;
}

bool RuleSynchronizer::has_removed_lease(const std::string& lease_id) const {
  const auto carries_lease = [&](const RuleMatch& match) {
    const Rule* rule = find_installed_rule(match);
    return rule != nullptr && std::ranges::any_of(rule->annotations, [&](const auto& annotation) {
             const auto annotated = parse_annotation(annotation, match);
             return annotated && annotated->lease.id == lease_id;
           });
  };
  return readiness_ && std::ranges::none_of(in_flight_matches_, carries_lease) &&
         std::ranges::none_of(errors_,
                              [&](const auto& error) { return carries_lease(error.first); });
}

std::vector<std::string> RuleSynchronizer::list_warnings() const {
  std::vector<std::string> warnings = data_plane_.list_warnings();
  if (errors_.empty()) return warnings;
  const std::string& cause = errors_.begin()->second;
  if (std::ranges::none_of(warnings, [&](const auto& text) { return text.ends_with(cause); })) {
    warnings.push_back("the data plane refuses a rule change: " + cause);
  }
  return warnings;
}

std::string RuleSynchronizer::get_error(const RuleMatch& match) const {
  if (!readiness_) return readiness_.error().message;
  if (const auto error = errors_.find(match); error != errors_.end()) return error->second;
  return is_in_flight(match) ? "the data plane has not confirmed the last change" : "";
}

}  // namespace bifrost
