// Packets that wait in a queue for seconds lie outside the upstream probes' usual search windows.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class PathDelayTest : public IncidentTest {
 protected:
  Flow& add_queued_flow(const Path& path, double pps, std::string queue_end, Duration delay) {
    Flow& flow = add_flow(path, pps);
    flow.queue_end = std::move(queue_end);
    flow.queue_delay = delay;
    return flow;
  }

  // No other link is named or limited at any time, and all of `links` are at the end.
  void expect_only_entries(const Names& links, Duration duration) {
    Names observed_links;
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      run_for(100ms);
      observed_links.merge(get_named_links());
      observed_links.merge(get_limited_links());
    }
    EXPECT_EQ(observed_links, links);
    EXPECT_EQ(get_named_links(), links);
    EXPECT_EQ(get_limited_links(), links);
  }

  double get_share(const std::string& link) {
    const IncidentView view = get_view();
    for (const auto& entry : view.findings.ingress()) {
      if (entry.link() == link) return entry.share();
    }
    return 0;
  }
};

TEST_F(PathDelayTest, BurstsOfAQueueDoNotMakeAMemberLinkAnEntry) {
  start_alliance();
  add_queued_flow(kFromC, 2000, "a-b@a", 2s).queue_release_interval = 2s;
  run_for(4s);
  open_incident();
  expect_only_entries({"c-edge"}, 10s);
}

TEST_F(PathDelayTest, DrainingQueueDoesNotMakeAMemberLinkAnEntry) {
  start_alliance();
  Flow& flood = add_queued_flow(kFromC, 2000, "a-b@a", 8s);
  run_for(2s);
  for (int step = 0; step < 70; ++step) {
    flood.queue_delay -= 50ms;
    run_for(100ms);
  }
  open_incident();
  expect_only_entries({"c-edge"}, 10s);
}

TEST_F(PathDelayTest, DrainingQueueBesideUndelayedTrafficDoesNotMakeAMemberLinkAnEntry) {
  add_flow(kFromB, 50);
  start_alliance();
  Flow& flood = add_queued_flow(kFromC, 2000, "a-b@a", 8s);
  for (int step = 0; step < 300; ++step)
    loop_.post_after(20ms * step, [&flood] { flood.queue_delay -= 10ms; });
  run_for(7s);
  open_incident();
  expect_only_entries({"c-edge"}, 10s);
}

TEST_F(PathDelayTest, QueueInAMemberWithAnUnprobedEdgeDoesNotNameItsOutboundLink) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  add_queued_flow(kFromC, 2000, "a-b@b", 3s);
  run_for(4s);
  open_incident();
  expect_only_entries({"c-edge"}, 10s);
}

TEST_F(PathDelayTest, DelayAroundTheWindowsEdgeDoesNotNameAnOutboundLink) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  add_queued_flow(kFromC, 2000, "a-b@b", 1200ms);
  open_incident();
  expect_only_entries({"c-edge"}, 10s);
}

TEST_F(PathDelayTest, DelayOf25SecondsIsTraced) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  add_queued_flow(kFromC, 500, "a-b@b", 25s);
  run_for(26s);
  open_incident();
  expect_only_entries({"c-edge"}, 10s);
}

TEST_F(PathDelayTest, KnownIssueDelayOfOver30SecondsNamesATransitLink) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  add_queued_flow(kFromC, 500, "a-b@b", 35s);
  run_for(36s);
  open_incident();
  run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_named_links().contains("a-b")), "a-b");
}

TEST_F(PathDelayTest, PulseThatHasLeftTheUpstreamLinksIsTracedThroughAQueue) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  Flow& pulse = add_queued_flow(kFromC, 2000, "a-b@b", 10s);
  run_for(2s);
  pulse.pps = 0;
  run_for(6s);
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_FALSE(get_limited_links().contains("a-b"));
}

TEST_F(PathDelayTest, PulseThatHasLeftTheUpstreamMemberIsTracedThroughAQueue) {
  start_alliance();
  Flow& pulse = add_queued_flow(kFromC, 2000, "a-b@a", 10s);
  run_for(2s);
  pulse.pps = 0;
  run_for(6s);
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_FALSE(get_limited_links().contains("a-b"));
}

TEST_F(PathDelayTest, GrowingQueueDoesNotNameAnOutboundLink) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  Flow& flood = add_queued_flow(kFromC, 2000, "a-b@b", 100ms);
  for (int step = 0; step < 1000; ++step)
    loop_.post_after(20ms * step, [&flood] { flood.queue_delay += 10ms; });
  open_incident();
  expect_only_entries({"c-edge"}, 30s);
}

TEST_F(PathDelayTest, ClientsWhoseAcksAreQueuedAreNoFlood) {
  traffic_.are_answers_visible = true;
  Flow& clients = add_clients(kFromD, 200);
  clients.spec.retransmits = false;
  start_alliance();
  run_for(8s);
  clients.queue_end = "a-d@d";
  clients.queue_delay = 10s;
  run_for(10s);
  add_flow(kFromC, 3000);
  open_incident();
  expect_only_entries({"c-edge"}, 25s);
}

TEST_F(PathDelayTest, SynFloodBesideQueuedClientsIsLimited) {
  traffic_.are_answers_visible = true;
  Flow& clients = add_clients(kFromD, 200);
  start_alliance();
  clients.queue_end = "a-d@d";
  clients.queue_delay = 10s;
  add_queued_flow(kFromD, 3000, "a-d@d", 10s);
  run_for(10s);
  open_incident();
  expect_only_entries({"d-edge"}, 10s);
}

TEST_F(PathDelayTest, EntryBehindAQueueHasItsShare) {
  start_alliance();
  add_queued_flow(kFromC, 3000, "a-b@a", 3s);
  add_flow(kFromD, 1000);
  run_for(4s);
  open_incident();
  expect_only_entries({"c-edge", "d-edge"}, 1s);
  EXPECT_NEAR(get_share("c-edge"), 0.75, 0.05);
  EXPECT_NEAR(get_share("d-edge"), 0.25, 0.05);
}

TEST_F(PathDelayTest, UnprobedEntryBesideDelayedTransitIsNamed) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  add_queued_flow(kFromC, 3000, "a-b@b", 3s);
  add_flow(kFromB, 1000);
  run_for(4s);
  open_incident();
  expect_only_entries({"a-b", "c-edge"}, 500ms);
  EXPECT_NEAR(get_share("a-b"), 0.25, 0.05);
}

TEST_F(PathDelayTest, LaterDelayedFloodIsNotAttributedToALinkWithItsOwnClients) {
  unprobed_ends_ = {"b-edge@b"};
  traffic_.are_answers_visible = true;
  add_clients(kFromB, 100);
  add_clients(kFromC, 100);
  start_alliance();
  add_flow(kFromD, 2000);
  open_incident();
  expect_only_entries({"d-edge"}, 5s);
  add_queued_flow(kFromC, 2000, "a-b@b", 3s);
  expect_only_entries({"c-edge", "d-edge"}, 12s);
}

}  // namespace
}  // namespace bifrost
