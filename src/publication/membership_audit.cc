#include "publication/membership_audit.h"

#include <ranges>

#include "roster/roster_diff.h"

namespace bifrost {
namespace {

constexpr size_t kMaxAuditedChangeCount = 200;

void append_roster_changes(const Roster& before, const Roster& after,
                           std::vector<MembershipAudit::Change>& changes) {
  for (const auto& [asn, field, old_value, new_value] : list_roster_changes(before, after))
    changes.push_back({fmt::format("{}.{}", asn, field), old_value, new_value});
}

}  // namespace

MembershipAudit::MembershipAudit(EventLoop& loop, EventLog& log, RosterLoader& loader,
                                 const NodeId& local_node)
    : loop_(loop),
      log_(log),
      holder_(loader.get_holder()),
      actor_(to_string(local_node)),
      base_(holder_.get_base()),
      key_updates_(holder_.get_published_state().keys) {
  loader.get_holder().subscribe([this] { record_roster_changes(); });
  if (loader.get_replaced_version() == 0) return;
  record_changes("roster_changed", {{"version", std::to_string(loader.get_replaced_version()),
                                     std::to_string(base_->get_version())}});
}

wire::Event build_configuration_event(const char* action,
                                      const std::vector<MembershipAudit::Change>& changes,
                                      const std::string& actor) {
  wire::Event event;
  event.set_actor(actor);
  wire::ConfigurationEvent& record = *event.mutable_configuration();
  record.set_action(action);
  const auto add_change = [&](const MembershipAudit::Change& change) {
    wire::ConfigurationEvent::Change& message = *record.add_changes();
    message.set_name(change.name);
    if (!change.old_value.empty()) message.set_old_value(change.old_value);
    if (!change.new_value.empty()) message.set_new_value(change.new_value);
  };
  std::ranges::for_each(changes | std::views::take(kMaxAuditedChangeCount), add_change);
  if (changes.size() > kMaxAuditedChangeCount)
    add_change({"omitted_count", "", std::to_string(changes.size() - kMaxAuditedChangeCount)});
  return event;
}

void MembershipAudit::record_changes(const char* action, const std::vector<Change>& changes) {
  if (changes.empty()) return;
  // The log may not have started yet.
  loop_.post([this, event = build_configuration_event(action, changes, actor_)] {
    log_.append_with_retry(event, nullptr);
  });
}

void MembershipAudit::record_roster_changes() {
  if (const auto previous = std::exchange(base_, holder_.get_base()); previous != base_) {
    std::vector<Change> changes;
    if (previous->get_version() != base_->get_version()) {
      changes.push_back({"version", std::to_string(previous->get_version()),
                         std::to_string(base_->get_version())});
    }
    append_roster_changes(*previous, *base_, changes);
    record_changes("roster_changed", changes);
  }
  if (const auto& updates = holder_.get_published_state().keys; updates != key_updates_) {
    std::vector<Change> changes;
    append_roster_changes(
        base_->add_published_state({.keys = std::exchange(key_updates_, updates)}), *holder_.get(),
        changes);
    record_changes("keys_changed", changes);
  }
}

void MembershipAudit::set_certificates(const Certificate& certificate,
                                       const std::vector<RevocationList>& lists) {
  const SerialNumber number = get_serial_number(certificate).value_or(SerialNumber());
  const std::optional<SerialNumber> previous = std::exchange(serial_number_, number);
  if (previous && previous != number)
    record_changes("keys_changed", {{"certificate", previous->hex, number.hex}});
  for (const RevocationList& list : lists) {
    if (previous) record_revocations(list);
    revoked_numbers_.insert(list.serial_numbers.begin(), list.serial_numbers.end());
  }
}

void MembershipAudit::record_revocations(const RevocationList& list) {
  std::vector<Change> changes;
  for (const SerialNumber& number : list.serial_numbers) {
    if (revoked_numbers_.insert(number).second)
      changes.push_back({"revoked_certificates", "", number.hex});
  }
  record_changes("keys_changed", changes);
}

}  // namespace bifrost
