#include "api/drop_total.h"

#include <ranges>

#include "lease/lease.h"

namespace bifrost {

void DropTotal::add_status(const wire::LeaseStatus& status) {
  const std::string& id = status.lease_id();
  const wire::Limit& limit = status.limit();
  std::set<std::string>& holder_ids =
      holder_ids_[{limit.link(), limit.direction(), limit.filter().SerializeAsString()}];
  if (!counter_indexes_.contains(id) || (has_rule(status.state()) && !holder_ids.contains(id))) {
    counter_indexes_[id] =
        holder_ids.empty() ? next_counter_index_++ : counter_indexes_.at(*holder_ids.begin());
  }
  // The replicas' records may be out of order, so an identifier overrules their sequence.
  if (const uint64_t counter_id = status.drop_counter_id()) {
    size_t& index = counter_indexes_.at(id);
    if (!indexes_by_counter_id_.contains(counter_id) && identified_indexes_.contains(index))
      index = next_counter_index_++;
    index = indexes_by_counter_id_.try_emplace(counter_id, index).first->second;
    identified_indexes_.insert(index);
  }
  if (has_rule(status.state())) {
    holder_ids.insert(id);
  } else {
    holder_ids.erase(id);
  }
  if (!status.has_dropped_packet_count()) return;
  uint64_t& count = counts_[counter_indexes_.at(id)];
  count = std::max(count, status.dropped_packet_count());
}

std::optional<uint64_t> DropTotal::sum_counts() const {
  std::optional<uint64_t> total;
  for (const uint64_t count : counts_ | std::views::values) total = total.value_or(0) + count;
  return total;
}

}  // namespace bifrost
