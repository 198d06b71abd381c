#include "manager/sample_call_queue.h"

#include <algorithm>

#include "common/expiry.h"

namespace bifrost {

void SampleCallQueue::record_round_trip(Duration round_trip) {
  if (round_trip <= Duration::zero()) return;
  if (min_round_trip_ == Duration::zero() || round_trip < min_round_trip_)
    min_round_trip_ = round_trip;
}

size_t SampleCallQueue::get_window_size() const {
  return kMaxRunningCallCount *
         std::clamp<int64_t>(min_round_trip_ / kWindowDuration, 1, kMaxWindowCount);
}

void SampleCallQueue::submit_call(const Prefix& destination, size_t link_count, Start start) {
  const TimePoint now = clock_.now();
  erase_expired_entries(destinations_, now, min_destination_expiry_);
  Destination& entry = destinations_[destination];
  entry.expiry = now + kDestinationLifetime;
  const bool is_first = entry.call_count++ < kFirstCallsPerLink * link_count;
  add_call(is_first ? kFirstRound : kLaterRound,
           {std::move(start), now + (is_first ? kFirstRoundTimeout : kLaterRoundTimeout)});
}

void SampleCallQueue::submit_source_call(Duration timeout, Start start) {
  add_call(kSource, {std::move(start), clock_.now() + timeout});
}

void SampleCallQueue::add_call(CallClass call_class, WaitingCall call) {
  if (running_call_count_ >= get_window_size())
    return waiting_calls_[call_class].push_back(std::move(call));
  ++running_call_count_;
  call.start(false);
}

void SampleCallQueue::finish_call() {
  const auto start_first_call = [](std::deque<WaitingCall>& calls, bool is_expired) {
    const Start start = std::move(calls.front().start);
    calls.pop_front();
    start(is_expired);
  };
  for (std::deque<WaitingCall>& calls : waiting_calls_) {
    while (!calls.empty() && calls.front().expiry < clock_.now()) start_first_call(calls, true);
  }
  const auto calls = std::ranges::find_if_not(waiting_calls_, &std::deque<WaitingCall>::empty);
  if (calls == waiting_calls_.end() || running_call_count_ > get_window_size()) {
    --running_call_count_;
    return;
  }
  turn_ = (turn_ + 1) % kTurnCount;
  const bool is_reserved = turn_ < kClassCount && !waiting_calls_[turn_].empty();
  start_first_call(is_reserved ? waiting_calls_[turn_] : *calls, false);
}

}  // namespace bifrost
