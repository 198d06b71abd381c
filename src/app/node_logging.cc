#include "app/node_logging.h"

#include <google/protobuf/stubs/logging.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "common/fault_counter.h"

namespace bifrost {
namespace {

class EscapedMessageFlag final : public spdlog::custom_flag_formatter {
 public:
  explicit EscapedMessageFlag(bool is_json) : is_json_(is_json) {}

  void format(const spdlog::details::log_msg& record, const std::tm&,
              spdlog::memory_buf_t& output) override {
    const std::string_view message(record.payload.data(), record.payload.size());
    if (is_json_) {
      output.append(
          nlohmann::json(message).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
      return;
    }
    for (const char character : message) {
      if (std::iscntrl(static_cast<unsigned char>(character))) {
        fmt::format_to(std::back_inserter(output), "\\x{:02x}", static_cast<int>(character));
      } else {
        output.push_back(character);
      }
    }
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<EscapedMessageFlag>(is_json_);
  }

 private:
  bool is_json_;
};

// The library logs every string of a peer that is not UTF-8.
void log_protobuf_error(google::protobuf::LogLevel, const char*, int, const std::string& message) {
  static FaultCounter errors("protobuf_errors_total", "Errors that Protocol Buffers reported.");
  errors.record(SystemClock(), "Protocol Buffers: {}", message);
}

}  // namespace

void configure_logging(const NodeConfig& config) {
  constexpr std::string_view kTimePattern = "%Y-%m-%dT%H:%M:%S.%eZ";
  const bool is_json = config.log_format == "json";
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<EscapedMessageFlag>('*', is_json);
  formatter->set_pattern(
      is_json ? fmt::format(R"({{"time":"{}","level":"%l","node":"{}","message":%*}})",
                            kTimePattern, config.id)
              : fmt::format("{} %l {} %*", kTimePattern, config.id));
  const auto logger =
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(std::move(formatter));
  logger->set_level(spdlog::level::from_str(config.log_level));
  spdlog::set_default_logger(logger);
  google::protobuf::SetLogHandler(log_protobuf_error);
}

}  // namespace bifrost
