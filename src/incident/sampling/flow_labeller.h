// Labels the victim's samples from the flow tables of its member's probes. A flow's two directions
// may pass different probes, and only some links show that the victim itself sent a packet.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "common/callback_guard.h"
#include "evidence/sample_set.h"
#include "incident/sampling/measurement.h"
#include "profile/flow_label.h"
#include "trace/probe_client.h"

namespace bifrost {

// What one direction of one link shows about the flows of some samples.
struct LinkFlowMatches {
  enum class Origin : uint8_t {
    kVictim,     // They enter on a link that delivers the victim's traffic.
    kCustomer,   // They enter on another customer link, which may be the victim's too.
    kForged,     // They enter on any other link.
    kDelivered,  // They leave on a customer link.
    kDeparted,   // They leave on any other link.
  };
  Origin origin = Origin::kVictim;
  std::vector<FlowMatch> matches;  // One per sample.
};

// Returns one match for each of `samples`. With `has_all_links`, `links` has every probed link with
// such packets, so those that leave without having entered are the victim's.
std::vector<FlowMatch> combine_flow_matches(std::span<const Sample> samples,
                                            const Prefix& destination,
                                            std::span<const LinkFlowMatches> links,
                                            bool has_all_links);

class FlowLabeller {
 public:
  using Callback = std::function<void(WeightedSamples)>;
  using Reports = std::map<LinkId, std::vector<wire::FlowReport>>;

  explicit FlowLabeller(ProbeClient& probes) : probes_(probes) {}

  // `reports` has each probe that answered a sample request, and `victim_links` the links that
  // deliver the victim's traffic.
  void set_reports(Reports reports, std::set<LinkId> victim_links);
  // `count` probes of the LAG `link` supplied no samples, so a lookup does not fail without them.
  void set_missing_probe_count(const LinkId& link, uint32_t count) {
    missing_probe_counts_[link] = count;
  }
  AnswerRates sum_answer_rates() const;

  // `on_done` runs once, and during this call if no probe has a flow of `destination`.
  // If a probe fails, it receives only the SYNs, so indexes into `samples` do not stay valid.
  // `samples` have no flow of the missing probes of `sampled_links`, if those hash symmetrically.
  void label_samples(WeightedSamples samples, const Prefix& destination, Callback on_done,
                     std::set<LinkId> sampled_links = {});

 private:
  struct Lookup;

  LinkFlowMatches::Origin get_origin(const LinkId& link, Direction direction) const;
  void add_response(const LinkId& link, const Result<wire::SampleResponse>& response,
                    Lookup& lookup) const;
  void finish_lookup(Lookup& lookup);
  void label_unquoted_errors(WeightedSamples& samples);

  ProbeClient& probes_;
  Reports reports_;
  std::set<LinkId> victim_links_;
  std::map<LinkId, uint32_t> missing_probe_counts_;
  bool are_errors_proven_ = false;  // Nearly all ICMP errors of the latest samples with quotes.
  CallbackGuard guard_;
};

}  // namespace bifrost
