// Carries surveys down their route trees and tags back up. All that a manager has for one neighbor
// shares a message, and a busy manager sends once per interval, so the messages do not grow with
// the number of surveys. A relay does constant work per child and per tag.
//
// Delivery is best effort: there is no failover, and a relay only reports the subtrees that it
// cannot reach. The origin covers whoever is missing with a signed survey.
#pragma once

#include <deque>
#include <map>

#include "trace/delegation_context.h"

namespace bifrost {

// After this time, a relay drops a survey's tags.
inline constexpr Duration kMaxSurveyDuration = 6s;
inline constexpr size_t kMaxSurveyQuestionBytes = 2048;
inline constexpr uint64_t kNoSurveyTag = 0;

// Returns SurveyDelegation.tree for `routes`, which start at `root`. `targets` is sorted.
std::vector<uint32_t> encode_survey_tree(const RouteTree& routes, Asn root,
                                         std::span<const Asn> targets);

// A view of SurveyDelegation.tree. Indexes count members.
struct SurveyTree {
  std::span<const uint32_t> words;

  size_t get_member_count() const { return words.size() / 2; }
  Asn get_asn(size_t index) const { return {words[2 * index]}; }
  size_t get_subtree_size(size_t index) const { return words[2 * index + 1] / 2; }
  bool is_target(size_t index) const { return words[2 * index + 1] % 2 == 0; }
};

class SurveyRelay {
 public:
  // A survey of which the local member is a target.
  struct Arrival {
    std::string question;
    TimePoint time;
    bool is_urgent = false;
    std::function<void(uint64_t tag)> send_tag;  // Call it at most once.
  };

  struct Callbacks {
    std::function<void(std::vector<Arrival> arrivals)> on_arrivals;
    // For a survey of start_survey(). `member_index` is within its tree.
    std::function<void(uint32_t branch_id, uint32_t member_index, uint64_t tag)> on_tag;
  };

  SurveyRelay(DelegationContext& context, Callbacks callbacks);

  // The tree of `survey` starts with the local member. No callback runs during this call.
  void start_survey(const wire::SurveyDelegation& survey) {
    accept_delegation(local_peer_, survey);
  }

 private:
  struct Peer {
    NodeId node;
    wire::Envelope unsent;
    size_t unsent_byte_count = 0;
    size_t branch_count = 0;  // Of the surveys that came from this peer.
    bool is_scheduled = false;
  };

  // Where the tags of one delegation go.
  struct ReturnPath {
    Peer* peer = nullptr;
    uint32_t branch_id = 0;
    bool is_urgent = false;
  };

  // A delegation to a child.
  struct Branch {
    ReturnPath return_path;
    const Peer* child = nullptr;
    uint32_t first_index = 0;  // Of its subtree, in the tree of `return_path`.
    uint32_t member_count = 0;
    uint32_t tag_count = 0;
    TimePoint expiry_time;
  };

  Peer& get_peer(const NodeId& node);
  void handle_batch(const NodeId& sender, const wire::SurveyBatch& batch);
  void accept_delegation(Peer& parent, const wire::SurveyDelegation& survey);
  bool delegate_subtree(const ReturnPath& path, const wire::SurveyDelegation& survey,
                        uint32_t first_index);
  Peer* choose_child(Asn asn);
  void add_tag(const ReturnPath& path, uint32_t member_index, uint64_t tag);
  wire::SurveyBatch& extend_batch(Peer& peer, size_t byte_count, bool is_urgent);
  void schedule_flush(bool is_urgent);
  void flush_batches();
  void send_batch(Peer& peer);

  DelegationContext& context_;
  Callbacks callbacks_;
  Peer local_peer_;                       // The parent of this manager's own surveys.
  std::map<NodeId, Peer> peers_;          // Never shrinks, so pointers stay valid.
  std::map<Asn, Peer*> chosen_children_;  // Since the latest flush.
  std::vector<Peer*> scheduled_peers_;
  std::vector<Arrival> arrivals_;
  std::deque<Branch> branches_;  // With consecutive identifiers.
  uint32_t first_branch_id_;
  TimePoint last_flush_time_ = TimePoint::min();
  TimePoint flush_time_ = TimePoint::max();
  Timer flush_timer_;
};

}  // namespace bifrost
