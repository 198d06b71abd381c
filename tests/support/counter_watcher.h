// Counters belong to the process, so a test can assert only on their increase.
#pragma once

#include <string>

#include "common/metrics.h"

namespace bifrost {

class CounterWatcher {
 public:
  // `name` has no "bifrost_" prefix.
  explicit CounterWatcher(const std::string& name, const MetricLabels& labels = {})
      : counter_(get_counter(name, "", labels)), initial_value_(counter_.Value()) {}

  // Since construction.
  double get_increase() const { return counter_.Value() - initial_value_; }

 private:
  const prometheus::Counter& counter_;
  double initial_value_;
};

}  // namespace bifrost
