#include "incident/planning/round_log.h"

#include <spdlog/spdlog.h>

namespace bifrost {
namespace {

std::string_view get_source_name(const SampleStream& stream) {
  constexpr std::array kNames = {"victim", "offered", "history", "link"};
  return kNames.at(static_cast<size_t>(stream.source));
}

std::string format_group(const TrafficGroup& group) {
  std::string text = to_string(group.filter);
  for (const auto& [is_set, name] : {std::pair(group.is_signature, "signature"),
                                     {group.needs_link_evidence, "needs link evidence"},
                                     {group.uses_handshakes, "handshakes"},
                                     {group.is_outside_flood, "outside the flood"},
                                     {group.is_proven, "proven"}}) {
    if (is_set) text += fmt::format(" [{}]", name);
  }
  return fmt::format("{}: ceiling {:.0f}, surplus {:.0f} pps", text,
                     group.ceiling_pps.value_or(NAN), group.surplus_pps);
}

std::string format_traffic(const LinkTraffic& traffic) {
  return fmt::format(
      "{} samples, {} complete, {} incomplete, {:.0f} outcomes expected; delivered {:.0f}, "
      "offered {:.0f}, peak {:.0f}, ceiling {:.0f} pps",
      traffic.sample_count, traffic.complete_count, traffic.incomplete_count,
      traffic.expected_handshake_count, traffic.delivered_pps, traffic.offered_pps,
      traffic.peak_pps, traffic.ceiling_pps.value_or(NAN));
}

}  // namespace

void log_groups(const IncidentSettings& settings, const SampleStream& stream,
                const WeightedSamples& samples, bool is_traced, TimePoint now) {
  if (!spdlog::should_log(spdlog::level::debug)) return;
  const bool is_empty = samples.samples.empty();
  spdlog::debug("incident {}: {} {} samples, {:.1f} to {:.1f} s old, are {}", settings.id,
                samples.samples.size(), get_source_name(stream),
                is_empty ? 0 : to_seconds(now - samples.get_newest_time()),
                is_empty ? 0 : to_seconds(now - samples.get_oldest_time()),
                is_traced ? "traced" : "not suspect");
  for (const TrafficGroup& group : stream.groups)
    spdlog::debug("incident {}: group {}", settings.id, format_group(group));
}

void log_assessment(const IncidentSettings& settings, const EntryKey& entry,
                    const Assessment& assessment) {
  if (!spdlog::should_log(spdlog::level::debug)) return;
  constexpr std::array kKindNames = {"entry", "reentry", "boundary", "adjacent link"};
  spdlog::debug("incident {}: {} AS{} {} {} has {} of {}: {} ({}): {}", settings.id,
                kKindNames.at(static_cast<size_t>(entry.kind)), entry.link.asn.value,
                entry.link.id.value, to_string(entry.link.direction),
                assessment.group->is_proven ? "proven packets" : "packets",
                to_string(assessment.group->filter), to_string(assessment.decision.verdict),
                to_string(assessment.decision.reason), format_traffic(assessment.traffic));
}

}  // namespace bifrost
