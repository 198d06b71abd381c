#include "app/listen_addresses.h"

namespace bifrost {

bool has_common_port(const Endpoint& left, const Endpoint& right) {
  const auto covers = [](const Endpoint& outer, const Endpoint& inner) {
    const Result<IpAddress> address = parse_address(outer.host);
    const Result<IpAddress> other = parse_address(inner.host);
    if (!address) return outer.host == inner.host;
    if (address->bytes != IpAddress().bytes) return other && *address == *other;
    return address->is_ipv6 || (other && !other->is_ipv6);
  };
  return left.port != 0 && left.port == right.port && (covers(left, right) || covers(right, left));
}

Result<> check_listen_addresses(const NodeConfig& node, std::vector<ListenAddress> addresses) {
  addresses.push_back({"listen", node.listen});
  if (node.metrics_listen) addresses.push_back({"metrics_listen", *node.metrics_listen});
  for (auto left = addresses.begin(); left != addresses.end(); ++left) {
    for (auto right = std::next(left); right != addresses.end(); ++right) {
      if (!has_common_port(left->endpoint, right->endpoint)) continue;
      return make_input_error("{}: {} on {} would use the same TCP port as {} on {}",
                              node.file.native(), left->setting, left->endpoint, right->setting,
                              right->endpoint);
    }
  }
  return {};
}

}  // namespace bifrost
