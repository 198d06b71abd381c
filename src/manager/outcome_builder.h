// Answers list samples per link, and a trace lists links per packet. This transposes one batch in
// time linear in the matches, by partition refinement: each link's matches split the groups of
// samples that have had the same outcome so far.
#pragma once

#include <set>
#include <variant>
#include <vector>

#include "manager/trace_result.h"

namespace bifrost {

// The sample indexes [begin, end) of a batch that belong to one upload.
struct SampleRange {
  size_t begin = 0;
  size_t end = 0;
};

class OutcomeBuilder {
 public:
  // Call for every sample of the batch, in order, before the first answer.
  void add_sample(uint32_t packet_index) {
    packet_indexes_.push_back(packet_index);
    sample_groups_.push_back(0);
  }

  uint32_t get_packet_index(size_t sample_index) const { return packet_indexes_[sample_index]; }

  // `answer` has passed validate_query_answer(). Fails, and adds nothing, if it claims more matches
  // than a member can plausibly have.
  Result<> add_answer(Asn responder, const wire::QueryAnswer& answer);

  // Appends the packets and outcomes of `range`. The members in `failures` are unknown for all.
  void append_to(TraceResult& result, SampleRange range,
                 const std::vector<MemberFailure>& failures) const;

 private:
  using Label = std::variant<TraceMatch, Asn>;  // A match, or a member that is unknown.

  // A group's outcome is its parent's plus one label. Group 0 has the empty outcome.
  struct Group {
    uint32_t parent = 0;
    uint32_t label_index = UINT32_MAX;
    uint32_t latest_child = 0;
  };

  // `sample_indexes` may repeat.
  void add_label(Label label, const std::vector<uint32_t>& sample_indexes);
  // Adds the outcome's links to `result`.
  TraceOutcome build_outcome(uint32_t group, const std::vector<MemberFailure>& failures,
                             TraceResult& result) const;

  std::vector<uint32_t> packet_indexes_;
  std::vector<uint32_t> sample_groups_;
  std::vector<Group> groups_ = std::vector<Group>(1);
  std::vector<Label> labels_;
  std::map<TraceMatch, double> false_match_rates_;  // Expected false matches per sample.
  size_t searched_link_count_ = 0;
  std::set<Asn> responders_;
};

}  // namespace bifrost
