// Flow control for the sample requests to one probe. Each round of an incident asks
// every link, so on a probe with many links a burst of incidents is seconds of work. In the socket,
// that backlog would delay lookups and make the requests time out, which causes further rounds.
// Here it only paces the incidents, because a call's timeout starts when it is sent.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>

#include "common/address.h"
#include "common/clock.h"

namespace bifrost {

class SampleCallQueue {
 public:
  // A probe answers about kMaxRunningCallCount calls in kWindowDuration. A more distant one gets
  // that many for each kWindowDuration of its round trip, so that it does not idle.
  static constexpr size_t kMaxRunningCallCount = 1024;
  static constexpr Duration kWindowDuration = 100ms;
  static constexpr int64_t kMaxWindowCount = 16;
  // Rounds do not await a slow probe, so its waiting calls would otherwise grow without bound.
  static constexpr Duration kFirstRoundTimeout = 30s;
  static constexpr Duration kLaterRoundTimeout = 10s;
  // First rounds go first, but each other class of calls gets one in this many turns.
  static constexpr size_t kTurnCount = 8;
  // Of a first round: its outbound samples, its inbound rates and its flows.
  static constexpr size_t kFirstCallsPerLink = 3;
  static constexpr Duration kDestinationLifetime = 60s;

  // Runs once. Unless `is_expired`, one finish_call() must follow, but not during that run.
  using Start = std::function<void(bool is_expired)>;

  explicit SampleCallQueue(const Clock& clock) : clock_(clock) {}

  // The shortest one applies, because longer ones include the backlog that the window limits.
  void record_round_trip(Duration round_trip);
  // These may run `start` at once. `link_count` is that of the probe.
  void submit_call(const Prefix& destination, size_t link_count, Start start);
  // For a source-keyed filter, whose requester does not wait for longer than `timeout`.
  void submit_source_call(Duration timeout, Start start);
  void finish_call();

 private:
  enum CallClass { kFirstRound, kLaterRound, kSource, kClassCount };
  struct WaitingCall {
    Start start;
    TimePoint expiry;
  };
  struct Destination {
    size_t call_count = 0;
    TimePoint expiry;
  };

  void add_call(CallClass call_class, WaitingCall call);
  size_t get_window_size() const;

  const Clock& clock_;
  Duration min_round_trip_{};  // 0 until one is known.
  size_t running_call_count_ = 0;
  std::array<std::deque<WaitingCall>, kClassCount> waiting_calls_;
  size_t turn_ = 0;
  std::map<Prefix, Destination> destinations_;
  TimePoint min_destination_expiry_;
};

}  // namespace bifrost
