#include "publication/roa_table.h"

#include <algorithm>

#include "publication/prefix_chunk.h"
#include "roster/prefix_lists.h"

namespace bifrost {

RoaTable apply_roa_changes(RoaTable table, std::vector<RoaChange> changes) {
  const auto get_key = [](const RoaChange& change) { return std::tie(change.asn, change.roa); };
  std::ranges::stable_sort(changes, {}, get_key);
  for (auto change = changes.begin(); change != changes.end();) {
    const Asn asn = change->asn;
    std::vector<Roa> changed_roas;
    std::vector<Roa> roas;
    for (; change != changes.end() && change->asn == asn; ++change) {
      if (change + 1 != changes.end() && get_key(change[0]) == get_key(change[1])) continue;
      changed_roas.push_back(change->roa);
      if (change->is_announced) roas.push_back(change->roa);
    }
    std::ranges::set_difference(table[asn], changed_roas, std::back_inserter(roas));
    std::ranges::sort(roas);
    roas.shrink_to_fit();
    table[asn] = std::move(roas);
  }
  std::erase_if(table, [](const auto& entry) { return entry.second.empty(); });
  return table;
}

size_t count_roas(const RoaTable& table) {
  size_t count = 0;
  for (const auto& [asn, roas] : table) count += roas.size();
  return count;
}

wire::StoredRoas encode_roas(const RoaTable& table) {
  wire::StoredRoas message;
  for (const auto& [asn, roas] : table) {
    std::vector<Prefix> prefixes;
    std::string max_lengths;
    for (const Roa& roa : roas) {
      if (prefixes.empty() || prefixes.back() != roa.prefix) {
        prefixes.push_back(roa.prefix);
        max_lengths.push_back(0);
      }
      max_lengths.back() = char(roa.max_length);
    }
    wire::StoredRoas::Group& group = *message.add_groups();
    group.set_asn(asn.value);
    group.set_prefixes(pack_prefixes(prefixes));
    group.set_max_lengths(std::move(max_lengths));
  }
  return message;
}

Result<RoaTable> decode_roas(const wire::StoredRoas& message) {
  RoaTable table;
  for (const wire::StoredRoas::Group& group : message.groups()) {
    std::vector<Prefix> prefixes;
    BIFROST_TRY(unpack_prefixes(group.prefixes(), prefixes));
    if (prefixes.size() != group.max_lengths().size()) {
      return make_error(ErrorCode::kCorrupt, "{} prefixes have {} maximum lengths", prefixes.size(),
                        group.max_lengths().size());
    }
    std::vector<Roa>& roas = table[Asn{group.asn()}];
    roas.reserve(prefixes.size());
    for (size_t index = 0; index < prefixes.size(); ++index)
      roas.push_back({prefixes[index], uint8_t(group.max_lengths()[index])});
  }
  return table;
}

PrefixValidator::RoaIndex::RoaIndex(const RoaTable* table, const std::vector<Asn>& origins) {
  std::vector<Roa> roas;
  for (const Asn origin : origins) {
    if (table != nullptr && table->contains(origin))
      std::ranges::copy(table->at(origin), std::back_inserter(roas));
  }
  sort_and_deduplicate(roas);
  std::vector<Roa> enclosing;
  for (Roa roa : roas) {
    while (!enclosing.empty() && !enclosing.back().prefix.contains(roa.prefix))
      enclosing.pop_back();
    if (!enclosing.empty()) roa.max_length = std::max(roa.max_length, enclosing.back().max_length);
    enclosing.push_back(roa);
    prefixes_.push_back(roa.prefix);
    max_lengths_.push_back(uint8_t(roa.max_length));
  }
}

bool PrefixValidator::RoaIndex::is_valid(const Prefix& prefix) const {
  // Of equal prefixes, the match is the last one.
  const Prefix* match = find_longest_match(prefixes_, prefix);
  return match != nullptr && prefix.length <= max_lengths_[match - prefixes_.data()];
}

PrefixValidator::PrefixValidator(const Member& member, const RoaTable* roas)
    : member_(member), own_roas_(roas, {member.asn}), customer_roas_(roas, member.customer_asns) {}

PrefixBasis PrefixValidator::find_basis(const Prefix& prefix) const {
  if (find_longest_match(member_.prefixes, prefix) != nullptr) return PrefixBasis::kRoster;
  if (own_roas_.is_valid(prefix)) return PrefixBasis::kOwnRoa;
  if (customer_roas_.is_valid(prefix)) return PrefixBasis::kCustomerRoa;
  return find_longest_match(member_.grants, prefix) != nullptr ? PrefixBasis::kGrant
                                                               : PrefixBasis::kNone;
}

}  // namespace bifrost
