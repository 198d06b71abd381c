#include "api/lease_sampler.h"

#include <spdlog/spdlog.h>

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
  manager_.get_log().subscribe([this](const wire::Event& event) {
    if (!event.has_lease_samples()) return;
    attempt_counts_[event.lease_samples().lease_id()] = kMaxSamplingAttemptCount;
  });
  sample_new_leases();
}

void LeaseSampler::sample_new_leases() {
  // The jitter lets one replica's samples reach the others before they sample the same lease.
  EventLoop& loop = manager_.get_loop();
  timer_ = loop.schedule(kSamplingInterval + 1ms * (loop.generate_random() % 500),
                         [this] { sample_new_leases(); });
  std::map<std::string, int> live_counts;
  int request_count = 0;
  for (const wire::LeaseStatus& lease : manager_.get_orders().list_leases()) {
    int& attempt_count = live_counts[lease.lease_id()] = attempt_counts_[lease.lease_id()];
    if (attempt_count >= kMaxSamplingAttemptCount || request_count == kMaxLeasesPerInterval)
      continue;
    ++attempt_count;
    ++request_count;
    sample_lease(lease);
  }
  attempt_counts_ = std::move(live_counts);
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
    attempt_counts_[id] = kMaxSamplingAttemptCount;
    wire::Event event;
    event.mutable_lease_samples()->set_lease_id(id);
    event.mutable_lease_samples()->set_incident_id(lease.incident_id());
    for (const DigestInput& input : samples->get_inputs()) {
      event.mutable_lease_samples()->add_inputs(input.bytes.data(), input.get_size());
    }
    manager_.get_log().append(std::move(event), [id](const Result<int>& stored) {
      if (!stored) spdlog::warn("cannot store samples of lease {}: {}", id, stored.error().message);
    });
  };
  manager_.get_probes().request_samples({lease.limit().link()}, std::move(request),
                                        kSamplingInterval, store_samples);
}

}  // namespace bifrost
