#include "app/probe_link_config.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "common/text.h"

namespace bifrost {
namespace {

struct IdentifierKind {
  SplitRule rule;
  std::string_view split_name;
  std::string_view key;
  uint32_t max_value;
};

constexpr std::array kIdentifierKinds = {
    IdentifierKind{SplitRule::kVlan, "vlan", "vlans", 4094},
    IdentifierKind{SplitRule::kTunnelId, "tunnel_id", "tunnel_ids", kAllLinks - 1}};

// Returns the kind of the identifiers, or null if the link has none.
const IdentifierKind* read_identifiers(const TomlTable& table, LinkIdentifiers& identifiers) {
  const std::array<std::pair<const char*, std::optional<Direction>>, 3> prefixes = {
      {{"", std::nullopt}, {"in_", wire::DIRECTION_IN}, {"out_", wire::DIRECTION_OUT}}};
  const IdentifierKind* found_kind = nullptr;
  for (const IdentifierKind& kind : kIdentifierKinds) {
    const auto parse_identifier = [&](std::string_view text) -> Result<uint32_t> {
      if (const auto value = parse_unsigned(text, kind.max_value)) return uint32_t(*value);
      return make_input_error("{} is not a number from 0 to {}", quote_text(text), kind.max_value);
    };
    for (const auto& [prefix, direction] : prefixes) {
      const std::string key = prefix + std::string(kind.key);
      for (const uint32_t identifier : table.get_list(key, parse_identifier)) {
        if (found_kind != nullptr && found_kind != &kind) {
          table.reject_value(key, "a link has either VLANs or tunnel identifiers");
        } else if (!identifiers.emplace(identifier, direction).second) {
          table.reject_value(key, fmt::format("{} is listed twice", identifier));
        }
        found_kind = &kind;
      }
    }
  }
  return found_kind;
}

std::vector<size_t> read_input_indexes(const TomlTable& table, const IdentifierKind* kind,
                                       const std::vector<NamedInput>& inputs) {
  std::vector<size_t> indexes =
      table.get_list("inputs", [&](std::string_view name) -> Result<size_t> {
        const auto input = std::ranges::find(inputs, name, &NamedInput::name);
        if (input != inputs.end() && !name.empty()) return input - inputs.begin();
        return make_input_error("no [[inputs]] table has the name {}", quote_text(name));
      });
  if (kind != nullptr && !table.contains("inputs")) {
    for (size_t index = 0; index < inputs.size(); ++index) {
      if (inputs[index].frames.split_rule == kind->rule) indexes.push_back(index);
    }
  }
  if (indexes.empty()) {
    table.reject_value(
        "inputs", kind == nullptr ? "a link needs inputs, vlans or tunnel_ids"
                                  : fmt::format("no input has split = \"{}\"", kind->split_name));
  }
  std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  return indexes;
}

LinkSizing read_sizing(const TomlTable& table) {
  LinkSizing sizing;
  sizing.link_rate.pps =
      table.get_number("link_rate_pps", 1, kMaxLinkRatePps, sizing.link_rate.pps);
  if (table.contains("memory_limit_bytes")) {
    sizing.memory_limit_bytes = table.get_integer("memory_limit_bytes", 1, INT64_MAX);
  }
  return sizing;
}

// The link of each identifier of one input. An input without a split rule has only the identifier
// 0.
using IdentifierOwners = std::map<uint32_t, LinkId>;

void claim_input(const TomlTable& table, const ProbeLinkConfig& link, const IdentifierKind* kind,
                 const NamedInput& input, IdentifierOwners& owners) {
  const std::string label = input.name.empty() ? "an input" : "input " + input.name;
  if (input.frames.split_rule == SplitRule::kNone) {
    if (const auto [owner, is_new] = owners.emplace(0, link.id); !is_new) {
      table.reject_value("inputs",
                         fmt::format("{} belongs to link {}; set its split to carry several links",
                                     label, owner->second));
    }
    return;
  }
  if (kind == nullptr || kind->rule != input.frames.split_rule) {
    const auto expected =
        std::ranges::find(kIdentifierKinds, input.frames.split_rule, &IdentifierKind::rule);
    return table.reject_value("inputs", fmt::format("{} has split = \"{}\", so the link needs {}",
                                                    label, expected->split_name, expected->key));
  }
  for (const auto& [identifier, direction] : link.identifiers) {
    if (direction.has_value() != (input.frames.direction_rule == DirectionRule::kLink)) {
      table.reject_value(
          "id", fmt::format("an input with direction = \"link\" needs in_{0} and out_{0}, and any "
                            "other input needs {0}",
                            kind->key));
    }
    if (const auto [owner, is_new] = owners.emplace(identifier, link.id); !is_new) {
      table.reject_value("id", fmt::format("{} {} of {} belongs to link {} too", kind->split_name,
                                           identifier, label, owner->second));
    }
  }
}

}  // namespace

DigestStoreOptions ProbeLinkConfig::get_store_options(DigestStoreOptions probe_options) const {
  if (!sizing) return probe_options;
  probe_options.max_rate = std::exchange(probe_options.link_rate, sizing->link_rate);
  if (sizing->memory_limit_bytes) probe_options.memory_limit_bytes = sizing->memory_limit_bytes;
  return probe_options;
}

std::vector<ProbeLinkConfig> read_probe_links(const TomlTable& root, const std::string& probe_name,
                                              const std::vector<NamedInput>& inputs) {
  const auto is_split = [](const NamedInput& input) {
    return input.frames.split_rule != SplitRule::kNone;
  };
  const std::vector<TomlTable> tables = root.get_tables("links");
  if (tables.empty() && std::ranges::none_of(inputs, is_split)) {
    std::vector<size_t> indexes(inputs.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    return {{{probe_name}, std::move(indexes)}};
  }
  if (tables.size() > kMaxProbeLinkCount) {
    root.reject_value("links", fmt::format("{} links exceed the limit of {} for one probe",
                                           tables.size(), kMaxProbeLinkCount));
    return {};
  }
  std::vector<ProbeLinkConfig> links;
  std::set<LinkId> ids;
  std::vector<IdentifierOwners> owners(inputs.size());
  for (const TomlTable& table : tables) {
    ProbeLinkConfig& link = links.emplace_back(LinkId{table.get_name("id")});
    if (!ids.insert(link.id).second) {
      table.reject_value("id", fmt::format("link {} is listed twice", link.id));
    }
    const IdentifierKind* kind = read_identifiers(table, link.identifiers);
    link.input_indexes = read_input_indexes(table, kind, inputs);
    link.sizing = read_sizing(table);
    bool has_split_input = false;
    for (const size_t index : link.input_indexes) {
      claim_input(table, link, kind, inputs[index], owners[index]);
      has_split_input |= is_split(inputs[index]);
    }
    if (kind != nullptr && !has_split_input) {
      table.reject_value("inputs", fmt::format("{} need an input with split = \"{}\"", kind->key,
                                               kind->split_name));
    }
  }
  for (size_t index = 0; index < inputs.size(); ++index) {
    if (!is_split(inputs[index]) && owners[index].empty()) {
      inputs[index].table.reject_value("name", "no link has this input's name in its inputs");
    }
  }
  return links;
}

}  // namespace bifrost
