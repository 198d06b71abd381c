#include "publication/prefix_audit.h"

#include <spdlog/spdlog.h>

#include "store/register_map.h"

namespace bifrost {
namespace {

constexpr const char* kPrefixAction = "prefixes_changed";
constexpr std::string_view kAuditRegisters = "prefix_audit/";
constexpr int kAuditRegisterCount = 1024;  // Of one manager.
constexpr size_t kMaxLoggedIdCount = 65'536;
// Longer than an event takes to follow its register.
constexpr Duration kPrefixRestorationDelay = 5s;

std::pair<int64_t, uint64_t> get_record_id(const wire::Event& event) {
  return {event.original_unix_ms(),
          hash_register_bytes(event.actor() + event.configuration().SerializeAsString())};
}

}  // namespace

PrefixAudit::PrefixAudit(EventLoop& loop, RegisterStore& registers, EventLog& log,
                         const RosterHolder& roster, NodeId local_node)
    : loop_(loop),
      registers_(registers),
      log_(log),
      roster_(roster),
      local_node_(std::move(local_node)) {
  log.subscribe(std::bind_front(&PrefixAudit::handle_event, this));
  registers.subscribe(std::string(kAuditRegisters), [this](auto changes) {
    for (const wire::Register& entry : changes) unchecked_keys_[entry.key()] = loop_.now();
    if (!timer_) schedule_restoration();
  });
}

void PrefixAudit::record_changes(const std::vector<MembershipAudit::Change>& changes,
                                 const std::string& actor) {
  if (changes.empty()) return;
  wire::Event event = build_configuration_event(kPrefixAction, changes, actor);
  event.set_original_unix_ms(to_unix_ms(loop_.wall_now()));
  registers_.merge_register(registers_.create_version(),
                            {select_register_key(), event.SerializeAsString()});
  handle_event(event);  // The log may wait for its disk.
  log_.append_with_retry(std::move(event), nullptr);
}

// Returns an unused key of this manager's ring, or else the one with the oldest record.
std::string PrefixAudit::select_register_key() const {
  const wire::Register* oldest = nullptr;
  for (int index = 0; index < kAuditRegisterCount; ++index) {
    std::string key = fmt::format("{}{}/{}", kAuditRegisters, local_node_.name, index);
    const wire::Register* entry = registers_.find_register(key);
    if (entry == nullptr) return key;
    if (oldest == nullptr || get_version(*entry) < get_version(*oldest)) oldest = entry;
  }
  return oldest->key();
}

void PrefixAudit::handle_event(const wire::Event& event) {
  if (event.configuration().action() != kPrefixAction) return;
  logged_ids_.insert(get_record_id(event));
  if (logged_ids_.size() > kMaxLoggedIdCount) logged_ids_.erase(logged_ids_.begin());
}

void PrefixAudit::schedule_restoration() {
  timer_ = loop_.schedule(kPrefixRestorationDelay, [this] {
    restore_events();
    unchecked_keys_.empty() ? timer_.reset() : schedule_restoration();
  });
}

// Until the history is current, another replica may have the event.
void PrefixAudit::restore_events() {
  if (log_.get_state() != HistoryState::kCurrent) return;
  const bool is_first_manager =
      roster_.get()->find_member(local_node_.asn)->managers.front().name == local_node_.name;
  std::multimap<int64_t, wire::Event> missing_events;
  std::erase_if(unchecked_keys_, [&](const auto& unchecked) {
    if (loop_.now() < unchecked.second + kPrefixRestorationDelay) return false;
    const wire::Register* entry = registers_.find_register(unchecked.first);
    wire::Event event;
    if (entry == nullptr || !event.ParseFromString(entry->value())) return true;
    const auto id = get_record_id(event);
    // A start skips the records up to the checkpoint.
    if (logged_ids_.contains(id) || std::cmp_less_equal(id.first, log_.get_checkpoint_time()) ||
        (logged_ids_.size() == kMaxLoggedIdCount && id < *logged_ids_.begin())) {
      return true;
    }
    if (is_first_manager) missing_events.emplace(id.first, std::move(event));
    return is_first_manager;
  });
  for (auto& [unix_ms, event] : missing_events) {
    spdlog::warn("the event log lacks a prefix change of {}; writing it", event.actor());
    handle_event(event);
    log_.append_with_retry(std::move(event), nullptr);
  }
}

}  // namespace bifrost
