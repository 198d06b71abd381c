#include "app/peer_config.h"

namespace bifrost {
namespace {

std::string read_peer_description(const TomlTable& table) {
  const std::string text = table.get_string("description", "");
  if (text.size() > kMaxPeerDescriptionSize) {
    table.reject_value("description", fmt::format("exceeds {} bytes", kMaxPeerDescriptionSize));
  }
  return sanitize_peer_description(text);
}

IxfPeers read_exported_peers(const TomlTable& link, IxfFileCache* ixf_cache) {
  if (!link.contains("ixf_file")) return {};
  const std::filesystem::path path = link.get_path("ixf_file");
  if (ixf_cache != nullptr) return ixf_cache->read_peers(path);
  Result<IxfPeers> peers = read_ixf_file(path);
  if (peers) return std::move(*peers);
  link.reject_value("ixf_file", peers.error().message);
  return {};
}

std::map<MacAddress, PeerName> read_ixp_peers(const TomlTable& link, IxfFileCache* ixf_cache) {
  std::map<MacAddress, PeerName> peers;
  for (const TomlTable& table : link.get_tables("peers")) {
    const PeerName name{table.get("asn", parse_asn), read_peer_description(table)};
    table.require_key("macs");
    for (const MacAddress& mac : table.get_list("macs", parse_mac_address)) {
      if (const Asn asn = peers.emplace(mac, name).first->second.asn; asn != name.asn) {
        table.reject_value("macs",
                           fmt::format("{} is listed for {} too", format_mac_address(mac), asn));
      }
    }
  }
  // The entries of the link itself take precedence.
  peers.merge(read_exported_peers(link, ixf_cache));
  return peers;
}

void reject_peer_settings(const TomlTable& link, std::initializer_list<const char*> keys,
                          std::string_view cause) {
  for (const char* key : keys) {
    if (link.contains(key)) link.reject_value(key, cause);
  }
}

}  // namespace

std::shared_ptr<const PeerTable> read_peer_table(const TomlTable& link, LinkKind kind,
                                                 Asn local_asn, IxfFileCache* ixf_cache) {
  if (kind == wire::LINK_KIND_IXP) {
    reject_peer_settings(link, {"peer_asn", "description"},
                         "a link with kind = \"ixp\" names its peers in peers or ixf_file");
    return std::make_shared<PeerTable>(PeerTable{.ixp_peers = read_ixp_peers(link, ixf_cache)});
  }
  reject_peer_settings(link, {"peers", "ixf_file"}, "is only for a link with kind = \"ixp\"");
  if (kind != wire::LINK_KIND_CUSTOMER && kind != wire::LINK_KIND_EXTERNAL) {
    reject_peer_settings(link, {"description"}, "is only for a customer or external link");
    if (kind == wire::LINK_KIND_SCRUBBER)
      reject_peer_settings(link, {"peer_asn"}, "a scrubber's link has no peer");
    return nullptr;
  }
  const PeerName name{link.get_optional("peer_asn", parse_asn).value_or(Asn{}),
                      read_peer_description(link)};
  if (name.asn == local_asn) link.reject_value("peer_asn", "must differ from this member's asn");
  return name == PeerName{} ? nullptr : std::make_shared<PeerTable>(PeerTable{name});
}

}  // namespace bifrost
