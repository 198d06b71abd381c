// One `bifrost probe` process with its own credentials and temporary data directory.
#pragma once

#include <map>
#include <optional>

#include "capture/pcap_stream_input.h"
#include "common/packet_rate.h"
#include "rpc/tls_transport.h"
#include "tests/support/temporary_directory.h"

namespace bifrost::bench {

struct ProbeProcessOptions {
  PacketRate link_rate{2e6};
  std::string input_settings;                  // Of an outbound live input. Empty: a pcap stream.
  std::optional<size_t> capture_thread_count;  // Absent: the default.
  size_t sender_buffer_bytes = PcapStreamOptions().sender_buffer_bytes;
  int core_count = 4;  // The process may run only on this many CPUs.
};

struct ProcessUsage {
  Duration cpu_time{};
  double peak_resident_mib = 0;
};

struct FrameCounts {
  uint64_t read_count = 0;
  uint64_t reported_loss_count = 0;  // A probe has a gap for these.
};

class ProbeProcess {
 public:
  ~ProbeProcess();

  // Returns the transport of a manager once it is connected to the probe, and has told it that
  // kProbeVictim is an own host. Call once.
  Result<std::unique_ptr<TlsTransport>> start_probe(AsioLoop& loop,
                                                    const ProbeProcessOptions& options);

  const NodeId& get_node() const { return node_; }
  // Absent with a live input.
  const std::optional<Endpoint>& get_feed() const { return feed_; }

  Result<FrameCounts> read_frame_counts() const;
  // The counters that give the causes of gaps, by their names and labels.
  Result<std::map<std::string, double>> read_loss_counters() const;
  Result<ProcessUsage> read_usage() const;

 private:
  Result<std::string> read_metrics() const;
  Result<> write_files(const CertifiedKey& ca, const Endpoint& listen,
                       const ProbeProcessOptions& options) const;

  const NodeId node_{{64512}, Role::kProbe, "link"};
  TemporaryDirectory directory_;
  Endpoint metrics_;
  std::optional<Endpoint> feed_;
  std::optional<pid_t> pid_;
};

}  // namespace bifrost::bench
