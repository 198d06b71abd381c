#include "dataplane/xdp_rule_store.h"

#include <bpf/bpf.h>
#include <spdlog/spdlog.h>

#include "dataplane/bpf/layout.h"
#include "proto/xdp_rule.pb.h"
#include "xdp/bpf_objects.h"

namespace bifrost {
namespace {

std::filesystem::path get_rule_pin_path(const std::filesystem::path& directory, uint32_t slot) {
  return directory / fmt::format("{}{}", kRulePinPrefix, slot);
}

// A record is the only element of an array map.
Result<std::string> read_pinned_record(const std::filesystem::path& path) {
  const FileDescriptor map(bpf_obj_get(path.c_str()));
  if (!map) return make_system_error("open", path.native());
  BIFROST_ASSIGN(const auto info, query_bpf_object<bpf_map_info>(map.get()));
  const uint32_t index = 0;
  if (info.type != BPF_MAP_TYPE_ARRAY) return "";
  std::string bytes(info.value_size, '\0');
  if (bpf_map_lookup_elem(map.get(), &index, bytes.data()) == 0) return bytes;
  return make_system_error("read", path.native());
}

}  // namespace

std::string encode_pinned_rule(const Rule& rule) {
  wire::PinnedRule record;
  record.set_link(rule.match.link.value);
  record.set_is_outbound(rule.match.direction == wire::DIRECTION_OUT);
  *record.mutable_filter() = to_wire(rule.match.filter);
  record.set_rate_pps(rule.rate.pps);
  if (rule.bit_rate) record.set_rate_bps(rule.bit_rate->bps);
  for (const MacAddress& mac : rule.source_macs) record.add_source_macs(encode_mac_address(mac));
  record.set_expiry_ns(rule.expiry.time_since_epoch().count());
  record.mutable_annotations()->Assign(rule.annotations.begin(), rule.annotations.end());
  if (rule.classes) {
    wire::PinnedRule::Classes& classes = *record.mutable_classes();
    classes.set_retransmitted_pps(rule.classes->retransmitted_rate.pps);
    classes.set_verified_pps(rule.classes->verified_rate.pps);
    *classes.mutable_verified_sources() = encode_source_networks(rule.classes->verified_sources);
  }
  return record.SerializeAsString();
}

Result<Rule> decode_pinned_rule(const std::string& bytes) {
  wire::PinnedRule record;
  if (!record.ParseFromString(bytes)) return make_error(ErrorCode::kCorrupt, "malformed record");
  Rule rule{
      .match = {{record.link()}, record.is_outbound() ? wire::DIRECTION_OUT : wire::DIRECTION_IN},
      .rate = {record.rate_pps()},
      .expiry = TimePoint(Duration(record.expiry_ns())),
      .annotations = {record.annotations().begin(), record.annotations().end()}};
  BIFROST_ASSIGN(rule.match.filter, from_wire(record.filter()));
  if (record.rate_bps() != 0) rule.bit_rate = {record.rate_bps()};
  for (const uint64_t mac : record.source_macs())
    rule.source_macs.push_back(decode_mac_address(mac));
  if (record.has_classes()) {
    const wire::PinnedRule::Classes& classes = record.classes();
    rule.classes = {{classes.retransmitted_pps()}, {classes.verified_pps()}};
    BIFROST_ASSIGN(rule.classes->verified_sources,
                   decode_source_networks(classes.verified_sources()));
  }
  return rule;
}

Result<> write_pinned_rule(const std::filesystem::path& directory, uint32_t slot,
                           const Rule& rule) {
  const std::string bytes = encode_pinned_rule(rule);
  const uint32_t index = 0;
  const FileDescriptor map(
      bpf_map_create(BPF_MAP_TYPE_ARRAY, "bifrost_rule", sizeof(index), bytes.size(), 1, nullptr));
  if (!map || bpf_map_update_elem(map.get(), &index, bytes.data(), BPF_ANY) != 0) {
    return make_system_error("create", "the record of a rule");
  }
  return replace_pin(map.get(), get_rule_pin_path(directory, slot));
}

Result<> remove_pinned_rule(const std::filesystem::path& directory, uint32_t slot) {
  const std::filesystem::path path = get_rule_pin_path(directory, slot);
  if (unlink(path.c_str()) == 0 || errno == ENOENT) return {};
  return make_system_error("remove", path.native());
}

Result<std::map<uint32_t, Rule>> read_pinned_rules(const std::filesystem::path& directory) {
  std::map<uint32_t, Rule> rules;
  for (const uint32_t slot : list_pin_numbers(directory, kRulePinPrefix)) {
    const std::filesystem::path path = get_rule_pin_path(directory, slot);
    BIFROST_ASSIGN(const std::string bytes, read_pinned_record(path));
    if (Result<Rule> rule = decode_pinned_rule(bytes); rule && slot < kXdpMaxSlotCount) {
      rules.emplace(slot, std::move(*rule));
    } else {
      spdlog::warn("removing {}, which is not the record of a rule", path.native());
      BIFROST_TRY(remove_pinned_rule(directory, slot));
    }
  }
  return rules;
}

}  // namespace bifrost
