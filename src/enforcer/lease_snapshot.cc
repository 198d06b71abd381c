#include "enforcer/lease_snapshot.h"

#include "lease/lease_annotation.h"

namespace bifrost {
namespace {

constexpr Duration kSnapshotDelay = 200ms;  // Combines the changes of a burst of orders.
constexpr Duration kSnapshotInterval = 5s;

// Returns the rule that the lease would have on its own link.
Result<Rule> decode_stored_lease(const wire::StoredLeases::Entry& entry, TimePoint store_time) {
  const Duration lifetime = 1ms * std::clamp<int64_t>(entry.lifetime_ms(), 0, INT32_MAX);
  Rule rule{.match = {LinkId{entry.limit().link()}, entry.limit().direction()},
            .expiry = store_time + lifetime,
            .annotations = {entry.annotation()},
            .classes = ClientClasses{},
            .mean_length = static_cast<uint16_t>(entry.mean_length())};
  BIFROST_ASSIGN(rule.match.filter, from_wire(entry.limit().filter()));
  BIFROST_ASSIGN(rule.classes->verified_sources, decode_source_networks(entry.verified_sources()));
  return rule;
}

}  // namespace

LeaseSnapshot::LeaseSnapshot(EventLoop& loop, LeaseTable& table, wire::StoredLeases stored,
                             StoreFunction store)
    : loop_(loop), table_(table), stored_(std::move(stored)), store_(std::move(store)) {}

Duration LeaseSnapshot::get_boot_time() const {
  return loop_.now().time_since_epoch() + loop_.get_suspended_duration();
}

void LeaseSnapshot::restore_leases() {
  const wire::StoredLeases stored = std::exchange(stored_, {});
  const Duration store_time(stored.boot_time_ns());
  if (store_time > get_boot_time() || store_time < get_boot_time() - kMaxAge) return;
  for (const wire::StoredLeases::Entry& entry : stored.leases()) {
    if (const auto rule = decode_stored_lease(entry, loop_.now() - (get_boot_time() - store_time)))
      table_.restore_leases(*rule, loop_.now());
  }
}

void LeaseSnapshot::store_leases() {
  if (std::exchange(has_changes_, true)) return;
  write_timer_ = loop_.schedule(kSnapshotDelay, [this] { write_leases(); });
}

void LeaseSnapshot::write_leases() {
  has_changes_ = false;
  wire::StoredLeases stored;
  stored.set_boot_time_ns(get_boot_time().count());
  for (const RuleMatch& match : table_.list_rule_matches()) {
    const std::optional<ClientClasses> classes = table_.build_rule(match).value().classes;
    for (const std::string& lease_id : table_.list_lease_ids(match)) {
      const Lease& lease = *table_.find_lease(lease_id);
      const wire::LeaseStatus status = table_.find_status(lease_id, loop_.now()).value();
      wire::StoredLeases::Entry& entry = *stored.add_leases();
      *entry.mutable_limit() = status.limit();
      entry.set_annotation(format_annotation({lease}));
      entry.set_lifetime_ms(status.expires_in_ms());
      entry.set_mean_length(lease.mean_length);
      if (classes && lease.classes)
        *entry.mutable_verified_sources() = encode_source_networks(classes->verified_sources);
    }
  }
  store_(stored);
  if (!stored.leases().empty())
    write_timer_ = loop_.schedule(kSnapshotInterval, [this] { write_leases(); });
}

}  // namespace bifrost
