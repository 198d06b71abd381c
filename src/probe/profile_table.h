// The normal traffic toward the member's own hosts on one direction of a link: a weighted sample of
// headers for each host and set of vectors, and the networks of clients that completed a handshake.
// Every host and vector set gets a minimum share of the memory, so quiet ones stay represented.
// What sampling or eviction has lost is bounded by bound_unseen_pps(), and never taken for silence.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <vector>

#include "common/packet_rate.h"
#include "probe/handshake_tracker.h"
#include "probe/profile_sample.h"
#include "probe/range_set.h"
#include "profile/observed_packet.h"
#include "proto/probe_state.pb.h"

namespace bifrost {

// One second's samples of the traffic toward the own prefixes.
struct ProfileSecond {
  Duration duration{};
  std::vector<RetainedSample> packets;
  std::vector<RetainedSample> handshakes;
  double max_probability = 1;      // With which a packet is sampled where `packets` has none.
  double completion_factor = 1;    // See HandshakeTracker::get_completion_factor().
  bool are_answers_known = false;  // `handshakes` would show any port that answers.
  RangeSet excluded_ranges;        // Their profiles do not change, and do not count this time.
};

class ProfileTable {
 public:
  // The first two grow with a link's rate, by a factor of up to 16.
  static constexpr size_t kMaxHostCount = 4096;
  static constexpr size_t kMaxSampleCount = 32768;
  static constexpr size_t kMaxStratumSampleCount = 1024;
  static constexpr size_t kMaxSourceCount = 65536;

  explicit ProfileTable(uint64_t seed, PacketRate link_rate = {});
  // Not copyable, because host_index_ points into hosts_.
  ProfileTable(ProfileTable&&) = default;
  ProfileTable& operator=(ProfileTable&&) = default;

  void add_second(const ProfileSecond& second);
  // These two also apply during incidents.
  void add_verified_clients(std::span<const VerifiedClient> clients);
  void mark_answering(AddressKey server);

  Duration get_learned_time() const { return from_seconds(learned_s_); }
  Duration get_learned_time(const Prefix& destination) const;
  // Traffic toward `destination` with a higher mean rate has a sample, at 95% confidence. Returns 0
  // if that rate is negligible.
  double bound_unseen_pps(const Prefix& destination) const;
  // Each vector set gets an equal share of `max_count`.
  std::vector<ObservedPacket> draw_packets(const Prefix& destination, size_t max_count);
  std::vector<Prefix> list_verified_sources(const Prefix& destination, size_t max_count) const;
  bool are_answers_visible(const Prefix& destination) const;
  double get_completed_pps(const Prefix& destination) const;
  bool empty() const { return hosts_.empty(); }

  wire::StoredProfiles::Table encode() const;
  static Result<ProfileTable> decode(const wire::StoredProfiles::Table& message, uint64_t seed,
                                     PacketRate link_rate = {});

 private:
  struct Host {
    std::map<uint16_t, std::vector<ProfileSample>> strata;  // By vector mask.
    boost::unordered_flat_map<uint64_t, float> source_counts;
    double skipped_s = 0;  // The part of learned_s_ in which this host was excluded.
    float completed_count = 0;
    float admission_weight = 1;  // The table's, when the host was added.
    bool answers_syns = false;
    uint32_t unanswered_second_count = 0;  // Normal seconds with SYNs since the last answer.
  };

  // Keyed, because the sender chooses the destinations.
  struct AddressHash {
    uint64_t seed = 0;

    size_t operator()(AddressKey address) const {
      constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
      return fold_product(
          fold_product(uint64_t(address >> 64) ^ seed, kMultiplier) ^ uint64_t(address),
          kMultiplier);
    }
  };

  Host& find_or_add_host(AddressKey address);
  auto find_hosts(const AddressRange& range) const {
    return std::ranges::subrange(hosts_.lower_bound(range.first), hosts_.upper_bound(range.last));
  }
  double get_learned_seconds(const Host& host) const;
  void add_packet(Host& host, const RetainedSample& retained);
  void count_unsampled_time(const ProfileSecond& second);
  void age_samples(const RangeSet& excluded_ranges);
  void skip_hosts(const ProfileSecond& second);
  void halve_counts();
  void limit_hosts();
  size_t count_excluded_hosts() const;
  void limit_samples();
  void limit_sources();

  SamplingRandom random_;
  size_t max_host_count_;
  size_t max_sample_count_;
  size_t max_source_count_;
  std::map<AddressKey, Host> hosts_;
  // Of all hosts. A search of the tree misses the cache at most levels.
  boost::unordered_flat_map<AddressKey, Host*, AddressHash> host_index_;
  double learned_s_ = 0;  // Halved with all counts, so that old traffic fades.
  // By sample partition: learned_s_ times the mean fraction of its packets that was not sampled.
  std::array<double, kSamplePartitionCount> unsampled_s_{};
  RangeSet excluded_ranges_;  // Of the latest second.
  size_t sample_count_ = 0;
  size_t source_count_ = 0;
  bool has_evicted_hosts_ = false;
  double admission_weight_ = 1;  // The lowest packet count of a host after the last eviction.
};

}  // namespace bifrost
