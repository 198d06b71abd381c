// Decodes the datagrams of the configured exporters, and assigns each record to a link by its input
// interface. No export protocol has authentication, so an exporter is known only by its address.
// Whatever cannot be used is counted, and becomes a warning for `bifrost doctor`.
#pragma once

#include <functional>
#include <set>

#include "common/identifiers.h"
#include "flow/flow_decoder.h"

namespace bifrost {

struct ExporterConfig {
  std::map<uint32_t, LinkId> links;  // By ifIndex.
  std::set<uint32_t> ignored_ifindexes;
  uint32_t sampling_rate = 0;    // Applies while the exporter has announced none.
  uint32_t default_ifindex = 0;  // For the records without an input interface.
};

struct FlowConfig {
  std::vector<Endpoint> listen;
  std::map<IpAddress, ExporterConfig> exporters;
  std::vector<Prefix> agents;  // Further senders of sFlow, which have no links.
};

class FlowReceiver {
 public:
  // An exporter that has sent nothing usable for this long is silent.
  static constexpr Duration kSilenceTimeout = 10s;

  struct Callbacks {
    // `record` has a sampling rate, and a header or a flow.
    std::function<void(const LinkId& link, const FlowRecord& record)> on_link_record;
    // For a header of any other interface. Returns false if it is dropped for lack of room.
    std::function<bool(const SampledHeader& header)> on_other_header;
  };

  FlowReceiver(const Clock& clock, Callbacks callbacks)
      : clock_(clock), callbacks_(std::move(callbacks)) {}

  // An exporter that stays keeps its templates.
  void set_config(const FlowConfig& config);
  void add_datagram(const Endpoint& sender, ByteSpan datagram);
  // Updates the warning about silent exporters. Call periodically.
  void check_exporters();

  // Since when the link's exporter has not been silent. Absent while it is.
  std::optional<TimePoint> find_live_start(const LinkId& link) const;
  // The same for any exporter with links.
  std::optional<TimePoint> find_live_start() const;
  // True if no live exporter is still to report flows that began before it became live.
  bool is_settled() const;

 private:
  struct Exporter {
    ExporterConfig config;
    FlowDecoder decoder;
    std::map<std::pair<uint16_t, uint32_t>, uint32_t> next_sequence_numbers;  // By version, domain.
    TimePoint live_start;
    TimePoint last_time = TimePoint::min();
    Duration max_flow_duration{};
  };

  bool is_live(const Exporter& exporter) const {
    return exporter.last_time > clock_.now() - kSilenceTimeout;
  }
  Result<> decode_datagram(const Endpoint& sender, ByteSpan bytes);
  static void check_sequence(const IpAddress& address, Exporter& exporter, uint16_t version,
                             const FlowDatagram& datagram);
  // Returns the `outcome` label of the record's counter.
  std::string_view add_record(const IpAddress& address, Exporter& exporter,
                              FlowRecord record) const;

  const Clock& clock_;
  const Callbacks callbacks_;
  std::vector<Prefix> agents_;
  TimePoint config_time_;
  std::map<IpAddress, Exporter> exporters_;
  std::map<LinkId, const Exporter*> link_exporters_;
  std::vector<IpAddress> silent_addresses_;
};

void set_silent_exporter_gauge(size_t exporter_count);

}  // namespace bifrost
