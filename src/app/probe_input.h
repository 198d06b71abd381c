// One configured input of a probe: its readers, and their recorders at each link that it carries.
// No capture thread may run during a call, except of open_readers() and add_problems().
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "app/probe_config.h"
#include "capture/link_splitter.h"
#include "rpc/asio_loop.h"

namespace bifrost {

class ProbeInput {
 public:
  struct CarriedLink {
    ProbeService* service = nullptr;  // Valid until the link is no longer passed to set_links().
    LinkIdentifiers identifiers;      // With a split rule.
  };

  ProbeInput(AsioLoop& loop, InputConfig config);

  // Without a split rule, `links` has one element, which changes only while there are no readers.
  void set_links(const std::map<LinkId, CarriedLink>& links);
  // Until this succeeds, drain() reports a gap.
  Result<> open_readers(const std::filesystem::path& data_directory);
  // Set while the readers are to be opened as soon as their interface exists.
  bool awaits_interface() const { return awaits_interface_; }
  void set_awaits_interface(bool value) { awaits_interface_ = value; }
  // Destroying the result may take tens of milliseconds.
  std::vector<std::unique_ptr<CaptureInput>> take_readers();
  bool has_readers() const { return !readers_.empty(); }
  // Those that need a capture thread.
  std::vector<CaptureInput*> list_threaded_readers() const;

  // Reads the backlog of the other readers. Does nothing right after a call for another link.
  void drain();
  // Adds the offloads that are on at the interface.
  void add_problems(wire::ProbeStatus& status);

  const InputConfig& get_config() const { return config_; }

 private:
  struct Recorders {
    ProbeService* service = nullptr;
    std::vector<Direction> directions;
    std::vector<PacketSink*> sinks;  // One per reader.
  };

  std::vector<Direction> list_directions(const LinkIdentifiers& identifiers) const;
  std::vector<PacketSink*> list_sinks();

  AsioLoop& loop_;
  const InputConfig config_;
  std::vector<LinkSplitter> splitters_;  // One per reader. Used only with a split rule.
  std::map<LinkId, Recorders> recorders_;
  std::vector<std::unique_ptr<CaptureInput>> readers_;
  bool awaits_interface_ = false;
  Timer descriptor_watch_;
  TimePoint drain_time_ = loop_.now();
  wire::ProbeStatus problems_;
  TimePoint problem_time_ = TimePoint::min();
};

}  // namespace bifrost
