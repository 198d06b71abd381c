#include "publication/publication.h"

#include <algorithm>

#include "common/text.h"
#include "roster/key_rotation.h"
#include "roster/signature.h"

namespace bifrost {
namespace {

constexpr int kMaxChunkCount = 4096;
constexpr size_t kMaxPublicationBytes = 160 << 10;
constexpr size_t kChunkHashBytes = 32;
constexpr size_t kMaxSourceBytes = 64;

bool is_valid_source(std::string_view source) {
  return !source.empty() && source.size() <= kMaxSourceBytes &&
         std::ranges::all_of(source, [](char each) { return each > ' ' && each <= '~'; });
}

}  // namespace

bool Publication::has_keys() const {
  return content.source() == kAddedKeysSource || content.source() == kRevokedKeysSource;
}

bool Publication::is_superseded_by(const Publication& other) const {
  const auto get_version = [](const Publication& each) {
    return std::tuple(each.content.time_us(), each.content.revision(),
                      std::string_view(each.message.payload()));
  };
  return !signing_key || get_version(other) > get_version(*this);
}

Result<Publication> parse_publication(wire::Signed message) {
  Publication publication{std::move(message)};
  wire::Publication& content = publication.content;
  const std::string& payload = publication.message.payload();
  if (publication.message.ByteSizeLong() > kMaxPublicationBytes ||
      !content.ParseFromString(payload) || !is_valid_source(content.source())) {
    return make_input_error("the publication of {} bytes is malformed", payload.size());
  }
  const auto has_hash_size = [](const std::string& hash) { return hash.size() == kChunkHashBytes; };
  if (content.chunk_hashes_size() > (publication.has_keys() ? 0 : kMaxChunkCount) ||
      !std::ranges::all_of(content.chunk_hashes(), has_hash_size)) {
    return make_input_error("source {} has {} chunk hashes, or one of a wrong size",
                            quote_text(content.source()), content.chunk_hashes_size());
  }
  BIFROST_TRY(decode_signing_keys(content));
  publication.chunks.resize(content.chunk_hashes_size());
  return publication;
}

bool verify_publication(Publication& publication, const Roster& roster) {
  const std::optional<PublicKey> previous_key = std::exchange(publication.signing_key, {});
  const std::optional<KeyUpdate> previous_update = std::exchange(publication.key_update, {});
  const Member* member = roster.find_member(publication.get_key().asn);
  if (member == nullptr) return false;
  const auto try_key = [&](const PublicKey& key) {
    if (key == previous_key || is_publication_signed_by(publication.message, key))
      publication.signing_key = key;
    return publication.signing_key.has_value();
  };
  if (!publication.has_keys()) return std::ranges::any_of(member->signing_keys, try_key);
  for (const Certificate& ca : member->ca_certificates) {
    if (previous_update && previous_update->ca_certificate == ca) {
      publication.signing_key = previous_key;
      publication.key_update = previous_update;
      return true;
    }
    if (!get_public_key(ca).map(try_key).value_or(false)) continue;
    publication.key_update = {ca, *decode_signing_keys(publication.content),
                              publication.content.source() == kRevokedKeysSource};
    return true;
  }
  return false;
}

}  // namespace bifrost
