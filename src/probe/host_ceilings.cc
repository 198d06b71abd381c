#include "probe/host_ceilings.h"

#include <algorithm>
#include <cmath>

#include "probe/ceiling_growth.h"

namespace bifrost {
namespace {

constexpr float kStoredStepsPerDoubling = 8;

// Returns false if `vector` has no packets in the cells for `is_tcp`.
bool uses_cell(Vector vector, bool is_tcp) {
  const auto protocol = get_vector_definition(vector, false).protocol;
  return !protocol || (protocol == kProtocolTcp) == is_tcp;
}

std::optional<AddressKey> find_host_key(const Prefix& destination) {
  const AddressRange range = to_address_range(destination);
  return range.first == range.last ? std::optional(range.first) : std::nullopt;
}

}  // namespace

void HostCeilings::activate(const CeilingTable& table) {
  ceilings_.assign(kHostCellCount, table.get_default_host_ceiling());
  for (const auto& [host, ceiling_pps] : table.list_host_ceilings()) {
    for (const bool is_tcp : {false, true}) {
      float& cell_pps = ceilings_[get_host_cell(host, is_tcp)];
      cell_pps = std::max(cell_pps, ceiling_pps);
    }
  }
  bases_ = ceilings_;
}

void HostCeilings::set_watched_filters(std::span<const TrafficFilter> filters) {
  watched_cells_.clear();
  for (const TrafficFilter& filter : filters) {
    const std::optional<AddressKey> host = find_host_key(filter.destination);
    for (const bool is_tcp : {false, true}) {
      if (host && (!has_ports(filter.vector) || uses_cell(filter.vector, is_tcp)))
        watched_cells_.push_back(get_host_cell(*host, is_tcp));
    }
  }
  std::ranges::sort(watched_cells_);
  std::erase_if(pending_raises_, [&](const Raise& raise) { return is_watched(raise.cell); });
}

bool HostCeilings::is_watched(size_t cell) const {
  return std::ranges::binary_search(watched_cells_, cell);
}

void HostCeilings::add_counts(std::span<const HostCounts> parts, TimePoint start, TimePoint end) {
  // A new input has not counted yet.
  if (std::ranges::any_of(parts, [](const HostCounts& part) { return part.cells.empty(); }))
    return discard_counts();
  if (!open_start_) {
    open_start_ = start;
    open_counts_ = {std::vector<uint32_t>(kHostCellCount)};
  }
  open_end_ = end;
  for (const HostCounts& part : parts) {
    std::ranges::transform(open_counts_.cells, part.cells, open_counts_.cells.begin(), std::plus());
    open_counts_.stride = std::max(open_counts_.stride, part.stride);
  }
}

void HostCeilings::discard_counts() {
  open_start_.reset();
}

void HostCeilings::learn_second(TimePoint start, TimePoint end, bool is_learning) {
  if (open_start_ != start || open_end_ != end) return;
  // The stored ceilings may lack the last raises before a restart.
  is_learning |= learned_time_ < CeilingTable::kLearningTime;
  const double duration_s = to_seconds(end - start);
  for (uint32_t cell = 0; cell < kHostCellCount; ++cell) {
    const float ceiling_pps = compute_ceiling(
        compute_max_count(open_counts_.cells[cell], open_counts_.stride) / duration_s);
    if (ceiling_pps <= ceilings_[cell] || is_watched(cell)) continue;
    if (is_learning) {
      ceilings_[cell] = bases_[cell] = ceiling_pps;
    } else {
      pending_raises_.push_back({end, cell, ceiling_pps});
    }
  }
  for (;
       !pending_raises_.empty() && pending_raises_.front().time <= end - CeilingTable::kRaiseDelay;
       pending_raises_.pop_front()) {
    float& ceiling_pps = ceilings_[pending_raises_.front().cell];
    ceiling_pps = std::max(ceiling_pps, clamp_raise(pending_raises_.front()));
  }
  has_bounds_ = true;
  learned_time_ += end - start;
  minute_time_ += end - start;
  if (minute_time_ >= 1min) finish_minute();
}

float HostCeilings::clamp_raise(const Raise& raise) const {
  const float base = bases_[raise.cell];
  return std::min(raise.ceiling_pps,
                  std::max(compute_max_raised(base), compute_max_next_base(base)));
}

void HostCeilings::finish_minute() {
  minute_time_ = {};
  for (size_t cell = 0; cell < kHostCellCount; ++cell) {
    if (is_watched(cell)) continue;
    bases_[cell] = std::min(ceilings_[cell], compute_max_next_base(bases_[cell]));
    ceilings_[cell] = std::max<float>(ceilings_[cell] * kMaxMinuteDecay, kCeilingMarginPps);
  }
}

VectorRates HostCeilings::lower_ceilings(const Prefix& destination, VectorRates ceilings) const {
  const std::optional<AddressKey> host = find_host_key(destination);
  if (!host || !has_bounds_) return ceilings;
  for (size_t vector = 0; vector < ceilings.size(); ++vector) {
    float pps = kCeilingMarginPps;
    for (const bool is_tcp : {false, true}) {
      if (uses_cell(Vector(vector), is_tcp))
        pps += ceilings_[get_host_cell(*host, is_tcp)] - kCeilingMarginPps;
    }
    ceilings[vector] = std::min(ceilings[vector], pps);
  }
  return ceilings;
}

std::string HostCeilings::encode() const {
  if (!has_bounds_) return {};
  // As in a CeilingTable, the next process applies the pending raises.
  std::vector<float> ceilings = ceilings_;
  for (const Raise& raise : pending_raises_)
    ceilings[raise.cell] = std::max(ceilings[raise.cell], clamp_raise(raise));
  std::string bytes(ceilings.size(), 0);
  std::ranges::transform(ceilings, bytes.begin(), [](float pps) {
    constexpr float kMaxRoundingError = 1e-3;  // Or each restart would add a step.
    const float step_count = kStoredStepsPerDoubling * std::log2(pps / kCeilingMarginPps);
    return char(
        uint8_t(std::clamp<float>(std::ceil(step_count - kMaxRoundingError), 0, UINT8_MAX)));
  });
  return bytes;
}

Result<HostCeilings> HostCeilings::decode(std::string_view bytes) {
  if (!bytes.empty() && bytes.size() != kHostCellCount)
    return make_error(ErrorCode::kCorrupt, "host_ceilings has {} bytes", bytes.size());
  HostCeilings result;
  for (const char byte : bytes) {
    result.ceilings_.push_back(kCeilingMarginPps *
                               std::exp2(float(uint8_t(byte)) / kStoredStepsPerDoubling));
  }
  result.bases_ = result.ceilings_;
  result.has_bounds_ = result.is_active();
  return result;
}

}  // namespace bifrost
