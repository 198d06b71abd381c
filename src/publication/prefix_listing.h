// What one manager knows of a member's prefixes, for its operator.
#pragma once

#include "publication/publication.h"
#include "publication/roa_table.h"

namespace bifrost {

// Immutable, so another thread may read it.
struct PrefixSnapshot {
  std::shared_ptr<const Roster> roster;  // Lists `asn`.
  Asn asn;
  std::shared_ptr<const RoaTable> roas;
  std::map<std::string, ChunkList> sources;
};

struct PrefixSelection {
  std::optional<std::vector<Prefix>> prefixes;  // Exactly these, also without a source.
  std::optional<bool> is_valid;
  std::optional<Prefix> after;
  size_t max_count = SIZE_MAX;
};

struct PrefixListingPage {
  struct Entry {
    Prefix prefix;
    std::vector<std::string> sources;        // "roster" stands for the member's `prefixes` there.
    PrefixBasis basis = PrefixBasis::kNone;  // kNone also without a source.
    bool is_protected = false;               // Perhaps by a prefix that contains it.
  };

  std::vector<Entry> entries;
  bool has_more = false;
  // Of the whole member.
  size_t valid_count = 0;
  size_t invalid_count = 0;
  std::map<std::string, size_t> source_counts;
};

// Takes time in proportion to the member's prefixes.
PrefixListingPage list_prefixes(const PrefixSnapshot& snapshot, const PrefixSelection& selection);

}  // namespace bifrost
