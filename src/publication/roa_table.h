// The validated ROA payloads of an RPKI cache, and the validation of published prefixes.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "proto/publication.pb.h"
#include "roster/roster.h"

namespace bifrost {

struct Roa {
  Prefix prefix;
  int max_length = 0;
  auto operator<=>(const Roa&) const = default;
};

using RoaTable = std::map<Asn, std::vector<Roa>>;  // Each list is sorted.

struct RoaChange {
  Asn asn;
  Roa roa;
  bool is_announced = true;  // Otherwise it is withdrawn.
};

// A cache's answer to one query.
struct RoaTransfer {
  bool is_whole_table = false;
  std::vector<RoaChange> changes;
};

// The last of several changes to one ROA applies. The result has no empty list.
RoaTable apply_roa_changes(RoaTable table, std::vector<RoaChange> changes);
size_t count_roas(const RoaTable& table);

wire::StoredRoas encode_roas(const RoaTable& table);
Result<RoaTable> decode_roas(const wire::StoredRoas& message);

// Why a member may protect a prefix that it publishes.
enum class PrefixBasis : uint8_t { kNone, kRoster, kOwnRoa, kCustomerRoa, kGrant };

class PrefixValidator {
 public:
  // `member` must outlive the validator. `roas` is null without RPKI data.
  PrefixValidator(const Member& member, const RoaTable* roas);

  PrefixBasis find_basis(const Prefix& prefix) const;

 private:
  // The ROAs of some origins.
  class RoaIndex {
   public:
    RoaIndex(const RoaTable* table, const std::vector<Asn>& origins);
    // True if a route from one of the origins would be valid (RFC 6811).
    bool is_valid(const Prefix& prefix) const;

   private:
    std::vector<Prefix> prefixes_;
    std::vector<uint8_t> max_lengths_;  // The highest of a prefix and those that contain it.
  };

  const Member& member_;
  RoaIndex own_roas_;
  RoaIndex customer_roas_;
};

}  // namespace bifrost
