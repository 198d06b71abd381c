#include "trace/survey_service.h"

#include <sodium.h>

#include <cstring>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "packet/byte_order.h"
#include "trace/surveying_requester.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

// Without a tag for this long, the missing members are probably behind a frozen manager.
constexpr Duration kMaxSurveySilence = 1500ms;
constexpr Duration kMaxUrgentSurveySilence = 600ms;
// A signed survey of this many silent members would add to the overload that may be the cause. They
// get a second unsigned attempt, and are awaited until the deadline.
constexpr size_t kMinAwaitedMemberCount = 64;
constexpr uint32_t kMaxSurveyAttemptCount = 2;
// Covers rounding, and the drift of two clocks during a survey.
constexpr Duration kSurveyAgeMargin = 5ms;
constexpr size_t kSurveyNonceWordCount = 2;
// No verdict has this tag, except by chance. Unlike kNoSurveyTag, it concerns only one member.
constexpr uint64_t kUnreadableTag = 1;

}  // namespace

SurveyService::SurveyService(DelegationContext& context, const Signer& signer)
    : context_(context),
      keys_(context.loop, signer),
      relay_(context, {std::bind_front(&SurveyService::handle_arrivals, this),
                       std::bind_front(&SurveyService::handle_tag, this)}) {
  handle_roster_change();
}

void SurveyService::handle_roster_change() {
  const Roster& roster = context_.graph->get_roster();
  if (roster.get_members().size() < kMinSurveyMemberCount) return;
  keys_.prepare_keys({context_.graph, &roster});
}

SurveyService::QuestionHash SurveyService::hash_question(std::string_view question) {
  QuestionHash hash;
  crypto_generichash(hash.data(), hash.size(), to_byte_span(question).data(), question.size(),
                     nullptr, 0);
  return hash;
}

uint64_t SurveyService::compute_tag(const SharedKey& key, const QuestionHash& hash, Asn responder,
                                    wire::SurveyVerdict verdict) {
  std::array<uint8_t, sizeof(QuestionHash) + 5> input;
  std::ranges::copy(hash, input.begin());
  store_big_u32(&input[hash.size()], responder.value);
  input.back() = uint8_t(verdict);
  std::array<uint8_t, crypto_shorthash_siphash24_BYTES> tag;
  crypto_shorthash_siphash24(tag.data(), input.data(), input.size(), key.data());
  return load_big_u64(tag.data());
}

void SurveyService::start_survey(wire::Query query, SurveyOptions options,
                                 VerdictHandler on_verdict, std::function<void()> on_done) {
  EventLoop& loop = context_.loop;
  const TimePoint now = loop.now();
  const Duration timeout = std::min(options.timeout, kMaxSurveyDuration);
  const Duration age = now - options.reference.time;
  const Duration margin = options.reference.error + kSurveyAgeMargin;
  wire::SurveyQuestion question;
  std::array<uint64_t, kSurveyNonceWordCount> nonce;
  for (uint64_t& word : nonce) word = loop.generate_random();
  question.set_nonce(nonce.data(), sizeof(nonce));
  question.set_origin_asn(context_.get_local_asn().value);
  const PublicKey key = keys_.get_public_key();
  question.set_origin_key(key.bytes.data(), key.bytes.size());
  question.set_roster_version(context_.graph->get_roster().get_version());
  // No sample is later than the present, so a reference time after the arrival adds nothing.
  question.set_min_reference_age_ms(to_milliseconds(std::max<Duration>(age - margin, 0s)));
  question.set_max_reference_age_ms(
      to_milliseconds(std::max<Duration>(age, 0s) + timeout + margin));
  // They lie within the watched filter, and only a member with leases needs them.
  if (query.has_watch()) query.mutable_watch()->clear_further_filters();
  *question.mutable_query() = std::move(query);

  wire::SurveyDelegation delegation;
  delegation.set_question(question.SerializeAsString());
  if (delegation.question().size() > kMaxSurveyQuestionBytes) return on_done();
  if (options.targets.empty() || timeout <= 0s) return on_done();
  delegation.set_is_urgent(options.is_urgent);
  const uint32_t id = std::exchange(next_id_, next_id_ + kMaxSurveyAttemptCount);
  OpenSurvey& survey = surveys_[id];
  survey.hash = hash_question(delegation.question());
  survey.delegation = std::move(delegation);
  survey.targets = std::move(options.targets);
  survey.pending_count = survey.targets.size();
  survey.is_pending.assign(survey.pending_count, true);
  survey.deadline = now + timeout;
  survey.on_verdict = std::move(on_verdict);
  survey.on_done = std::move(on_done);
  send_attempt(id, context_.compute_route_costs());
  check_timeout(id);
}

bool SurveyService::OpenSurvey::remove_pending(Asn asn) {
  const auto target = std::ranges::lower_bound(targets, asn);
  if (target == targets.end() || *target != asn || !is_pending[target - targets.begin()])
    return false;
  is_pending[target - targets.begin()] = false;
  --pending_count;
  return true;
}

std::vector<Asn> SurveyService::OpenSurvey::list_pending() const {
  std::vector<Asn> asns;
  for (size_t index = 0; index < targets.size(); ++index) {
    if (is_pending[index]) asns.push_back(targets[index]);
  }
  return asns;
}

void SurveyService::send_attempt(uint32_t id, const RouteCosts& costs) {
  OpenSurvey& survey = surveys_.at(id);
  const Asn local_asn = context_.get_local_asn();
  const std::vector<Asn> targets = survey.list_pending();
  const RouteTree routes = context_.graph->find_routes(local_asn, targets, costs);
  for (const Asn asn : targets) {
    if (asn != local_asn && !routes.get_first_hop(asn)) survey.remove_pending(asn);
  }
  survey.delegation.set_branch_id(id + survey.trees.size());
  const std::vector<uint32_t>& tree =
      survey.trees.emplace_back(encode_survey_tree(routes, local_asn, targets));
  survey.delegation.mutable_tree()->Assign(tree.begin(), tree.end());
  survey.progress_time = context_.loop.now();
  relay_.start_survey(survey.delegation);
}

// Avoids the root of each subtree from which no tag has come.
void SurveyService::hedge_survey(uint32_t id) {
  const OpenSurvey& survey = surveys_.at(id);
  const SurveyTree tree{survey.trees.front()};
  const std::vector<Asn> pending = survey.list_pending();
  std::vector<size_t> answered_counts = {0};  // Before each index.
  for (size_t index = 0; index < tree.get_member_count(); ++index) {
    const bool has_answered =
        tree.is_target(index) && !std::ranges::binary_search(pending, tree.get_asn(index));
    answered_counts.push_back(answered_counts.back() + (has_answered ? 1 : 0));
  }
  RouteCosts costs = context_.compute_route_costs();
  for (size_t index = 1; index < tree.get_member_count(); ++index) {
    const size_t end = index + tree.get_subtree_size(index);
    if (answered_counts[end] > answered_counts[index]) continue;
    costs.relays[tree.get_asn(index)] += kSuspectRelayCost;
    index = end - 1;
  }
  static auto& hedges = get_counter("surveys_hedged_total", "Unsigned surveys sent a second time.");
  hedges.Increment();
  send_attempt(id, costs);
}

// A shortage of CPU time lengthens the wait, because the signed survey would add to it.
void SurveyService::check_timeout(uint32_t id) {
  OpenSurvey& survey = surveys_.at(id);
  EventLoop& loop = context_.loop;
  const TimePoint now = loop.now();
  const Duration max_silence =
      (survey.delegation.is_urgent() ? kMaxUrgentSurveySilence : kMaxSurveySilence) +
      compute_overload_allowance(loop.get_scheduling_delay());
  const bool is_silent = now >= survey.progress_time + max_silence;
  if (now >= survey.deadline || survey.pending_count == 0 ||
      (is_silent && survey.pending_count < kMinAwaitedMemberCount)) {
    return finish_survey(id);
  }
  if (is_silent && survey.trees.size() < kMaxSurveyAttemptCount) hedge_survey(id);
  const TimePoint check_time = (is_silent ? now : survey.progress_time) + max_silence;
  survey.timer =
      loop.schedule(std::min(survey.deadline, check_time) - now, [this, id] { check_timeout(id); });
}

void SurveyService::finish_survey(uint32_t id) {
  surveys_.extract(id).mapped().on_done();
}

void SurveyService::handle_tag(uint32_t branch_id, uint32_t member_index, uint64_t tag) {
  const uint32_t attempt_index = branch_id % kMaxSurveyAttemptCount;
  const uint32_t id = branch_id - attempt_index;
  const auto entry = surveys_.find(id);
  if (entry == surveys_.end()) return;
  OpenSurvey& survey = entry->second;
  survey.progress_time = context_.loop.now();
  if (survey.progress_time > survey.deadline) return finish_survey(id);
  const SurveyTree tree{survey.trees[attempt_index]};
  if (tag == kNoSurveyTag) {
    for (size_t offset = 0; offset < tree.get_subtree_size(member_index); ++offset) {
      survey.remove_pending(tree.get_asn(member_index + offset));
    }
  } else if (const Asn responder = tree.get_asn(member_index); survey.remove_pending(responder)) {
    if (const auto verdict = find_verdict(survey.hash, responder, tag)) {
      survey.on_verdict(responder, *verdict);
    }
  }
  if (survey.pending_count == 0) finish_survey(id);
}

// Uses the current roster, so that a revocation applies to surveys in flight.
std::optional<wire::SurveyVerdict> SurveyService::find_verdict(const QuestionHash& hash,
                                                               Asn responder, uint64_t tag) {
  const Member* member = context_.graph->get_roster().find_member(responder);
  if (member == nullptr) return std::nullopt;
  for (const PublicKey& public_key : member->signing_keys) {
    const std::optional<SharedKey> key = keys_.get_key(public_key);
    for (int value = 0; key && value < wire::SurveyVerdict_ARRAYSIZE; ++value) {
      const auto verdict = wire::SurveyVerdict(value);
      if (compute_tag(*key, hash, responder, verdict) == tag) return verdict;
    }
  }
  return std::nullopt;
}

void SurveyService::handle_arrivals(std::vector<SurveyRelay::Arrival> arrivals) {
  std::vector<IncomingSurvey> surveys;
  for (SurveyRelay::Arrival& arrival : arrivals) {
    if (std::optional<IncomingSurvey> survey = decode_arrival(arrival)) {
      surveys.push_back(std::move(*survey));
    } else {
      arrival.send_tag(kUnreadableTag);
    }
  }
  static auto& counter = get_counter("surveys_answered_total", "Unsigned surveys answered.");
  counter.Increment(surveys.size());
  if (!surveys.empty()) handler_(std::move(surveys));
}

// Returns nullopt for a question that only a signed survey can refuse or answer. That of an older
// roster needs the list of the newer one's members.
std::optional<IncomingSurvey> SurveyService::decode_arrival(SurveyRelay::Arrival& arrival) {
  const Roster& roster = context_.graph->get_roster();
  wire::SurveyQuestion question;
  PublicKey origin_key;
  if (!handler_ || !question.ParseFromString(arrival.question) || !question.query().is_survey() ||
      question.origin_key().size() != origin_key.bytes.size() ||
      question.roster_version() < roster.get_version() ||
      question.min_reference_age_ms() > question.max_reference_age_ms() ||
      1ms * question.max_reference_age_ms() > kBucketLifetime) {
    return std::nullopt;
  }
  std::memcpy(origin_key.bytes.data(), question.origin_key().data(), origin_key.bytes.size());
  const Asn origin{question.origin_asn()};
  const auto request = std::make_shared<wire::Request>();
  request->set_roster_version(question.roster_version());
  *request->mutable_query() = std::move(*question.mutable_query());
  if (!validate_request(*request, origin, roster) ||
      std::ranges::count(roster.find_member(origin)->signing_keys, origin_key) == 0) {
    return std::nullopt;
  }
  const std::optional<SharedKey> key = keys_.get_key(origin_key);
  if (!key) return std::nullopt;
  const Duration error =
      Duration(1ms * (question.max_reference_age_ms() - question.min_reference_age_ms())) / 2;
  return IncomingSurvey{
      {.origin = origin,
       .request = request,
       .reference = {arrival.time - 1ms * question.min_reference_age_ms() - error, error},
       .deadline = arrival.time + 2 * error},
      arrival.is_urgent,
      [key = *key, hash = hash_question(arrival.question), asn = context_.get_local_asn(),
       send_tag = std::move(arrival.send_tag)](wire::SurveyVerdict verdict) {
        send_tag(compute_tag(key, hash, asn, verdict));
      }};
}

}  // namespace bifrost
