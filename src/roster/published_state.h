// What members have published by themselves, as far as this manager has validated it. It adds to
// the roster's entries. Everything here is immutable once it is shared.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "common/address.h"
#include "common/identifiers.h"
#include "roster/certificates.h"

namespace bifrost {

// Both lists are sorted, and omit what the member's `prefixes` in the roster contain.
struct PublishedPrefixes {
  std::vector<Prefix> own;        // A ROA names the member itself.
  std::vector<Prefix> delegated;  // By a customer's ROA, or by the roster's `grants`.
  // The member has also published prefixes that are not valid here. They may be valid elsewhere.
  bool has_invalid_prefixes = false;
  bool operator==(const PublishedPrefixes&) const = default;
};

// Applies while the roster lists `ca_certificate` for the member.
struct KeyUpdate {
  Certificate ca_certificate;
  std::vector<PublicKey> signing_keys;
  bool is_revocation = false;
  bool operator==(const KeyUpdate&) const = default;
};

// Both members may protect `prefix`.
struct PrefixOverlap {
  Asn outer_asn;
  Asn inner_asn;
  Prefix prefix;
  bool operator==(const PrefixOverlap&) const = default;
};

// What is derived from the published prefixes of all members.
struct PublishedSummary {
  // These contain the local member's and all members' published prefixes. They equal them up to
  // the number that a probe indexes, and beyond it join adjacent ones.
  std::vector<Prefix> local_cover;
  std::vector<Prefix> alliance_cover;
  std::vector<PrefixOverlap> overlaps;
};

struct PublishedState {
  std::map<Asn, std::shared_ptr<const PublishedPrefixes>> prefixes;
  std::multimap<Asn, KeyUpdate> keys;  // A member's revocation follows its addition.
  std::shared_ptr<const PublishedSummary> summary;
  bool is_incomplete = false;  // The manager is catching up, and its disk may be old or empty.
  // These two do not change, and matter only with `is_incomplete`.
  bool uses_rpki = false;
  uint64_t start_version = 0;  // Of a roster that a peer may still replace; otherwise 0.
};

}  // namespace bifrost
