#include "reflection/request_round.h"

#include <ranges>

#include "evidence/sample_graph.h"
#include "incident/sampling/link_sample_request.h"
#include "reflection/fair_samples.h"

namespace bifrost {
namespace {

constexpr Duration kSourceSamplingTimeout = 3s;
// The trace starts at the latest this long after the first samples of another member.
constexpr Duration kSampleCollectionDelay = 100ms;
constexpr size_t kMaxRemoteSampleCount = 1024;
// Bounds the work that invented matches can cause.
constexpr int kMaxUpstreamQueryCount = 16;

bool is_silence(const MemberFailure& failure) {
  return failure.reason == wire::FAILURE_REASON_TIMEOUT ||
         failure.reason == wire::FAILURE_REASON_UNREACHABLE;
}

// The handlers of its outstanding requests own it.
class RequestRound : public std::enable_shared_from_this<RequestRound> {
 public:
  RequestRound(const DriverEnvironment& environment, RequestRoundSpec spec,
               std::function<void(const RequestOutcome&)> on_outcome)
      : environment_(environment), spec_(std::move(spec)), on_outcome_(std::move(on_outcome)) {
    spec_.sampled_members.insert(environment.local_asn);
    spec_.traced_members.insert(environment.local_asn);
    std::erase_if(spec_.awaited_members,
                  [&](Asn asn) { return !spec_.sampled_members.contains(asn); });
    pending_members_ = outcome_.silent_members = outcome_.sampled_members = spec_.sampled_members;
  }

  void request_samples() {
    wire::Request request;
    request.set_priority(spec_.priority);
    request.set_incident_id(spec_.incident_id);
    wire::Query& query = *request.mutable_query();
    *query.mutable_source() = to_wire(get_owned_prefix(spec_.filters.front()));
    *query.mutable_watch()->mutable_filter() = to_wire(spec_.filters.front());
    query.set_samples_all_links(true);
    query.set_max_samples_per_link(spec_.max_sample_count);
    query.set_max_sample_age_ms(to_milliseconds(spec_.max_sample_age));
    environment_.requester.send_request(
        std::move(request),
        {.targets = {spec_.sampled_members.begin(), spec_.sampled_members.end()},
         .reference = {start_time_},
         .timeout = kSourceSamplingTimeout,
         .on_no_route = std::bind_front(&RequestRound::stop_awaiting, shared_from_this())},
        std::bind_front(&RequestRound::handle_samples, shared_from_this()),
        std::bind_front(&RequestRound::handle_sampling_end, shared_from_this()));
  }

 private:
  void handle_samples(Asn responder, const wire::Answer& answer) {
    const bool is_local = responder == environment_.local_asn;
    SampleSet samples =
        decode_link_samples(answer.query().link_samples(),
                            {spec_.incident_id, spec_.filters.front(), {}, spec_.max_sample_age},
                            is_local ? kMaxOwnSourceSampleCount : kMaxSharedSourceSampleCount,
                            start_time_, loop_.now());
    outcome_.has_remote_samples |= !is_local && !samples.samples.empty();
    outcome_.silent_members.erase(responder);
    if (answer.query().is_sampling_incomplete()) partly_sampled_members_.insert(responder);
    if (result_) {
      if (!samples.samples.empty()) outcome_.late_members.insert(responder);
      return;
    }
    // The trace reports the gap of a probe that has failed.
    if (!samples.samples.empty() || answer.query().is_sampling_incomplete())
      spec_.traced_members.insert(responder);
    if (is_local) {
      own_samples_ = std::move(samples);
      outcome_.is_own_sampling_complete = !answer.query().is_sampling_incomplete();
    } else if (!samples.samples.empty()) {
      remote_samples_.push_back(std::move(samples));
    }
    stop_awaiting(responder);
  }

  void stop_awaiting(Asn asn) {
    pending_members_.erase(asn);
    spec_.awaited_members.erase(asn);
    if (result_ || !own_samples_ || !spec_.awaited_members.empty()) return;
    if (pending_members_.empty()) {
      timer_ = loop_.schedule(0s, [this] { start_trace(); });
    } else if (!remote_samples_.empty() && !std::exchange(is_collecting_, true)) {
      timer_ = loop_.schedule(kSampleCollectionDelay, [this] { start_trace(); });
    }
  }

  void handle_sampling_end(std::vector<MemberFailure> failures) {
    for (const MemberFailure& failure : failures) {
      if (!is_silence(failure)) outcome_.silent_members.erase(failure.asn);
    }
    sampling_failures_ = std::move(failures);
    is_sampling_ = false;
    if (!result_) return start_trace();
    if (outcome_.filters) deliver_outcome();
  }

  void start_trace() {
    timer_.cancel();
    SampleSet merged = own_samples_.value_or(SampleSet{});
    const size_t own_count = merged.samples.size();
    merge_samples_fairly(std::move(remote_samples_), kMaxRemoteSampleCount, merged);
    WeightedSamples samples;
    samples.widen_errors(merged);
    for (size_t index = 0; index < merged.samples.size(); ++index) {
      samples.add_sample(merged.samples[index],
                         {.flow = index < own_count ? FlowLabel::kProven : FlowLabel::kUnknown});
    }
    outcome_.result = result_ =
        std::make_shared<RoundResult>(environment_.local_asn, std::move(samples));
    send_query(spec_.traced_members);
  }

  void send_query(std::set<Asn> members) {
    ++unevaluated_query_count_;
    ++open_query_count_;
    run_query_round(
        loop_, environment_.requester,
        {.incident_id = spec_.incident_id,
         .priority = spec_.priority,
         .filters = spec_.filters,
         .members = std::move(members),
         .path_delays = spec_.path_delays},
        result_,
        std::bind_front(&RequestRound::handle_query_outcome, shared_from_this(), query_count_++));
  }

  // Returns the members that have not been asked, and from which a sample has arrived.
  std::set<Asn> list_upstream_members() const {
    std::set<Asn> members;
    for (const MemberObservation& member : result_->get_members() | std::views::values) {
      for (const LinkObservation& link : member.links) {
        if (!link.is_inbound() || link.matched_samples.empty() || !is_above_noise(&link)) continue;
        members.insert(link.peer_asn);
        if (link.kind != wire::LINK_KIND_IXP || !link.peers) continue;
        for (const wire::Peer& peer : *link.peers) members.insert(Asn{peer.asn()});
      }
    }
    const auto roster = environment_.roster.get();
    std::erase_if(members, [&](Asn asn) {
      return spec_.traced_members.contains(asn) || roster->find_member(asn) == nullptr;
    });
    return members;
  }

  void handle_query_outcome(int query_index, const RoundOutcome& outcome) {
    if (!outcome.is_update) --unevaluated_query_count_;
    if (outcome.is_final) --open_query_count_;
    outcome_.query_time = outcome.query_time;
    outcome_.filters = outcome.filters;
    outcome_.reports = outcome.reports;
    query_unreached_[query_index] = outcome.unreached;
    if (const std::set<Asn> members = list_upstream_members();
        !members.empty() && query_count_ <= kMaxUpstreamQueryCount) {
      spec_.traced_members.insert(members.begin(), members.end());
      send_query(members);
    }
    deliver_outcome();
  }

  void deliver_outcome() {
    std::map<Asn, UnreachedMember> unreached;
    for (const MemberFailure& failure : sampling_failures_)
      unreached[failure.asn] = {failure.asn, failure};
    outcome_.incomplete_members = partly_sampled_members_;
    for (const auto& members : query_unreached_ | std::views::values) {
      for (const UnreachedMember& member : members) {
        unreached[member.asn] = member;
        if (!member.failure || is_silence(*member.failure))
          outcome_.incomplete_members.insert(member.asn);
      }
    }
    const auto members = unreached | std::views::values;
    outcome_.unreached.assign(members.begin(), members.end());
    outcome_.has_pending_query = unevaluated_query_count_ > 0;
    outcome_.is_final = !is_sampling_ && open_query_count_ == 0;
    on_outcome_(outcome_);
    outcome_.reports.clear();
    outcome_.late_members.clear();
  }

  const DriverEnvironment environment_;
  EventLoop& loop_ = environment_.loop;
  RequestRoundSpec spec_;
  const std::function<void(const RequestOutcome&)> on_outcome_;
  const TimePoint start_time_ = loop_.now();
  bool is_sampling_ = true;
  bool is_collecting_ = false;
  std::set<Asn> pending_members_;  // Their samples are expected.
  std::set<Asn> partly_sampled_members_;
  std::optional<SampleSet> own_samples_;
  std::vector<SampleSet> remote_samples_;
  std::vector<MemberFailure> sampling_failures_;
  Timer timer_;
  std::shared_ptr<RoundResult> result_;  // Null until the trace starts.
  int query_count_ = 0;
  int unevaluated_query_count_ = 0;
  int open_query_count_ = 0;
  std::map<int, std::vector<UnreachedMember>> query_unreached_;  // By the query's index.
  RequestOutcome outcome_;
};

}  // namespace

void run_request_round(const DriverEnvironment& environment, RequestRoundSpec spec,
                       std::function<void(const RequestOutcome&)> on_outcome) {
  std::make_shared<RequestRound>(environment, std::move(spec), std::move(on_outcome))
      ->request_samples();
}

}  // namespace bifrost
