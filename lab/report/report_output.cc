// The report as JSON and as text.
#include <algorithm>
#include <cmath>

#include "lab/report/report.h"

namespace bifrost::lab {
namespace {

constexpr size_t kMaxDetailedIncidentCount = 3;
constexpr size_t kMaxListLength = 20;

Json convert_optional(std::optional<double> value) {
  return value ? Json(*value) : Json();
}

Json convert_entry(const EntryReport& entry) {
  return {{"asn", entry.asn.value},
          {"link", entry.link},
          {"vector", to_string(entry.vector)},
          {"share", entry.share},
          {"pps", entry.pps},
          {"exemption", entry.exemption.empty() ? Json() : Json(entry.exemption)},
          {"reported_share", convert_optional(entry.reported_share)},
          {"named_s", convert_optional(entry.named_s)},
          {"timeline_named_s", convert_optional(entry.timeline_named_s)},
          {"limited_s", convert_optional(entry.limited_s)}};
}

Json convert_incident(const IncidentReport& incident) {
  Json entries = Json::array();
  for (const EntryReport& entry : incident.entries) entries.push_back(convert_entry(entry));
  return {{"alert", incident.alert},
          {"asn", incident.asn.value},
          {"destination", to_string(incident.destination)},
          {"status", incident.status},
          {"sent_s", incident.sent_s},
          {"acknowledged_s", incident.acknowledged_s},
          {"named_s", convert_optional(incident.named_s)},
          {"timeline_named_s", convert_optional(incident.timeline_named_s)},
          {"limited_s", convert_optional(incident.limited_s)},
          {"propagation_delay_s", incident.propagation_delay_s},
          {"delivered_before_pps", convert_optional(incident.delivered_before_pps)},
          {"delivered_after_pps", convert_optional(incident.delivered_after_pps)},
          {"flood_removed_fraction", convert_optional(incident.flood_removed_fraction)},
          {"legitimate_lost_fraction", convert_optional(incident.legitimate_lost_fraction)},
          {"entries", entries}};
}

Json convert_loss(const LossCounts& counts) {
  return {{"offered_count", std::llround(counts.offered_count)},
          {"lost_count", std::llround(counts.lost_count)}};
}

Json convert_link(const LinkReport& link) {
  return {{"asn", link.asn.value},
          {"link", link.link},
          {"direction", link.direction},
          {"flood", convert_loss(link.flood)},
          {"legitimate", convert_loss(link.legitimate)},
          {"connections", convert_loss(link.connections)}};
}

Json convert_reflection(const ReflectionReport& reflection) {
  return {{"flow", reflection.flow},
          {"named_s", convert_optional(reflection.named_s)},
          {"limited_s", convert_optional(reflection.limited_s)},
          {"ceased_reply_fraction", convert_optional(reflection.ceased_reply_fraction)},
          {"queries", convert_loss(reflection.queries)},
          {"answers", convert_loss(reflection.answers)}};
}

Json convert_band(const BandReport& band) {
  const auto convert_kind = [](const BandCounts& counts) {
    return Json{{"entry_count", counts.entry_count},
                {"limited_count", counts.limited_count},
                {"packets", convert_loss(counts.packets)}};
  };
  return {{"due_count", band.due_count},
          {"protected_count", band.protected_count},
          {"flooded", convert_kind(band.flooded)},
          {"floodless", convert_kind(band.floodless)}};
}

Json convert_violations(const std::vector<Violation>& violations) {
  Json list = Json::array();
  for (const Violation& violation : violations) {
    list.push_back({{"promise", violation.promise}, {"message", violation.message}});
  }
  return list;
}

Json convert_counts(const RequestCounts& counts) {
  return {{"sent_count", counts.sent_count},
          {"answered_count", counts.answered_count},
          {"complete_count", counts.complete_count},
          {"busy_count", counts.busy_count}};
}

Json convert_usage(const UsageReport& usage) {
  const auto convert_rate = [](RateSummary rate) {
    return Json{{"sum", rate.sum}, {"max", rate.max}};
  };
  Json rates = Json::object();
  for (const auto& [series, rate] : usage.counter_rates) rates[series] = convert_rate(rate);
  return {{"role", usage.role},
          {"start_s", usage.start_s},
          {"stop_s", usage.stop_s},
          {"process_count", usage.process_count},
          {"peak_resident_bytes", usage.peak_resident_bytes},
          {"descriptor_count", usage.descriptor_count},
          {"disk_bytes", usage.disk_bytes},
          {"cores", convert_rate(usage.cores)},
          {"counter_rates", rates}};
}

std::string format_usage(const UsageReport& usage) {
  return fmt::format(
      "From {} s to {} s, {} {}s used {:.2f} cores; each at most {:.3f} and {} MiB\n",
      usage.start_s, usage.stop_s, usage.process_count, usage.role, usage.cores.sum,
      usage.cores.max, usage.peak_resident_bytes >> 20);
}

std::string format_seconds(std::optional<double> seconds) {
  return seconds ? fmt::format("{:.2f} s", *seconds) : "-";
}

std::string format_percentage(std::optional<double> fraction) {
  return fraction ? fmt::format("{:.1f}%", 100 * *fraction) : "-";
}

std::string format_rate(std::optional<double> pps) {
  return pps ? fmt::format("{:.0f} pps", *pps) : "-";
}

template <typename Item, typename Formatter>
std::string format_list(const std::vector<Item>& items, size_t max_count, Formatter format_item) {
  std::string text;
  for (size_t index = 0; index < std::min(items.size(), max_count); ++index) {
    text += format_item(items[index]);
  }
  if (items.size() > max_count)
    text += fmt::format("  ... and {} more\n", items.size() - max_count);
  return text;
}

std::string format_incident(const IncidentReport& incident) {
  static constexpr std::string_view kRow = "  {:<13}{:<22}{:>11}{:>13}{:>10}{:>10}{}\n";
  std::string text = fmt::format("Alert {} at {} for {}: status {}\n", incident.alert, incident.asn,
                                 incident.destination, incident.status);
  if (incident.entries.empty()) return text + '\n';
  text +=
      fmt::format(kRow, "True entry", "Link", "True share", "Found share", "Named", "Limited", "");
  text += format_list(incident.entries, kMaxListLength, [](const EntryReport& entry) {
    return fmt::format(kRow, entry.asn, entry.link, format_percentage(entry.share),
                       format_percentage(entry.reported_share), format_seconds(entry.named_s),
                       format_seconds(entry.limited_s),
                       entry.exemption.empty() ? "" : "  " + entry.exemption);
  });
  return text +
         fmt::format(
             "  Time to name: {}. Time to limit: {}.\n"
             "  Victim's rate: {} before, {} after. Flood removed: {}. Legitimate lost: {}.\n\n",
             format_seconds(incident.named_s), format_seconds(incident.limited_s),
             format_rate(incident.delivered_before_pps), format_rate(incident.delivered_after_pps),
             format_percentage(incident.flood_removed_fraction),
             format_percentage(incident.legitimate_lost_fraction));
}

std::string format_link_loss(const LinkReport& link) {
  return fmt::format("{} link {} dropped {} of its legitimate packets; connections lost: {}\n",
                     link.asn, link.link, format_percentage(link.legitimate.get_fraction()),
                     format_percentage(link.connections.get_fraction()));
}

std::string format_reflection(const ReflectionReport& reflection) {
  return fmt::format(
      "Requests of {}: named {}, limited {}. Replies ceased: {}. Own queries lost: {}, and their "
      "answers: {}.\n",
      reflection.flow, format_seconds(reflection.named_s), format_seconds(reflection.limited_s),
      format_percentage(reflection.ceased_reply_fraction),
      format_percentage(reflection.queries.get_fraction()),
      format_percentage(reflection.answers.get_fraction()));
}

std::string format_violations(const std::vector<Violation>& violations) {
  return format_list(violations, kMaxListLength, [](const Violation& violation) {
    return fmt::format("  [{}] {}\n", violation.promise, violation.message);
  });
}

std::string format_counts(const char* title, const RequestCounts& counts) {
  if (counts.sent_count == 0) return "";
  return fmt::format("{}: {} sent, {} answered, {} complete, {} busy\n", title, counts.sent_count,
                     counts.answered_count, counts.complete_count, counts.busy_count);
}

std::string format_quantiles(const char* title, const Report& report,
                             std::optional<double> IncidentReport::* field) {
  if (report.incidents.size() < 2) return "";
  return fmt::format("{} over {} alerts: p50 {}, p99 {}\n", title, report.incidents.size(),
                     format_seconds(compute_quantile(report.incidents, field, 0.5)),
                     format_seconds(compute_quantile(report.incidents, field, 0.99)));
}

}  // namespace

Json convert_report(const Report& report) {
  const auto convert_quantile = [&](auto field, double fraction) {
    return convert_optional(compute_quantile(report.incidents, field, fraction));
  };
  Json json = {{"passed", report.violations.empty() && !report.is_inconclusive()},
               {"violations", convert_violations(report.violations)},
               {"unchecked", convert_violations(report.unchecked)},
               {"band", convert_band(report.band)},
               {"innocent_limit_count", report.innocent_limit_count},
               {"named_p50_s", convert_quantile(&IncidentReport::named_s, 0.5)},
               {"named_p99_s", convert_quantile(&IncidentReport::named_s, 0.99)},
               {"limited_p50_s", convert_quantile(&IncidentReport::limited_s, 0.5)},
               {"limited_p99_s", convert_quantile(&IncidentReport::limited_s, 0.99)},
               {"traced_packet_count", report.traced_packet_count},
               {"false_match_count", report.false_match_count},
               {"traces", convert_counts(report.traces)},
               {"queries", convert_counts(report.queries)},
               {"timing", convert_timing(report.timing)},
               {"incidents", Json::array()},
               {"links", Json::array()},
               {"usage", Json::array()}};
  for (const UsageReport& usage : report.usage) json["usage"].push_back(convert_usage(usage));
  for (const ReflectionReport& reflection : report.reflections)
    json["reflections"].push_back(convert_reflection(reflection));
  for (const LinkReport& link : report.links) json["links"].push_back(convert_link(link));
  for (const IncidentReport& incident : report.incidents) {
    json["incidents"].push_back(convert_incident(incident));
  }
  return json;
}

std::string format_band(const BandReport& band) {
  return fmt::format(
      "Entries: {} due under L4, {} protected by L2, and in the band between them\n"
      "  {} with a flood: {} limited, {} of the flood removed\n"
      "  {} without one: {} limited, {} of their packets lost\n",
      band.due_count, band.protected_count, band.flooded.entry_count, band.flooded.limited_count,
      format_percentage(band.flooded.packets.get_fraction()), band.floodless.entry_count,
      band.floodless.limited_count, format_percentage(band.floodless.packets.get_fraction()));
}

std::string format_report(const Report& report) {
  std::string text = format_list(report.incidents, kMaxDetailedIncidentCount, format_incident);
  text += format_list(report.reflections, kMaxListLength, format_reflection);
  text += format_quantiles("Time to name", report, &IncidentReport::named_s);
  text += format_quantiles("Time to limit", report, &IncidentReport::limited_s);
  if (report.incidents.size() > kMaxDetailedIncidentCount) text += format_time_table(report.timing);
  text += format_lateness(report.timing);
  text += format_list(report.usage, kMaxListLength, format_usage);
  text += format_counts("Traces", report.traces);
  text += format_counts("Load queries", report.queries);
  std::vector<LinkReport> lossy_links;
  std::ranges::copy_if(report.links, std::back_inserter(lossy_links),
                       [](const LinkReport& link) { return link.legitimate.lost_count > 0; });
  text += format_list(lossy_links, kMaxListLength, format_link_loss);
  text += format_band(report.band);
  text += fmt::format("Innocent limits: {}\n", report.innocent_limit_count);
  if (!report.violations.empty()) return text + "Failed:\n" + format_violations(report.violations);
  if (report.is_inconclusive()) {
    return text + "Inconclusive: the scenario ended before these deadlines.\n" +
           format_violations(report.unchecked);
  }
  if (!report.unchecked.empty()) {
    text += fmt::format("Not checked: the release of {} rules, which is due after the end.\n",
                        report.unchecked.size());
  }
  return text + "Passed: no promise or deadline was broken.\n";
}

}  // namespace bifrost::lab
