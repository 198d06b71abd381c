// Converts a CeilingTable to and from its stored form.
#include <algorithm>
#include <utility>

#include "probe/ceiling_table.h"

namespace bifrost {
namespace {

void encode_rates(const VectorRates& bases, const VectorRates& raised,
                  wire::StoredCeilings::Entry& message) {
  message.mutable_ceilings_pps()->Assign(bases.begin(), bases.end());
  if (raised != VectorRates{}) message.mutable_raised_pps()->Assign(raised.begin(), raised.end());
}

Result<> decode_rates(const google::protobuf::RepeatedField<float>& values, float min_pps,
                      VectorRates& rates) {
  const auto is_valid = [&](float pps) { return pps >= min_pps && pps < 1e20; };
  if (std::cmp_not_equal(values.size(), rates.size()) || !std::ranges::all_of(values, is_valid)) {
    return make_error(ErrorCode::kCorrupt, "an entry has {} rates or an invalid one",
                      values.size());
  }
  std::ranges::copy(values, rates.begin());
  return {};
}

Result<> decode_entry(const wire::StoredCeilings::Entry& message, auto& entry) {
  if (!message.raised_pps().empty())
    BIFROST_TRY(decode_rates(message.raised_pps(), 0, entry.raised));
  return decode_rates(message.ceilings_pps(), kCeilingMarginPps, entry.bases);
}

}  // namespace

wire::StoredCeilings::Table CeilingTable::encode() const {
  wire::StoredCeilings::Table message;
  message.set_has_network_entries(true);
  for (const auto& [range, entry] : entries_) {
    // The next process cannot tell whether an incident followed, so it applies pending raises.
    VectorRates raised = entry.raised;
    if (const auto pending = pending_raises_.find(range); pending != pending_raises_.end()) {
      std::ranges::transform(raised, pending->second.back().ceilings, raised.begin(),
                             std::ranges::max);
    }
    const Entry& default_entry = defaults_[get_level(range)];
    if (entry.bases == default_entry.bases && raised == default_entry.raised) continue;
    wire::StoredCeilings::Entry& stored = *message.add_entries();
    stored.set_range(encode_address_range(range));
    encode_rates(entry.bases, raised, stored);
  }
  for (const Entry& entry : defaults_)
    encode_rates(entry.bases, entry.raised, *message.add_defaults());
  for (const AddressRange& range : unlearned_.get_ranges()) {
    message.add_unlearned_ranges(encode_address_range(range));
  }
  return message;
}

Result<CeilingTable> CeilingTable::decode(const wire::StoredCeilings::Table& message,
                                          std::shared_ptr<const PrefixIndex> prefixes) {
  if (message.defaults_size() != kLevelCount ||
      std::cmp_greater(message.entries_size(), kMaxEntryCount)) {
    return make_error(ErrorCode::kCorrupt, "a table has {} defaults and {} entries",
                      message.defaults_size(), message.entries_size());
  }
  CeilingTable table;
  table.prefixes_ = std::move(prefixes);
  for (int level = 0; level < kLevelCount; ++level) {
    BIFROST_TRY(decode_entry(message.defaults(level), table.defaults_[level]));
  }
  for (const wire::StoredCeilings::Entry& stored : message.entries()) {
    BIFROST_ASSIGN(const AddressRange range, decode_address_range(stored.range()));
    BIFROST_TRY(decode_entry(stored, table.entries_[range]));
  }
  if (!message.has_network_entries()) table.add_network_entries();
  std::vector<AddressRange> unlearned_ranges;
  for (const std::string& bytes : message.unlearned_ranges()) {
    BIFROST_ASSIGN(unlearned_ranges.emplace_back(), decode_address_range(bytes));
  }
  table.unlearned_ = RangeSet(std::move(unlearned_ranges));
  return table;
}

}  // namespace bifrost
