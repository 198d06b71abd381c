#include "lease/order_decoding.h"

#include <algorithm>
#include <set>

#include "common/protocol_limits.h"
#include "lease/lease_table.h"

namespace bifrost {
namespace {

constexpr size_t kMaxUndecidedMergedIdCount = 64;

// A decision can follow before the next order, and it then names the incident of a live lease.
std::vector<std::string> select_merged_ids(const wire::Order& order, Asn requester,
                                           const EnforcerPool& enforcers) {
  const auto& ordered_ids = order.merged_incident_ids();
  std::vector<std::string> ids(ordered_ids.begin(), ordered_ids.end());
  if (ids.size() > kMaxUndecidedMergedIdCount) {
    const std::set<std::string_view> live_ids = enforcers.list_live_incident_ids(requester);
    std::ranges::partition(ids, [&](const std::string& id) { return live_ids.contains(id); });
    ids.resize(kMaxUndecidedMergedIdCount);
    std::ranges::move(enforcers.get_decisions().select_decided_incidents(requester, ordered_ids),
                      std::back_inserter(ids));
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

}  // namespace

Result<> validate_order(const wire::Order& order, Asn local_asn) {
  BIFROST_TRY(validate_name(order.incident_id()));
  const bool is_broadcast = order.target_asn() == 0 && order.close_incident();
  if (order.target_asn() != local_asn.value && !is_broadcast) {
    return make_input_error("the order is for {}, not {}", Asn{order.target_asn()}, local_asn);
  }
  int entry_count = 0;
  for (const wire::Order& further : order.further_orders()) {
    entry_count += std::max(1, further.limits_size() + further.withdrawn_lease_ids_size());
    if (!further.further_orders().empty()) return make_input_error("further_orders are nested");
  }
  if (entry_count > kMaxOrderEntryCount) {
    return make_input_error("further_orders have over {} entries", kMaxOrderEntryCount);
  }
  if (order.nonce().size() > kMaxNonceSize) {
    return make_input_error("the nonce exceeds {} bytes", kMaxNonceSize);
  }
  if (order.merged_incident_ids_size() > kMaxMergedIncidentIdCount) {
    return make_input_error("merged_incident_ids has over {} entries", kMaxMergedIncidentIdCount);
  }
  for (const std::string& id : order.merged_incident_ids()) BIFROST_TRY(validate_name(id));
  if (order.has_operator_close()) BIFROST_TRY(from_wire(order.operator_close().filter()));
  if (order.has_latest_alert()) BIFROST_TRY(from_wire(order.latest_alert().filter()));
  BIFROST_TRY(decode_source_networks(order.verified_sources()));
  for (const std::string& lease_id : order.withdrawn_lease_ids()) {
    BIFROST_TRY(validate_name(lease_id));
  }
  for (const wire::LimitOrder& limit : order.limits()) {
    if (limit.replaceable_lease_ids_size() > kMaxReplaceableLeaseCount) {
      return make_input_error("replaceable_lease_ids has over {} entries",
                              kMaxReplaceableLeaseCount);
    }
    for (const std::string& lease_id : limit.replaceable_lease_ids()) {
      BIFROST_TRY(validate_name(lease_id));
    }
  }
  return {};
}

std::vector<Result<Lease>> create_ordered_leases(const wire::Order& order, Asn requester,
                                                 const EnforcerPool& enforcers) {
  const std::vector<std::string> merged_ids = select_merged_ids(order, requester, enforcers);
  std::vector<Result<Lease>> leases;
  for (const wire::LimitOrder& limit : order.limits()) {
    Result<Lease>& lease =
        leases.emplace_back(create_lease(requester, order.incident_id(), get_ordered_limit(limit)));
    if (lease) lease->merged_incident_ids = merged_ids;
  }
  return leases;
}

}  // namespace bifrost
