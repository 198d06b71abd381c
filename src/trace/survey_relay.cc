#include "trace/survey_relay.h"

#include "common/fault_counter.h"
#include "trace/member_outcome.h"

namespace bifrost {
namespace {

constexpr uint32_t kFirstRevisionWithSurveyBatches = 2;
// The least time between two flushes. The first after a quiet time is immediate.
constexpr Duration kSurveyFlushInterval = 100ms;
constexpr Duration kUrgentSurveyFlushInterval = 10ms;
constexpr uint32_t kMaxSurveyHopCount = 64;
// 48 MB, or 870 surveys a second at a hub with 200 children. A neighbor's surveys may take half of
// what the others leave.
constexpr size_t kMaxSurveyBranchCount = 1 << 20;
constexpr size_t kMaxSurveyArrivalCount = 4096;
constexpr size_t kSurveyTagBytes = 16;

void append_subtree(std::span<const Hop> hops, Asn asn, std::span<const Asn> targets,
                    std::vector<uint32_t>& words) {
  const size_t start = words.size();
  words.insert(words.end(), {asn.value, std::ranges::binary_search(targets, asn) ? 0U : 1U});
  for (const Hop hop : std::ranges::equal_range(hops, asn, {}, &Hop::from)) {
    append_subtree(hops, hop.to, targets, words);
  }
  words[start + 1] += words.size() - start;
}

SurveyTree get_tree(const wire::SurveyDelegation& survey) {
  return {{survey.tree().data(), size_t(survey.tree_size())}};
}

// Checks only the root and its children, whose own managers check the rest. Distinct children and
// the bounds on size and depth keep a tree from causing more work than an honest one.
bool is_valid_delegation(const wire::SurveyDelegation& survey, Asn local_asn,
                         size_t roster_member_count) {
  const SurveyTree tree = get_tree(survey);
  const size_t member_count = tree.get_member_count();
  if (survey.question().size() > kMaxSurveyQuestionBytes ||
      survey.hop_count() > kMaxSurveyHopCount || member_count == 0 ||
      member_count > roster_member_count || tree.get_asn(0) != local_asn) {
    return false;
  }
  std::optional<Asn> previous_child;
  for (size_t index = 1; index < member_count; index += tree.get_subtree_size(index)) {
    const size_t size = tree.get_subtree_size(index);
    if (size == 0 || size > member_count - index || tree.get_asn(index) <= previous_child) {
      return false;
    }
    previous_child = tree.get_asn(index);
  }
  return true;
}

}  // namespace

std::vector<uint32_t> encode_survey_tree(const RouteTree& routes, Asn root,
                                         std::span<const Asn> targets) {
  std::vector<uint32_t> words;
  append_subtree(routes.list_hops(), root, targets, words);
  return words;
}

SurveyRelay::SurveyRelay(DelegationContext& context, Callbacks callbacks)
    : context_(context),
      callbacks_(std::move(callbacks)),
      // Unlikely to match a tag for an earlier process of this manager.
      first_branch_id_(uint32_t(context.next_delegation_id)) {
  context.transport.set_handler(wire::Envelope::kSurveyBatch,
                                [this](const NodeId& sender, wire::Envelope& message) {
                                  handle_batch(sender, message.survey_batch());
                                });
}

SurveyRelay::Peer& SurveyRelay::get_peer(const NodeId& node) {
  const auto [entry, is_new] = peers_.try_emplace(node);
  if (is_new) entry->second.node = node;
  return entry->second;
}

void SurveyRelay::handle_batch(const NodeId& sender, const wire::SurveyBatch& batch) {
  Peer& peer = get_peer(sender);
  for (const wire::SurveyDelegation& survey : batch.delegations()) accept_delegation(peer, survey);
  const int tag_count =
      std::min({batch.branch_ids_size(), batch.member_indexes_size(), batch.tags_size()});
  for (int index = 0; index < tag_count; ++index) {
    const uint32_t branch_index = batch.branch_ids(index) - first_branch_id_;
    if (branch_index >= branches_.size()) continue;
    Branch& branch = branches_[branch_index];
    if (branch.child != &peer || batch.member_indexes(index) >= branch.member_count ||
        branch.tag_count == branch.member_count) {
      continue;
    }
    ++branch.tag_count;
    add_tag(branch.return_path, branch.first_index + batch.member_indexes(index),
            batch.tags(index));
  }
}

void SurveyRelay::accept_delegation(Peer& parent, const wire::SurveyDelegation& survey) {
  const TimePoint now = context_.loop.now();
  for (; !branches_.empty() && branches_.front().expiry_time <= now; branches_.pop_front()) {
    --branches_.front().return_path.peer->branch_count;
    ++first_branch_id_;
  }
  const ReturnPath path{&parent, survey.branch_id(), survey.is_urgent()};
  const bool is_valid = is_valid_delegation(survey, context_.get_local_asn(),
                                            context_.graph->get_roster().get_members().size());
  if (!is_valid || arrivals_.size() >= kMaxSurveyArrivalCount ||
      branches_.size() + parent.branch_count >= kMaxSurveyBranchCount) {
    static FaultCounter refusals("surveys_refused_total", "Unsigned surveys not accepted.");
    refusals.record(context_.loop, "refused a survey from {}: {}", parent.node,
                    is_valid ? "too many are open" : "its tree or question is invalid");
    return add_tag(path, 0, kNoSurveyTag);
  }
  const SurveyTree tree = get_tree(survey);
  for (size_t index = 1; index < tree.get_member_count(); index += tree.get_subtree_size(index)) {
    if (!delegate_subtree(path, survey, index)) add_tag(path, index, kNoSurveyTag);
  }
  if (!tree.is_target(0)) return;
  arrivals_.push_back({survey.question(), now, survey.is_urgent(),
                       [this, path](uint64_t tag) { add_tag(path, 0, tag); }});
  schedule_flush(survey.is_urgent());
}

bool SurveyRelay::delegate_subtree(const ReturnPath& path, const wire::SurveyDelegation& survey,
                                   uint32_t first_index) {
  const SurveyTree tree = get_tree(survey);
  Peer* child = choose_child(tree.get_asn(first_index));
  if (child == nullptr) return false;
  const uint32_t member_count = tree.get_subtree_size(first_index);
  const auto words = tree.words.subspan(2 * first_index, 2 * member_count);
  wire::SurveyDelegation& delegation =
      *extend_batch(*child, survey.question().size() + words.size_bytes(), path.is_urgent)
           .add_delegations();
  delegation.set_branch_id(first_branch_id_ + branches_.size());
  delegation.set_question(survey.question());
  delegation.mutable_tree()->Add(words.begin(), words.end());
  delegation.set_hop_count(survey.hop_count() + 1);
  delegation.set_is_urgent(path.is_urgent);
  branches_.push_back(
      {path, child, first_index, member_count, 0, context_.loop.now() + kMaxSurveyDuration});
  ++path.peer->branch_count;
  return true;
}

// Each replica fetches its own summaries, so all surveys prefer the same one. Returns null if no
// replica of `asn` can take a survey.
SurveyRelay::Peer* SurveyRelay::choose_child(Asn asn) {
  if (const auto chosen = chosen_children_.find(asn); chosen != chosen_children_.end()) {
    return chosen->second;
  }
  if (!context_.graph->has_hop({context_.get_local_asn(), asn})) return nullptr;
  const Member& member = *context_.graph->get_roster().find_member(asn);
  // A hub spends more on relaying than on summaries, so its neighbors divide among its replicas.
  const bool is_hub = member.neighbors.size() >= kMinHubNeighborCount;
  const auto node = context_.neighbors.choose_replica(
      member, is_hub ? context_.get_local_asn().value : asn.value, {}, Duration::max());
  const auto status = node ? context_.transport.get_peer_status(*node) : std::nullopt;
  const bool is_usable = status && status->is_responsive &&
                         status->protocol_revision >= kFirstRevisionWithSurveyBatches;
  return chosen_children_[asn] = is_usable ? &get_peer(*node) : nullptr;
}

void SurveyRelay::add_tag(const ReturnPath& path, uint32_t member_index, uint64_t tag) {
  wire::SurveyBatch& batch = extend_batch(*path.peer, kSurveyTagBytes, path.is_urgent);
  batch.add_branch_ids(path.branch_id);
  batch.add_member_indexes(member_index);
  batch.add_tags(tag);
}

wire::SurveyBatch& SurveyRelay::extend_batch(Peer& peer, size_t byte_count, bool is_urgent) {
  if (peer.unsent_byte_count > kMaxReplyBytes && &peer != &local_peer_) send_batch(peer);
  peer.unsent_byte_count += byte_count;
  if (!std::exchange(peer.is_scheduled, true)) scheduled_peers_.push_back(&peer);
  schedule_flush(is_urgent);
  return *peer.unsent.mutable_survey_batch();
}

void SurveyRelay::schedule_flush(bool is_urgent) {
  const TimePoint time =
      last_flush_time_ + (is_urgent ? kUrgentSurveyFlushInterval : kSurveyFlushInterval);
  if (time >= flush_time_) return;
  flush_time_ = time;
  const TimePoint now = context_.loop.now();
  flush_timer_ = context_.loop.schedule(std::max(time, now) - now, [this] { flush_batches(); });
}

// The tags that cached summaries give at once leave in the same flush.
void SurveyRelay::flush_batches() {
  flush_time_ = TimePoint::min();
  if (!arrivals_.empty()) callbacks_.on_arrivals(std::exchange(arrivals_, {}));
  flush_time_ = TimePoint::max();
  last_flush_time_ = context_.loop.now();
  chosen_children_.clear();
  for (Peer* peer : std::exchange(scheduled_peers_, {})) {
    peer->is_scheduled = false;
    send_batch(*peer);
  }
}

void SurveyRelay::send_batch(Peer& peer) {
  const wire::Envelope message = std::exchange(peer.unsent, {});
  peer.unsent_byte_count = 0;
  const wire::SurveyBatch& batch = message.survey_batch();
  if (&peer == &local_peer_) {
    for (int index = 0; index < batch.tags_size(); ++index) {
      callbacks_.on_tag(batch.branch_ids(index), batch.member_indexes(index), batch.tags(index));
    }
  } else {
    context_.transport.send(peer.node, message);
  }
}

}  // namespace bifrost
