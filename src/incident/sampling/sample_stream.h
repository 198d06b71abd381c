// The samples of one source. Sources differ in their weights and in who chose them, so each has its
// own labels, evidence window and schedule of rounds.
#pragma once

#include "evidence/entries.h"
#include "incident/sampling/detour_exits.h"
#include "incident/sampling/flow_entries.h"
#include "incident/sampling/label_weights.h"
#include "incident/sampling/round_schedule.h"

namespace bifrost {

// This many handshakes show clients alone, if all of them complete.
inline constexpr uint32_t kMinClientHandshakeCount = 5;

// In order of precedence.
enum class SampleSource {
  kVictim,   // The victim's probes, now.
  kOffered,  // Uploads and sFlow.
  kHistory,  // The victim's probes, before the alert: the flood may have paused or moved since.
  kLinks,    // Limited links that may hide an entry further upstream.
};

struct SampleStream {
  SampleSource source;
  RoundSchedule schedule;
  EvidenceWindow window;
  std::vector<TrafficGroup> groups;
  FoundEntries found;  // find_entries() of `window` and `found_groups`.
  std::vector<TrafficGroup> found_groups;
  DetourExits detour_exits;                        // Of `window`.
  std::map<DirectedLink, TimePoint> answer_times;  // When an entry last had many handshakes.
  LinkLabelWeights label_weights;                  // Of `window` and `found_groups`.
  // The newest sample of each entry whose latest handshakes all completed.
  std::map<DirectedLink, TimePoint> client_times;
  // The latest values of FoundEntries::completion_times, which outlast the window.
  std::map<DirectedLink, TimePoint> completion_times;
  // For how long the window has had SYNs without any handshake, up to `outcome_check_time`.
  Duration missing_outcome_duration{};
  TimePoint outcome_check_time = TimePoint::max();
  FlowEvidence flow_links;  // Only of the victim's stream. They are in `found`.
  // Samples have been requested. The other streams' rounds do not wait for them.
  bool is_collecting = false;
  std::optional<WeightedSamples> unsent_samples;
  std::optional<WeightedSamples> second_look;  // The rest of the latest first look's batch.
  bool is_second_look_due = false;

  // Sets `groups` from the window's samples and `samples`, which are about to be sent.
  // Returns false if they are not worth a round.
  bool update_groups(const WeightedSamples& samples, const TrafficFilter& filter,
                     const NormalTraffic& normal, std::span<const LimitedTraffic> limited,
                     EarlierFlood earlier_flood);
  // For the history, whose ceilings may have learned the flood: sets the groups' surplus to the
  // rate of `samples` that `victim` no longer receives. Returns true if a group has any.
  bool adopt_surplus(const WeightedSamples& samples, const SampleStream& victim,
                     bool follows_flood);
  // Samples without rates cannot show which vectors exceed the destination's ceilings, but those of
  // `victim` can. With `is_complete`, a vector that they lack does not reach the destination.
  void adopt_rate_tests(const SampleStream& victim, bool is_complete);
  // Samples without handshakes cannot tell a crowd from a flood. Gives each signature of SYNs the
  // handshakes of `victim` on the same link, if those show that its packets may be clients'.
  void adopt_handshakes(const SampleStream& victim);
  void update_entries();
  // For samples that are not sent, because they show nothing that the latest round has not. That
  // round then stands for them, and the earlier ones leave the window as they would have.
  void record_explained_samples(const WeightedSamples& samples);
  // Returns the part of the count of a group's `filter` on `link` that is not proven.
  double get_unproven_fraction(const DirectedLink& link, const TrafficFilter& filter) const;
  // True if the clients of `link` connected until shortly before the failures of `evidence`, and
  // then all failed and retransmitted, as when their SYN-ACKs are held or lost.
  bool shows_outage(const DirectedLink& link, const GroupEvidence& evidence,
                    const LinkTraffic& traffic) const;
  // Leaves the SYNs to their ceilings once a gap has hidden every outcome for too long.
  void check_missing_outcomes();
  // Updates `client_times` and `answer_times` from `found`.
  void record_handshake_times();
};

}  // namespace bifrost
