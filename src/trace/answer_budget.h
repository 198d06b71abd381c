// An answer of a few KiB can take many MiB once decoded, and each incident keeps several. This
// bounds what one member's answers take in all incidents together.
#pragma once

#include <map>
#include <memory>

#include "common/identifiers.h"
#include "common/result.h"

namespace bifrost {

class AnswerBudget {
 public:
  static constexpr size_t kMaxBytesPerMember = 64 << 20;

  // An ordinary answer's size is not charged, so neither the number of incidents nor the member's
  // other answers can exclude one. The charge lasts as long as the result, which may be null.
  Result<std::shared_ptr<void>> charge_answer(Asn responder, size_t byte_count,
                                              size_t sample_count);

 private:
  std::map<Asn, std::shared_ptr<size_t>> byte_counts_;
};

}  // namespace bifrost
