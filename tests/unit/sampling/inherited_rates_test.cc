#include <gtest/gtest.h>

#include "incident/sampling/entry_rates.h"
#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

// Returns the link's rate after one round of 1 s, in which its count is `counted_pps`.
double get_rate_after_takeover(double inherited_pps, double counted_pps) {
  const DirectedLink link{Asn{2}, LinkId{"edge"}};
  EntryRates rates;
  rates.inherit_rates({{link, {inherited_pps, inherited_pps}}}, inherited_pps);
  wire::QueryAnswer answer;
  add_matches(add_edge_link(answer, "edge"), 1, make_range(0, 100));
  const auto round = make_round(make_range(0, 100));
  round->add_answer(link.asn, answer);
  EvidenceWindow window;
  window.add_round(round);
  rates.add_round(window, {.result = round}, {{link, counted_pps}});
  return rates.get_rate(link).pps;
}

TEST(InheritedRateTest, CountOfAGrownFloodReplacesIt) {
  EXPECT_NEAR(get_rate_after_takeover(200, 2000), 2000, 1);
}

TEST(InheritedRateTest, OutweighsOneCountOfAPausedFlood) {
  EXPECT_GT(get_rate_after_takeover(2000, 200), 1800);
}

}  // namespace
}  // namespace bifrost
