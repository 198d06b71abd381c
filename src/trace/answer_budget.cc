#include "trace/answer_budget.h"

namespace bifrost {
namespace {

// About 100 link directions with rates, of which 6 match every sample.
constexpr size_t kUnchargedBytesPerAnswer = 64 << 10;
constexpr size_t kUnchargedBytesPerSample = 128;

}  // namespace

Result<std::shared_ptr<void>> AnswerBudget::charge_answer(Asn responder, size_t byte_count,
                                                          size_t sample_count) {
  const size_t uncharged = kUnchargedBytesPerAnswer + sample_count * kUnchargedBytesPerSample;
  if (byte_count <= uncharged) return nullptr;
  const size_t charge = byte_count - uncharged;
  std::shared_ptr<size_t>& total = byte_counts_[responder];
  if (!total) total = std::make_shared<size_t>();
  if (*total + charge > kMaxBytesPerMember) {
    return make_error(ErrorCode::kTooLarge, "its answers to all incidents would exceed {} MiB",
                      kMaxBytesPerMember >> 20);
  }
  *total += charge;
  return std::shared_ptr<void>(total.get(), [total, charge](void*) { *total -= charge; });
}

}  // namespace bifrost
