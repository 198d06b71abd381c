#include "dataplane/nftables_data_plane.h"

#include <nftables/libnftables.h>

#include <algorithm>
#include <ranges>
#include <set>

namespace bifrost {
namespace {

// Longest accepted time between computing a gate's timeout and the kernel starting it.
constexpr Duration kMaxGateDelay = 3s;
// Keeps a transaction far below kMaxGateDelay.
constexpr size_t kMaxBatchSize = 256;
constexpr Duration kRetryInterval = 500ms;

}  // namespace

NftablesRunner create_libnftables_runner() {
  const std::shared_ptr<nft_ctx> context(nft_ctx_new(NFT_CTX_DEFAULT), nft_ctx_free);
  nft_ctx_buffer_output(context.get());
  nft_ctx_buffer_error(context.get());
  nft_ctx_output_set_flags(context.get(), NFT_CTX_OUTPUT_JSON);
  return [context](const std::string& script) -> Result<std::string> {
    const int status = nft_run_cmd_from_buffer(context.get(), script.c_str());
    // Reading a buffer also rewinds it.
    std::string output = nft_ctx_get_output_buffer(context.get());
    const std::string_view error = nft_ctx_get_error_buffer(context.get());
    if (status == 0) return output;
    return make_error(ErrorCode::kIo, "nftables: {}", error.substr(0, error.find('\n')));
  };
}

DataPlaneTraits NftablesDataPlane::get_traits() const {
  return {.removal_delay = kMaxGateDelay,
          .features = kAllRuleFeatures,
          .hidden_drop_directions = {wire::DIRECTION_OUT}};
}

void NftablesDataPlane::start(AvailabilityHandler on_change) {
  on_change_ = std::move(on_change);
  create_table();
}

void NftablesDataPlane::create_table() {
  submit_script(build_setup_script(config_), [this] { on_change_({}); });
}

void NftablesDataPlane::set_rule(const Rule& rule, Callback on_done) {
  enqueue_operation({rule.match, rule, std::move(on_done)});
}

void NftablesDataPlane::remove_rule(const RuleMatch& match, Callback on_done) {
  enqueue_operation({match, std::nullopt, std::move(on_done)});
}

void NftablesDataPlane::list_rules(ListCallback on_done) {
  enqueue_operation({.on_listing = std::move(on_done)});
}

void NftablesDataPlane::enqueue_operation(Operation operation) {
  if (operations_.empty()) timer_ = loop_.schedule(0s, [this] { start_next_operations(); });
  operations_.push_back(std::move(operation));
}

void NftablesDataPlane::start_next_operations() {
  operations_.front().on_listing ? start_listing() : start_changes();
}

void NftablesDataPlane::set_links(std::map<LinkId, std::string> interfaces) {
  reloaded_interfaces_ = std::move(interfaces);
  if (are_rules_known_) on_change_({});  // Causes a listing.
}

// A link with another interface is handled like one whose interface was renamed.
void NftablesDataPlane::adopt_reloaded_interfaces() {
  if (!reloaded_interfaces_) return;
  configured_interfaces_ = *std::exchange(reloaded_interfaces_, std::nullopt);
  const auto is_removed = [&](const auto& entry) {
    return !configured_interfaces_.contains(entry.first);
  };
  for (const auto& entry : config_.interfaces | std::views::filter(is_removed)) {
    stale_links_.insert({{entry.first, wire::DIRECTION_IN}, {entry.first, wire::DIRECTION_OUT}});
  }
  std::erase_if(config_.interfaces, is_removed);
  std::erase_if(config_.child_interfaces, is_removed);
  std::erase_if(config_.ingress_devices, is_removed);
  std::erase_if(interfaces_, is_removed);
  config_.interfaces.insert(configured_interfaces_.begin(), configured_interfaces_.end());
}

// Returns true if the link's ingress devices have changed.
bool NftablesDataPlane::select_inbound_hook(const LinkId& link, const RoutedInterface& interface,
                                            const InterfaceStack& stack,
                                            const std::set<std::string>& flowtable_interfaces) {
  const InboundHook hook = choose_inbound_hook(interface, stack, flowtable_interfaces);
  if (!hook.bypass.empty()) {
    inbound_bypasses_[link] =
        fmt::format("{} bypass the inbound rules of interface {}", hook.bypass, interface.name);
  }
  if (hook.precedes_capture) hidden_drop_links_.insert(link);
  const auto previous = config_.ingress_devices.extract(link);
  if (!hook.ingress_devices.empty()) config_.ingress_devices[link] = hook.ingress_devices;
  return previous ? previous.mapped() != hook.ingress_devices : !hook.ingress_devices.empty();
}

// Updates the names in config_, and returns the links whose rules no longer match their packets.
std::set<LinkDirection> NftablesDataPlane::resolve_interfaces() {
  std::set<LinkDirection> stale_links;
  auto stacks = list_interface_stacks();
  std::map<LinkId, Result<RoutedInterface>> current_interfaces;
  std::set<std::string> link_interface_names;
  for (const auto& [link, configured_name] : configured_interfaces_) {
    const Result<RoutedInterface> interface = find_routed_interface(configured_name);
    if (interface) link_interface_names.insert(interface->name);
    current_interfaces.emplace(link, interface);
  }
  const auto is_link_interface = [&](const std::string& name) {
    return link_interface_names.contains(name);
  };
  // A kernel without flowtables refuses the request.
  const auto flowtable_interfaces = list_flowtable_interfaces().value_or(std::set<std::string>());
  inbound_bypasses_.clear();
  hidden_drop_links_.clear();
  for (const auto& [link, interface] : current_interfaces) {
    std::string& name = config_.interfaces.at(link);
    const bool is_renamed = interface && interfaces_.contains(link) && interface->name != name;
    // Some kernels keep the egress chain of a deleted interface and do not attach it to a new one
    // of that name, which no listing shows.
    const bool is_recreated = interface && interfaces_.contains(link) && interfaces_.at(link) &&
                              interfaces_.at(link)->index != interface->index;
    if (!interface || is_renamed) stale_links.insert({link, wire::DIRECTION_IN});
    if (!interface || is_renamed || is_recreated) stale_links.insert({link, wire::DIRECTION_OUT});
    if (interface) name = interface->name;
    if (interface && stacks) {
      InterfaceStack stack = (*stacks)[interface->index];
      stack.is_shared |= std::ranges::any_of(stack.children, is_link_interface);
      if (select_inbound_hook(link, *interface, stack, flowtable_interfaces) &&
          interfaces_.contains(link)) {
        stale_links.insert({link, wire::DIRECTION_IN});
      }
      std::set<std::string>& names = stack.children;
      std::erase_if(names, is_link_interface);  // Only that link's own leases may limit it.
      const auto previous_names = std::exchange(config_.child_interfaces[link], names);
      if (interfaces_.contains(link) && (!std::ranges::includes(previous_names, names) ||
                                         std::ranges::any_of(previous_names, is_link_interface))) {
        stale_links.insert({link, wire::DIRECTION_IN});
      }
    }
    interfaces_.insert_or_assign(link, interface);
  }
  return stale_links;
}

std::vector<std::string> NftablesDataPlane::list_warnings() const {
  std::vector<std::string> warnings;
  for (const auto& [link, interface] : interfaces_) {
    if (interface) continue;
    warnings.push_back(
        fmt::format("link {} cannot be limited: {}", link, interface.error().message));
  }
  for (const auto& [link, bypass] : inbound_bypasses_) {
    warnings.push_back(fmt::format("link {}: {}", link, bypass));
  }
  return warnings;
}

std::string NftablesDataPlane::describe_bypass(const RuleMatch& match) const {
  const auto bypass = inbound_bypasses_.find(match.link);
  return match.direction == wire::DIRECTION_IN && bypass != inbound_bypasses_.end() ? bypass->second
                                                                                    : "";
}

Result<> NftablesDataPlane::check_interface(const LinkId& link) const {
  const auto entry = configured_interfaces_.find(link);
  if (entry == configured_interfaces_.end()) return {};
  BIFROST_ASSIGN(const RoutedInterface interface, find_routed_interface(entry->second));
  if (interface.name == config_.interfaces.at(link)) return {};
  // The next listing adopts the name.
  return make_error(ErrorCode::kUnavailable, "interface {} is now named {}", entry->second,
                    interface.name);
}

void NftablesDataPlane::start_listing() {
  const auto listing = std::make_shared<Result<NftablesListing>>();
  const std::vector<std::string> previous_warnings = list_warnings();
  adopt_reloaded_interfaces();
  stale_links_.merge(resolve_interfaces());
  // The listing that ends an outage is reported anyway.
  const bool have_warnings_changed = are_rules_known_ && list_warnings() != previous_warnings;
  if (!are_rules_known_) rules_.clear();
  // Nothing changes these members while an operation runs.
  loop_.run_blocking(
      [this, listing, now = loop_.now()] {
        *listing = read_nftables_tables(config_).and_then([&](const NftablesTables& tables) {
          return build_nftables_listing(config_, tables, run_script_, rules_, now, stale_links_);
        });
      },
      [this, listing, have_warnings_changed] {
        if (!*listing) return handle_failure(listing->error());
        rules_ = std::move((*listing)->rules);
        are_rules_known_ = true;
        submit_script(std::move((*listing)->cleanup_script),
                      [this, listing, have_warnings_changed] {
                        update_counter_states(**listing);
                        stale_links_.clear();
                        finish_operations(1);
                        if (have_warnings_changed) on_change_({});
                      });
      });
}

// A listing precedes the first rule in a table that this process creates, so the rules in a new
// table come from a saved ruleset.
void NftablesDataPlane::update_counter_states(const NftablesListing& listing) {
  const auto previous_handles = std::exchange(table_handles_, listing.table_handles);
  ended_drop_counts_ = previous_handles.empty() || previous_handles == table_handles_
                           ? listing.ended_drop_counts
                           : DropCounts();
  for (auto& [match, entry] : rules_) {
    const auto previous = previous_handles.find(get_nftables_table(config_, entry));
    entry.rule.is_counter_restored = previous != previous_handles.end() &&
                                     previous->second != table_handles_.at(previous->first);
  }
}

void NftablesDataPlane::start_changes() {
  const TimePoint start_time = loop_.now();
  NftablesRules new_rules = rules_;
  std::string gate_script;
  std::set<RuleMatch> matches;
  for (Operation& operation : operations_) {
    if (operation.on_listing || matches.size() == kMaxBatchSize ||
        !matches.insert(operation.match).second)
      break;
    if (!operation.rule) {
      new_rules.erase(operation.match);
      continue;
    }
    operation.result = check_interface(operation.match.link);
    if (!operation.result) continue;
    const uint64_t suffix = loop_.generate_random();
    NftablesRule entry{*operation.rule, suffix, fmt::format("gate_{:016x}", suffix)};
    if (rules_.contains(operation.match)) entry.id = rules_.at(operation.match).id;
    operation.result =
        build_gate_script(config_, entry, start_time).map([&](const std::string& script) {
          gate_script += script;
          new_rules[operation.match] = entry;
        });
  }
  submit_script(std::move(gate_script), [this, start_time, count = matches.size(),
                                         new_rules = std::move(new_rules)]() mutable {
    if (loop_.now() - start_time > kMaxGateDelay) {
      return handle_failure({ErrorCode::kTimeout, "an nftables transaction finished too late"});
    }
    std::string script = build_update_script(config_, rules_, new_rules);
    rules_ = std::move(new_rules);
    submit_script(std::move(script), [this, count] { finish_operations(count); });
  });
}

void NftablesDataPlane::finish_operations(size_t count) {
  const auto end = operations_.begin() + count;
  const std::vector<Operation> finished(std::move_iterator(operations_.begin()),
                                        std::move_iterator(end));
  operations_.erase(operations_.begin(), end);
  if (!operations_.empty()) timer_ = loop_.schedule(0s, [this] { start_next_operations(); });
  for (const Operation& operation : finished) {
    if (!operation.on_listing) {
      operation.on_done(operation.result);
      continue;
    }
    std::vector<Rule> rules;
    rules.reserve(rules_.size());
    for (const auto& [match, entry] : rules_) rules.push_back(entry.rule);
    operation.on_listing(rules);
  }
}

void NftablesDataPlane::submit_script(std::string script, std::function<void()> on_success) {
  if (script.empty()) return on_success();
  const auto output = std::make_shared<Result<std::string>>();
  loop_.run_blocking([this, script = std::move(script), output] { *output = run_script_(script); },
                     [this, output, on_success = std::move(on_success)] {
                       *output ? on_success() : handle_failure(output->error());
                     });
}

void NftablesDataPlane::handle_failure(const Error& cause) {
  operations_.clear();
  are_rules_known_ = false;
  timer_ = loop_.schedule(kRetryInterval, [this] { create_table(); });
  on_change_(tl::make_unexpected(cause));
}

}  // namespace bifrost
