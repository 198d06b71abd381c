#include "incident/findings/entry_record.h"

#include <gtest/gtest.h>

#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

// Two entries have equal counts. The victim's round of 1 s has 100 samples of the second one and
// `victim_sample_count` of the first. Returns the first one's share after 2048 link samples.
double compute_share_after_link_round(uint32_t victim_sample_count) {
  const DirectedLink link{Asn{2}, LinkId{"sampled"}};
  wire::QueryAnswer answer;
  add_matches(add_edge_link(answer, "other"), 1, make_range(0, 100));
  add_matches(add_edge_link(answer, "sampled"), 1, make_range(100, victim_sample_count));
  const auto round = make_round(make_range(0, 100 + victim_sample_count));
  round->add_answer(link.asn, answer);
  const CountFinder find_count = [](const DirectedLink&) {
    return std::optional(LinkCount{.offered_pps = 4000});
  };
  LimitPlan plan;
  plan.entries[link] = plan.entries[{link.asn, LinkId{"other"}}] = {.verdict = wire::VERDICT_FLOOD};
  EntryRecord record;
  record.record_plan("incident", plan, LeaseSet{});
  SampleStream victim_stream{.source = SampleSource::kVictim};
  victim_stream.window.add_round(round);
  record.record_rates(victim_stream, {.result = round}, find_count, {.has_new_name = true});

  SampleStream link_stream{.source = SampleSource::kLinks};
  link_stream.found.entries.push_back(
      {.key = {link}, .confirmation = {.match_count = 2048, .grade = wire::EVIDENCE_GRADE_DIGEST}});
  record.record_rates(link_stream, {.result = round}, find_count, {});
  wire::IncidentFindings findings;
  record.add_to_findings(find_count, findings);
  for (const wire::IncidentFindings::Entry& entry : findings.ingress()) {
    if (entry.link() == link.id.value) return entry.share();
  }
  return 0;
}

TEST(EntryRecordTest, LinkSamplesDoNotRaiseAShareAboveThatOfTheCount) {
  EXPECT_NEAR(compute_share_after_link_round(100), 0.5, 0.01);
}

TEST(EntryRecordTest, LinkSamplesRaiseTheShareOfAnEntryWithOneVictimSample) {
  EXPECT_GT(compute_share_after_link_round(1), 0.3);
}

}  // namespace
}  // namespace bifrost
