#include "app/ixf_export.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <set>

#include "common/files.h"
#include "common/recent_warnings.h"
#include "common/text.h"

namespace bifrost {
namespace {

using IxfValue = nlohmann::json;

constexpr int kMaxIxfDepth = 64;
constexpr size_t kMaxIxfMemberValueCount = 100'000;

// Returns null unless `object` has the field.
const IxfValue& get_ixf_field(const IxfValue& object, const char* key) {
  static const IxfValue null_value;
  const auto field = object.find(key);
  return field == object.end() ? null_value : *field;
}

// Iterating over null yields no element, and over a string that string.
void add_ixf_macs(const IxfValue& texts, std::set<MacAddress>& macs) {
  for (const IxfValue& text : texts) {
    if (!text.is_string()) continue;
    // Exchanges also write "" or "UNKNOWN" for an address that they have not learned.
    const Result<MacAddress> mac = parse_mac_address(text.get_ref<const std::string&>());
    if (mac && *mac != MacAddress{}) macs.insert(*mac);
  }
}

std::set<MacAddress> list_ixf_macs(const IxfValue& member) {
  std::set<MacAddress> macs;
  for (const IxfValue& connection : get_ixf_field(member, "connection_list")) {
    for (const IxfValue& vlan : get_ixf_field(connection, "vlan_list")) {
      add_ixf_macs(get_ixf_field(vlan, "mac_address"), macs);  // Schema 0.5.
      for (const char* family : {"ipv4", "ipv6"}) {
        add_ixf_macs(get_ixf_field(get_ixf_field(vlan, family), "mac_addresses"), macs);
      }
    }
  }
  return macs;
}

Result<PeerName> read_ixf_name(const IxfValue& member) {
  const IxfValue& asn = get_ixf_field(member, "asnum");
  if (!asn.is_string() && !asn.is_number_unsigned())
    return make_input_error("asnum must be an ASN");
  PeerName name;
  BIFROST_ASSIGN(name.asn, parse_asn(asn.is_string() ? asn.get<std::string>() : asn.dump()));
  if (const IxfValue& text = get_ixf_field(member, "name"); text.is_string()) {
    name.description = sanitize_peer_description(text.get_ref<const std::string&>());
  }
  return name;
}

// Passes each element of member_list to `visit_member`, and returns the document without them and
// without its other fields.
Result<IxfValue> parse_ixf_json(std::string_view text,
                                const std::function<void(const IxfValue&)>& visit_member) {
  using enum IxfValue::parse_event_t;
  constexpr int kMemberDepth = 2;
  bool is_in_member_list = false;
  size_t value_count = 0;
  const auto is_kept = [&](int depth, IxfValue::parse_event_t event, const IxfValue& parsed) {
    if (depth > kMaxIxfDepth)
      throw std::length_error(fmt::format("over {} levels of nesting", kMaxIxfDepth));
    if (depth == 1 && event == key) return is_in_member_list = parsed == "member_list";
    if (depth == 0) return event != array_start;
    if (!is_in_member_list) return false;
    if (depth < kMemberDepth) return event != object_start;
    if (depth > kMemberDepth) {
      if (++value_count <= kMaxIxfMemberValueCount) return true;
      throw std::length_error(fmt::format("a member has over {} values", kMaxIxfMemberValueCount));
    }
    if (event == object_start || event == array_start) return true;
    value_count = 0;
    if (event != key) visit_member(parsed);
    return false;
  };
  try {
    return IxfValue::parse(text, is_kept);
  } catch (const std::length_error& error) {
    return make_input_error("not JSON within the limits: {}", error.what());
  } catch (const IxfValue::exception& error) {
    const std::string_view cause = error.what();
    const size_t start = cause.find("] ") + 2;
    return make_input_error("not JSON in UTF-8: {}",
                            cause.substr(start, cause.find("; last read") - start));
  }
}

Result<IxfPeers> parse_ixf_file(const std::filesystem::path& path, std::string_view text) {
  Result<IxfPeers> peers = parse_ixf_export(text);
  return peers ? peers : make_input_error("{}: {}", path.native(), peers.error().message);
}

}  // namespace

Result<IxfPeers> parse_ixf_export(std::string_view text) {
  IxfPeers peers;
  std::set<MacAddress> ambiguous_macs;
  Result<> member_result;
  size_t member_count = 0;
  const auto add_member = [&](const IxfValue& member) {
    const size_t index = member_count++;
    const std::set<MacAddress> macs = list_ixf_macs(member);
    if (macs.empty()) return;
    const Result<PeerName> name = read_ixf_name(member);
    if (!name && member_result)
      member_result = make_input_error("member_list[{}]: {}", index, name.error().message);
    for (const MacAddress& mac : macs) {
      if (!name || peers.emplace(mac, *name).first->second.asn != name->asn)
        ambiguous_macs.insert(mac);
    }
  };
  BIFROST_ASSIGN(const IxfValue document, parse_ixf_json(text, add_member));
  if (!get_ixf_field(document, "member_list").is_array())
    return make_input_error("not an IX-F member export: no member_list");
  if (peers.empty()) {
    BIFROST_TRY(member_result);
    return make_input_error(
        "no member has mac_addresses; many exchanges include them only for a logged-in member");
  }
  for (const MacAddress& mac : ambiguous_macs) peers.erase(mac);
  return peers;
}

Result<IxfPeers> read_ixf_file(const std::filesystem::path& path) {
  return read_file(path).and_then(std::bind_front(parse_ixf_file, path));
}

IxfPeers IxfFileCache::read_peers(const std::filesystem::path& path) {
  File& file = files_[path];
  if (std::exchange(file.is_listed, true)) return file.peers;
  const Result<> result = read_file(path).and_then([&](const std::string& text) -> Result<> {
    const size_t content_hash = std::hash<std::string>()(text);
    if (file.content_hash == content_hash) return {};
    BIFROST_ASSIGN(file.peers, parse_ixf_file(path, text));
    file.content_hash = content_hash;
    return {};
  });
  if (!result) errors_.push_back(result.error().message);
  return file.peers;
}

void IxfFileCache::report_errors() {
  std::erase_if(files_, [](const auto& entry) { return !entry.second.is_listed; });
  for (auto& [path, file] : files_) file.is_listed = false;
  if (errors_.empty()) return clear_warning("ixf_file");
  set_warning("ixf_file", fmt::format("ignoring ixf_file, so its peers have their earlier names or "
                                      "only MAC addresses: {}",
                                      fmt::join(errors_, "; ")));
  errors_.clear();
}

}  // namespace bifrost
