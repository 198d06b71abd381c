// A signed statement of one member: the prefixes of one source, or a change of its signing keys.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "proto/publication.pb.h"
#include "publication/prefix_chunk.h"
#include "roster/roster.h"

namespace bifrost {

inline constexpr std::string_view kApiSource = "api";
inline constexpr std::string_view kBmpSourcePrefix = "bmp/";

struct PublicationKey {
  Asn asn;
  std::string source;
  auto operator<=>(const PublicationKey&) const = default;
};

struct Publication {
  wire::Signed message;
  wire::Publication content;
  ChunkList chunks;  // One per hash of `content`; null while it is being fetched.
  // The result of verify_publication(). Another member's publication stays in force after its key
  // is revoked, so that a rotation interrupts no limit. It then goes only to its own member.
  std::optional<PublicKey> signing_key;
  std::optional<KeyUpdate> key_update;

  PublicationKey get_key() const { return {Asn{message.signer_asn()}, content.source()}; }
  bool has_keys() const;
  // A publication without a signing_key loses to any other, so that the holder of a stolen key
  // cannot keep the highest version.
  bool is_superseded_by(const Publication& other) const;
};

using PublicationMap = std::map<PublicationKey, Publication>;

// Checks the format, but not the signature.
Result<Publication> parse_publication(wire::Signed message);
// Sets `signing_key` and `key_update`, or clears them and returns false.
bool verify_publication(Publication& publication, const Roster& roster);

// Returns the publications of one member, by source.
inline auto select_publications(const PublicationMap& publications, Asn asn) {
  return std::ranges::subrange(publications.lower_bound({asn}),
                               publications.upper_bound({asn, "\x7f"}));
}

}  // namespace bifrost
