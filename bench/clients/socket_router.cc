// The router's end of docs/socket-protocol.md, on top of the nftables back end.
#include "bench/clients/test_router.h"
#include "dataplane/nftables_data_plane.h"
#include "dataplane/socket_protocol.h"

namespace bifrost::bench {
namespace {

class SocketRouterProtocol final : public RouterProtocol {
 public:
  SocketRouterProtocol(EventLoop& loop, RuleFeatures features, NftablesRunner run_script)
      : loop_(loop),
        features_(features),
        kernel_(
            loop,
            {.interfaces = {{{"transit"}, "transit"}, {{"clean"}, "clean"}, {{"core"}, "core"}}},
            std::move(run_script)) {
    kernel_.start([this](const Result<>& availability) {
      if (!availability) {
        availability_ = availability;
      } else if (!std::exchange(has_started_, true)) {
        for (const auto& execute : std::exchange(early_commands_, {})) execute();
      }
    });
  }

  Result<size_t> handle_input(std::string_view input, TcpStream& stream) override {
    BIFROST_TRY(availability_);
    size_t offset = 0;
    for (size_t end = 0; (end = input.find('\n', offset)) != input.npos; offset = end + 1) {
      BIFROST_ASSIGN(const SocketCommand command,
                     parse_socket_command(input.substr(offset, end - offset), loop_.now()));
      BIFROST_TRY(check_features(get_required_features(command.rule), features_));
      const auto execute = [this, command, &stream] { execute_command(command, stream); };
      has_started_ ? execute() : early_commands_.push_back(execute);
    }
    return offset;
  }

 private:
  void execute_command(const SocketCommand& command, TcpStream& stream) {
    const auto send_reply = [this, &stream, sequence = command.sequence](SocketReply reply) {
      reply.sequence = sequence;
      reply.now = loop_.now();
      stream.write(format_socket_reply(reply));
    };
    const auto send_result = [send_reply](const Result<>& result) {
      send_reply({.error = result ? "" : result.error().message});
    };
    switch (command.operation) {
      case SocketOperation::kSet:
        return kernel_.set_rule(command.rule, send_result);
      case SocketOperation::kRemove:
        return kernel_.remove_rule(command.rule.match, send_result);
      case SocketOperation::kList:
        return kernel_.list_rules([this, send_reply](const std::vector<Rule>& rules) {
          send_reply({.rules = rules, .features = features_});
        });
    }
  }

  EventLoop& loop_;
  const RuleFeatures features_;
  NftablesDataPlane kernel_;
  Result<> availability_;
  bool has_started_ = false;
  std::vector<std::function<void()>> early_commands_;
};

}  // namespace

std::unique_ptr<RouterProtocol> create_socket_protocol(EventLoop& loop, RuleFeatures features,
                                                       NftablesRunner run_script) {
  return std::make_unique<SocketRouterProtocol>(loop, features, std::move(run_script));
}

}  // namespace bifrost::bench
