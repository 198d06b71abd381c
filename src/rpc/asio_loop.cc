#include "rpc/asio_loop.h"

#include <sodium.h>

#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <list>
#include <map>
#include <optional>

#include "common/recent_peak.h"
#include "rpc/worker_pool.h"

namespace bifrost {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// Most timers are timeouts that get cancelled. They share one Asio timer, which is set again only
// for an earlier deadline, so scheduling and cancelling rarely cost a system call.
class TimerQueue {
 public:
  explicit TimerQueue(asio::io_context& context) : timer_(context) {}

  Timer schedule_at(TimePoint deadline, std::function<void()> callback) {
    const Key key{deadline, next_sequence_++};
    callbacks_->emplace(key, std::move(callback));
    arm_timer();
    // The pointer is weak because pending handlers may own Timers when the loop is destroyed.
    return Timer([weak_callbacks = std::weak_ptr(callbacks_), key] {
      // extract() destroys the callback, which may own other Timers, after updating the map.
      if (const auto callbacks = weak_callbacks.lock()) callbacks->extract(key);
    });
  }

  Duration get_scheduling_delay() const { return delay_peak_.get_delay(SystemClock().now()); }

 private:
  using Key = std::pair<TimePoint, uint64_t>;
  using Callbacks = std::map<Key, std::function<void()>>;

  void arm_timer() {
    if (callbacks_->empty() || callbacks_->begin()->first.first >= armed_deadline_) return;
    armed_deadline_ = callbacks_->begin()->first.first;
    timer_.expires_at(armed_deadline_);
    timer_.async_wait([this](error_code error) {
      if (!error) run_due_callbacks();
    });
  }

  // A pause delays one wakeup, and a shortage of CPU time delays consecutive ones.
  void record_wakeup(TimePoint now) {
    const Duration cpu_time = get_thread_cpu_time();
    const Duration delay = now - armed_deadline_ - (cpu_time - std::exchange(cpu_time_, cpu_time));
    delay_peak_.add_sample(std::min(delay, std::exchange(previous_delay_, delay)), now);
  }

  void run_due_callbacks() {
    const TimePoint now = SystemClock().now();
    record_wakeup(now);
    while (!callbacks_->empty() && callbacks_->begin()->first.first <= now &&
           !timer_.get_executor().context().stopped()) {
      callbacks_->extract(callbacks_->begin()).mapped()();
    }
    armed_deadline_ = TimePoint::max();
    arm_timer();
  }

  asio::steady_timer::rebind_executor<asio::io_context::executor_type>::other timer_;
  TimePoint armed_deadline_ = TimePoint::max();
  uint64_t next_sequence_ = 0;
  Duration cpu_time_ = get_thread_cpu_time();  // At the previous wakeup.
  Duration previous_delay_{};
  RecentPeak delay_peak_;
  std::shared_ptr<Callbacks> callbacks_ = std::make_shared<Callbacks>();
};

class DescriptorWatch : public std::enable_shared_from_this<DescriptorWatch> {
 public:
  DescriptorWatch(asio::io_context& context, int descriptor, std::function<void()> on_ready)
      : descriptor_(context, descriptor), on_ready_(std::move(on_ready)) {}

  void wait_until_ready() {
    descriptor_.async_wait(asio::posix::descriptor_base::wait_read,
                           [self = shared_from_this()](error_code error) {
                             if (error || !self->descriptor_.is_open()) return;
                             self->on_ready_();
                             if (self->descriptor_.is_open()) self->wait_until_ready();
                           });
  }

  void cancel() { descriptor_.release(); }

 private:
  asio::posix::stream_descriptor descriptor_;
  std::function<void()> on_ready_;
};

class SignalWatch {
 public:
  SignalWatch(asio::io_context& context, int signal_number, std::function<void()> handler)
      : signals_(context, signal_number), handler_(std::move(handler)) {
    wait_for_signal();
  }

 private:
  void wait_for_signal() {
    signals_.async_wait([this](error_code error, int) {
      if (error) return;
      wait_for_signal();
      handler_();
    });
  }

  asio::signal_set signals_;
  std::function<void()> handler_;
};

}  // namespace

struct AsioLoop::State {
  asio::io_context context{1};
  TimerQueue timers{context};
  const TimePoint start_time = SystemClock().now();
  std::list<SignalWatch> signal_watches;
  std::optional<asio::thread_pool> blocking_thread;
  std::optional<WorkerPool> workers;
  std::array<uint64_t, 32> random_values{};  // Refilled with one system call.
  size_t random_value_count = 0;
  std::optional<TimePoint> busy_start;  // Absent until the first callback after a wait has run.
};

AsioLoop::AsioLoop() : state_(std::make_unique<State>()) {}

AsioLoop::~AsioLoop() = default;

TimePoint AsioLoop::now() const {
  return SystemClock().now();
}

// Reads the monotonic clock last, so that a delay between the two calls only lowers the result.
Duration AsioLoop::get_suspended_duration() const {
  timespec boot_time{};
  clock_gettime(CLOCK_BOOTTIME, &boot_time);
  return 1s * boot_time.tv_sec + 1ns * boot_time.tv_nsec - now().time_since_epoch();
}

WallTime AsioLoop::wall_now() const {
  return SystemClock().wall_now();
}

Timer AsioLoop::schedule(Duration delay, std::function<void()> callback) {
  constexpr Duration kMaxDelay = std::chrono::years(100);
  return state_->timers.schedule_at(now() + std::clamp(delay, Duration(0), kMaxDelay),
                                    std::move(callback));
}

Timer AsioLoop::schedule_coalesced(Duration period, std::function<void()> callback) {
  return state_->timers.schedule_at(get_next_multiple(now(), period, state_->start_time),
                                    std::move(callback));
}

void AsioLoop::post(std::function<void()> callback) {
  asio::post(state_->context, std::move(callback));
}

void AsioLoop::run_blocking(std::function<void()> work, std::function<void()> on_done) {
  if (!state_->blocking_thread) state_->blocking_thread.emplace(1);
  asio::post(*state_->blocking_thread, [&context = state_->context, work = std::move(work),
                                        on_done = std::move(on_done)]() mutable {
    work();
    // `work` travels back so that its captures are destroyed on the loop's thread.
    asio::post(context, [work = std::move(work), on_done = std::move(on_done)] {
      if (on_done) on_done();
    });
  });
}

void AsioLoop::run_parallel(size_t count, const std::function<void(size_t index)>& work) {
  if (count < 2 * WorkerPool::kMinCallsPerThread) return EventLoop::run_parallel(count, work);
  if (!state_->workers) state_->workers.emplace();
  state_->workers->run_parallel(count, work);
}

Duration AsioLoop::get_scheduling_delay() const {
  return state_->timers.get_scheduling_delay();
}

Duration AsioLoop::get_busy_duration() const {
  return state_->busy_start ? now() - *state_->busy_start : 0s;
}

uint64_t AsioLoop::generate_random() {
  if (state_->random_value_count == 0) {
    randombytes_buf(state_->random_values.data(), sizeof(state_->random_values));
    state_->random_value_count = state_->random_values.size();
  }
  return state_->random_values[--state_->random_value_count];
}

void AsioLoop::run() {
  {
    const auto work_guard = asio::make_work_guard(state_->context);
    while (state_->context.run_one() > 0) {
      state_->busy_start = now();
      state_->context.poll();
      state_->busy_start.reset();
    }
  }
  if (state_->blocking_thread) state_->blocking_thread->join();
  state_->blocking_thread.reset();
  state_->context.restart();
}

void AsioLoop::stop() {
  state_->context.stop();
}

void AsioLoop::add_signal_handler(int signal_number, std::function<void()> handler) {
  state_->signal_watches.emplace_back(state_->context, signal_number, std::move(handler));
}

Timer AsioLoop::watch_descriptor(int descriptor, std::function<void()> on_ready) {
  const auto watch =
      std::make_shared<DescriptorWatch>(state_->context, descriptor, std::move(on_ready));
  watch->wait_until_ready();
  return Timer([watch] { watch->cancel(); });
}

asio::io_context& AsioLoop::get_io_context() {
  return state_->context;
}

}  // namespace bifrost
