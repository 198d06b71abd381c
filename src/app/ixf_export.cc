#include "app/ixf_export.h"

#include <nlohmann/json.hpp>
#include <set>

#include "common/text.h"

namespace bifrost {
namespace {

using IxfValue = nlohmann::json;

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

Result<IxfValue> parse_ixf_json(std::string_view text) {
  try {
    return IxfValue::parse(text);
  } catch (const IxfValue::exception& error) {
    const std::string_view cause = error.what();
    const size_t start = cause.find("] ") + 2;
    return make_input_error("not JSON in UTF-8: {}",
                            cause.substr(start, cause.find("; last read") - start));
  }
}

}  // namespace

Result<std::map<MacAddress, PeerName>> parse_ixf_export(std::string_view text) {
  BIFROST_ASSIGN(const IxfValue document, parse_ixf_json(text));
  const IxfValue& members = get_ixf_field(document, "member_list");
  if (!members.is_array()) return make_input_error("not an IX-F member export: no member_list");
  std::map<MacAddress, PeerName> peers;
  std::set<MacAddress> ambiguous_macs;
  for (size_t index = 0; index < members.size(); ++index) {
    const std::set<MacAddress> macs = list_ixf_macs(members[index]);
    if (macs.empty()) continue;
    const Result<PeerName> name = read_ixf_name(members[index]);
    if (!name) return make_input_error("member_list[{}]: {}", index, name.error().message);
    for (const MacAddress& mac : macs) {
      if (peers.emplace(mac, *name).first->second.asn != name->asn) ambiguous_macs.insert(mac);
    }
  }
  if (peers.empty()) {
    return make_input_error(
        "no member has mac_addresses; many exchanges include them only for a logged-in member");
  }
  for (const MacAddress& mac : ambiguous_macs) peers.erase(mac);
  return peers;
}

}  // namespace bifrost
