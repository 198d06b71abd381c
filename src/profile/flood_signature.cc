#include "profile/flood_signature.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <ranges>

#include "profile/labels.h"
#include "profile/unused_values.h"

namespace bifrost {
namespace {

constexpr size_t kMaxConditionCount = 4;
// A less portable field must gain this much more than an earlier one.
constexpr double kMinGainRatio = 1.03;
// Once a signature is precise enough, a further condition must keep this part of its traffic.
constexpr double kMinKeptFraction = 0.99;

// In order of preference. FlowSpec lacks the window and the TTL, and the last three need a back end
// of protocol revision 2.
enum class Field : uint8_t {
  kSourcePort,
  kProtocol,
  kLength,
  kShortSynLength,
  kDestinationPort,
  kFlags,
  kMinLength,
  kMaxLength,
  kWindow,
  kTtlBand,
  kSourcePortSet,
  kDestinationPortSet,
  kProtocolSet,
};
constexpr std::array kFields = {Field::kSourcePort,     Field::kProtocol,        Field::kLength,
                                Field::kShortSynLength, Field::kDestinationPort, Field::kFlags,
                                Field::kMinLength,      Field::kMaxLength,       Field::kWindow,
                                Field::kTtlBand};
constexpr std::array kSetFields = {Field::kSourcePortSet, Field::kDestinationPortSet,
                                   Field::kProtocolSet};
// The victim sees a lower TTL than the entry does, so only the initial value is usable. A forger
// may start just above a band, so a rule extends it by the hops from an entry to the victim.
constexpr std::array<FieldRange, 3> kTtlBands = {{{0, 64}, {65, 128}, {129, 255}}};
constexpr int kMaxEntryHopCount = 31;

// A router that clamps the MSS inserts the option if a SYN has none, so the victim may see the
// second length where the entry sees the first.
constexpr uint16_t kMssOptionSize = 4;
constexpr FieldRange kShortSynLengths{20, 20 + kMssOptionSize};

constexpr FieldRange kAllLengths{0, UINT16_MAX};

bool is_syn(const DigestInput& input) {
  return (input.get_tcp_flags().value_or(0) & kTcpFlagSyn) != 0;
}

bool is_short_syn(const DigestInput& input) {
  return is_syn(input) && kShortSynLengths.contains(input.get_upper_layer_length());
}

FieldRange get_entry_ttls(size_t band_index) {
  const FieldRange band = kTtlBands.at(band_index);
  return {band.min, uint16_t(std::min(band.max + kMaxEntryHopCount, UINT8_MAX))};
}

struct Condition {
  Field field = Field::kSourcePort;
  uint16_t value = 0;
  FieldSet values;  // For kSetFields.
};

bool can_add_field(const TrafficFilter& filter, Field field) {
  const VectorDefinition vector =
      get_vector_definition(filter.vector, filter.destination.address.is_ipv6);
  const HeaderPattern& pattern = filter.pattern;
  const bool is_tcp = vector.protocol == kProtocolTcp || pattern.protocol == kProtocolTcp;
  switch (field) {
    case Field::kSourcePort:
    case Field::kSourcePortSet:
      return has_ports(filter.vector) && !filter.source_port && !vector.source_port &&
             pattern.source_ports.empty();
    case Field::kDestinationPort:
    case Field::kDestinationPortSet:
      return has_ports(filter.vector) && !filter.destination_port &&
             pattern.destination_ports.empty();
    case Field::kProtocol:
    case Field::kProtocolSet:
      return !vector.protocol && !pattern.protocol && pattern.excluded_protocols.empty();
    case Field::kLength:
    case Field::kShortSynLength:
      return !filter.upper_layer_length && !pattern.upper_layer_lengths;
    case Field::kMinLength:
      return !filter.upper_layer_length &&
             pattern.upper_layer_lengths.value_or(kAllLengths).min == 0;
    case Field::kMaxLength:
      // A SYN's length depends on its options, which a router may change.
      return !filter.upper_layer_length && (vector.tcp_flags_value & kTcpFlagSyn) == 0 &&
             pattern.upper_layer_lengths.value_or(kAllLengths).max == UINT16_MAX;
    case Field::kFlags:
      return is_tcp && !pattern.tcp_flags;
    case Field::kWindow:
      return is_tcp && !pattern.tcp_window;
    case Field::kTtlBand:
      return !pattern.ttls;
  }
  return false;
}

std::optional<uint16_t> get_field(const ObservedPacket& packet, Field field) {
  switch (field) {
    case Field::kSourcePort:
    case Field::kSourcePortSet:
      return packet.input.get_source_port();
    case Field::kDestinationPort:
    case Field::kDestinationPortSet:
      return packet.input.get_destination_port();
    case Field::kProtocol:
    case Field::kProtocolSet:
      return packet.input.get_protocol();
    case Field::kShortSynLength:
      return is_short_syn(packet.input) ? std::optional(kShortSynLengths.min) : std::nullopt;
    case Field::kLength:
      if (is_short_syn(packet.input) &&
          packet.input.get_upper_layer_length() == kShortSynLengths.max) {
        return std::nullopt;
      }
      [[fallthrough]];
    case Field::kMinLength:
    case Field::kMaxLength:
      return packet.input.get_upper_layer_length();
    case Field::kFlags:
      return packet.input.get_tcp_flags();
    case Field::kWindow:
      return packet.input.get_tcp_window();
    case Field::kTtlBand:
      if (!packet.ttl) return std::nullopt;
      return std::ranges::count_if(kTtlBands, [&](auto band) { return band.max < *packet.ttl; });
  }
  return std::nullopt;
}

using FieldValues = std::vector<std::optional<uint16_t>>;

// Inlining keeps the optional values in registers.
[[gnu::flatten]] FieldValues extract_values(const PacketPointers& packets, Field field) {
  FieldValues values(packets.size());
  for (size_t index = 0; index < packets.size(); ++index) {
    values[index] = get_field(*packets[index], field);
  }
  return values;
}

TrafficFilter add_condition(TrafficFilter filter, const Condition& condition) {
  const uint16_t value = condition.value;
  const FieldRange lengths = filter.pattern.upper_layer_lengths.value_or(kAllLengths);
  switch (condition.field) {
    case Field::kSourcePort:
      filter.source_port = value;
      break;
    case Field::kDestinationPort:
      filter.destination_port = value;
      break;
    case Field::kProtocol:
      filter.pattern.protocol = value;
      break;
    case Field::kLength:
      filter.upper_layer_length = value;
      break;
    case Field::kShortSynLength:
      filter.pattern.upper_layer_lengths = kShortSynLengths;
      break;
    case Field::kMinLength:
      filter.pattern.upper_layer_lengths = {value, lengths.max};
      break;
    case Field::kMaxLength:
      filter.pattern.upper_layer_lengths = {lengths.min, value};
      break;
    case Field::kSourcePortSet:
      filter.pattern.source_ports = condition.values;
      break;
    case Field::kDestinationPortSet:
      filter.pattern.destination_ports = condition.values;
      break;
    case Field::kProtocolSet:
      for (uint16_t protocol = 0; protocol <= UINT8_MAX; ++protocol) {
        if (!contains_value(condition.values, protocol))
          filter.pattern.excluded_protocols.push_back(protocol);
      }
      break;
    case Field::kFlags:
      filter.pattern.tcp_flags = value;
      break;
    case Field::kWindow:
      filter.pattern.tcp_window = value;
      break;
    case Field::kTtlBand:
      filter.pattern.ttls = get_entry_ttls(value);
      break;
  }
  return filter;
}

// The parts of the traffic and of the normal packets that a filter matches.
struct Coverage {
  double traffic = 0;
  double normal = 0;
};

// The conditions among which a search chooses.
enum class Conditions : uint8_t {
  kAll,
  kNewValues,  // Those that exclude all normal packets.
  kValueSets,
};

// The coverage of each candidate condition, for one step of a search.
struct Measurements {
  std::map<Field, ValueTable<Coverage>::Sums> values;
  std::map<Field, std::map<FieldSet, Coverage>> sets;
};

class HeaderSearch {
 public:
  HeaderSearch(const PacketPointers& traffic, const PacketPointers& normal,
               double max_normal_fraction)
      : traffic_(traffic),
        normal_(normal),
        traffic_weight_(sum_weights(traffic)),
        normal_count_(static_cast<double>(normal.size())),
        normal_scale_(normal),
        max_normal_count_(max_normal_fraction * normal_count_) {}

  // Searches of the same packets and `filter` share `first_measurements`.
  std::optional<TrafficFilter> narrow_filter(TrafficFilter filter, Conditions conditions,
                                             Measurements& first_measurements) {
    for (size_t count = 0; count < kMaxConditionCount && !normal_.empty(); ++count) {
      Measurements later_measurements;
      const std::optional<Condition> condition = select_condition(
          filter, conditions, count == 0 ? first_measurements : later_measurements);
      if (!condition) break;
      filter = add_condition(std::move(filter), *condition);
      traffic_ = select_packets(traffic_, filter);
      normal_ = select_packets(normal_, filter);
    }
    return is_precise() ? std::optional(filter) : std::nullopt;
  }

  const PacketPointers& get_matched_traffic() const { return traffic_; }

 private:
  bool is_precise() const { return normal_scale_.count_packets(normal_) <= max_normal_count_; }

  // One unseen normal packet is assumed, so that a rare value does not look perfect.
  double compute_log_precision(const Coverage& coverage) const {
    return std::log(coverage.traffic / (coverage.traffic + coverage.normal + 1 / normal_count_));
  }

  // Some range evades any few normal packets. This is Chernoff's bound on the chance that one range
  // keeps so few of them if they are distributed like the traffic.
  bool excludes_more_than_chance(const Coverage& current, const Coverage& narrowed) const {
    constexpr double kMinLogOdds = 9;
    const double traffic_fraction = std::min(narrowed.traffic / current.traffic, 1 - 1e-6);
    const double normal_fraction = narrowed.normal / current.normal;
    if (!(normal_fraction < traffic_fraction)) return false;
    const auto get_term = [](double observed, double expected) {
      return observed > 0 ? observed * std::log(observed / expected) : 0;
    };
    return current.normal * normal_count_ *
               (get_term(normal_fraction, traffic_fraction) +
                get_term(1 - normal_fraction, 1 - traffic_fraction)) >=
           kMinLogOdds;
  }

  // Maximizes FOIL's gain: the traffic that is kept, times the rise in log precision.
  std::optional<Condition> select_condition(const TrafficFilter& filter, Conditions conditions,
                                            Measurements& measurements) const {
    const Coverage current{sum_weights(traffic_) / traffic_weight_,
                           normal_scale_.count_packets(normal_) / normal_count_};
    const double min_traffic = is_precise() ? kMinKeptFraction * current.traffic : 0;
    const double log_precision = compute_log_precision(current);
    std::optional<Condition> best_condition;
    double best_gain = 0;
    double min_gain = 0;
    const auto consider = [&](const Condition& condition, const Coverage& coverage) {
      if (coverage.traffic <= min_traffic ||
          (conditions == Conditions::kNewValues && coverage.normal > 0))
        return;
      // The log precision is negative, which bounds the gain.
      if (-coverage.traffic * log_precision <= min_gain) return;
      const double gain = coverage.traffic * (compute_log_precision(coverage) - log_precision);
      if (gain <= min_gain) return;
      best_condition = condition;
      best_gain = min_gain = gain;
    };
    for (const Field field : kFields) {
      if (conditions == Conditions::kValueSets || !can_add_field(filter, field)) continue;
      min_gain = best_gain * kMinGainRatio;
      const bool is_range = field == Field::kMaxLength ||
                            (field == Field::kMinLength && filter.pattern.upper_layer_lengths);
      if (!measurements.values.contains(field)) measurements.values[field] = measure_values(field);
      for (const auto& [value, coverage] : measurements.values.at(field)) {
        if (!is_range || excludes_more_than_chance(current, coverage))
          consider({field, value}, coverage);
      }
    }
    for (const Field field : kSetFields) {
      if (!can_add_field(filter, field)) continue;
      min_gain = best_gain * kMinGainRatio;
      if (!measurements.sets.contains(field))
        measurements.sets[field] = measure_sets(field, filter.destination.address.is_ipv6);
      for (const auto& [values, coverage] : measurements.sets.at(field)) {
        if (excludes_more_than_chance(current, coverage)) consider({field, 0, values}, coverage);
      }
    }
    return best_condition;
  }

  // Calls `add_traffic` or `add_normal` with the table, each packet that has `field`, and its
  // value.
  template <typename Sum>
  ValueTable<Sum>::Sums sum_by_value(Field field, const auto& add_traffic,
                                     const auto& add_normal) const {
    const FieldValues traffic_values = extract_values(traffic_, field);
    const FieldValues normal_values = extract_values(normal_, field);
    ValueTable<Sum> table;
    for (const FieldValues* values : {&traffic_values, &normal_values}) {
      for (const std::optional<uint16_t>& value : *values) {
        if (value) table.add_value(*value);
      }
    }
    for (uint16_t band = 0; field == Field::kTtlBand && band < kTtlBands.size(); ++band)
      table.add_value(band);
    table.create_sums();
    for (size_t index = 0; index < traffic_.size(); ++index) {
      if (const auto& value = traffic_values[index]) add_traffic(table, *traffic_[index], *value);
    }
    for (size_t index = 0; index < normal_.size(); ++index) {
      if (const auto& value = normal_values[index]) add_normal(table, *normal_[index], *value);
    }
    return table.take_sums();
  }

  double get_normal_fraction(const ObservedPacket& packet) const {
    return normal_scale_.count_packet(packet) / normal_count_;
  }

  std::map<FieldSet, Coverage> measure_sets(Field field, bool is_ipv6) const {
    const ValueUses uses = sum_by_value<ValueUse>(
        field,
        [](auto& table, const ObservedPacket& packet, uint16_t value) {
          table.get_sum(value).add_traffic(packet);
        },
        [&](auto& table, const ObservedPacket& packet, uint16_t value) {
          table.get_sum(value).add_normal(packet, get_normal_fraction(packet));
        });
    std::map<FieldSet, Coverage> sets;
    for (const FieldSet& values : field == Field::kProtocolSet
                                      ? find_unused_protocols(uses, is_ipv6)
                                      : find_unused_ports(uses)) {
      Coverage& coverage = sets[values];
      for (const auto& [value, use] : uses) {
        if (!contains_value(values, value)) continue;
        coverage.traffic += use.traffic_weight / traffic_weight_;
        coverage.normal += use.normal_fraction;
      }
    }
    return sets;
  }

  ValueTable<Coverage>::Sums measure_values(Field field) const {
    auto values = sum_by_value<Coverage>(
        field,
        [&](auto& table, const ObservedPacket& packet, uint16_t value) {
          table.get_sum(value).traffic += packet.weight_pps / traffic_weight_;
        },
        [&](auto& table, const ObservedPacket& packet, uint16_t value) {
          const double fraction = get_normal_fraction(packet);
          table.get_sum(value).normal += fraction;
          if (field == Field::kTtlBand && value > 0 &&
              get_entry_ttls(value - 1).contains(*packet.ttl)) {
            table.get_sum(value - 1).normal += fraction;
          }
        });
    Coverage total;
    const auto accumulate = [&](auto& element) {
      total = {total.traffic + element.second.traffic, total.normal + element.second.normal};
      element.second = total;
    };
    if (field == Field::kMinLength) std::ranges::for_each(values | std::views::reverse, accumulate);
    if (field == Field::kMaxLength) std::ranges::for_each(values, accumulate);
    return values;
  }

  PacketPointers traffic_;
  PacketPointers normal_;
  const double traffic_weight_;
  const double normal_count_;
  const NormalScale normal_scale_;
  const double max_normal_count_;
};

// Adds the length that the `matched` SYNs have before a router inserts an MSS option, unless that
// adds matches in `normal`. A sample has the size of its options, but not their kinds.
void allow_for_inserted_mss(TrafficFilter& signature, const PacketPointers& matched,
                            const PacketPointers& normal) {
  const auto has_options = [](const ObservedPacket* packet) {
    return is_syn(packet->input) && packet->input.get_tcp_header_size() >= kShortSynLengths.max;
  };
  const uint16_t length = signature.upper_layer_length.value_or(0);
  if (length < kShortSynLengths.max ||
      2 * std::ranges::count_if(matched, has_options) <= std::ssize(matched))
    return;
  TrafficFilter widened = signature;
  widened.upper_layer_length.reset();
  widened.pattern.upper_layer_lengths = {uint16_t(length - kMssOptionSize), length};
  if (select_packets(normal, widened).size() == select_packets(normal, signature).size())
    signature = std::move(widened);
}

}  // namespace

NormalScale::NormalScale(const PacketPointers& normal) {
  double count = 0;
  double pps = 0;
  for (const ObservedPacket* packet : normal) {
    if (packet->handshake == Handshake::kComplete) continue;
    ++count;
    pps += packet->weight_pps;
  }
  if (pps > 0) mean_weight_pps_ = pps / count;
}

double NormalScale::count_packet(const ObservedPacket& packet) const {
  const bool is_weighted = mean_weight_pps_ > 0 && packet.handshake != Handshake::kComplete;
  return is_weighted ? packet.weight_pps / mean_weight_pps_ : 1;
}

double NormalScale::count_packets(const PacketPointers& packets) const {
  double count = 0;
  for (const ObservedPacket* packet : packets) count += count_packet(*packet);
  return count;
}

double count_normal_matches(const PacketPointers& normal, const TrafficFilter& signature) {
  return NormalScale(normal).count_packets(select_packets(normal, signature));
}

std::optional<TrafficFilter> find_header_signature(const TrafficFilter& base,
                                                   const PacketPointers& traffic,
                                                   const PacketPointers& normal,
                                                   double max_normal_fraction) {
  Measurements measurements;
  HeaderSearch search(traffic, normal, max_normal_fraction);
  std::optional<TrafficFilter> signature =
      search.narrow_filter(base, Conditions::kAll, measurements);
  PacketPointers matched = signature ? search.get_matched_traffic() : PacketPointers();
  // The first condition may have selected a service that has risen, and excluded a smaller flood.
  if (matched.size() < kMinGroupSampleCount) {
    HeaderSearch retry(traffic, normal, max_normal_fraction);
    if (auto other = retry.narrow_filter(base, Conditions::kNewValues, measurements);
        other && retry.get_matched_traffic().size() >= kMinGroupSampleCount) {
      signature = std::move(other);
      matched = retry.get_matched_traffic();
    }
  }
  // A length may gain most at first, although the ports alone separate the whole flood.
  HeaderSearch set_search(traffic, normal, max_normal_fraction);
  if (auto sets = set_search.narrow_filter(base, Conditions::kValueSets, measurements);
      sets &&
      kMinKeptFraction * sum_weights(set_search.get_matched_traffic()) > sum_weights(matched)) {
    signature = std::move(sets);
    matched = set_search.get_matched_traffic();
  }
  if (signature && !base.upper_layer_length) allow_for_inserted_mss(*signature, matched, normal);
  return signature;
}

}  // namespace bifrost
