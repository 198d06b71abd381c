#include "probe/incident_sampler.h"

#include <ranges>

#include "common/expiry.h"

namespace bifrost {

void IncidentSampler::request_destination(const Prefix& destination, TimePoint expiry) {
  if (!requests_.contains(destination)) {
    if (requests_.size() >= kMaxDestinationCount) return;
    destinations_ = nullptr;
  }
  requests_[destination].expiry = expiry;
}

void IncidentSampler::start_slice(std::span<const RetainedSample> link_samples, TimePoint now,
                                  Duration duration, Duration retention) {
  if (erase_expired_entries(requests_, now, min_expiry_) > 0) destinations_ = nullptr;
  const auto is_thinned = [](const RetainedSample& retained) { return retained.probability < 1; };
  if (!destinations_ && !requests_.empty() &&
      (is_sampling_ || std::ranges::any_of(link_samples, is_thinned))) {
    const auto keys = requests_ | std::views::keys;
    destinations_ = make_prefix_set(to_address_ranges(std::vector(keys.begin(), keys.end())));
  }
  const auto is_thinned_neighbor = [&](const RetainedSample& retained) {
    return is_thinned(retained) &&
           !destinations_->contains(get_destination_key(retained.sample.input));
  };
  const bool was_sampling = is_sampling_;
  is_sampling_ =
      destinations_ && (is_sampling_ || std::ranges::any_of(link_samples, is_thinned_neighbor));
  history_.expire_samples(now, retention);
  if (!is_sampling_ && !was_sampling) return;

  std::vector<RetainedSample> samples;
  recorders_.visit_recordings(direction_, [&](Recording& recording) {
    const std::vector<RetainedSample> slice = recording.incident_ring.take_slice();
    samples.insert(samples.end(), slice.begin(), slice.end());
    recording.incident_ring.set_destinations(destinations_);
  });
  history_.add_slice(std::move(samples), duration);
  for (Request& request : requests_ | std::views::values)
    request.start = std::min(request.start, now);
}

bool IncidentSampler::has_samples(const Prefix& destination, TimePoint start) const {
  const auto request = requests_.find(destination);
  return request != requests_.end() && request->second.start < start;
}

}  // namespace bifrost
