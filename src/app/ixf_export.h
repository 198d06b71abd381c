// Reads the MAC addresses of an IX-F Member Export, schema 0.5 to 1.0. Other fields are ignored,
// and so is the version, which exchanges do not keep accurate.
#pragma once

#include <filesystem>
#include <string_view>

#include "common/peer_table.h"

namespace bifrost {

using IxfPeers = std::map<MacAddress, PeerName>;

// An address that two ASNs list is left out, so that a report names neither, and so are those of a
// member without a valid ASN. Fails if there is no address at all, as in the public exports of many
// exchanges. Holds one member in memory at a time.
Result<IxfPeers> parse_ixf_export(std::string_view text);
Result<IxfPeers> read_ixf_file(const std::filesystem::path& path);

// For a manager. The files are a third party's and only name peers, so a faulty one is a warning.
class IxfFileCache {
 public:
  // Returns the peers of the file's latest valid content, or none.
  IxfPeers read_peers(const std::filesystem::path& path);
  // Call after all files of a configuration have been read. Forgets the other files.
  void report_errors();

 private:
  struct File {
    std::optional<size_t> content_hash;  // Of the text that `peers` is from.
    IxfPeers peers;
    bool is_listed = false;
  };

  std::map<std::filesystem::path, File> files_;
  std::vector<std::string> errors_;
};

}  // namespace bifrost
