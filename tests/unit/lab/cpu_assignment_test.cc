#include "lab/cluster/cpu_assignment.h"

#include <gtest/gtest.h>

namespace bifrost::lab {
namespace {

// AS1 has `first_link_count` links, and the other 29 networks have two.
CpuAssignment assign_example_cpus(int first_link_count, const CpuList& cpus,
                                  bool has_shared_probe = false) {
  Layout layout;
  for (uint32_t number = 1; number <= 30; ++number) {
    NetworkLayout& network = layout.networks[Asn{number}];
    network.asn = Asn{number};
    network.is_local = true;
    network.links.resize(number == 1 ? first_link_count : 2);
    network.enforcer.id = {network.asn, Role::kEnforcer, "0"};
    network.managers.emplace_back().id = {network.asn, Role::kManager, "0"};
    for (size_t index = 0; index < network.links.size(); ++index) {
      const std::string link = std::to_string(index);
      network.probes[link] = {.id = {network.asn, Role::kProbe, link},
                              .process_name = has_shared_probe ? "0" : link};
    }
  }
  return assign_cpus(layout.list_local_networks(), cpus);
}

TEST(CpuAssignmentTest, ReservesCpuForHubManagerAndRouter) {
  const CpuAssignment assignment = assign_example_cpus(30, {2, 4, 6});
  EXPECT_EQ(assignment.routers.at(Asn{1}), CpuList{6});
  for (const auto& [node, cpus] : assignment.daemons) {
    EXPECT_EQ(cpus == CpuList{6}, node.asn == Asn{1} && node.role != Role::kProbe);
  }
}

TEST(CpuAssignmentTest, SharedProbeOfAHubGetsTheHubsCpu) {
  const CpuAssignment assignment = assign_example_cpus(30, {2, 4, 6}, /*has_shared_probe=*/true);
  EXPECT_EQ(assignment.daemons.at({Asn{1}, Role::kProbe, "0"}), CpuList{6});
  EXPECT_EQ(assignment.daemons.at({Asn{2}, Role::kProbe, "0"}), (CpuList{2, 4}));
}

TEST(CpuAssignmentTest, SharesAllCpusWithoutHubs) {
  const CpuAssignment assignment = assign_example_cpus(2, {2, 4, 6});
  EXPECT_FALSE(assignment.daemons.empty());
  for (const auto& [node, cpus] : assignment.daemons) EXPECT_EQ(cpus, (CpuList{2, 4, 6}));
}

TEST(CpuAssignmentTest, AssignsNothingWithOneCpu) {
  EXPECT_TRUE(assign_example_cpus(30, {0}).daemons.empty());
}

}  // namespace
}  // namespace bifrost::lab
