// Carries signed requests between members by recursive delegation (docs/queries.md). A manager is
// the origin of its own requests, a relay for its neighbors' and a responder to both.
#pragma once

#include <map>
#include <memory>

#include "trace/delegation_task.h"
#include "trace/load_shedder.h"
#include "trace/local_responder.h"
#include "trace/match_forwarder.h"
#include "trace/request_handler.h"
#include "trace/requester.h"
#include "trace/survey_service.h"

namespace bifrost {

class OriginRequest;
class RelayedRequest;

struct DelegationLimits {
  AdmissionLimits admission;
  // Memory for neighbors' open delegations, per priority. An origin may take half of what the
  // other origins leave, so a new origin always finds some.
  size_t max_relayed_bytes = 96 << 20;
  // Sends each first round a second time, to the other replicas and along other routes. A frozen
  // manager then costs no time instead of a ping's timeout. It is off because it doubles the
  // delegations and the lookups of every round; turn it on only in a small alliance with spare
  // capacity and long round trips. See journal/first-round-failover.md.
  bool duplicates_first_rounds = false;
};

class DelegationService final : public Requester {
 public:
  DelegationService(EventLoop& loop, Transport& transport, RosterHolder& roster,
                    const Signer& signer, DelegationLimits limits = {});
  ~DelegationService() override;

  void set_handler(wire::Request::BodyCase type, RequestHandler handler);

  void send_request(wire::Request request, RequestOptions options, AnswerHandler on_answer,
                    CompletionHandler on_done) override;
  bool is_one_way() const override;
  std::vector<Asn> list_slow_members() const override {
    return context_.response_times.list_slow_members();
  }

  SurveyService& get_surveys() { return surveys_; }

 private:
  template <typename Request>
  using RequestTable = std::map<uint64_t, std::unique_ptr<Request>>;

  struct RelayUsage {
    size_t byte_count = 0;
    std::map<Asn, size_t> origin_byte_counts;
  };

  template <typename Request>
  void start_request(RequestTable<Request>& table, uint64_t id);
  Duration compute_timeout(const wire::Request& request, const RequestOptions& options) const;
  void handle_delegation(const NodeId& sender, wire::Delegation& delegation);
  Result<VerifiedRequest> verify_delegation(const wire::Delegation& delegation,
                                            const PeerStatus& sender_status) const;
  Duration measure_wait(const wire::QueueReport& report, const PeerStatus& sender_status) const;
  LoadShedder::Callbacks make_shedder_callbacks();
  void send_progress(const LoadShedder::QueuedDelegation& entry);
  void start_delegation(const NodeId& sender, wire::Delegation& delegation,
                        const PeerStatus& sender_status, bool can_reply, bool has_backlog);
  std::shared_ptr<void> charge_relay_memory(const VerifiedRequest& request, size_t byte_count);
  void reject_delegation(const NodeId& sender, const wire::Delegation& delegation,
                         const MemberFailure& cause);
  void handle_reply(const NodeId& sender, wire::DelegationReply& reply);
  void handle_disconnection(const NodeId& peer);

  const Signer& signer_;
  DelegationLimits limits_;
  DelegationContext context_;
  std::array<RelayUsage, wire::Priority_ARRAYSIZE> relay_usages_;
  MatchForwarder forwarder_{context_};
  LoadShedder shedder_{context_.loop, make_shedder_callbacks()};
  LocalResponder responder_;
  SurveyService surveys_{context_, signer_};
  uint64_t clock_id_ = 0;  // A part of the first request_id.
  RequestAgeTracker request_ages_;
  uint64_t next_request_id_ = 0;
  RequestTable<OriginRequest> origin_requests_;
  RequestTable<RelayedRequest> relayed_requests_;
};

}  // namespace bifrost
