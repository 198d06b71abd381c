// Feeds the profiles of both directions with the seconds that held no flood, and keeps them on
// disk. A second is learned 5 s later, when its handshakes are settled and an incident that it led
// up to has usually opened. Only the first seconds of an empty profile are learned at once.
#pragma once

#include "probe/ceiling_keeper.h"
#include "probe/profile_table.h"
#include "probe/sample_provider.h"

namespace bifrost {

inline constexpr SnapshotFormat kProfileFormat{"profiles", "BFRSTPF1"};

class ProfileKeeper {
 public:
  // Reads the stored profiles, which blocks. With a null `file_system`, nothing is stored.
  ProfileKeeper(EventLoop& loop, const CeilingKeeper& ceilings, SampleProvider& sampler,
                std::shared_ptr<FileSystem> file_system, PacketRate link_rate = {});

  // Samples of the own prefixes exist from the first call onward.
  void set_own_prefixes(std::span<const Prefix> prefixes);

  // `seconds` are those that the ceilings have learned since the last call.
  void learn_seconds(Direction direction, std::vector<RecordedSecond> seconds);
  void write_if_due();

  ProfileTable& get_table(Direction direction) { return tables_[direction]; }
  // Empty until the ceilings of `destination` are learned.
  wire::NormalProfile build_profile(const Prefix& destination, Direction direction,
                                    size_t max_count);

 private:
  Result<> restore_tables(const wire::StoredProfiles& message);
  // Returns the time up to which the outcomes of handshakes are known.
  TimePoint learn_handshakes(Direction direction);
  void learn_second(Direction direction, std::span<const RecordedSecond> seconds);

  EventLoop& loop_;
  const CeilingKeeper& ceilings_;
  SampleProvider& sampler_;
  const PacketRate link_rate_;
  SnapshotFile file_;
  RangeSet own_ranges_;
  std::optional<TimePoint> start_time_;
  std::array<ProfileTable, 2> tables_;  // These arrays are indexed by Direction.
  std::array<std::vector<RecordedSecond>, 2> pending_seconds_;
  std::array<RangeSet, 2> last_exceeded_;
  std::array<size_t, 2> last_packet_counts_{};
  std::array<TimePoint, 2> marked_through_;
  std::optional<TimePoint> write_time_;
};

}  // namespace bifrost
