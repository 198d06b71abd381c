// Computes the next publication of the API's prefix list, off the event loop.
#pragma once

#include "common/register_store.h"
#include "proto/publication.pb.h"
#include "publication/prefix_chunk.h"

namespace bifrost {

// The register of one prefix.
struct ApiListChange {
  Prefix prefix;
  Version version;
  bool is_added = false;
  // False if the base may contain a later change of `prefix`. A replica with a quorum then decides.
  bool is_applied = true;
  bool is_published = false;  // The current publication's unconfirmed_changes have it.
};

// The list is `parts` or `chunks`, with `changes`.
struct ApiListUpdate {
  std::vector<std::string> parts;
  ChunkList chunks;
  std::vector<ApiListChange> changes;
  wire::Publication content;
  bool lists_changes = false;  // In content.unconfirmed_changes.
  bool has_new_changes = false;
};

// Replaces `chunks` by the resulting list. With `lists_changes`, also sets `has_new_changes` and
// content.unconfirmed_changes, as far as a publication has room for them.
void compute_update(ApiListUpdate& update);

// Skips malformed entries.
std::vector<ApiListChange> decode_changes(const wire::Publication& content);

}  // namespace bifrost
