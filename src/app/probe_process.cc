#include "app/probe_process.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "app/capture_threads.h"
#include "app/input_reload.h"
#include "common/recent_warnings.h"
#include "digest/degraded_mode.h"

namespace bifrost {
namespace {

constexpr Duration kSnapshotSyncInterval = 5s;
constexpr Duration kInterfacePollInterval = 500ms;
// Opening or closing an input blocks for tens of milliseconds. The loop drains the other inputs and
// answers queries in between.
constexpr Duration kReloadStepInterval = 5ms;

}  // namespace

ProbeProcess::ProbeProcess(AsioLoop& loop, Transport& transport, const ProbeConfig& config)
    : loop_(loop),
      node_(config.node),
      config_(config),
      store_options_(config.store),
      service_options_(config.service),
      multiplexer_(transport) {
  // The links rotate together, and so share a wakeup and a sync. Probes that share a disk do not.
  service_options_.rotation_phase =
      loop.now() - Duration(loop.generate_random() % Duration(1s).count());
  service_options_.search_queue = std::make_shared<SearchQueue>(loop);
}

Result<std::unique_ptr<ProbeProcess>> ProbeProcess::start(AsioLoop& loop, Transport& transport,
                                                          const ProbeConfig& config) {
  std::unique_ptr<ProbeProcess> process(new ProbeProcess(loop, transport, config));
  BIFROST_ASSIGN(const std::string boot_id, read_boot_id());
  BIFROST_ASSIGN(auto file_system, open_file_system(config.node.data_directory / "segments"));
  BIFROST_ASSIGN(const auto segment_files, file_system->list_files());
  BIFROST_ASSIGN(process->segments_, SegmentStore::open(loop, std::move(file_system), boot_id));
  BIFROST_TRY(process->add_links(config));
  process->replace_inputs(config);
  for (ProbeInput* input : std::exchange(process->unopened_inputs_, {}))
    BIFROST_TRY(process->open_input(*input, !segment_files.empty()));
  process->start_links();
  process->poll_absent_interfaces();
  process->update_coverage_gauge();
  return process;
}

void ProbeProcess::reload_links(ProbeConfig config, std::function<void(const Result<>&)> on_done) {
  reloads_.push_back({std::move(config), std::move(on_done)});
  if (reloads_.size() == 1) start_reload();
}

void ProbeProcess::start_reload() {
  Reload& reload = reloads_.front();
  reload.result = check_reloadable(reload.config);
  if (reload.result) {
    reload.result =
        prepare_inputs(config_.inputs, service_options_.max_mirror_delay, reload.config.inputs);
  }
  if (reload.result) reload.result = add_links(reload.config);
  if (reload.result) replace_inputs(reload.config);
  continue_reload();
}

void ProbeProcess::continue_reload() {
  Reload& reload = reloads_.front();
  if (!removed_readers_.empty()) {
    removed_readers_.pop_back();  // A new input may listen on the same address.
  } else if (!unopened_inputs_.empty()) {
    const Result<> result = open_input(*unopened_inputs_.front(), !reload.result);
    unopened_inputs_.pop_front();
    if (!result && reload.result) {
      reload.result = result;
      replace_inputs(config_);
    } else if (!result) {
      spdlog::error("{}; reload the probe to try again", result.error().message);
    }
  } else {
    return finish_reload();
  }
  reload_timer_ = loop_.schedule(kReloadStepInterval, [this] { continue_reload(); });
}

void ProbeProcess::finish_reload() {
  Reload reload = std::move(reloads_.front());
  reloads_.pop_front();
  if (reload.result) config_ = std::move(reload.config);
  remove_unlisted_links(config_);
  start_links();
  poll_absent_interfaces();
  reload.on_done(reload.result);
  if (!reloads_.empty()) reload_timer_ = loop_.schedule(0s, [this] { start_reload(); });
}

Result<> ProbeProcess::open_input(ProbeInput& input, bool accepts_absent_interface) {
  if (const auto name = input.get_config().find_absent_interface();
      name && accepts_absent_interface) {
    spdlog::error("interface {} is absent; its links have a gap until it exists", *name);
    input.set_awaits_interface(true);
    return {};
  }
  BIFROST_TRY(input.open_readers(node_.data_directory));
  if (input.get_config().thread_count > 0) {
    stop_threads();
    start_threads();
  }
  return {};
}

void ProbeProcess::poll_absent_interfaces() {
  for (const auto& input : inputs_) {
    if (!input->awaits_interface() || input->get_config().find_absent_interface()) continue;
    const Result<> result = open_input(*input, false);
    if (!result) spdlog::error("{}; reload the probe to try again", result.error().message);
    input->set_awaits_interface(!result && input->get_config().find_absent_interface());
  }
  if (std::ranges::any_of(inputs_, &ProbeInput::awaits_interface))
    interface_timer_ = loop_.schedule(kInterfacePollInterval, [this] { poll_absent_interfaces(); });
}

Result<> ProbeProcess::add_links(const ProbeConfig& config) {
  for (const ProbeLinkConfig& link : config.links) {
    if (!links_.contains(link.id)) BIFROST_TRY(add_link(link));
  }
  return {};
}

void ProbeProcess::start_links() {
  for (auto& [id, link] : links_) {
    const std::optional<TimePoint> creation_time = std::exchange(link.creation_time, {});
    if (!creation_time) continue;
    // The store's own gap ends when it is open, and its recorders are created later.
    for (const Direction direction : kDirections) {
      link.store->add_gap(direction, {wire::GAP_REASON_NOT_RECORDING, *creation_time, loop_.now()});
    }
    multiplexer_.start_link(id, *link.service);
  }
}

Result<> ProbeProcess::check_reloadable(const ProbeConfig& config) const {
  if (config.service.max_mirror_delay > service_options_.max_mirror_delay) {
    return make_input_error("raising max_mirror_delay_ms above {} needs a restart",
                            to_milliseconds(service_options_.max_mirror_delay));
  }
  for (const ProbeLinkConfig& link : config.links) {
    const auto hosted = links_.find(link.id);
    if (hosted != links_.end() && hosted->second.config.sizing != link.sizing) {
      return make_input_error(
          "changing link_rate_pps or memory_limit_bytes of link {} needs a restart", link.id);
    }
  }
  return {};
}

Result<std::shared_ptr<FileSystem>> ProbeProcess::open_rate_file_system(const LinkId& link) {
  if (link.value == node_.id.name) return open_file_system(node_.data_directory / "rates");
  if (!snapshots_) {
    BIFROST_ASSIGN(snapshots_, SnapshotDatabase::open(node_.data_directory / "rates.sqlite"));
    sync_snapshots();
  }
  return snapshots_->open_file_system(link);
}

Result<> ProbeProcess::add_link(const ProbeLinkConfig& config) {
  ProbeOptions options = service_options_;
  options.link = config.id;
  BIFROST_ASSIGN(options.rate_file_system, open_rate_file_system(config.id));
  HostedLink& link = links_[config.id] = {.config = config, .creation_time = loop_.now()};
  options.add_input_problems = [this, &link](wire::ProbeStatus& status) {
    for (ProbeInput* input : link.inputs) input->add_problems(status);
    // These concern the whole process, so one link is enough to show them.
    if (&link != &links_.begin()->second) return;
    for (std::string& warning : list_recent_warnings())
      status.add_input_warnings(std::move(warning));
  };
  link.store =
      DigestStore::open(loop_, segments_, config.id.value == node_.id.name ? "" : config.id.value,
                        config.get_store_options(store_options_));
  link.service =
      std::make_unique<ProbeService>(loop_, multiplexer_.add_link(config.id), *link.store, options);
  link.service->get_recorders().add_drain_handler([&link] {
    for (ProbeInput* input : link.inputs) input->drain();
  });
  return {};
}

// The threads pause only for this call, and their rings and sockets hold the packets meanwhile.
void ProbeProcess::replace_inputs(const ProbeConfig& config) {
  stop_threads();
  std::vector<std::unique_ptr<ProbeInput>> previous_inputs = std::exchange(inputs_, {});
  for (HostedLink& link : links_ | std::views::values) link.inputs.clear();
  std::vector<std::map<LinkId, ProbeInput::CarriedLink>> carried_links(config.inputs.size());
  for (const InputConfig& input : config.inputs) {
    const auto kept = std::ranges::find_if(previous_inputs, [&](const auto& previous) {
      return previous && previous->get_config() == input;
    });
    inputs_.push_back(kept != previous_inputs.end() ? std::move(*kept)
                                                    : std::make_unique<ProbeInput>(loop_, input));
  }
  for (const ProbeLinkConfig& link : config.links) {
    HostedLink& hosted = links_.at(link.id);
    for (const size_t index : link.input_indexes) {
      carried_links[index][link.id] = {hosted.service.get(), link.identifiers};
      hosted.inputs.push_back(inputs_[index].get());
    }
  }
  for (const auto& input : previous_inputs) {
    if (!input) continue;
    std::ranges::move(input->take_readers(), std::back_inserter(removed_readers_));
    input->set_links({});
  }
  unopened_inputs_.clear();
  for (size_t index = 0; const auto& input : inputs_) {
    input->set_links(carried_links[index++]);
    if (!input->has_readers() && !input->awaits_interface())
      unopened_inputs_.push_back(input.get());
  }
  start_threads();
}

void ProbeProcess::remove_unlisted_links(const ProbeConfig& config) {
  for (auto link = links_.begin(); link != links_.end();) {
    const LinkId id = link->first;
    if (std::ranges::count(config.links, id, &ProbeLinkConfig::id) > 0) {
      ++link;
      continue;
    }
    link = links_.erase(link);
    multiplexer_.remove_link(id);
    spdlog::info("removed link {}", id);
  }
}

void ProbeProcess::start_threads() {
  std::vector<CaptureInput*> readers;
  for (const auto& input : inputs_) {
    std::ranges::copy(input->list_threaded_readers(), std::back_inserter(readers));
  }
  threads_ = start_capture_threads(readers);
}

void ProbeProcess::stop_threads() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
}

Result<> ProbeProcess::check_inputs() const {
  for (const auto& [id, link] : links_) {
    if (const Result<> result = link.service->check_inputs(); !result) {
      return make_error(result.error().code, "link {}: {}", id, result.error().message);
    }
  }
  return {};
}

void ProbeProcess::update_coverage_gauge() {
  double fraction = 1;
  for (const HostedLink& link : links_ | std::views::values) {
    fraction = std::min(fraction, link.service->get_coverage_fraction());
  }
  get_gauge("probe_coverage_ratio",
            "Share of the retention window that has no coverage gap, on the link with the lowest.")
      .Set(fraction);
  const TimePoint now = loop_.now();
  gauge_timer_ = loop_.schedule(get_next_multiple(now, 1s, *service_options_.rotation_phase) - now,
                                [this] { update_coverage_gauge(); });
}

void ProbeProcess::sync_snapshots() {
  const auto result = std::make_shared<Result<>>();
  loop_.run_blocking([snapshots = snapshots_, result] { *result = snapshots->sync_commits(); },
                     [result] {
                       if (!*result)
                         report_degraded_mode("rate_write_failed", result->error().message);
                     });
  snapshot_sync_timer_ = loop_.schedule(kSnapshotSyncInterval, [this] { sync_snapshots(); });
}

}  // namespace bifrost
