// The mean rate of each entry before the limits, which gives its share. All entries are measured
// over the same rounds: rates from different times add up to more than the victim ever received.
#pragma once

#include "incident/sampling/link_counts.h"
#include "incident/sampling/sample_stream.h"

namespace bifrost {

struct EntryRate {
  double pps = 0;
  double first_entry_pps = 0;  // Without the packets that reenter.
};

using CountFinder = std::function<std::optional<LinkCount>(const DirectedLink&)>;

// True if the victim's samples in `round` may not represent all entries alike: a probe gave none,
// or an edge link counts far more packets than they show.
bool lacks_counted_packets(const RoundResult& round);

class EntryRates {
 public:
  // Adds the round of `outcome`, which `window` holds. A later outcome of that round replaces it.
  // `counted_pps` replaces the samples' weights on its links, whose packets a limit may drop.
  // The members' counts supply the entries that partial samples lack.
  void add_round(const EvidenceWindow& window, const RoundOutcome& outcome,
                 std::map<DirectedLink, double> counted_pps);
  // Adds the entries of a stream that is not the victim's own. `flood_pps` is the scale of relative
  // weights if no entry has a count.
  void add_stream(const SampleStream& stream, const CountFinder& find_count, double flood_pps,
                  std::span<const UnreachedMember> unreached = {});
  // Continues from another driver's `rates`, which say nothing about further links.
  void inherit_rates(const std::map<DirectedLink, EntryRate>& rates, double total_pps);
  // Adds an entry that a limit has hidden from all rounds so far.
  void add_hidden_entry(const DirectedLink& link, const EntryRate& rate);
  // Adds the packets that `link` lacks of `packet_count`, which another stream has traced to it.
  void raise_packet_count(const DirectedLink& link, double packet_count,
                          double first_entry_fraction, double max_pps);
  // Keeps the rates, but lets the next round outweigh them.
  void discount_rounds();

  // Returns the mean rate that has the ratio to the other entries' that `counted_pps` has to their
  // current counts. Their means may include a time before the flood.
  double convert_count(double counted_pps, const CountFinder& find_count) const;

  EntryRate get_rate(const DirectedLink& link) const;
  double get_total_pps() const;  // With the traffic that has no confirmed entry.

 private:
  struct LinkTally {
    double packet_count = 0;
    double first_entry_count = 0;
    double extra_s = 0;  // The time for which the link was observed, less the tally's duration.
  };

  struct Tally {
    double duration_s = 0;
    double packet_count = 0;
    std::map<DirectedLink, LinkTally> links;
    std::map<Asn, double> silent_s;

    void scale_weight(double factor);
    void exclude_unreached(std::span<const UnreachedMember> unreached);
    void add_later_tally(const Tally& later);
  };

  static Tally build_tally(const std::map<DirectedLink, EntryRate>& rates, Duration duration);
  Tally sum_tallies() const;  // Without the links and members.
  // Also returns the seconds for which `link` was observed.
  std::pair<LinkTally, double> sum_link_tallies(const DirectedLink& link) const;

  double inherited_total_pps_ = 0;  // Applies until the first round.
  Tally past_;
  std::deque<std::pair<std::weak_ptr<const RoundResult>, Tally>> rounds_;  // Oldest first.
};

}  // namespace bifrost
