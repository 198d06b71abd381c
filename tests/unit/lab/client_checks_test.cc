// An operator's rate on one link of a client's path exempts only the drops of that link.
#include "tests/unit/lab/report_fixture.h"

namespace bifrost::lab {
namespace {

TEST_F(ReportTest, OperatorRateDownstreamDoesNotExemptTheClientLossesOfAnEntry) {
  add_flow(100, kMainPath)["retransmits"] = true;
  const Json downstream = {{"asn", 64512}, {"link", "a-b"}, {"direction", "in"}, {"rate_pps", 100}};
  add_rule("downstream rule", "install", 8.5).update(downstream);
  add_request("override", "override", 8.4,
              {{"request", downstream}, {"body", {{"copy_count", 2}}}})["request"]["mode"] =
      "pinned";
  EXPECT_THAT(list_broken_promises(), testing::Contains("clients"));
  events_.erase("rule");
  EXPECT_THAT(list_broken_promises(), testing::Not(testing::Contains("clients")));
}

}  // namespace
}  // namespace bifrost::lab
