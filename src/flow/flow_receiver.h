// Decodes the datagrams of the configured exporters, and assigns each record to a link by its input
// interface. No export protocol has authentication, so an exporter is known only by its address.
// Whatever cannot be used is counted, and becomes a warning for `bifrost doctor`.
#pragma once

#include <functional>
#include <set>

#include "common/identifiers.h"
#include "flow/duplicate_filter.h"
#include "flow/link_coverage.h"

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

// The time whose samples are in the store.
struct CoveredInterval {
  TimePoint start;
  TimePoint end;
  TimePoint settled_time;  // The flows that were active at `start` are reported by then.
};

class FlowReceiver {
 public:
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
  // Updates the links' coverage and the warnings about silent exporters. Call periodically.
  void check_exporters();

  // The interval since the link's exporter was last silent. Absent while it is.
  std::optional<CoveredInterval> find_covered_interval(const LinkId& link) const;
  // The same for any link.
  std::optional<CoveredInterval> find_covered_interval() const;
  // True if no live exporter is still to report flows that began before it became live, and no new
  // one is still to become usable.
  bool is_settled() const;

 private:
  struct Exporter {
    ExporterConfig config;
    FlowDecoder decoder;
    DuplicateFilter duplicates;
    ExportSessions sessions;
    std::map<LinkId, LinkCoverage> links;
    TimePoint add_time;                           // To the configuration.
    TimePoint undecoded_time = TimePoint::min();  // Of its latest datagram without a template.
    bool has_been_live = false;
    TimePoint live_start;
    Duration max_flow_duration{};
  };

  bool is_live(const Exporter& exporter) const;
  bool is_starting(const Exporter& exporter) const;
  Result<> decode_datagram(const Endpoint& sender, ByteSpan bytes);
  ExportSession& select_session(Exporter& exporter, const SessionKey& key) const;
  // Returns the `outcome` label of the record's counter.
  std::string_view add_record(const IpAddress& address, Exporter& exporter, const SessionKey& key,
                              FlowRecord record) const;
  std::string_view add_link_record(Exporter& exporter, const SessionKey& key, const LinkId& link,
                                   FlowRecord& record) const;
  void check_links();

  const Clock& clock_;
  const Callbacks callbacks_;
  std::vector<Prefix> agents_;
  TimePoint config_time_;
  std::map<IpAddress, Exporter> exporters_;
  std::map<LinkId, const Exporter*> link_exporters_;
  std::vector<IpAddress> silent_addresses_;
  std::vector<LinkId> uncovered_links_;  // Of the exporters that are not silent.
};

void set_silent_exporter_gauge(size_t exporter_count);

}  // namespace bifrost
