// False rates and samples from member c must not change a verdict or a rule in another network.
#include "tests/unit/evidence/test_rounds.h"
#include "tests/unit/incident/incident_fixture.h"

namespace {
thread_local uint64_t memcmp_call_count = 0;
}  // namespace

// The linker option --wrap=memcmp defines these names.
// NOLINTBEGIN(*-reserved-identifier,readability-identifier-naming,cert-dcl*)
extern "C" int __real_memcmp(const void* left, const void* right, size_t size);
extern "C" int __wrap_memcmp(const void* left, const void* right, size_t size) {
  ++memcmp_call_count;
  return __real_memcmp(left, right, size);
}
// NOLINTEND(*-reserved-identifier,readability-identifier-naming,cert-dcl*)

namespace bifrost {
namespace {

class MisbehavingMemberTest : public IncidentTest {
 protected:
  static constexpr uint16_t kLegitimatePort = 8443;

  // The victim samples member c's reentry, and c returns `link_samples_` for it.
  void substitute_link_samples() {
    add_flow({"b-edge", "b-edge2", "c-edge", "b-c", "a-b", "a-victim"}, 5000);
    edit_answers('c', [this](wire::QueryAnswer& answer, size_t /*sample_count*/) {
      if (!answer.has_link_samples()) return;
      *answer.mutable_link_samples() = link_samples_.encode_batch(loop_.now());
      ++substitution_count_;
    });
  }

  // Every member receives such samples in the victim's queries.
  SampleSet capture_legitimate_samples() {
    SampleSet captured = capture_delivered(500ms);
    std::erase_if(captured.samples, [](const Sample& sample) {
      return sample.input.get_destination_port() != kLegitimatePort;
    });
    return captured;
  }

  SampleSet link_samples_;
  size_t substitution_count_ = 0;
};

TEST_F(MisbehavingMemberTest, LinkSamplesDoNotWidenRuleAtOtherMember) {
  const Flow& legitimate = add_flow(kFromD, 100);
  legitimate.spec.destination_port = kLegitimatePort;
  start_alliance();
  add_flow(kFromD, 5000);
  substitute_link_samples();
  open_incident();
  for (int step = 0; step < 40; ++step) link_samples_ = capture_legitimate_samples();
  EXPECT_GT(substitution_count_, 0);
  EXPECT_EQ(get_rule("d-edge").match.filter.destination_port, 80);
  EXPECT_EQ(legitimate.dropped_count, 0);
}

TEST_F(MisbehavingMemberTest, OldLinkSamplesDoNotNameLinkByItsPeakRate) {
  Flow& legitimate = add_flow(kFromD, 100);
  legitimate.spec.destination_port = kLegitimatePort;
  start_alliance();
  legitimate.pps = 600;
  run_for(2s);
  legitimate.pps = 100;
  run_for(25s);
  substitute_link_samples();
  open_incident();
  for (int step = 0; step < 8; ++step) {
    SampleSet samples = capture_legitimate_samples();
    expect_limits_throughout({"b-edge", "c-edge"}, 1s);
    link_samples_ = std::move(samples);
  }
  EXPECT_GT(substitution_count_, 0);
}

// Each comparison of two link identifiers of equal length, or of two filters, calls memcmp.
TEST_F(MisbehavingMemberTest, ComparisonCountIsNotQuadraticInReportedEntries) {
  constexpr int kLinkCount = 4000;
  constexpr size_t kMatchesPerLink = 40;
  start_alliance();
  add_flow(kFromC, 2000);
  edit_answers('c', [](wire::QueryAnswer& answer, size_t sample_count) {
    const size_t range_count = sample_count / kMatchesPerLink;
    for (int index = 0; index < kLinkCount && range_count > 0; ++index) {
      add_matches(add_edge_link(answer, fmt::format("link{:04}", index)), 1,
                  make_range(kMatchesPerLink * (index % range_count), kMatchesPerLink));
    }
  });
  const uint64_t initial_call_count = memcmp_call_count;
  open_incident();
  run_for(500ms);
  const uint64_t calls_per_link = (memcmp_call_count - initial_call_count) / kLinkCount;
  ASSERT_GT(get_view().findings.ingress_size(), kLinkCount);
  ASSERT_GT(calls_per_link, 0);
  // Map lookups take about 6,000 calls. A linear search per link in each plan adds about 20,000.
  EXPECT_LT(calls_per_link, 14'000);
}

struct FalseCounts {
  double rate_factor = 1;
  double ceiling_factor = 1;
};

class FalseCountTest : public IncidentTest,
                       public testing::WithParamInterface<std::tuple<FalseCounts, bool>> {
 protected:
  // Member c has a real flood, so its counts are used.
  void open_incident_with_false_counts() {
    const auto [counts, are_answers_visible] = GetParam();
    traffic_.are_answers_visible = are_answers_visible;
    add_clients(kFromD2, 400);
    start_alliance();
    edit_answers('c', [counts = counts](wire::QueryAnswer& answer, size_t /*sample_count*/) {
      const auto scale_rates = [&](wire::RateReport& rates) {
        rates.set_offered_pps(rates.offered_pps() * counts.rate_factor);
        rates.set_peak_pps(rates.peak_pps() * counts.rate_factor);
        rates.set_ceiling_pps(rates.ceiling_pps() * counts.ceiling_factor);
      };
      for (wire::LinkResult& link : *answer.mutable_links()) {
        for (wire::DirectionResult& result : *link.mutable_results()) {
          scale_rates(*result.mutable_rates());
          std::ranges::for_each(*result.mutable_further_rates(), scale_rates);
        }
      }
    });
    add_flow(kFromC, 2000);
    flood_ = &add_flow(kFromB, 3000);
    open_incident();
  }

  const Flow* flood_ = nullptr;
};

TEST_P(FalseCountTest, ChangesNoVerdictOfOtherMembers) {
  open_incident_with_false_counts();
  run_for(10s);
  add_flow(kFromD, 300);
  run_for(5s);
  for (int second = 0; second < 70; ++second) {
    Names limited_links = get_limited_links();
    limited_links.erase("c-edge");
    ASSERT_EQ(limited_links, (Names{"b-edge", "d-edge"})) << "after " << second << " s";
    ASSERT_LT(measure_delivered_pps(*flood_, 1s), 60) << "after " << second << " s";
  }
  EXPECT_THAT(get_named_links(), testing::IsSupersetOf({"b-edge", "d-edge"}));
  EXPECT_THAT(get_links(get_view().findings.minor_entries()), testing::Contains("d-edge2"));
}

INSTANTIATE_TEST_SUITE_P(Member, FalseCountTest,
                         testing::Combine(testing::Values(FalseCounts{0, 0}, FalseCounts{1e5, 1},
                                                          FalseCounts{1, 1e6}),
                                          testing::Bool()));

}  // namespace
}  // namespace bifrost
