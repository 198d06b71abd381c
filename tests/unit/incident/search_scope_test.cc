#include "reflection/search_scope.h"

#include <gmock/gmock.h>

#include "tests/support/simulated_loop.h"
#include "tests/support/test_roster.h"

namespace bifrost {
namespace {

class SearchScopeTest : public testing::Test {
 protected:
  static constexpr uint32_t kMemberCount = 1000;

  SearchScopeTest() {
    std::vector<Member> members = {make_test_member(Asn{1}, {}, {}, 1)};
    for (uint32_t asn = 2; asn <= kMemberCount; ++asn)
      members.push_back(make_test_member(Asn{asn}, {}, {Asn{asn / 2}}, 1));
    roster_ = make_test_roster(std::move(members));
    for (uint32_t asn = 1; asn <= 10; ++asn) add_directed_member(Asn{asn});
  }

  void add_directed_member(Asn asn) {
    directed_members_.insert(asn);
    scope_.add_directed_member(asn);
  }

  std::set<Asn> select_members(bool may_sweep = true) {
    return scope_.select_members(*roster_, {}, may_sweep, loop_);
  }

  SimulatedLoop loop_;
  std::shared_ptr<const Roster> roster_;
  SearchScope scope_;
  std::set<Asn> directed_members_;
};

TEST_F(SearchScopeTest, SweepsCoverEveryMemberAndAreNoLargerThanDirectedSearches) {
  std::set<Asn> members = directed_members_;
  for (int index = 0; index < 99; ++index) {
    ASSERT_EQ(select_members(), directed_members_);
    std::set<Asn> swept_members = select_members();
    ASSERT_EQ(swept_members.size(), directed_members_.size());
    members.merge(swept_members);
  }
  EXPECT_EQ(members.size(), kMemberCount);
}

TEST_F(SearchScopeTest, NewOrFailedDirectedMemberPrecedesTheSweep) {
  select_members();
  EXPECT_EQ(select_members(false), directed_members_);
  add_directed_member(Asn{500});
  EXPECT_EQ(select_members(), directed_members_);
  scope_.record_failure(Asn{3});
  EXPECT_EQ(select_members(), directed_members_);
  scope_.record_failure(Asn{3});
  EXPECT_NE(select_members(), directed_members_);
}

TEST_F(SearchScopeTest, ManyDirectedMembersTakeTurns) {
  for (uint32_t asn = 11; asn <= 64; ++asn) add_directed_member(Asn{asn});
  std::set<Asn> members = select_members();
  EXPECT_EQ(members.size(), 32);
  members.merge(select_members());
  EXPECT_EQ(members, directed_members_);
}

}  // namespace
}  // namespace bifrost
