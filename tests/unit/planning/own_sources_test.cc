#include "planning_fixture.h"
#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

// The profile has provisional matches of a signature, and kEdge is within its earlier peak.
class OwnSourceTest : public PlanningTest {
 protected:
  wire::Verdict get_verdict(const char* source, Asn victim_asn, double normal_pps = 0) {
    stream_ = {SampleSource::kVictim};
    stream_.window.add_round(
        std::make_shared<RoundResult>(victim_asn, make_round({1}, now_)->get_samples()));
    TrafficGroup& group = stream_.groups[add_signature_group(123, 1000)];
    group.filter.pattern.sources = {*parse_prefix(source)};
    group.needs_link_evidence = true;
    group.normal_pps = normal_pps;
    add_traffic(kEdge, 0, 20, 100);
    return get_plan().entries.at(kEdge).verdict;
  }
};

TEST_F(OwnSourceTest, VictimsOwnPrefixAtAnotherMemberNeedsNoRise) {
  EXPECT_EQ(get_verdict("198.18.0.0/22", Asn{64512}), wire::VERDICT_FLOOD);
}

TEST_F(OwnSourceTest, OwnLinksOtherSourcesAndEstablishedTrafficNeedARise) {
  EXPECT_EQ(get_verdict("198.18.0.0/22", kMember), wire::VERDICT_LEGITIMATE);
  EXPECT_EQ(get_verdict("192.0.2.0/24", Asn{64512}), wire::VERDICT_LEGITIMATE);
  EXPECT_EQ(get_verdict("198.18.0.0/22", Asn{64512}, 1), wire::VERDICT_LEGITIMATE);
}

}  // namespace
}  // namespace bifrost
