// The production Transport: one mutually authenticated TLS 1.3 connection per pair of nodes.
//
// A manager dials its probes and enforcers. Of two managers, the one with the lower NodeId dials.
// A manager accepts only the managers in set_peers(); a probe or an enforcer accepts any manager of
// its own member. A certificate is valid only under a CA of the member that it names.
//
// Between managers, datagrams on the same port number carry the connection while TCP stalls.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "common/address.h"
#include "common/transport.h"
#include "roster/certificates.h"
#include "roster/revocation_list.h"
#include "roster/roster.h"
#include "rpc/asio_loop.h"

namespace bifrost {

class PeerConnection;
class RosterDelivery;

using PeerAddresses = std::map<NodeId, Endpoint>;
using TrustedMembers = std::map<Asn, std::vector<Certificate>>;

class TlsTransport : public Transport {
 public:
  // The local identity is the one in the certificate. The transport must not outlive `loop`.
  static Result<std::unique_ptr<TlsTransport>> create(AsioLoop& loop, const Endpoint& listen,
                                                      const TlsCredentials& credentials);

  // Both replace the previous set, and drop the connections that it no longer allows.
  virtual void set_peers(const PeerAddresses& peers) = 0;
  // The local member's CAs always come from the credentials.
  virtual void set_trusted_members(const TrustedMembers& members) = 0;

  // A manager of a large alliance sends fewer heartbeats to other members.
  virtual void set_member_count(size_t member_count) = 0;

  // Calls all of the above for a manager: its peers are its replicas, its neighbors' managers and
  // `own_nodes` (probes, enforcers, and replicas whose address differs from the roster's).
  // With `keeps_connected_managers`, a connected manager of any member of `roster` stays a peer.
  void apply_roster(const Roster& roster, PeerAddresses own_nodes,
                    bool keeps_connected_managers = false);

  // `delivery` handles the roster transfers, which are refused without it.
  virtual void set_roster_delivery(RosterDelivery& delivery) = 0;
  virtual std::shared_ptr<PeerConnection> dial_roster_transfer(const NodeId& node,
                                                               const Endpoint& address) = 0;

  // For a rotation, which keeps the connections. The identity must stay the same. A failure changes
  // nothing.
  virtual Result<> set_credentials(const TlsCredentials& credentials) = 0;

  // Applies the lists that were stored in `directory`, and stores further ones there.
  virtual Result<> open_revocation_directory(const std::filesystem::path& directory) = 0;
  // Closes the connections of the revoked certificates, and sends `list` to the other peers, which
  // do the same.
  virtual void add_revocation_list(const RevocationList& list) = 0;
  virtual bool is_revoked(const Certificate& ca_certificate,
                          const SerialNumber& serial_number) const = 0;
  virtual bool is_own_certificate_revoked() const = 0;
  virtual const SerialNumber& get_own_serial_number() const = 0;

  virtual Endpoint get_listen_endpoint() const = 0;

 protected:
  using Transport::Transport;
};

}  // namespace bifrost
