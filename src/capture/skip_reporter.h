// Counts the frames of one input that cannot be traced, and tells the operator why.
#pragma once

#include <array>
#include <bitset>
#include <string>

#include "common/metrics.h"
#include "packet/packet_parser.h"

namespace bifrost {

class SkipReporter {
 public:
  explicit SkipReporter(std::string input_name) : input_name_(std::move(input_name)) {}

  void count_frames(SkipReason reason, size_t count);
  // Records a warning for each reason of a coverage loss since the last call.
  void record_warnings();

 private:
  std::string input_name_;
  std::array<prometheus::Counter*, kSkipReasonCount> counters_{};  // Created on first use.
  std::bitset<kSkipReasonCount> unreported_reasons_;
};

}  // namespace bifrost
