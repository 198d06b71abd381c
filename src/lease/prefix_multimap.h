// Values by prefix. Finding those whose prefixes overlap a given one costs a search for each prefix
// length in use, whatever the number of other values.
#pragma once

#include <map>
#include <set>

#include "common/address.h"

namespace bifrost {

template <typename Value>
class PrefixMultimap {
 public:
  void insert(const Prefix& prefix, const Value& value) {
    if (values_[prefix].insert(value).second) ++length_counts_[prefix.length];
  }

  void erase(const Prefix& prefix, const Value& value) {
    const auto entry = values_.find(prefix);
    if (entry == values_.end() || entry->second.erase(value) == 0) return;
    if (--length_counts_[prefix.length] == 0) length_counts_.erase(prefix.length);
    if (entry->second.empty()) values_.erase(entry);
  }

  std::set<Value> find_overlapping(const Prefix& prefix) const {
    std::set<Value> values;
    for (const auto& [length, count] : length_counts_) {
      if (length >= prefix.length) break;
      const auto entry = values_.find(make_prefix(prefix.address, length));
      if (entry != values_.end()) values.insert(entry->second.begin(), entry->second.end());
    }
    // A prefix sorts directly before those that it contains.
    for (auto entry = values_.lower_bound(prefix);
         entry != values_.end() && prefix.contains(entry->first); ++entry) {
      values.insert(entry->second.begin(), entry->second.end());
    }
    return values;
  }

 private:
  std::map<Prefix, std::set<Value>> values_;
  std::map<int, size_t> length_counts_;
};

}  // namespace bifrost
