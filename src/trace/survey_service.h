// Surveys without signatures. A member answers with a tag: a keyed hash of the question and its
// verdict, under the key that it shares with the origin. The origin tries each verdict. A relay can
// neither forge nor read a tag, so the question needs no authentication either.
//
// No relay translates a time. A question gives the range of its reference time's age, and the
// origin accepts only the tags that arrive within that range. See journal/survey.md.
#pragma once

#include "trace/shared_keys.h"
#include "trace/survey_relay.h"
#include "trace/surveyor.h"

namespace bifrost {

class SurveyService final : public Surveyor {
 public:
  SurveyService(DelegationContext& context, const Signer& signer);

  void set_handler(SurveyHandler handler) { handler_ = std::move(handler); }
  // Call after `context.graph` has changed.
  void handle_roster_change();

  void start_survey(wire::Query query, SurveyOptions options, VerdictHandler on_verdict,
                    std::function<void()> on_done) override;

 private:
  using QuestionHash = std::array<uint8_t, 32>;

  struct OpenSurvey {
    wire::SurveyDelegation delegation;  // Of the latest attempt.
    QuestionHash hash{};
    std::vector<std::vector<uint32_t>> trees;  // One per attempt.
    std::vector<Asn> targets;                  // Sorted.
    std::vector<bool> is_pending;              // By index in `targets`.
    size_t pending_count = 0;
    TimePoint deadline;
    TimePoint progress_time;
    VerdictHandler on_verdict;
    std::function<void()> on_done;
    Timer timer;

    // Returns false unless `asn` was pending.
    bool remove_pending(Asn asn);
    std::vector<Asn> list_pending() const;
  };

  static QuestionHash hash_question(std::string_view question);
  static uint64_t compute_tag(const SharedKey& key, const QuestionHash& hash, Asn responder,
                              wire::SurveyVerdict verdict);

  void handle_arrivals(std::vector<SurveyRelay::Arrival> arrivals);
  std::optional<IncomingSurvey> decode_arrival(SurveyRelay::Arrival& arrival);
  void send_attempt(uint32_t id, const RouteCosts& costs);
  void hedge_survey(uint32_t id);
  void handle_tag(uint32_t branch_id, uint32_t member_index, uint64_t tag);
  std::optional<wire::SurveyVerdict> find_verdict(const QuestionHash& hash, Asn responder,
                                                  uint64_t tag);
  void check_timeout(uint32_t id);
  void finish_survey(uint32_t id);

  DelegationContext& context_;
  SharedKeys keys_;
  SurveyRelay relay_;
  SurveyHandler handler_;
  std::map<uint32_t, OpenSurvey> surveys_;
  uint32_t next_id_ = 0;
};

}  // namespace bifrost
