// Gives the ProbeService of each link a Transport of its own over the probe's one connection to
// each manager. Envelope.link selects the link.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "common/transport.h"
#include "probe/setup_merger.h"

namespace bifrost {

class ProbeService;

class LinkMultiplexer {
 public:
  explicit LinkMultiplexer(Transport& transport);
  ~LinkMultiplexer();

  // The result is valid until remove_link(). Create the link's service with it, and then call
  // start_link().
  Transport& add_link(const LinkId& link);
  // Passes the connected managers and the latest setup to the link.
  void start_link(const LinkId& link, ProbeService& service);
  void remove_link(const LinkId& link);

 private:
  class LinkTransport;

  // Returns null, and tells `manager`, unless the link has been started. See Envelope.link.
  LinkTransport* find_link(const NodeId& manager, const std::string& name);
  void route_request(const NodeId& manager, wire::Envelope& message);
  void route_lookups(const NodeId& manager, wire::Envelope& message);
  void broadcast_message(const NodeId& manager, wire::Envelope& message);
  void report_unknown_link(const NodeId& manager, const LinkId& link);

  Transport& transport_;
  std::map<std::string, std::unique_ptr<LinkTransport>> links_;
  std::set<NodeId> peers_;
  SetupMerger setup_merger_;
  std::optional<std::pair<NodeId, wire::Envelope>> setup_;  // The latest one, and its sender.
};

}  // namespace bifrost
