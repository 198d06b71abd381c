// The links and inputs of one probe. Each link has a ProbeService and a DigestStore of its own.
// They share the loop, the capture threads, the connections to the managers and the files.
#pragma once

#include <deque>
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

  // Applies the links and inputs of `config`, or restores the previous ones. The links whose inputs
  // are unchanged get no gap. Reloads run one after the other.
  void reload_links(ProbeConfig config, std::function<void(const Result<>&)> on_done);
  // Fails if `config` has a change that needs a restart.
  Result<> check_reloadable(const ProbeConfig& config) const;

  // Fails while a direction of a link has no connected input.
  Result<> check_inputs() const;

 private:
  struct HostedLink {
    ProbeLinkConfig config;
    std::unique_ptr<DigestStore> store;
    std::unique_ptr<ProbeService> service;
    std::vector<ProbeInput*> inputs;
    std::optional<TimePoint> creation_time;  // Until it is started.
  };

  struct Reload {
    ProbeConfig config;
    std::function<void(const Result<>&)> on_done;
    Result<> result;  // After an error, the remaining steps restore `config_`.
  };

  ProbeProcess(AsioLoop& loop, Transport& transport, const ProbeConfig& config);

  void start_reload();
  void continue_reload();
  void finish_reload();
  Result<> open_input(ProbeInput& input, bool accepts_absent_interface);
  void poll_absent_interfaces();
  Result<> add_links(const ProbeConfig& config);
  void start_links();
  Result<> add_link(const ProbeLinkConfig& config);
  Result<std::shared_ptr<FileSystem>> open_rate_file_system(const LinkId& link);
  void remove_unlisted_links(const ProbeConfig& config);
  // Adds to `removed_readers_`, and sets `unopened_inputs_`.
  void replace_inputs(const ProbeConfig& config);
  void start_threads();
  void stop_threads();
  void update_coverage_gauge();
  void sync_snapshots();

  AsioLoop& loop_;
  const NodeConfig node_;
  ProbeConfig config_;  // Its links and inputs are in force.
  const DigestStoreOptions store_options_;
  ProbeOptions service_options_;
  std::shared_ptr<SegmentStore> segments_;
  std::shared_ptr<SnapshotDatabase> snapshots_;  // Opened for the first link that needs it.
  LinkMultiplexer multiplexer_;
  std::map<LinkId, HostedLink> links_;
  std::vector<std::unique_ptr<ProbeInput>> inputs_;
  std::vector<std::jthread> threads_;
  std::deque<Reload> reloads_;  // The first is running.
  std::vector<std::unique_ptr<CaptureInput>> removed_readers_;
  std::deque<ProbeInput*> unopened_inputs_;
  Timer reload_timer_;
  Timer gauge_timer_;
  Timer interface_timer_;
  Timer snapshot_sync_timer_;
};

}  // namespace bifrost
