// The rate that a destination's normal traffic stays under on one direction of one link, for each
// vector: twice the peak second of each minute plus a margin. Its base doubles in 10 minutes at
// most, so that a flood cannot raise it much, and halves in 2 hours at most. A single second may
// raise it to a little over twice that base, which covers a sudden rise to 4 times the peak.
//
// Each host, each /24, /64 or /48 and each protected prefix has its own ceiling. Those without an
// entry share a default, which covers whatever sampling missed or eviction removed, so that both
// can only raise a ceiling.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "common/clock.h"
#include "common/protocol_limits.h"
#include "packet/traffic_filter.h"
#include "probe/range_set.h"
#include "probe/rate_sample.h"
#include "proto/probe_state.pb.h"

namespace bifrost {

using VectorRates = std::array<float, wire::Vector_ARRAYSIZE>;  // Packets/s, indexed by Vector.

class CeilingTable {
 public:
  static constexpr size_t kMaxEntryCount = 16384;
  // Learning ends with the second that reaches this, so it uses at most the first 5 s.
  static constexpr Duration kLearningTime = 3900ms;
  static constexpr Duration kFullLearningTime = 5s;
  // A second that precedes an incident by less than this raises nothing.
  static constexpr Duration kRaiseDelay = 8s;

  // Destinations that were not protected before have no ceiling until they are learned. A watch
  // prevents that, so a prefix keeps its ceilings if it has been watched since its withdrawal.
  void set_protected_prefixes(std::shared_ptr<const PrefixIndex> prefixes);
  // Withholds every ceiling until it also covers the traffic of the next seconds.
  void restart_learning();

  // Sets the filters of the open incidents. The ceilings of their destinations, and of the prefixes
  // that contain those, change only by raises of vectors that are independent of the filters'.
  // Their bases also ignore the minute before the incident.
  void set_watched_filters(std::span<const TrafficFilter> filters);

  // Adds about one second without a gap or a stall. `sample` is compacted. Returns the unwatched
  // destinations that exceeded a base. Requires protected prefixes.
  RangeSet add_second(const RateSample& sample, Duration duration, TimePoint end);
  void apply_due_raises(TimePoint now);
  // After a learning period: when it would have reached kFullLearningTime.
  std::optional<TimePoint> get_full_learning_end() const { return full_learning_end_; }
  // Also learns about one second before that time, which overlaps earlier ones.
  void add_last_learning_second(const RateSample& sample, Duration duration);

  // Returns nullopt unless `destination` is protected and learned.
  std::optional<VectorRates> find_ceilings(const Prefix& destination) const;
  // These give the highest ceiling of any vector, of the hosts without and with an entry.
  float get_default_host_ceiling() const;
  std::vector<std::pair<AddressKey, float>> list_host_ceilings() const;
  const RangeSet& get_unlearned_ranges() const { return unlearned_; }
  bool is_learning() const { return unlearned_.intersect(watched_) != unlearned_; }
  size_t get_entry_count() const { return entries_.size(); }
  // Changes whenever a learning period ends, a minute changes a ceiling or a rate passes a base.
  uint64_t get_version() const { return version_; }

  wire::StoredCeilings::Table encode() const;
  // `prefixes` are those of the table that was encoded.
  static Result<CeilingTable> decode(const wire::StoredCeilings::Table& message,
                                     std::shared_ptr<const PrefixIndex> prefixes);

 private:
  enum Level { kHost, kSubnet, kProtectedPrefix, kLevelCount };
  struct Entry {
    Entry() { bases.fill(kCeilingMarginPps); }
    VectorRates get_ceilings() const;

    VectorRates bases;
    VectorRates raised{};
    VectorRates open_peaks{};
    // A minute's peaks apply a minute later, when it is known that they led up to no incident.
    VectorRates closed_peaks{};
  };

  struct Raise {
    TimePoint time;
    VectorRates ceilings;
  };

  static Level get_level(const AddressRange& range);
  const Entry& get_entry(const AddressRange& range) const;
  std::optional<AddressRange> find_enclosing_range(const AddressRange& range) const;
  std::optional<VectorRates> find_range_ceilings(const AddressRange& range) const;
  VectorRates sum_ceilings(const AddressRange& range) const;
  bool add_raise(const AddressRange& range, const Entry& entry, const VectorRates& peaks,
                 TimePoint time);
  void raise_unwatched_vectors(const AddressRange& range, VectorRates peaks, TimePoint time);
  void add_network_entries();
  void finish_learning_period(TimePoint end);
  void finish_minute();
  void evict_entries();

  std::shared_ptr<const PrefixIndex> prefixes_;
  std::map<AddressRange, Entry> entries_;
  std::array<Entry, kLevelCount> defaults_;
  std::map<AddressRange, std::vector<Raise>> pending_raises_;  // Each is higher than the last.
  // The highest rate that may have left no entry, in the open and the closed minute.
  float open_unseen_pps_ = 0;
  float closed_unseen_pps_ = 0;
  Duration minute_time_{};
  bool has_closed_minute_ = false;
  bool has_logged_eviction_ = false;
  RangeSet watched_;
  // For TCP and for UDP: the part of `watched_` in which an incident may affect its vectors' rates.
  std::array<RangeSet, 2> affected_ranges_;
  // Learned prefixes, protected or not, that have overlapped `watched_` since they were protected.
  std::set<AddressRange> retained_prefixes_;
  RangeSet open_watched_;
  RangeSet closed_watched_;
  RangeSet unlearned_;
  RangeSet interrupted_;  // Not recorded for the whole of the current learning period.
  Duration learning_time_{};
  RangeSet last_learned_;  // In the last learning period.
  std::optional<TimePoint> full_learning_end_;
  uint64_t version_ = 0;
};

}  // namespace bifrost
