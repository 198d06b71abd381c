// A BGP FlowSpec receiver (RFC 8955 and RFC 8956). It decodes routes without the enforcer's
// encoder. As on a hardware router, they apply to all interfaces, and only the first match counts.
#include <bit>
#include <map>

#include "bench/clients/test_router.h"
#include "dataplane/bgp_message.h"

namespace bifrost::bench {
namespace {

// These two return less, or 0, at the end of `input`.
std::string_view take_octets(std::string_view& input, size_t size) {
  const std::string_view octets = input.substr(0, size);
  input.remove_prefix(octets.size());
  return octets;
}

uint32_t take_integer(std::string_view& input, size_t size) {
  uint32_t value = 0;
  for (const uint8_t octet : to_byte_span(take_octets(input, size))) value = value << 8 | octet;
  return value;
}

enum FlowComponentType : uint8_t {
  kFlowDestination = 1,
  kFlowSource = 2,
  kFlowProtocol = 3,
  kFlowDestinationPort = 5,
  kFlowSourcePort = 6,
  kFlowTcpFlags = 9,
  kFlowLength = 10,
  kFlowFragment = 12,
};

struct FlowMatch {
  std::string precedence_key;  // Sorts as RFC 8955, section 5.1, orders routes.
  std::string expression;      // For nftables.
  auto operator<=>(const FlowMatch&) const = default;
};

void decode_flow_prefix(uint8_t type, bool is_ipv6, std::string_view& input, FlowMatch& match) {
  Prefix prefix{{is_ipv6}, static_cast<int>(std::min(take_integer(input, 1), 128U))};
  if (is_ipv6) take_octets(input, 1);
  std::ranges::copy(take_octets(input, (prefix.length + 7) / 8), prefix.address.bytes.begin());
  match.precedence_key +=
      fmt::format("{:08b}", fmt::join(prefix.address.bytes, "")).substr(0, prefix.length) + '2';
  match.expression += fmt::format("{} {} {} ", is_ipv6 ? "ip6" : "ip",
                                  type == kFlowDestination ? "daddr" : "saddr", prefix);
}

Result<std::string> format_flow_term(uint8_t type, bool is_ipv6, uint8_t operation,
                                     uint32_t value) {
  static const std::map<uint8_t, std::string_view> kNumericFields = {
      {kFlowProtocol, "meta l4proto"},
      {kFlowDestinationPort, "th dport"},
      {kFlowSourcePort, "th sport"},
      {kFlowLength, "meta length"}};
  // Indexed by the bits for less, greater and equal.
  constexpr std::array kComparisons = {"false", "==", ">", ">=", "<", "<=", "!=", "true"};
  if (const auto field = kNumericFields.find(type); field != kNumericFields.end()) {
    return fmt::format("{} {} {} ", field->second, kComparisons[operation & 7], value);
  }
  const bool needs_all_bits = (operation & 1) != 0;
  const bool is_negated = (operation & 2) != 0;
  if (type == kFlowTcpFlags) {
    return fmt::format("tcp flags & {} {} {} ", value,
                       needs_all_bits != is_negated ? "==" : "!=", needs_all_bits ? value : 0);
  }
  constexpr uint32_t kAnyFragment = 6;
  if (type == kFlowFragment && !needs_all_bits && !is_negated && value == kAnyFragment) {
    return is_ipv6 ? "exthdr frag exists " : "ip frag-off & 0x3fff != 0 ";
  }
  return make_input_error("component {} with operator {:#x} is not implemented", type, operation);
}

Result<> decode_flow_terms(uint8_t type, bool is_ipv6, std::string_view& input, FlowMatch& match) {
  constexpr uint8_t kEndBit = 0x80;
  constexpr uint8_t kAndBit = 0x40;
  const std::string_view terms = input;
  for (uint8_t operation = 0; (operation & kEndBit) == 0 && !input.empty();) {
    const bool is_first = input.size() == terms.size();
    operation = take_integer(input, 1);
    if (!is_first && (operation & kAndBit) == 0) {
      return make_input_error("alternatives in component {} are not implemented", type);
    }
    const uint32_t value = take_integer(input, 1U << (operation >> 4 & 3));
    BIFROST_ASSIGN(const std::string term, format_flow_term(type, is_ipv6, operation, value));
    match.expression += term;
  }
  match.precedence_key += terms.substr(0, terms.size() - input.size());
  return {};
}

Result<FlowMatch> take_flow_match(bool is_ipv6, std::string_view& input) {
  std::string_view nlri = take_octets(input, take_integer(input, 1));
  FlowMatch match;
  while (!nlri.empty()) {
    const uint8_t type = take_integer(nlri, 1);
    match.precedence_key += static_cast<char>(type);
    if (type == kFlowDestination || type == kFlowSource) {
      decode_flow_prefix(type, is_ipv6, nlri, match);
    } else {
      BIFROST_TRY(decode_flow_terms(type, is_ipv6, nlri, match));
    }
  }
  match.precedence_key += '\xff';
  return match;
}

Result<std::string> decode_flow_action(std::string_view community) {
  constexpr uint32_t kByteRate = 0x8006;
  constexpr uint32_t kPacketRate = 0x800c;
  const uint32_t type = take_integer(community, 4) >> 16;
  if (type != kByteRate && type != kPacketRate) {
    return make_input_error("action {:#x} is not implemented", type);
  }
  return fmt::format("limit rate over {:.0f}{}/second counter drop",
                     std::bit_cast<float>(take_integer(community, 4)),
                     type == kByteRate ? " bytes" : "");
}

class FlowSpecRouterProtocol final : public RouterProtocol {
 public:
  explicit FlowSpecRouterProtocol(NftablesRunner run_script) : run_script_(std::move(run_script)) {}

  Result<size_t> handle_input(std::string_view input, TcpStream& stream) override {
    size_t offset = 0;
    while (true) {
      const auto parsed = parse_bgp_message(input.substr(offset));
      if (!parsed) return make_input_error("{}", parsed.error().description);
      const std::optional<BgpMessage>& message = *parsed;
      if (!message) break;
      BIFROST_TRY(handle_message(*message, stream));
      offset += message->size;
    }
    if (!script_.empty()) BIFROST_TRY(install_routes());
    return offset;
  }

 private:
  Result<> handle_message(const BgpMessage& message, TcpStream& stream) {
    if (message.type == BgpMessageType::kUpdate) return handle_update(message.body);
    if (message.type == BgpMessageType::kOpen) {
      BgpResult<BgpOpen> open = parse_bgp_open(message.body);
      if (!open) return make_input_error("{}", open.error().description);
      ++open->router_id;
      stream.write(encode_bgp_open(*open));
    }
    stream.write(encode_bgp_keepalive());
    return {};
  }

  Result<> handle_update(std::string_view body) {
    constexpr uint32_t kExtendedLengthFlag = 0x10;
    enum AttributeType : uint8_t { kReachable = 14, kUnreachable = 15, kExtendedCommunities = 16 };
    take_octets(body, take_integer(body, 2));
    std::map<uint32_t, std::string_view> attributes;
    for (std::string_view input = take_octets(body, take_integer(body, 2)); !input.empty();) {
      const size_t length_size = (take_integer(input, 1) & kExtendedLengthFlag) != 0 ? 2 : 1;
      const uint32_t type = take_integer(input, 1);
      attributes[type] = take_octets(input, take_integer(input, length_size));
    }
    std::string action = "accept";
    if (attributes.contains(kExtendedCommunities)) {
      BIFROST_ASSIGN(action, decode_flow_action(attributes[kExtendedCommunities]));
    }
    BIFROST_TRY(update_routes(attributes[kUnreachable], std::nullopt));
    return update_routes(attributes[kReachable], action);
  }

  // Without `action`, withdraws the routes. Each route has a chain, so that its token bucket
  // outlasts changes of other routes.
  Result<> update_routes(std::string_view attribute, const std::optional<std::string>& action) {
    const bool is_ipv6 = take_integer(attribute, 3) >> 8 == 2;
    if (action) take_octets(attribute, take_integer(attribute, 1) + 1);  // The next hop.
    while (!attribute.empty()) {
      BIFROST_ASSIGN(const FlowMatch match, take_flow_match(is_ipv6, attribute));
      const int chain_number =
          chain_numbers_.try_emplace(match, ++last_chain_number_).first->second;
      script_ +=
          fmt::format("add chain {0} route_{1}\nflush chain {0} route_{1}\n", kTable, chain_number);
      if (action) {
        script_ += fmt::format("add rule {} route_{} {}\n", kTable, chain_number, *action);
      } else {
        chain_numbers_.erase(match);
      }
    }
    return {};
  }

  Result<> install_routes() {
    std::string script = fmt::format(
        "add table {0}\nadd chain {0} routes {{ type filter hook prerouting priority -450; }}\n"
        "flush chain {0} routes\n{1}",
        kTable, std::exchange(script_, {}));
    for (const auto& [match, chain_number] : chain_numbers_) {
      script += fmt::format("add rule {} routes {} goto route_{}\n", kTable, match.expression,
                            chain_number);
    }
    BIFROST_TRY(run_script_(script));
    return {};
  }

  static constexpr std::string_view kTable = "inet flowspec";
  NftablesRunner run_script_;
  std::map<FlowMatch, int> chain_numbers_;
  int last_chain_number_ = 0;
  std::string script_;  // The changes of the routes' chains that are not installed yet.
};

}  // namespace

std::unique_ptr<RouterProtocol> create_flowspec_protocol(NftablesRunner run_script) {
  return std::make_unique<FlowSpecRouterProtocol>(std::move(run_script));
}

}  // namespace bifrost::bench
