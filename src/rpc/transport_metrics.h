#pragma once

#include "common/metrics.h"

namespace bifrost {

struct TransportMetrics {
  prometheus::Counter& sent_messages =
      get_counter("rpc_sent_messages_total", "Messages sent to other nodes, without heartbeats.");
  prometheus::Counter& received_messages = get_counter(
      "rpc_received_messages_total", "Messages received from other nodes, without heartbeats.");
  prometheus::Counter& sent_bytes =
      get_counter("rpc_sent_bytes_total", "TLS bytes sent to other nodes.");
  prometheus::Counter& received_bytes =
      get_counter("rpc_received_bytes_total", "TLS bytes received from other nodes.");
  prometheus::Counter& sent_datagram_bytes =
      get_counter("rpc_sent_datagram_bytes_total",
                  "UDP payload bytes sent to other managers, with all copies.");
  prometheus::Counter& unmatched_datagrams = get_counter(
      "rpc_unmatched_datagrams_total", "Datagrams that were malformed or had no connection.");
  prometheus::Counter& writes =
      get_counter("rpc_writes_total", "Socket writes, each with one or more messages.");
  prometheus::Counter& refused_sends = get_counter(
      "rpc_refused_sends_total", "Messages not sent because of a full queue or their size.");
  prometheus::Counter& unauthorized_messages = get_counter(
      "rpc_unauthorized_messages_total", "Messages dropped because of their sender's role.");
  prometheus::Counter& failed_handshakes = get_counter(
      "rpc_failed_handshakes_total", "Inbound and outbound connection attempts that failed.");
  prometheus::Counter& refused_handshakes = get_counter(
      "rpc_refused_handshakes_total", "Inbound connections over the handshake rate limit.");
  prometheus::Counter& rejected_certificates =
      get_counter("rpc_rejected_certificates_total", "Peer certificates that were not accepted.");
  prometheus::Counter& disconnections =
      get_counter("rpc_disconnections_total", "Established connections that ended.");
  prometheus::Gauge& connected_peers = get_gauge("rpc_connected_peers", "Connected nodes.");
  prometheus::Gauge& unavailable_peers =
      get_gauge("rpc_unavailable_peers", "Configured peers that are disconnected or unresponsive.");
  prometheus::Gauge& certificate_expiry = get_gauge(
      "certificate_expiry_timestamp_seconds", "When this node's certificate or its CA expires.");
};

inline TransportMetrics& get_transport_metrics() {
  static TransportMetrics metrics;
  return metrics;
}

}  // namespace bifrost
