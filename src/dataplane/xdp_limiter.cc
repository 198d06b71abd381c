#include "dataplane/xdp_limiter.h"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "dataplane/xdp_rule_store.h"
#include "xdp/interface_ports.h"

namespace bifrost {
namespace {

// A changed list of verified sources is written to a free set, while the old one is still in use.
constexpr size_t kSpareVerifiedSetCount = 16;
// Commit 3ceab89 has this many, so its counters and slots stay valid in an upgrade and a downgrade.
constexpr size_t kSmallSlotCount = 1024;
static_assert(kXdpMaxSlotCount > kMaxXdpRuleCount);

}  // namespace

Result<std::unique_ptr<XdpLimiter>> XdpLimiter::create(const XdpConfig& config) {
  auto limiter = std::make_unique<XdpLimiter>();
  limiter->config_ = config;
  BIFROST_ASSIGN(limiter->directory_lock_, lock_pin_directory(config.pin_directory));
  BIFROST_ASSIGN(const auto pinned_rules, read_pinned_rules(config.pin_directory));
  const size_t set_count = std::max(config.max_rules, pinned_rules.size()) + kSpareVerifiedSetCount;
  const bool fits_small_table =
      set_count <= kSmallSlotCount &&
      (pinned_rules.empty() || pinned_rules.rbegin()->first < kSmallSlotCount);
  const size_t slot_count = fits_small_table ? kSmallSlotCount : size_t{kXdpMaxSlotCount};
  BIFROST_ASSIGN(limiter->program_, XdpProgram::load(config, slot_count, set_count));
  limiter->table_.emplace(*limiter->program_);
  for (const auto& [slot, rule] : pinned_rules) {
    if (const Result<> result = limiter->restore_rule(rule, slot); !result) {
      spdlog::warn("cannot restore the rule for {}: {}", rule.match.filter, result.error().message);
      limiter->table_->remove_rule(rule.match);
      BIFROST_TRY(remove_pinned_rule(config.pin_directory, slot));
    }
  }
  BIFROST_TRY(limiter->update_port_masters());
  BIFROST_ASSIGN(limiter->hooks_, XdpHooks::create(*limiter->program_, config.pin_directory));
  BIFROST_TRY(limiter->list_rules(SystemClock().now()));  // Attaches the restored rules' hooks.
  limiter->startup_drop_counts_ = std::exchange(limiter->ended_drop_counts_, {});
  std::ignore = limiter->attach_links();
  limiter->hooks_.remove_previous_programs();
  return limiter;
}

Result<> XdpLimiter::restore_rule(const Rule& rule, uint32_t slot) {
  if (table_->get_entries().contains(rule.match)) return make_input_error("it is a duplicate");
  BIFROST_TRY(validate_xdp_rule(rule));
  BIFROST_ASSIGN(const XdpLink link, find_link(rule.match.link));
  BIFROST_ASSIGN(const uint32_t interface_index,
                 find_xdp_interface(link, get_hook(rule.match.direction)));
  return table_->set_rule(rule, slot, interface_index, link.vlan_id);
}

Result<> XdpLimiter::update_port_masters() {
  if (config_.uses_tc_ingress) return {};
  std::set<uint32_t> interface_indexes;
  for (const auto& [id, link] : config_.links)
    interface_indexes.insert(if_nametoindex(link.interface.c_str()));
  interface_indexes.erase(0);
  BIFROST_ASSIGN(const auto masters, list_port_masters(interface_indexes));
  return program_->set_port_masters(masters);
}

BpfHook XdpLimiter::get_hook(Direction direction) const {
  if (direction == wire::DIRECTION_OUT) return BpfHook::kTcEgress;
  return config_.uses_tc_ingress ? BpfHook::kTcIngress : BpfHook::kXdp;
}

Result<XdpLink> XdpLimiter::find_link(const LinkId& id) const {
  if (const auto link = config_.links.find(id); link != config_.links.end()) return link->second;
  return make_input_error("the enforcer has no interface for link {}", id);
}

Result<uint32_t> XdpLimiter::attach_link(const LinkId& id, Direction direction) const {
  BIFROST_ASSIGN(const XdpLink link, find_link(id));
  BIFROST_ASSIGN(const uint32_t interface_index, find_xdp_interface(link, get_hook(direction)));
  const Result<> result = hooks_.attach_program(interface_index, get_hook(direction));
  if (result) return interface_index;
  return make_error(result.error().code, "interface {}: {}", link.interface,
                    result.error().message);
}

Result<> XdpLimiter::set_links(const std::map<LinkId, XdpLink>& links) {
  const std::map<LinkId, XdpLink> previous_links = std::exchange(config_.links, links);
  std::erase_if(link_errors_, [&](const auto& entry) { return !links.contains(entry.first); });
  std::vector<RuleMatch> stale_matches;
  for (const auto& [match, entry] : table_->get_entries()) {
    if (!links.contains(match.link) || !previous_links.contains(match.link) ||
        links.at(match.link).vlan_id != previous_links.at(match.link).vlan_id) {
      stale_matches.push_back(match);
    }
  }
  for (const RuleMatch& match : stale_matches) BIFROST_TRY(remove_rule(match));
  return {};
}

Result<> XdpLimiter::attach_links() {
  BIFROST_TRY(update_port_masters());
  Result<> outcome;
  bool has_attached_link = false;
  for (const auto& [id, link] : config_.links) {
    const Result<uint32_t> result = attach_link(id, wire::DIRECTION_IN);
    get_gauge("xdp_link_attached", "1 while the XDP program is attached to the link's interface",
              {{"link", id.value}})
        .Set(result ? 1 : 0);
    const std::string error = result ? "" : result.error().message;
    has_attached_link |= result.has_value();
    if (!result) outcome = make_error(result.error().code, "link {}: {}", id, error);
    if (std::exchange(link_errors_[id], error) == error) continue;
    result ? spdlog::info("link {} can be limited again", id)
           : spdlog::warn("link {} cannot be limited: {}", id, error);
  }
  return has_attached_link ? Result<>() : outcome;
}

std::vector<std::string> XdpLimiter::list_warnings() const {
  std::vector<std::string> warnings;
  const std::set<uint32_t> ingress_qdisc_interfaces =
      list_ingress_qdisc_interfaces().value_or(std::set<uint32_t>());
  for (const auto& [id, error] : link_errors_) {
    if (!error.empty()) {
      warnings.push_back(fmt::format("link {} cannot be limited: {}", id, error));
      continue;
    }
    const Result<uint32_t> index = find_xdp_interface(config_.links.at(id), BpfHook::kTcEgress);
    if (!index) continue;  // The next attach_links() reports it.
    if (const Result<> result = check_egress_hook(*index, ingress_qdisc_interfaces); !result) {
      warnings.push_back(
          fmt::format("floods from unprobed edge links cannot be limited outbound on link {}: {}",
                      id, result.error().message));
    }
  }
  return warnings;
}

Result<> XdpLimiter::set_rule(const Rule& rule) {
  BIFROST_TRY(validate_xdp_rule(rule));
  BIFROST_ASSIGN(const uint32_t interface_index,
                 attach_link(rule.match.link, rule.match.direction));
  BIFROST_ASSIGN(const uint32_t slot, table_->choose_slot(rule.match));
  if (!table_->get_entries().contains(rule.match)) BIFROST_TRY(program_->reset_drop_count(slot));
  // An older release would restore a count-only rule as one that drops.
  if (!rule.match.is_count_only) BIFROST_TRY(write_pinned_rule(config_.pin_directory, slot, rule));
  Result<> result =
      table_->set_rule(rule, slot, interface_index, config_.links.at(rule.match.link).vlan_id);
  if (!result) BIFROST_TRY(remove_rule(rule.match));
  return result;
}

Result<> XdpLimiter::remove_rule(const RuleMatch& match) {
  const auto entry = table_->get_entries().find(match);
  if (entry == table_->get_entries().end()) return {};
  BIFROST_TRY(remove_pinned_rule(config_.pin_directory, entry->second.slot));
  table_->remove_rule(match);
  return {};
}

Result<std::vector<Rule>> XdpLimiter::list_rules(TimePoint now) {
  std::map<std::pair<LinkId, Direction>, uint32_t> interface_indexes;  // 0: not attached.
  std::vector<Rule> rules;
  std::vector<RuleMatch> inert_matches;
  ended_drop_counts_ = std::exchange(startup_drop_counts_, {});
  for (const auto& [match, entry] : table_->get_entries()) {
    const auto [index, is_new] = interface_indexes.try_emplace({match.link, match.direction});
    if (is_new) index->second = attach_link(match.link, match.direction).value_or(0);
    BIFROST_ASSIGN(const uint64_t drop_count, program_->read_drop_count(entry.slot));
    if (entry.rule.expiry <= now || entry.interface_index != index->second) {
      inert_matches.push_back(match);
      ended_drop_counts_[match] = drop_count;
      continue;
    }
    rules.emplace_back(entry.rule).dropped_packet_count = drop_count;
  }
  for (const RuleMatch& match : inert_matches) BIFROST_TRY(remove_rule(match));
  return rules;
}

}  // namespace bifrost
