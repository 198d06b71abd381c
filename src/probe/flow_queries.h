// Answers from the flow tables of all inputs of a probe.
#pragma once

#include "probe/recorder_group.h"

namespace bifrost {

// Returns one match for each of `received`, from the packets that crossed the link in `direction`.
// `quoted_flows` is empty, or has one element for each of `received`.
std::vector<FlowMatch> match_flows(RecorderGroup& recorders, Direction direction,
                                   std::span<const Sample> received,
                                   std::span<const FlowKey> quoted_flows);

// Sets the `flow` of each of `packets`, which crossed the link in `direction` during `duration`.
// Only the link's other direction counts.
void label_link_flows(RecorderGroup& recorders, Direction direction, Duration duration,
                      std::span<RetainedSample> packets);

// Returns a report for each direction in which a host of `hosts` may have sent.
std::vector<wire::FlowReport> build_flow_reports(RecorderGroup& recorders, const Prefix& hosts,
                                                 TimePoint now);

}  // namespace bifrost
