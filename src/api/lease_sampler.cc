#include "api/lease_sampler.h"

#include <spdlog/spdlog.h>

#include "lease/lease.h"
#include "manager/manager.h"
#include "packet/sample_batch.h"

namespace bifrost {
namespace {

constexpr Duration kSamplingInterval = 2s;
constexpr int kSamplesPerLease = 5;
constexpr int kMaxSamplingAttemptCount = 30;  // Covers the pause of a pulsed flood.
constexpr int kMaxLeasesPerInterval = 32;

}  // namespace

LeaseSampler::LeaseSampler(Manager& manager) : manager_(manager) {
  manager_.get_log().subscribe(std::bind_front(&LeaseSampler::apply_event, this));
}

void LeaseSampler::apply_event(const wire::Event& event) {
  if (event.has_lease_samples()) {
    known_ids_.insert(event.lease_samples().lease_id());
    unsampled_leases_.erase(event.lease_samples().lease_id());
  }
  if (event.lease().action() == wire::LEASE_ACTION_APPROVED) return;
  for (const wire::LeaseStatus& lease : event.lease().leases()) {
    if (!is_live(lease.state())) {
      known_ids_.erase(lease.lease_id());
      unsampled_leases_.erase(lease.lease_id());
    } else if (known_ids_.insert(lease.lease_id()).second) {
      unsampled_leases_[lease.lease_id()] = {lease};
      if (!timer_) schedule_sampling(0s);
    }
  }
}

// The jitter lets one replica's samples reach the others before they sample the same lease.
void LeaseSampler::schedule_sampling(Duration min_delay) {
  EventLoop& loop = manager_.get_loop();
  timer_ = loop.schedule(min_delay + Duration(loop.generate_random() % kSamplingInterval.count()),
                         [this] { sample_new_leases(); });
}

void LeaseSampler::sample_new_leases() {
  auto next = unsampled_leases_.begin();
  for (int count = 0; count < kMaxLeasesPerInterval && next != unsampled_leases_.end(); ++count) {
    sample_lease(next->second.status);
    next = ++next->second.attempt_count < kMaxSamplingAttemptCount ? std::next(next)
                                                                   : unsampled_leases_.erase(next);
  }
  unsampled_leases_.empty() ? timer_.reset() : schedule_sampling(kSamplingInterval);
}

void LeaseSampler::sample_lease(const wire::LeaseStatus& lease) {
  const std::vector<Link>& links = manager_.get_probes().get_links();
  const auto link = std::ranges::find(links, LinkId{lease.limit().link()}, &Link::id);
  if (link != links.end() && link->is_sampled) return;
  wire::SampleRequest request;
  *request.mutable_filter() = lease.limit().filter();
  request.set_direction(lease.limit().direction());
  request.set_after_ns((manager_.get_loop().now() - kSamplingInterval).time_since_epoch().count());
  request.set_min_count(kSamplesPerLease);
  request.set_max_count(kSamplesPerLease);
  request.set_timeout_ms(to_milliseconds(kSamplingInterval / 2));
  const auto store_samples = [this, lease](const Result<wire::SampleResponse>& response) {
    const std::string& id = lease.lease_id();
    if (!response) return;
    const Result<SampleBatchView> samples = SampleBatchView::create(response->samples());
    if (!samples || samples->empty()) return;
    unsampled_leases_.erase(id);
    wire::Event event;
    event.mutable_lease_samples()->set_lease_id(id);
    event.mutable_lease_samples()->set_incident_id(lease.incident_id());
    for (const DigestInput& input : samples->get_inputs()) {
      event.mutable_lease_samples()->add_inputs(input.bytes.data(), input.get_size());
    }
    manager_.get_log().append_deferred(std::move(event), [id](const Result<int>& stored) {
      if (!stored) spdlog::warn("cannot store samples of lease {}: {}", id, stored.error().message);
    });
  };
  manager_.get_probes().request_samples({lease.limit().link()}, std::move(request),
                                        kSamplingInterval, store_samples);
}

}  // namespace bifrost
