#include "incident/sampling/path_delay_check.h"

#include <cmath>
#include <ranges>

#include "common/fault_counter.h"
#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "evidence/false_match_bound.h"
#include "evidence/link_map.h"
#include "evidence/path_reconstruction.h"
#include "evidence/sample_graph.h"

namespace bifrost {
namespace {

// Of one link. They show a delay of a tenth of its samples, and add little to the trials of P2.
constexpr size_t kCheckedSampleCount = 64;
constexpr size_t kMaxCheckedLinkCount = 16;   // Of one lookup.
constexpr size_t kMinCheckedSampleCount = 2;  // One early match may be false.
constexpr size_t kMinUntracedSampleCount = 8;
constexpr double kMaxEarlyMatchProbability = 1e-4;
constexpr Duration kUntracedCheckInterval = 5s;
// Above this multiple of its verified rate, a link's further packets may be delayed ones.
constexpr double kMaxVerifiedRateRatio = 1.25;
constexpr double kDelayMarginFactor = 1.5;  // A queue may still be growing.

// A link with transit on which samples seem to enter the alliance.
struct InferredEntry {
  std::vector<uint32_t> samples;  // Without copies, which are in the buckets of any time.
  double pps = 0;
  double min_pps = 0;  // Allows for the sampling error.
};

// Returns the reported links whose denials make samples start at `link`.
std::vector<const LinkObservation*> list_denying_links(const RoundResult& round,
                                                       const LinkObservation& link) {
  std::vector<const LinkObservation*> links;
  if (link.is_inbound()) {
    for (const MemberObservation& member : round.get_members() | std::views::values) {
      for (const LinkObservation& other : member.links) {
        const bool is_far_end = other.link.asn == link.peer_asn &&
                                other.is_peer_link(wire::DIRECTION_OUT, link.link.asn);
        if (is_far_end || (other.kind == wire::LINK_KIND_IXP && !other.is_inbound()))
          links.push_back(&other);
      }
    }
    return links;
  }
  for (const Asn asn : list_unprobed_region(round, link.link.asn))
    std::ranges::copy(round.find_arrival_links(asn), std::back_inserter(links));
  return links;
}

// Spares most rounds the reconstruction of their paths.
bool may_depend_on_denials(const RoundResult& round) {
  std::vector<bool> is_matched(round.get_sample_count());
  std::vector<bool> has_edge_match(round.get_sample_count());
  for (const MemberObservation& member : round.get_members() | std::views::values) {
    for (const LinkObservation& link : member.links) {
      if (link.matched_samples.empty()) continue;
      if (member.has_unprobed_edge_links || link.kind == wire::LINK_KIND_IXP) return true;
      for (const uint32_t sample : link.matched_samples)
        (link.has_transit() ? is_matched : has_edge_match)[sample] = true;
    }
  }
  return std::ranges::any_of(std::views::iota(size_t{0}, is_matched.size()), [&](size_t sample) {
    return is_matched[sample] && !has_edge_match[sample];
  });
}

std::map<DirectedLink, InferredEntry> find_inferred_entries(const RoundResult& round,
                                                            const RoundPaths& paths) {
  std::map<DirectedLink, InferredEntry> entries;
  for (const auto& [key, attribution] : paths.attributions) {
    if (key.kind > EntryKind::kReentry || !round.find_link(key.link)->has_transit()) continue;
    for (const uint32_t sample : attribution.samples) {
      if (!round.is_repeated(sample)) entries[key.link].samples.push_back(sample);
    }
  }
  for (auto& [link, entry] : entries) {
    const LinkObservation& observation = *round.find_link(link);
    const double pps_per_sample =
        std::max(observation.get_peak_pps(), observation.get_offered_pps()) /
        static_cast<double>(observation.matched_samples.size());
    const auto count = static_cast<double>(entry.samples.size());
    entry.pps = count * pps_per_sample;
    entry.min_pps = std::max(0.0, count - 2 * std::sqrt(count)) * pps_per_sample;
  }
  return entries;
}

// Returns the samples that have crossed a link, but have neither an entry nor a boundary.
std::vector<uint32_t> list_untraced_samples(const RoundResult& round, const RoundPaths& paths) {
  std::vector<bool> is_untraced(round.get_sample_count());
  for (const MemberObservation& member : round.get_members() | std::views::values) {
    for (const LinkObservation& link : member.links) {
      // A preliminary round attributes nothing to an IXP port.
      if (link.kind == wire::LINK_KIND_IXP && round.is_preliminary()) return {};
      if (!is_above_noise(&link)) continue;
      for (const uint32_t sample : link.matched_samples) is_untraced[sample] = true;
    }
  }
  for (const Attribution& attribution : paths.attributions | std::views::values) {
    for (const uint32_t sample : attribution.samples) is_untraced[sample] = false;
  }
  std::vector<uint32_t> samples;
  for (uint32_t sample = 0; sample < is_untraced.size(); ++sample) {
    if (is_untraced[sample] && !round.is_repeated(sample)) samples.push_back(sample);
  }
  return samples;
}

bool has_failed_probe(const wire::DirectionResult& result) {
  return std::ranges::any_of(result.gaps(), [](const wire::Gap& gap) {
    return gap.reason() == wire::GAP_REASON_PROBE_DOWN || gap.reason() == wire::GAP_REASON_BUSY;
  });
}

}  // namespace

Duration PathDelayTable::get_path_delay(TimePoint now) const {
  return now < expiry_time_ ? path_delay_ : kMaxPathDelay;
}

void PathDelayTable::record_delay(Duration delay, TimePoint now) {
  path_delay_ = std::clamp(delay, get_path_delay(now), kMaxQueuedPathDelay);
  expiry_time_ = now + kRetentionWindow;
  next_untraced_check_time_ = TimePoint::min();  // A further queue may precede this one.
}

double PathDelayTable::get_verified_pps(const DirectedLink& link) const {
  const auto found = verified_pps_.find(link);
  return found == verified_pps_.end() ? -1 : found->second;
}

void PathDelayTable::record_verified_pps(const DirectedLink& link, double pps) {
  if (has_capacity_for(verified_pps_, link))
    verified_pps_[link] = std::max(get_verified_pps(link), pps);
}

void PathDelayTable::record_untraced_check(TimePoint now) {
  next_untraced_check_time_ = now + kUntracedCheckInterval;
}

struct PathDelayCheck::Lookup {
  struct CheckedLink {
    double pps = 0;
    std::vector<DirectedLink> denying_links;
  };

  // Records how long before its sample each packet has passed `result`, if that is before the
  // round's window.
  void add_result(const wire::DirectionResult& result) {
    std::vector<int> bucket_counts(samples.samples.size());
    std::map<uint32_t, Duration> early_delays;
    for (const wire::BucketMatches& bucket : result.matches()) {
      const auto indexes = decode_index_set(bucket.samples(), bucket_counts.size());
      for (const uint32_t index : indexes.value_or(std::vector<uint32_t>())) {
        const Duration age = reference_time - samples.samples[index].time;
        if (++bucket_counts[index] > 1) {
          early_delays.erase(index);  // A copy.
        } else if (1ms * bucket.end_age_ms() - age > searched_delay) {
          early_delays[index] = 1ms * bucket.start_age_ms() - age;
        }
      }
    }
    if (early_delays.size() < kMinCheckedSampleCount ||
        compute_false_match_bound(early_delays.size(), result.expected_false_matches()) >
            kMaxEarlyMatchProbability) {
      return;
    }
    const auto values = early_delays | std::views::values;
    std::vector<Duration> delays(values.begin(), values.end());
    // The longest may be that of a false match.
    std::ranges::nth_element(delays, delays.begin() + 1, std::greater{});
    delay = std::max(delay, delays[1]);
  }

  SampleSet samples;
  TimePoint reference_time;
  Duration searched_delay{};  // By the round, with the samples' error.
  std::set<Asn> members;
  std::map<DirectedLink, CheckedLink> links;
  std::set<Asn> answered_members;
  std::set<DirectedLink> failed_links;
  Duration delay{};  // 0 if no link has early matches.
};

PathDelayCheck::PathDelayCheck(EventLoop& loop, Requester& requester,
                               std::shared_ptr<PathDelayTable> table, const wire::Request& request)
    : loop_(loop), requester_(requester), table_(std::move(table)) {
  request_.set_priority(request.priority());
  request_.set_incident_id(request.incident_id());
  wire::Query& query = *request_.mutable_query();
  *query.mutable_watch()->mutable_filter() = request.query().watch().filter();
  if (request.query().has_source()) *query.mutable_source() = request.query().source();
}

bool PathDelayCheck::verify_entries(RoundResult& result, Duration timeout,
                                    std::function<void()> on_done) {
  result.set_unverified_entries({});
  if (result.get_samples().is_second_lookup || !may_depend_on_denials(result)) return false;
  const RoundPaths paths = attribute_samples(result);
  const auto lookup = std::make_shared<Lookup>();
  const auto add_samples = [&](const std::vector<uint32_t>& indexes) {
    for (const uint32_t index : select_evenly(indexes, kCheckedSampleCount))
      lookup->samples.samples.push_back(result.get_samples().samples[index]);
  };
  std::set<DirectedLink> unverified_links;
  for (const auto& [link, entry] : find_inferred_entries(result, paths)) {
    const auto checked = checked_links_.find(link);
    if (!has_found_delay_ &&
        (checked != checked_links_.end()
             ? checked->second
             : entry.min_pps <= kMaxVerifiedRateRatio * table_->get_verified_pps(link))) {
      continue;
    }
    const LinkObservation& observation = *result.find_link(link);
    const auto denying_links = list_denying_links(result, observation);
    if (denying_links.empty()) continue;  // No link upstream has had the watch's traffic.
    unverified_links.insert(link);
    if (has_found_delay_ || checked != checked_links_.end() || !is_above_noise(&observation) ||
        entry.samples.size() < kMinCheckedSampleCount ||
        lookup->links.size() == kMaxCheckedLinkCount) {
      continue;
    }
    add_samples(entry.samples);
    Lookup::CheckedLink& added = lookup->links[link] = {.pps = entry.pps};
    for (const LinkObservation* denying : denying_links) {
      // The round has allowed for the gaps that it knows.
      if (!denying->has_gap) added.denying_links.push_back(denying->link);
      lookup->members.insert(denying->link.asn);
    }
  }
  result.set_unverified_entries(std::move(unverified_links));
  if (!has_found_delay_ && table_->is_untraced_check_due(loop_.now())) {
    if (const auto untraced = list_untraced_samples(result, paths);
        untraced.size() >= kMinUntracedSampleCount) {
      table_->record_untraced_check(loop_.now());
      add_samples(untraced);
      for (const auto& [asn, member] : result.get_members()) {
        if (!member.links.empty()) lookup->members.insert(asn);
      }
    }
  }
  if (lookup->members.empty()) return false;
  send_lookup(result, lookup, timeout, std::move(on_done));
  return true;
}

void PathDelayCheck::send_lookup(const RoundResult& result, const std::shared_ptr<Lookup>& lookup,
                                 Duration timeout, std::function<void()> on_done) {
  static auto& counter = get_counter("incident_path_delay_checks_total",
                                     "Lookups of a few samples over a long path delay.");
  counter.Increment();
  lookup->reference_time = loop_.now();
  lookup->samples.widen_errors(result.get_samples());
  lookup->searched_delay = lookup->samples.error_before + lookup->samples.path_delay;
  lookup->samples.path_delay = kMaxQueuedPathDelay;
  wire::Request request = request_;
  *request.mutable_query()->mutable_samples() = lookup->samples.encode_batch(loop_.now());
  requester_.send_request(
      std::move(request),
      {{lookup->members.begin(), lookup->members.end()}, {loop_.now()}, timeout},
      [lookup](Asn responder, const wire::Answer& answer) {
        lookup->answered_members.insert(responder);
        for (const wire::LinkResult& link : answer.query().links()) {
          for (const wire::DirectionResult& each : link.results()) {
            lookup->add_result(each);
            if (has_failed_probe(each))
              lookup->failed_links.insert({responder, LinkId{link.link()}, each.direction()});
          }
        }
      },
      [self = shared_from_this(), lookup,
       on_done = std::move(on_done)](const std::vector<MemberFailure>& /*failures*/) {
        self->finish_lookup(*lookup);
        on_done();
      });
}

void PathDelayCheck::finish_lookup(const Lookup& lookup) {
  has_found_delay_ = lookup.delay > 0s;
  if (has_found_delay_) {
    static FaultCounter counter(
        "incident_path_delays_total",
        "Rounds whose packets took longer than their search window allowed.");
    counter.record(loop_, "incident {}: packets take up to {} ms across the alliance",
                   request_.incident_id(), to_milliseconds(lookup.delay));
    return table_->record_delay(from_seconds(kDelayMarginFactor * to_seconds(lookup.delay)),
                                loop_.now());
  }
  const auto has_answered = [&](const DirectedLink& link) {
    return lookup.answered_members.contains(link.asn) && !lookup.failed_links.contains(link);
  };
  for (const auto& [link, checked] : lookup.links) {
    checked_links_[link] = std::ranges::all_of(checked.denying_links, has_answered);
    if (checked_links_[link]) table_->record_verified_pps(link, checked.pps);
  }
}

}  // namespace bifrost
