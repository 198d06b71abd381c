// Traffic that only loads the probes. It is not forwarded: both ends of a member link generate the
// same sequence. It is never addressed to a victim or to a network at its link, so it adds no entry
// to the ground truth.
#pragma once

#include "lab/router/packet.h"
#include "lab/scenario/prefix_set.h"

namespace bifrost::lab {

// For each victim, returns an address in its destination slot and one in its /16 or /32.
//
// At its real rate, a link with a full routing table occupies every slot of its buckets' summaries,
// so that no lookup is pruned. The lab's scaled rate cannot fill them. Only the victims' slots are
// ever asked about, and packets to these addresses occupy those.
std::vector<IpAddress> list_slot_collisions(const Scenario& scenario);

// One direction of one link.
class BackgroundSource {
 public:
  // Each of `collisions` gets one packet per second, if the link's destinations would include it.
  BackgroundSource(const Scenario& scenario, const LinkSpec& link, bool is_from_first_end,
                   double pps, std::span<const IpAddress> collisions);

  void append_frames(double elapsed_s, WallTime now, std::string& pcap_stream);

 private:
  Prefix draw_destination();
  IpAddress derive_address(size_t rank) const;

  const Scenario& scenario_;
  const uint64_t seed_;
  Random random_;
  double pps_;
  double max_rank_root_;
  PrefixSet excluded_;
  std::vector<IpAddress> popular_addresses_;  // By rank.
  std::vector<IpAddress> collisions_;
  double due_count_ = 0;
  double collision_age_s_ = 1;
};

}  // namespace bifrost::lab
