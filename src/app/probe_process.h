// The links and inputs of one probe. Each link has a ProbeService and a DigestStore of its own.
// They share the loop, the capture threads, the connections to the managers and the files.
#pragma once

#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "app/probe_input.h"
#include "app/snapshot_database.h"
#include "common/metrics.h"
#include "digest/segment_store.h"
#include "probe/link_multiplexer.h"

namespace bifrost {

class ProbeProcess {
 public:
  // Recovers the stored buckets and opens the inputs, which blocks. An absent interface is an error
  // at the first start, when it is likely misspelled, and later a gap until it exists.
  static Result<std::unique_ptr<ProbeProcess>> start(AsioLoop& loop, Transport& transport,
                                                     const ProbeConfig& config);

  // Applies the links and inputs of `config`. The links whose inputs are unchanged get no gap. An
  // input that cannot be opened is a gap of its links until a later call opens it.
  Result<> reload_links(const ProbeConfig& config);

  // Fails while a direction of a link has no connected input.
  Result<> check_inputs() const;

 private:
  struct HostedLink {
    ProbeLinkConfig config;
    std::unique_ptr<DigestStore> store;
    std::unique_ptr<ProbeService> service;
    std::vector<ProbeInput*> inputs;
    bool is_started = false;
  };

  ProbeProcess(AsioLoop& loop, Transport& transport, const ProbeConfig& config);

  Result<> apply_config(const ProbeConfig& config, bool accepts_absent_interfaces);
  void poll_absent_interfaces();
  Result<> check_reloadable(const ProbeConfig& config) const;
  Result<> add_link(const ProbeLinkConfig& config);
  Result<std::shared_ptr<FileSystem>> open_rate_file_system(const LinkId& link);
  void remove_unlisted_links(const ProbeConfig& config);
  // Returns the readers of the inputs that `config` lacks.
  std::vector<std::unique_ptr<CaptureInput>> replace_inputs(const ProbeConfig& config);
  void start_threads();
  void stop_threads();
  void update_coverage_gauge();
  void sync_snapshots();

  AsioLoop& loop_;
  const NodeConfig node_;
  const DigestStoreOptions store_options_;
  ProbeOptions service_options_;
  std::shared_ptr<SegmentStore> segments_;
  std::shared_ptr<SnapshotDatabase> snapshots_;  // Opened for the first link that needs it.
  LinkMultiplexer multiplexer_;
  std::map<LinkId, HostedLink> links_;
  std::vector<std::unique_ptr<ProbeInput>> inputs_;
  std::vector<std::jthread> threads_;
  Timer gauge_timer_;
  Timer interface_timer_;
  Timer snapshot_sync_timer_;
};

}  // namespace bifrost
