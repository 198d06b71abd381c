#include "reflection/reflection_findings.h"

#include "evidence/round_result.h"
#include "lease/lease.h"

namespace bifrost {
namespace {

template <typename Message>
Message* find_or_add(google::protobuf::RepeatedPtrField<Message>& list, const Message& element,
                     const auto& get_key) {
  const auto known = std::ranges::find(list, get_key(element), get_key);
  if (known != list.end()) return &*known;
  *list.Add() = element;
  return nullptr;
}

}  // namespace

void end_reflections(wire::IncidentFindings& findings) {
  for (wire::Reflection& reflection : *findings.mutable_reflections()) {
    auto& entries = *reflection.mutable_entries();
    entries.erase(std::remove_if(entries.begin(), entries.end(),
                                 [](const auto& entry) { return entry.boundary_asn() != 0; }),
                  entries.end());
    for (wire::Reflection::Entry& entry : entries) {
      entry.clear_action();
      entry.clear_offered_pps();
    }
  }
  for (wire::IncidentFindings::Lease& lease : *findings.mutable_request_limits()) {
    if (!is_live(lease.status().state())) continue;
    lease.mutable_status()->set_state(wire::LEASE_STATE_WITHDRAWN);
    lease.mutable_status()->clear_expires_in_ms();
  }
}

void add_missing_reflections(const wire::IncidentFindings& other,
                             wire::IncidentFindings& findings) {
  for (const wire::Reflection& reflection : other.reflections()) {
    wire::Reflection* known = find_or_add(
        *findings.mutable_reflections(), reflection,
        [](const auto& each) { return from_wire(each.filter()).value_or(TrafficFilter{}); });
    if (known == nullptr) continue;
    for (const wire::Reflection::Entry& entry : reflection.entries()) {
      find_or_add(*known->mutable_entries(), entry, [](const auto& each) {
        return std::pair(get_directed_link(each), from_wire(each.rule()).value_or(TrafficFilter{}));
      });
    }
  }
  for (const wire::IncidentFindings::Lease& lease : other.request_limits()) {
    find_or_add(*findings.mutable_request_limits(), lease,
                [](const auto& each) { return std::pair(each.asn(), each.status().lease_id()); });
  }
}

void add_earlier_reflections(const wire::IncidentFindings& earlier,
                             wire::IncidentFindings& findings) {
  if (earlier.reflections().empty()) return;
  wire::IncidentFindings ended;
  *ended.mutable_reflections() = earlier.reflections();
  *ended.mutable_request_limits() = earlier.request_limits();
  end_reflections(ended);
  add_missing_reflections(ended, findings);
}

}  // namespace bifrost
