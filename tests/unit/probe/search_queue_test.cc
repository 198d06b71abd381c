#include "probe/search_queue.h"

#include <gmock/gmock.h>

#include "tests/unit/probe/busy_loop.h"
#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

class SearchQueueTest : public testing::Test {
 protected:
  // Each job takes 1 ms and appends `letter` to `events_`, or appends '-' if it has expired.
  void submit_jobs(char letter, int job_count, SearchPriority priority, Duration timeout = 10s) {
    const auto group = std::make_shared<SearchGroup>(priority, loop_.now() + timeout);
    for (int index = 0; index < job_count; ++index) {
      queue_.submit_job(group, [this, letter](bool is_expired) {
        events_ += is_expired ? '-' : letter;
        if (!is_expired) loop_.spend_time(1ms);
      });
    }
  }

  SimulatedLoop simulated_loop_;
  BusyLoop loop_{simulated_loop_};
  SearchQueue queue_{loop_};
  std::string events_;
};

TEST_F(SearchQueueTest, JobsRunAtOnceWhileTheLoopHasSpareTime) {
  for (int index = 0; index < 5; ++index) {
    submit_jobs('t', 1, SearchPriority::kTrace);
    loop_.spend_time(1ms);
  }
  EXPECT_EQ(events_, "ttttt");
}

TEST_F(SearchQueueTest, OtherCallbacksRunBetweenSlices) {
  submit_jobs('t', 6, SearchPriority::kTrace);
  loop_.post([&] { events_ += '.'; });
  EXPECT_EQ(events_, "tt");
  simulated_loop_.run_for(0s);
  EXPECT_EQ(events_, "tttt.tt");
}

TEST_F(SearchQueueTest, FirstRoundsOvertakeLaterRoundsAndTraces) {
  submit_jobs('t', 4, SearchPriority::kTrace);
  submit_jobs('l', 2, SearchPriority::kLaterRound);
  submit_jobs('f', 3, SearchPriority::kFirstRound);
  simulated_loop_.run_for(0s);
  EXPECT_EQ(events_, "ttffflltt");
}

TEST_F(SearchQueueTest, WaitingGroupExpiresOnTimeButRunningGroupCompletes) {
  submit_jobs('f', 400, SearchPriority::kFirstRound, 200ms);
  submit_jobs('l', 2, SearchPriority::kLaterRound, 200ms);
  simulated_loop_.run_for(0s);
  EXPECT_EQ(events_, std::string(204, 'f') + "--" + std::string(196, 'f'));
}

TEST_F(SearchQueueTest, OnlyADestinationWithARecentSearchHasLaterRounds) {
  const Prefix destination = parse_prefix("10.0.0.1/32").value();
  EXPECT_EQ(queue_.get_round_priority(destination), SearchPriority::kFirstRound);
  queue_.record_round(destination);
  EXPECT_EQ(queue_.get_round_priority(destination), SearchPriority::kLaterRound);
  EXPECT_EQ(queue_.get_round_priority(parse_prefix("10.0.0.2/32").value()),
            SearchPriority::kFirstRound);
  loop_.spend_time(SearchQueue::kRoundMemory + 1s);
  EXPECT_EQ(queue_.get_round_priority(destination), SearchPriority::kFirstRound);
}

// The queue is shared with another link, whose searches take time.
class QueuedLookupTest : public ProbeTest {
 protected:
  void SetUp() override {
    options_.search_queue = queue_;
    ProbeTest::SetUp();
  }

  // Returns the responses to `requests`, which arrive when the queue has `backlog` of first rounds.
  std::vector<wire::Envelope> call_behind_backlog(std::vector<wire::Envelope> requests,
                                                  Duration backlog) {
    const auto group = std::make_shared<SearchGroup>(SearchPriority::kFirstRound, TimePoint::max());
    for (const Duration duration : {SearchQueue::kMinSliceDuration, backlog})
      queue_->submit_job(group, [this, duration](bool) { busy_loop_.spend_time(duration); });
    for (wire::Envelope& request : requests) {
      wire::LookupRequest& lookup = *request.mutable_lookup_request();
      service_->handle_lookup(manager_, lookup.request_id(),
                              service_->decode_lookup(manager_, lookup));
    }
    loop_.run_for(1s);
    return std::exchange(received_[wire::Envelope::kLookupResponse], {});
  }

  BusyLoop busy_loop_{loop_};
  const std::shared_ptr<SearchQueue> queue_ = std::make_shared<SearchQueue>(busy_loop_);
};

TEST_F(QueuedLookupTest, ExpiredLookupIsBusyButACountIsAnswered) {
  std::vector requests = {build_lookup(record_packets(syn_flow_, 10)), build_lookup({})};
  requests[1].mutable_lookup_request()->set_request_id(1);
  const std::vector<wire::Envelope> responses = call_behind_backlog(requests, 600ms);
  ASSERT_EQ(responses.size(), 2);
  EXPECT_EQ(responses[0].lookup_response().request_id(), 1);
  EXPECT_FALSE(responses[0].lookup_response().is_busy());
  EXPECT_TRUE(responses[1].lookup_response().is_busy());
}

TEST_F(QueuedLookupTest, NewIncidentOvertakesARepeatedRoundAndATrace) {
  const std::vector<Sample> samples = record_packets(syn_flow_, 10);
  look_up(samples, kOut, make_filter(kVictim));
  received_.clear();
  std::vector<wire::Envelope> requests;
  for (const std::string_view destination :
       std::array<std::string_view, 3>{"", kVictim, "198.18.0.0/24"}) {
    wire::LookupRequest& request =
        *requests.emplace_back(build_lookup(samples)).mutable_lookup_request();
    request.set_request_id(requests.size());
    request.mutable_reference()->set_time_ns((loop_.now() - 100ms).time_since_epoch().count());
    if (!destination.empty())
      *request.mutable_watch()->mutable_filter() = to_wire(make_filter(destination));
  }
  std::vector<uint64_t> request_ids;
  for (const wire::Envelope& response : call_behind_backlog(requests, 100ms)) {
    EXPECT_FALSE(response.lookup_response().is_busy());
    request_ids.push_back(response.lookup_response().request_id());
  }
  EXPECT_THAT(request_ids, testing::ElementsAre(3, 2, 1));
}

}  // namespace
}  // namespace bifrost
