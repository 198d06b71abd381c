// A flood may consist of copies of a few packets. The matches of such a sample are the union of its
// copies' paths, so they cannot be read as the path of one packet. A round with few samples rarely
// holds the same input twice, so a link on which some samples repeat makes all of its samples
// suspect, unless the copies are too few to explain their path or are all of other vectors.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "evidence/round_result.h"

namespace bifrost {

class RepeatIndex {
 public:
  explicit RepeatIndex(const RoundResult& round);

  bool may_be_repeated(uint32_t sample) const { return may_be_repeated_[sample]; }
  // The number of samples on `link` that have copies.
  size_t get_repeated_count(const LinkObservation* link) const { return repeated_counts_.at(link); }
  // True if repeated packets matched on a link into `asn`, at either end.
  bool receives_repeats(Asn asn) const { return receivers_.contains(asn); }

 private:
  std::vector<bool> may_be_repeated_;
  std::map<const LinkObservation*, size_t> repeated_counts_;
  std::set<Asn> receivers_;
};

}  // namespace bifrost
